#include "xml/xml_writer.hpp"

#include <fmt/core.h>

#include <boost/locale/utf.hpp>

namespace proofledger {
namespace {

constexpr size_t buffer_size_max = size_t{64} << 10;

}  // namespace

XmlWriter::XmlWriter(std::ostream& output, std::string_view root_name, std::string_view namespace_name)
    : output_(output),
      buffer_(fmt::format("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<{} xmlns=\"{}\">", root_name, namespace_name)),
      open_paths_{root_name} {}

void XmlWriter::open_element(std::string_view path) {
  append_start_tags(path, {});
  open_paths_.push_back(path);
}

void XmlWriter::close_element() {
  const std::string_view path = open_paths_.back();
  open_paths_.pop_back();
  start_line();
  append_end_tags(path);
}

void XmlWriter::add_element(std::string_view path, std::string_view text, std::string_view attributes) {
  if (text.empty()) return;
  append_start_tags(path, attributes);
  for (const char byte : text) {
    switch (byte) {
      case '&':
        buffer_ += "&amp;";
        break;
      case '<':
        buffer_ += "&lt;";
        break;
      case '>':
        buffer_ += "&gt;";
        break;
      case '\r':
        buffer_ += "&#13;";
        break;
      default:
        buffer_ += byte;
    }
  }
  append_end_tags(path);
}

void XmlWriter::finish_document() {
  while (!open_paths_.empty()) close_element();
  output_ << buffer_ << '\n';
}

void XmlWriter::start_line() {
  if (buffer_.size() > buffer_size_max) {
    output_ << buffer_;
    buffer_.clear();
  }
  buffer_ += '\n';
  buffer_.append(open_paths_.size(), ' ');
}

void XmlWriter::append_start_tags(std::string_view path, std::string_view attributes) {
  start_line();
  buffer_ += '<';
  for (size_t end = path.find('/'); end != std::string_view::npos; end = path.find('/')) {
    buffer_.append(path.substr(0, end)).append("><");
    path.remove_prefix(end + 1);
  }
  buffer_.append(path).append(attributes) += '>';
}

void XmlWriter::append_end_tags(std::string_view path) {
  for (size_t start = 1; start != 0; path = path.substr(0, start - 1)) {
    // npos + 1 is 0, for the outermost name.
    start = path.rfind('/') + 1;
    buffer_.append("</").append(path.substr(start)) += '>';
  }
}

bool is_xml_text(std::string_view text, size_t length_max) {
  namespace utf = boost::locale::utf;
  size_t length = 0;
  for (const char* cursor = text.begin(); cursor != text.end(); ++length) {
    const utf::code_point code = utf::utf_traits<char>::decode(cursor, text.end());
    const bool is_control = code < ' ' && code != '\t' && code != '\n' && code != '\r';
    if (is_control || code == 0xFFFE || code == 0xFFFF || code == utf::illegal || code == utf::incomplete) return false;
  }
  return length <= length_max;
}

}  // namespace proofledger
