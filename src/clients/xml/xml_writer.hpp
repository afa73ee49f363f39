#pragma once

#include <ostream>
#include <string>
#include <string_view>
#include <vector>

namespace proofledger {

/// Streams an indented UTF-8 document. A `path` such as "Acct/Id/Othr" stands for nested elements, and must be a
/// literal. Texts must pass is_xml_text().
class XmlWriter {
 public:
  XmlWriter(std::ostream& output, std::string_view root_name, std::string_view namespace_name);

  void open_element(std::string_view path);
  /// Closes all elements of the last open path.
  void close_element();
  /// Writes nothing if `text` is empty. `attributes` is trusted markup for the innermost tag, such as ` Ccy="USD"`.
  void add_element(std::string_view path, std::string_view text, std::string_view attributes = {});
  /// Closes the open elements, and passes the rest of the document to the stream.
  void finish_document();

 private:
  void append_start_tags(std::string_view path, std::string_view attributes);
  void append_end_tags(std::string_view path);
  void start_line();

  std::ostream& output_;
  std::string buffer_;
  std::vector<std::string_view> open_paths_;
};

/// Returns false if the UTF-8 `text` has a character that XML 1.0 lacks, or over `length_max` characters.
bool is_xml_text(std::string_view text, size_t length_max);

}  // namespace proofledger
