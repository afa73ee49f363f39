#pragma once

// Streams an XML document with expat. It refuses a document type, so no entity is declared or fetched.

#include <functional>
#include <optional>
#include <span>

#include "base/result.hpp"

namespace proofledger {

inline constexpr size_t xml_depth_max = 64;
inline constexpr size_t xml_text_size_max = size_t{1} << 20;
/// For expat's buffers and tables, which grow with the longest tag and with the number of distinct names.
inline constexpr size_t xml_parser_memory_max = size_t{16} << 20;

struct XmlElement {
  /// The local names of the element and its ancestors, each after a slash, as in "/worksheet/sheetData/row".
  std::string_view path;
  std::string_view namespace_name;
  /// Names and values in turn, up to a null pointer.
  const char** attributes = nullptr;

  /// Finds one without a namespace.
  std::optional<std::string_view> find_attribute(std::string_view name) const;
  /// Finds one in any namespace.
  std::optional<std::string_view> find_prefixed_attribute(std::string_view local_name) const;
};

/// An error of any handler ends the document, and is returned unchanged.
class XmlHandler {
 public:
  virtual ~XmlHandler() = default;
  virtual Status start_element(const XmlElement& /*element*/) { return {}; }
  /// `text` is empty for an element with children.
  virtual Status end_element(std::string_view /*path*/, std::string_view /*text*/) { return {}; }
  /// True ends the reading, without an error.
  virtual bool is_finished() const { return false; }

  /// Of the current tag. The first is 1.
  uint64_t get_line_number() const { return get_line_number_(); }

 private:
  friend class XmlParser;

  std::function<uint64_t()> get_line_number_;
};

/// Fills the start of `buffer`, and returns the size, which is 0 at the end.
using XmlSource = std::function<Result<size_t>(std::span<char> buffer)>;

/// Accepts UTF-8, UTF-16 and the 8-bit encodings of iconv. Fails with "xml_invalid" and the line number.
Status read_xml(const XmlSource& read_block, XmlHandler& handler);

/// Removes XML's white space from both ends.
std::string_view trim_xml_text(std::string_view text);

}  // namespace proofledger
