#include "csv/csv_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <map>
#include <optional>

#include "csv/amount_suffix.hpp"
#include "csv/currency_column.hpp"
#include "csv/currency_text.hpp"
#include "csv/record_parser.hpp"
#include "csv/short_row_check.hpp"
#include "csv/text_stream.hpp"

namespace proofledger {
namespace {

constexpr std::string_view delimiters = ",;\t|";

auto match_name(std::string_view name) {
  return [name](const std::string& field) { return boost::iequals(field, name, std::locale::classic()); };
}

bool may_contain_secret(std::string_view line) {
  const auto is_hex_digit = [](uint8_t byte) { return std::isxdigit(byte) != 0; };
  return !std::ranges::search_n(line, 32, true, {}, is_hex_digit).empty();
}

Result<char> find_delimiter(std::string_view first_block, const CsvTableHandler& handler) {
  for (const char delimiter : delimiters) {
    bool has_header = false;
    CsvRecordParser parser(delimiter, [&](const CsvFields& fields) {
      has_header = has_header || handler.is_header(fields);
      return Status{};
    });
    std::ignore = parser.parse_block(first_block).and_then([&] { return parser.finish(); });
    if (has_header) return delimiter;
  }
  const std::string_view first_line = first_block.substr(0, first_block.find_first_of("\r\n"));
  return make_error("csv_invalid", "expected the header {}, got {}", handler.describe_header(),
                    may_contain_secret(first_line) ? "what may be a key or a token" : quote_field(first_line));
}

Error add_position(const std::filesystem::path& path, size_t line_number, const Error& error) {
  return {error.code, fmt::format("{} line {}: {}", path.string(), line_number, error.message)};
}

size_t count_leading_digits(std::string_view field) {
  return std::min(field.find_first_not_of("0123456789"), field.size());
}

/// Returns true for a number, also before a unit or a remark, as in "500 USD" and "500 net".
bool may_end_amount(std::string_view field) {
  const std::string_view number = field.substr(0, field.find_first_not_of("0123456789."));
  if (number.empty() || std::ranges::count(number, '.') > 1) return false;
  const std::string_view suffix = field.substr(number.size() - (number.ends_with('.') ? 1 : 0));
  const bool is_group = count_leading_digits(field) == 3;
  const SuffixKind kind = classify_suffix(suffix, is_group);
  return kind == SuffixKind::words ? is_group && !is_proper_name(suffix) : kind != SuffixKind::name;
}

/// Passes on the fields of the columns that have the given names.
class ColumnSelector : public CsvTableHandler {
 public:
  ColumnSelector(const CsvColumns& columns, const CsvRowHandler& on_row) : columns_(columns), on_row_(on_row) {}

  std::string describe_header() const override { return fmt::format("\"{}\"", fmt::join(columns_.required, ",")); }

  bool is_header(const CsvFields& fields) const override {
    return std::ranges::all_of(columns_.required,
                               [&](const std::string& name) { return std::ranges::any_of(fields, match_name(name)); });
  }

  Status handle_title(const CsvFields& fields) override {
    if (columns_.amount.empty()) return {};
    AmountUnit unit{.is_minor_unit = true};
    if (!columns_.currency_code.empty()) unit.currency_codes = {columns_.currency_code};
    return check_unit_text("the title row", join_title(fields), unit);
  }

  Status handle_header(const CsvFields& fields, char delimiter) override {
    for (const CsvFields* names : {&columns_.required, &columns_.optional}) {
      for (const std::string& name : *names) {
        if (std::ranges::count_if(fields, match_name(name)) > 1) {
          return make_error("csv_invalid", "the header has the column \"{}\" twice", name);
        }
        field_indexes_.push_back(std::ranges::find_if(fields, match_name(name)) - fields.begin());
      }
    }
    column_count_ = fields.size();
    may_split_amounts_ = delimiter == ',';
    selected_fields_.resize(field_indexes_.size());
    for (size_t index = 0; index < fields.size(); ++index) {
      if (!columns_.amount.empty() && match_name(columns_.amount)(fields[index])) amount_index_ = index;
      if (columns_.currency_code.empty() || is_selected(index)) continue;
      currency_checks_.try_emplace(index, fields[index], columns_.currency_code,
                                   is_currency_column_name(fields[index]));
    }
    return {};
  }

  AmountColumn describe_amount_column() const override {
    AmountColumn column{.index = amount_index_.value_or(column_count_)};
    for (size_t index = column.index + 1; index < column_count_; ++index) {
      if (!is_selected(index)) column.later_indexes.push_back(index);
    }
    return column;
  }

  /// Without the field of an unlisted column before it, the amount is further to the left.
  Status check_short_row(std::span<const std::string> fields) const override {
    if (!amount_index_ || *amount_index_ >= fields.size()) return {};
    for (size_t index = 0, shift = 0; index < *amount_index_ && shift < column_count_ - fields.size(); ++index) {
      if (is_selected(index)) continue;
      const std::string& field = fields[*amount_index_ - ++shift];
      if (is_integer_field(field))
        return tl::unexpected(
            make_short_row_error(column_count_, fields.size(), columns_.amount + " " + quote_field(field)));
    }
    return {};
  }

  Status handle_row(CsvFields& fields, size_t line_number) override {
    if (amount_index_ && may_split_amounts_) PROOFLEDGER_RETURN_IF_ERROR(check_split_amount(fields, *amount_index_));
    for (auto& [index, check] : currency_checks_)
      PROOFLEDGER_RETURN_IF_ERROR(check.add_field(fields[index], line_number));
    for (size_t index = 0; index < field_indexes_.size(); ++index) {
      selected_fields_[index] = field_indexes_[index] < fields.size() ? std::move(fields[field_indexes_[index]]) : "";
    }
    return on_row_({line_number, selected_fields_});
  }

  Status finish_table(const std::filesystem::path& path) const {
    for (const auto& [index, check] : currency_checks_) {
      if (const auto mismatch = check.find_mismatch())
        return tl::unexpected(add_position(path, mismatch->first, mismatch->second));
    }
    return {};
  }

 private:
  bool is_selected(size_t index) const { return std::ranges::count(field_indexes_, index) != 0; }

  /// A split moves the following fields to the right, so the first unlisted column after the amount gets a number.
  Status check_split_amount(const CsvFields& fields, size_t amount_index) const {
    size_t unlisted_index = amount_index;
    while (is_selected(unlisted_index)) ++unlisted_index;
    if (unlisted_index >= fields.size()) return {};
    const std::string& next_field = fields[amount_index + 1];
    if (!may_end_amount(next_field) || count_leading_digits(next_field) > 3 || !may_end_amount(fields[unlisted_index]))
      return {};
    return make_error("csv_invalid",
                      "{} {} and the next field {} may be one number; write it without a comma, or if they are two "
                      "values, separate the fields by semicolons",
                      columns_.amount, quote_field(fields[amount_index]), quote_field(next_field));
  }

  const CsvColumns& columns_;
  const CsvRowHandler& on_row_;
  /// The size of the header for an absent column.
  std::vector<size_t> field_indexes_;
  CsvFields selected_fields_;
  size_t column_count_ = 0;
  bool may_split_amounts_ = false;
  std::optional<size_t> amount_index_;
  /// By column index.
  std::map<size_t, CurrencyColumnCheck> currency_checks_;
};

/// Classifies records as titles, the header and rows.
class TableReader {
 public:
  TableReader(CsvTableHandler& handler, char delimiter) : handler_(handler), delimiter_(delimiter) {}

  Status handle_record(CsvFields& fields, size_t line_number) {
    if (header_size_ != 0) {
      PROOFLEDGER_RETURN_IF_ERROR(check_field_count(fields));
      if (short_row_check_) short_row_check_->add_row(fields, line_number);
      fields.resize(named_field_count_);
      return handler_.handle_row(fields, line_number);
    }
    if (handler_.is_header(fields)) {
      header_size_ = fields.size();
      while (fields.back().empty()) fields.pop_back();
      named_field_count_ = fields.size();
      PROOFLEDGER_RETURN_IF_ERROR(handler_.handle_header(fields, delimiter_));
      if (delimiter_ != ',') short_row_check_.emplace(handler_, named_field_count_, header_size_);
      return {};
    }
    // Skipping a data row would lose it silently.
    if (!resembles_data_row(fields)) return handler_.handle_title(fields);
    return make_error("csv_invalid", "the row is above the header, but has several numbers like a data row");
  }

  Status finish_table(const std::filesystem::path& path) const {
    const auto error = short_row_check_ ? short_row_check_->find_error() : std::nullopt;
    return error ? tl::unexpected(add_position(path, error->first, error->second)) : Status();
  }

 private:
  /// An unquoted 12,50 shows only as one more field, so a file with commas needs exactly the header's field count.
  Status check_field_count(const CsvFields& fields) const {
    const bool has_surplus = std::ranges::any_of(std::span(fields).subspan(std::min(named_field_count_, fields.size())),
                                                 [](const std::string& field) { return !field.empty(); });
    if (!has_surplus && (delimiter_ != ',' || fields.size() == header_size_)) return {};
    const bool has_split_value = delimiter_ == ',' && fields.size() > named_field_count_;
    return make_error("csv_invalid", "expected {} fields, got {}{}", has_surplus ? named_field_count_ : header_size_,
                      fields.size(), has_split_value ? "; a value with a comma needs quotation marks" : "");
  }

  CsvTableHandler& handler_;
  char delimiter_;
  /// 0 until the header is found.
  size_t header_size_ = 0;
  size_t named_field_count_ = 0;
  std::optional<ShortRowCheck> short_row_check_;
};

}  // namespace

Status read_csv_table(const std::filesystem::path& path, CsvTableHandler& handler) {
  std::optional<TableReader> reader;
  std::optional<CsvRecordParser> parser;
  const auto add_current_position = [&](const Error& error) {
    return add_position(path, parser ? parser->get_line_number() : 1, error);
  };
  const auto parse_block = [&](std::string_view block) -> Status {
    if (!parser) {
      const Result<char> delimiter = find_delimiter(block, handler);
      PROOFLEDGER_RETURN_IF_ERROR(delimiter);
      reader.emplace(handler, *delimiter);
      parser.emplace(*delimiter,
                     [&](CsvFields& fields) { return reader->handle_record(fields, parser->get_line_number()); });
    }
    return parser->parse_block(block);
  };
  PROOFLEDGER_RETURN_IF_ERROR(stream_text_file(
      path, [&](std::string_view block) { return parse_block(block).map_error(add_current_position); }));
  return parser->finish().map_error(add_current_position).and_then([&] { return reader->finish_table(path); });
}

Status read_csv_file(const std::filesystem::path& path, const CsvColumns& columns, const CsvRowHandler& on_row) {
  ColumnSelector selector(columns, on_row);
  return read_csv_table(path, selector).and_then([&] { return selector.finish_table(path); });
}

std::string join_title(const CsvFields& fields) {
  CsvFields filled_fields = fields;
  std::erase(filled_fields, "");
  return fmt::to_string(fmt::join(filled_fields, ", "));
}

Error make_short_row_error(size_t column_count, size_t field_count, std::string_view reading) {
  return {"csv_invalid", fmt::format("expected {} fields, got {}, so the row may also mean {}; add a delimiter for "
                                     "each empty field, and end every row as the longest does",
                                     column_count, field_count, reading)};
}

bool is_integer_field(std::string_view field) {
  return !field.empty() && field.find_first_not_of("0123456789") == std::string_view::npos;
}

Result<uint64_t> parse_csv_integer(std::string_view column_name, std::string_view field, uint64_t maximum) {
  uint64_t value = 0;
  const auto [parsed_end, error] = std::from_chars(field.begin(), field.end(), value);
  if (error != std::errc() || parsed_end != field.end() || value > maximum) {
    return make_error("csv_invalid", "{} must be an integer from 0 to {}, got {}", column_name, maximum,
                      quote_field(field));
  }
  return value;
}

std::string quote_field(std::string_view field) {
  return fmt::format("{:?}", std::string(field.substr(0, 40)));
}

std::string escape_field(std::string_view field) {
  const std::string quoted = quote_field(field);
  return quoted.substr(1, quoted.size() - 2);
}

}  // namespace proofledger
