#include "xml/xml_reader.hpp"

#include <expat.h>
#include <iconv.h>
#include <malloc.h>

#include <bit>
#include <cstdlib>
#include <exception>
#include <memory>
#include <vector>

namespace proofledger {
namespace {

constexpr int block_size = 64 << 10;
/// No name contains it.
constexpr const char* namespace_separator = "\n";

/// Of the parsers of this thread. expat passes no context to its allocator.
thread_local size_t allocated_size = 0;

void* reallocate_memory(void* memory, size_t size) {
  const size_t other_size = allocated_size - malloc_usable_size(memory);
  if (size > xml_parser_memory_max || other_size + size > xml_parser_memory_max) return nullptr;
  void* resized = std::realloc(memory, std::max<size_t>(size, 1));
  if (resized != nullptr) allocated_size = other_size + malloc_usable_size(resized);
  return resized;
}

void free_memory(void* memory) {
  allocated_size -= malloc_usable_size(memory);
  std::free(memory);
}

constexpr XML_Memory_Handling_Suite bounded_allocator{[](size_t size) { return reallocate_memory(nullptr, size); },
                                                      reallocate_memory, free_memory};

/// Describes an 8-bit encoding, such as windows-1252, to expat. The bytes of a longer sequence become invalid.
int describe_encoding(void* /*context*/, const char* name, XML_Encoding* encoding) {
  iconv_t descriptor = iconv_open(std::endian::native == std::endian::little ? "UTF-32LE" : "UTF-32BE", name);
  if (reinterpret_cast<intptr_t>(descriptor) == -1) return XML_STATUS_ERROR;
  for (int value = 0; value < 256; ++value) {
    char byte = static_cast<char>(value);
    int code_point = -1;
    char* input = &byte;
    char* output = reinterpret_cast<char*>(&code_point);
    size_t input_size = 1;
    size_t output_size = sizeof(code_point);
    iconv(descriptor, &input, &input_size, &output, &output_size);
    encoding->map[value] = code_point;
  }
  iconv_close(descriptor);
  return XML_STATUS_OK;
}

/// Returns the namespace and the local name.
std::pair<std::string_view, std::string_view> split_name(std::string_view name) {
  const size_t offset = name.rfind(*namespace_separator);
  if (offset == std::string_view::npos) return {{}, name};
  return {name.substr(0, offset), name.substr(offset + 1)};
}

}  // namespace

class XmlParser {
 public:
  explicit XmlParser(XmlHandler& handler)
      : handler_(handler),
        parser_(XML_ParserCreate_MM(nullptr, &bounded_allocator, namespace_separator), XML_ParserFree) {
    if (!parser_) throw std::bad_alloc();
    handler.get_line_number_ = [this] { return XML_GetCurrentLineNumber(parser_.get()); };
    XML_SetUserData(parser_.get(), this);
    XML_SetElementHandler(parser_.get(), dispatch_event<&XmlParser::start_element>,
                          dispatch_event<&XmlParser::end_element>);
    XML_SetCharacterDataHandler(parser_.get(), dispatch_event<&XmlParser::add_text>);
    XML_SetStartDoctypeDeclHandler(parser_.get(), dispatch_event<&XmlParser::refuse_document_type>);
    XML_SetUnknownEncodingHandler(parser_.get(), describe_encoding, nullptr);
  }

  Status parse_document(const XmlSource& read_block) {
    for (bool is_last = false; !is_last;) {
      char* buffer = static_cast<char*>(XML_GetBuffer(parser_.get(), block_size));
      if (buffer == nullptr) return describe_parser_error();
      const Result<size_t> size = read_block({buffer, block_size});
      PROOFLEDGER_RETURN_IF_ERROR(size);
      is_last = *size == 0;
      const XML_Status result = XML_ParseBuffer(parser_.get(), static_cast<int>(*size), is_last ? 1 : 0);
      if (exception_) std::rethrow_exception(exception_);
      if (is_stopped_) return status_;
      if (result != XML_STATUS_OK) return describe_parser_error();
    }
    return {};
  }

 private:
  /// No exception may pass through expat, which also reports some events after it is stopped.
  template <auto Method, typename... Arguments>
  static void dispatch_event(void* context, Arguments... arguments) {
    auto& self = *static_cast<XmlParser*>(context);
    if (self.is_stopped_) return;
    try {
      Status status = (self.*Method)(arguments...);
      if (status && !self.handler_.is_finished()) return;
      self.status_ = std::move(status);
    } catch (...) {
      self.exception_ = std::current_exception();
    }
    self.is_stopped_ = true;
    XML_StopParser(self.parser_.get(), XML_FALSE);
  }

  Status make_syntax_error(std::string_view cause) const {
    return make_error("xml_invalid", "line {}: {}", handler_.get_line_number(), cause);
  }

  Status describe_parser_error() const {
    const XML_Error code = XML_GetErrorCode(parser_.get());
    if (code != XML_ERROR_NO_MEMORY) return make_syntax_error(fmt::format("invalid XML: {}", XML_ErrorString(code)));
    return make_syntax_error(fmt::format("a tag or the distinct names need over {} bytes", xml_parser_memory_max));
  }

  Status start_element(const char* name, const char** attributes) {
    if (parent_path_sizes_.size() == xml_depth_max)
      return make_syntax_error(fmt::format("elements are nested over {} deep", xml_depth_max));
    const auto [namespace_name, local_name] = split_name(name);
    parent_path_sizes_.push_back(path_.size());
    path_.push_back('/');
    path_.append(local_name);
    text_.clear();
    is_leaf_ = true;
    return handler_.start_element({path_, namespace_name, attributes});
  }

  Status end_element(const char* /*name*/) {
    Status status = handler_.end_element(path_, text_);
    path_.resize(parent_path_sizes_.back());
    parent_path_sizes_.pop_back();
    text_.clear();
    is_leaf_ = false;
    return status;
  }

  Status add_text(const char* text, int size) {
    if (is_leaf_) text_.append(text, size);
    if (text_.size() <= xml_text_size_max) return {};
    return make_syntax_error(fmt::format("the text of an element exceeds {} bytes", xml_text_size_max));
  }

  Status refuse_document_type(const char* /*name*/, const char* /*system_id*/, const char* /*public_id*/,
                              int /*has_internal_subset*/) {
    return make_syntax_error("the document has a DOCTYPE, which could declare entities; remove it");
  }

  XmlHandler& handler_;
  std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser_;
  std::string path_;
  std::vector<size_t> parent_path_sizes_;
  std::string text_;
  bool is_leaf_ = false;
  bool is_stopped_ = false;
  Status status_;
  std::exception_ptr exception_;
};

std::optional<std::string_view> XmlElement::find_attribute(std::string_view name) const {
  for (const char** attribute = attributes; *attribute != nullptr; attribute += 2) {
    if (attribute[0] == name) return attribute[1];
  }
  return std::nullopt;
}

std::optional<std::string_view> XmlElement::find_prefixed_attribute(std::string_view local_name) const {
  for (const char** attribute = attributes; *attribute != nullptr; attribute += 2) {
    const auto [attribute_namespace, name] = split_name(attribute[0]);
    if (!attribute_namespace.empty() && name == local_name) return attribute[1];
  }
  return std::nullopt;
}

Status read_xml(const XmlSource& read_block, XmlHandler& handler) {
  return XmlParser(handler).parse_document(read_block);
}

std::string_view trim_xml_text(std::string_view text) {
  constexpr std::string_view white_space = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(white_space), text.size()));
  return text.substr(0, text.find_last_not_of(white_space) + 1);
}

}  // namespace proofledger
