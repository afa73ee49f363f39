#include "csv/workbook.hpp"

#include <unicode/unistr.h>

#include <bitset>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>
#include <map>
#include <ranges>

#include "csv/csv_reader.hpp"
#include "csv/record_parser.hpp"

namespace proofledger {
namespace {

constexpr size_t column_count_max = 16'384;
/// For the sheets, relationships and styles of a workbook. Excel has at most 65,490 styles.
constexpr size_t table_entry_count_max = 1 << 17;
/// For the names and format codes in those tables. Excel's have at most 255 characters.
constexpr size_t attribute_size_max = 1024;
/// No character is legible in a smaller row or column. The units are points and characters.
constexpr double row_height_min = 4;
constexpr double column_width_min = 1;

template <typename Value, typename... Base>
std::optional<Value> parse_number(std::string_view text, Base... base) {
  Value value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base...);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

std::string get_attribute(const XmlElement& element, std::string_view name) {
  return std::string(element.find_attribute(name).value_or("").substr(0, attribute_size_max));
}

bool get_flag(const XmlElement& element, std::string_view name, bool default_value = false) {
  const std::optional<std::string_view> text = element.find_attribute(name);
  return text ? *text == "1" || *text == "true" : default_value;
}

/// `size_name` is the attribute for the height of a row or the width of a column.
bool is_element_hidden(const XmlElement& element, std::string_view size_name, double size_min) {
  return get_flag(element, "hidden") ||
         parse_number<double>(element.find_attribute(size_name).value_or("")).value_or(size_min) < size_min;
}

/// Replaces the escapes such as _x000D_, each of which is one UTF-16 unit.
void unescape_text(std::string& text) {
  constexpr size_t escape_size = 7;
  icu::UnicodeString decoded;
  size_t copied_size = 0;
  for (size_t offset = text.find("_x"); offset != std::string::npos; offset = text.find("_x", offset + 1)) {
    if (offset < copied_size || offset + escape_size > text.size() || text[offset + escape_size - 1] != '_') continue;
    const auto unit = parse_number<uint16_t>(std::string_view(text).substr(offset + 2, 4), 16);
    if (!unit) continue;
    decoded.append(icu::UnicodeString::fromUTF8(std::string_view(text).substr(copied_size, offset - copied_size)));
    decoded.append(static_cast<char16_t>(*unit));
    copied_size = offset + escape_size;
  }
  if (copied_size == 0) return;
  std::string start;
  text.replace(0, copied_size, decoded.toUTF8String(start));
}

/// `path` is relative to a shared or an inline string. It excludes the phonetic guides of Japanese text.
bool is_string_text(std::string_view path) {
  return path == "/t" || path == "/r/t";
}

/// Of the operators that can follow a numeric function or an arithmetic operator, only & yields a text.
bool is_total_formula(std::string_view formula) {
  constexpr std::array function_names{"SUM", "SUMIF", "SUMIFS", "SUMPRODUCT", "SUBTOTAL", "COUNT", "COUNTA", "ROUND"};
  formula.remove_prefix(std::min(formula.find_first_not_of(" +"), formula.size()));
  // It ends the first function name or cell reference.
  const size_t offset = formula.find_first_of("(+-*/\"'[{");
  if (offset == std::string_view::npos || formula.find('&') != std::string_view::npos) return false;
  if (formula[offset] != '(') return std::string_view("+-*/").find(formula[offset]) != std::string_view::npos;
  return std::ranges::any_of(function_names, [&](std::string_view name) {
    return boost::iequals(formula.substr(0, offset), name, std::locale::classic());
  });
}

/// Passes the start of each element of a small part to a function.
class ElementVisitor : public XmlHandler {
 public:
  /// `visit` returns true if it has stored the element.
  explicit ElementVisitor(std::function<bool(const XmlElement&)> visit) : visit_(std::move(visit)) {}

  Status start_element(const XmlElement& element) override {
    if (!visit_(element) || ++entry_count_ <= table_entry_count_max) return {};
    return make_error("xlsx_invalid", "the workbook has over {} elements {}", table_entry_count_max, element.path);
  }

 private:
  std::function<bool(const XmlElement&)> visit_;
  size_t entry_count_ = 0;
};

Status visit_elements(ZipArchive& archive, const std::string& part_name, std::function<bool(const XmlElement&)> visit) {
  ElementVisitor visitor(std::move(visit));
  return archive.read_part(part_name, visitor);
}

struct Relationship {
  /// The last segment of its URI, such as "worksheet".
  std::string type;
  std::string part_name;
};

/// By id.
using Relationships = std::map<std::string, Relationship>;

/// The empty `source` is the archive itself.
Result<Relationships> read_relationships(ZipArchive& archive, const std::filesystem::path& source) {
  const std::filesystem::path directory = source.parent_path();
  const std::string part_name = directory / "_rels" / (source.filename().string() + ".rels");
  Relationships relationships;
  if (!archive.has_part(part_name)) return relationships;
  const auto add_relationship = [&](const XmlElement& element) {
    if (element.path != "/Relationships/Relationship") return false;
    const std::string type = get_attribute(element, "Type");
    relationships[get_attribute(element, "Id")] = {
        type.substr(type.rfind('/') + 1),
        (directory / get_attribute(element, "Target")).lexically_normal().relative_path()};
    return true;
  };
  return visit_elements(archive, part_name, add_relationship).map([&] { return std::move(relationships); });
}

std::optional<std::string> find_part_name(const Relationships& relationships, std::string_view type) {
  for (const auto& [id, relationship] : relationships) {
    if (relationship.type == type) return relationship.part_name;
  }
  return std::nullopt;
}

Status read_formats(ZipArchive& archive, const std::string& part_name, std::vector<NumberFormat>& formats,
                    std::vector<bool>& conditional_number_formats) {
  std::map<uint64_t, NumberFormat> defined_formats;
  return visit_elements(archive, part_name, [&](const XmlElement& element) {
    const uint64_t id = parse_number<uint64_t>(get_attribute(element, "numFmtId")).value_or(0);
    if (element.path == "/styleSheet/numFmts/numFmt") {
      defined_formats[id] = parse_number_format(get_attribute(element, "formatCode"));
      return true;
    }
    if (element.path == "/styleSheet/dxfs/dxf") {
      conditional_number_formats.push_back(false);
      return true;
    }
    if (element.path == "/styleSheet/dxfs/dxf/numFmt") conditional_number_formats.back() = true;
    if (element.path != "/styleSheet/cellXfs/xf") return false;
    formats.push_back(defined_formats.contains(id) ? defined_formats[id] : get_builtin_number_format(id));
    return true;
  });
}

class SharedStringReader : public XmlHandler {
 public:
  explicit SharedStringReader(SharedStrings& strings) : strings_(strings) {}

  Status end_element(std::string_view path, std::string_view text) override {
    constexpr std::string_view item_path = "/sst/si";
    if (path == item_path) {
      strings_.offsets.push_back(static_cast<uint32_t>(strings_.text.size()));
    } else if (path.starts_with(item_path) && is_string_text(path.substr(item_path.size()))) {
      strings_.text += text;
    }
    if (strings_.text.size() + sizeof(uint32_t) * strings_.offsets.size() <= SharedStrings::memory_size_max) return {};
    return make_error("xlsx_invalid", "the workbook's strings exceed {} bytes", SharedStrings::memory_size_max);
  }

 private:
  SharedStrings& strings_;
};

/// Returns the index of the column of a name such as "C7".
std::optional<size_t> parse_column_index(std::string_view cell_name) {
  size_t number = 0;
  for (; !cell_name.empty() && cell_name.front() >= 'A' && cell_name.front() <= 'Z'; cell_name.remove_prefix(1)) {
    number = std::min(26 * number + (cell_name.front() - 'A' + 1), column_count_max + 1);
  }
  return number == 0 ? std::nullopt : std::optional(number - 1);
}

/// Parses "C2:D4" or "C2". A missing row or column stands for all.
CellRange parse_cell_range(std::string_view text, CellKind kind) {
  const auto parse_row_number = [](std::string_view name) {
    return parse_number<uint32_t>(name.substr(std::min(name.find_first_of("0123456789"), name.size())));
  };
  const std::string_view first = text.substr(0, text.find(':'));
  const std::string_view last = text.substr(text.find(':') + 1);
  return {kind, parse_row_number(first).value_or(1), parse_row_number(last).value_or(UINT32_MAX),
          static_cast<uint32_t>(parse_column_index(first).value_or(0)),
          static_cast<uint32_t>(parse_column_index(last).value_or(column_count_max))};
}

}  // namespace

class Workbook::SheetReader : public XmlHandler {
 public:
  SheetReader(Workbook& workbook, const SheetRowHandler& on_row) : workbook_(workbook), on_row_(on_row) {}

  Status start_element(const XmlElement& element) override {
    if (element.path == cell_path) return start_cell(element);
    if (element.path == row_path) return start_row(element);
    if (element.path == "/worksheet/cols/col") return add_columns(element);
    if (element.path == "/worksheet/sheetData/row/c/f") {
      if (element.find_attribute("t") != "shared") array_range_ = get_attribute(element, "ref");
    } else if (element.path == "/worksheet/mergeCells/mergeCell") {
      add_ranges(element.find_attribute("ref").value_or(""), CellKind::merged);
    } else if (element.path.find(conditional_path) != std::string_view::npos) {
      start_conditional_element(element);
    }
    return {};
  }

  Status end_element(std::string_view path, std::string_view text) override {
    if (path == row_path) return finish_row();
    if (!path.starts_with(cell_path)) {
      if (path.ends_with("/conditionalFormatting/sqref")) conditional_ranges_ = text;
      if (path.ends_with(conditional_path) && has_conditional_format_)
        add_ranges(conditional_ranges_, CellKind::conditional_format);
      return {};
    }
    path.remove_prefix(cell_path.size());
    if (path.empty()) return finish_cell();
    if (path == "/f") {
      has_formula_ = true;
      is_total_formula_ = is_total_formula(text);
    }
    // Some writers give a cell both a value and an inline string, and the type selects one.
    if (type_ == "inlineStr") {
      has_value_ |= path == "/is";
      if (path.starts_with("/is") && is_string_text(path.substr(3))) value_ += text;
    } else if (path == "/v") {
      if (!value_.empty()) return make_cell_error("has two values");
      value_ = text;
      has_value_ = true;
    }
    return value_.size() <= csv_record_size_max ? Status() : make_cell_error("is too long");
  }

  bool is_finished() const override { return is_finished_; }
  std::vector<CellRange> take_ranges() && { return std::move(ranges_); }

 private:
  /// Below the sheet, or below one of its extensions.
  static constexpr std::string_view conditional_path = "/conditionalFormatting";
  static constexpr std::string_view row_path = "/worksheet/sheetData/row";
  static constexpr std::string_view cell_path = "/worksheet/sheetData/row/c";

  tl::unexpected<Error> make_cell_error(std::string_view cause) const {
    return make_error("xlsx_invalid", "cell {} {}", format_cell_name(column_index_, row_.number), cause);
  }

  /// Spaces separate the ranges in `text`.
  void add_ranges(std::string_view text, CellKind kind) {
    for (const auto range : std::views::split(text, ' ')) {
      if (!range.empty()) ranges_.push_back(parse_cell_range({range.begin(), range.end()}, kind));
    }
  }

  void start_conditional_element(const XmlElement& element) {
    if (element.path.ends_with(conditional_path)) {
      conditional_ranges_ = element.find_attribute("sqref").value_or("");
      has_conditional_format_ = false;
    }
    const std::vector<bool>& formats = workbook_.conditional_number_formats_;
    const size_t index = parse_number<size_t>(get_attribute(element, "dxfId")).value_or(SIZE_MAX);
    has_conditional_format_ |= (index < formats.size() && formats[index]) || element.path.ends_with("/dxf/numFmt");
    // A data bar or an icon can replace the value.
    has_conditional_format_ |= !get_flag(element, "showValue", /*default_value=*/true);
  }

  Status add_columns(const XmlElement& element) {
    if (!is_element_hidden(element, "width", column_width_min)) return {};
    const auto get_number = [&](std::string_view name) {
      return std::clamp<size_t>(parse_number<size_t>(get_attribute(element, name)).value_or(1), 1, column_count_max);
    };
    const size_t last_number = get_number("max");
    for (size_t number = get_number("min"); number <= last_number; ++number) hidden_columns_.set(number - 1);
    return workbook_.archive_.add_expanded_size(last_number);
  }

  const NumberFormat& get_cell_format() const {
    static const NumberFormat general_format{.is_plain = true};
    return style_index_ < workbook_.formats_.size() ? workbook_.formats_[style_index_] : general_format;
  }

  Status start_row(const XmlElement& element) {
    const auto text = element.find_attribute("r");
    const uint64_t number = text ? parse_number<uint32_t>(*text).value_or(0) : row_.number + 1;
    if (number <= row_.number) return make_error("xlsx_invalid", "row {} follows row {}", number, row_.number);
    row_.number = number;
    row_.is_hidden = is_element_hidden(element, "ht", row_height_min);
    row_.fields.clear();
    row_.kinds.clear();
    row_.format_labels.clear();
    next_column_index_ = 0;
    row_size_ = 0;
    return {};
  }

  Status start_cell(const XmlElement& element) {
    column_index_ = parse_column_index(element.find_attribute("r").value_or("")).value_or(next_column_index_);
    if (column_index_ < next_column_index_ || column_index_ >= column_count_max)
      return make_cell_error("is repeated, out of order or beyond the last column");
    next_column_index_ = column_index_ + 1;
    type_ = element.find_attribute("t").value_or("n");
    style_index_ = parse_number<size_t>(element.find_attribute("s").value_or("0")).value_or(0);
    value_.clear();
    array_range_.clear();
    has_formula_ = false;
    has_value_ = false;
    return {};
  }

  /// Replaces `value_` by the cell's text.
  Result<CellKind> convert_value() {
    // Only a formula of the type "str" can yield the empty text.
    const bool has_result = !value_.empty() || (has_value_ && type_ == "str");
    if (has_formula_ && !(has_result && workbook_.has_computed_formulas_)) {
      add_ranges(array_range_, CellKind::uncomputed_formula);
      return is_total_formula_ ? CellKind::uncomputed_total : CellKind::uncomputed_formula;
    }
    if (value_.empty()) return CellKind::text;
    if (type_ == "n" || type_ == "d") return convert_number();
    if (type_ == "e") return CellKind::error_value;
    if (type_ == "b") {
      value_ = value_ == "0" || value_ == "false" ? "FALSE" : "TRUE";
    } else if (type_ == "s") {
      const SharedStrings& strings = workbook_.strings_;
      const size_t index = parse_number<size_t>(trim_xml_text(value_)).value_or(SIZE_MAX);
      if (index >= strings.offsets.size() - 1) return make_cell_error("refers to a missing string");
      value_.assign(strings.text, strings.offsets[index], strings.offsets[index + 1] - strings.offsets[index]);
    } else if (type_ != "str" && type_ != "inlineStr") {
      return make_cell_error(fmt::format("has the unknown type {}", quote_field(type_)));
    }
    unescape_text(value_);
    normalize_field(value_);
    return get_cell_format().shows_text_unchanged ? CellKind::text : CellKind::formatted_text;
  }

  Result<CellKind> convert_number() {
    const NumberFormat& format = get_cell_format();
    // The type "d" has the form 2027-01-31T00:00:00.
    if (type_ == "d") {
      const bool is_month = format.kind == NumberFormat::Kind::iso_month;
      value_.resize(std::min(value_.size(), std::string_view(is_month ? "2027-01" : "2027-01-31").size()));
      return is_month || format.kind == NumberFormat::Kind::iso_date ? CellKind::text : CellKind::localized_date;
    }
    const std::optional<double> number = parse_number<double>(trim_xml_text(value_));
    if (!number || !std::isfinite(*number)) return CellKind::error_value;
    return format_cell_number(*number, format, workbook_.counts_days_from_1904_, value_);
  }

  Status finish_cell() {
    const Result<CellKind> kind = convert_value();
    PROOFLEDGER_RETURN_IF_ERROR(kind);
    if (*kind >= CellKind::uncomputed_formula) value_ = "#N/A";
    if (value_.empty()) return {};
    // Otherwise the field has the label, or the cell is a text.
    const bool lacks_label = *kind > CellKind::formatted_number || (type_ == "n" && value_.starts_with('-')) ||
                             (type_ == "n" && value_.substr(0, value_.find(' ')) == "0");
    if (const std::string& label = get_cell_format().all_labels; lacks_label && !label.empty()) {
      row_.format_labels[column_index_] = label;
      row_size_ += label.size();
    }
    row_size_ += value_.size();
    if (row_size_ > csv_record_size_max)
      return make_cell_error(fmt::format("makes its row exceed {} bytes", csv_record_size_max));
    row_.fields.resize(column_index_);
    row_.kinds.resize(column_index_);
    row_.fields.push_back(value_);
    row_.kinds.push_back(hidden_columns_[column_index_] ? std::max(*kind, CellKind::hidden_column) : *kind);
    return {};
  }

  Status finish_row() {
    if (row_.fields.empty()) return {};
    // Shared strings and omitted cells expand too.
    PROOFLEDGER_RETURN_IF_ERROR(workbook_.archive_.add_expanded_size(row_size_ + row_.fields.size()));
    return on_row_(row_).map([&](bool continues) { is_finished_ = !continues; });
  }

  Workbook& workbook_;
  const SheetRowHandler& on_row_;
  bool is_finished_ = false;
  std::bitset<column_count_max> hidden_columns_;
  std::vector<CellRange> ranges_;
  // Of the current conditional formatting.
  std::string conditional_ranges_;
  bool has_conditional_format_ = false;
  SheetRow row_;
  size_t row_size_ = 0;
  size_t next_column_index_ = 0;
  // Of the current cell.
  size_t column_index_ = 0;
  std::string type_;
  size_t style_index_ = 0;
  std::string value_;
  /// The cells that an array formula fills.
  std::string array_range_;
  bool has_formula_ = false;
  bool is_total_formula_ = false;
  bool has_value_ = false;
};

Result<Workbook> Workbook::open_file(const std::filesystem::path& path) {
  return ZipArchive::open_file(path).and_then([](ZipArchive archive) {
    Workbook workbook(std::move(archive));
    return workbook.load_parts().map([&] { return std::move(workbook); });
  });
}

Status Workbook::load_parts() {
  Result<Relationships> relationships = read_relationships(archive_, {});
  PROOFLEDGER_RETURN_IF_ERROR(relationships);
  const std::optional<std::string> main_part_name = find_part_name(*relationships, "officeDocument");
  if (!main_part_name || !main_part_name->ends_with(".xml"))
    return make_error("xlsx_invalid", "the archive is no xlsx workbook; save the sheet as xlsx or CSV");
  relationships = read_relationships(archive_, *main_part_name);
  PROOFLEDGER_RETURN_IF_ERROR(relationships);
  const auto add_element = [&](const XmlElement& element) {
    if (element.path == "/workbook/workbookPr") counts_days_from_1904_ = get_flag(element, "date1904");
    if (element.path == "/workbook/calcPr") {
      // Excel can keep calcOnSave="0" in the automatic mode, where it has no effect.
      const bool is_manual =
          element.find_attribute("calcMode") == "manual" && !get_flag(element, "calcOnSave", /*default_value=*/true);
      has_computed_formulas_ = !get_flag(element, "fullCalcOnLoad") && !is_manual &&
                               get_flag(element, "calcCompleted", /*default_value=*/true);
    }
    if (element.path != "/workbook/sheets/sheet") return false;
    const auto entry = relationships->find(std::string(element.find_prefixed_attribute("id").value_or("")));
    if (entry == relationships->end() || entry->second.type != "worksheet") return false;
    sheets_.push_back({get_attribute(element, "name"), entry->second.part_name,
                       element.find_attribute("state").value_or("visible") != "visible"});
    return true;
  };
  PROOFLEDGER_RETURN_IF_ERROR(visit_elements(archive_, *main_part_name, add_element));
  if (const auto part_name = find_part_name(*relationships, "styles"))
    PROOFLEDGER_RETURN_IF_ERROR(read_formats(archive_, *part_name, formats_, conditional_number_formats_));
  const auto strings_part_name = find_part_name(*relationships, "sharedStrings");
  // Some writers of inline strings name this part, and omit it.
  if (!strings_part_name || !archive_.has_part(*strings_part_name)) return {};
  SharedStringReader reader(strings_);
  return archive_.read_part(*strings_part_name, reader);
}

Result<std::vector<CellRange>> Workbook::read_rows(const WorkbookSheet& sheet, const SheetRowHandler& on_row) {
  SheetReader reader(*this, on_row);
  return archive_.read_part(sheet.part_name, reader).map([&] { return std::move(reader).take_ranges(); });
}

std::string format_cell_name(size_t column_index, uint64_t row_number) {
  std::string letters;
  for (size_t number = column_index + 1; number != 0; number = (number - 1) / 26)
    letters.insert(0, 1, static_cast<char>('A' + (number - 1) % 26));
  return letters + std::to_string(row_number);
}

}  // namespace proofledger
