#include "payout/payout_table.hpp"

#include <fmt/format.h>
#include <sodium/crypto_shorthash_siphash24.h>

#include <boost/algorithm/string/predicate.hpp>

#include "csv/csv_reader.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

constexpr uint64_t listed_error_count_max = 20;
constexpr std::string_view digits = "0123456789";

/// An error that holds unless another row of the file refutes it.
struct TentativeError {
  std::optional<std::pair<uint64_t, Error>> first_occurrence;
  bool is_refuted = false;

  bool needs_occurrence() const { return !is_refuted && !first_occurrence; }
  void report_to(RowErrors& errors) const {
    if (first_occurrence && !is_refuted) errors.add_error(first_occurrence->first, first_occurrence->second);
  }
};

/// The payout log depends on the result.
uint64_t hash_field(std::string_view field) {
  constexpr std::array<uint8_t, crypto_shorthash_siphash24_KEYBYTES> key{};
  std::array<uint8_t, crypto_shorthash_siphash24_BYTES> hash{};
  crypto_shorthash_siphash24(hash.data(), as_byte_span(field).data(), field.size(), key.data());
  return std::bit_cast<uint64_t>(hash);
}

class PayoutTable : public CsvTableHandler {
 public:
  PayoutTable(const ColumnMapping& mapping, const Currency& currency, RowErrors& errors,
              const std::function<Status(RawRow)>& on_row)
      : mapping_(mapping), currency_(currency), errors_(errors), on_row_(on_row) {}

  std::string describe_header() const override {
    return fmt::format("\"{},{}\" or other names that --column recipient=NAME and --column amount=NAME select",
                       mapping_.recipient.value_or("recipient"), mapping_.amount.value_or("amount"));
  }

  bool is_header(const CsvFields& fields) const override { return is_payout_header(fields, mapping_); }

  Status handle_title(const CsvFields& fields) override {
    return check_title_currency(fmt::to_string(fmt::join(fields, " ")), get_currency_code(currency_));
  }

  Status handle_header(const CsvFields& fields, char delimiter) override {
    header_ = fields;
    return select_payout_columns(fields, mapping_, get_currency_code(currency_)).map([&](PayoutColumns columns) {
      columns_ = std::move(columns);
      foreign_currencies_.resize(fields.size());
      const size_t next_index = columns_.amount + 1;
      may_split_amounts_ = delimiter == ',' && next_index < fields.size() && next_index != columns_.recipient;
    });
  }

  Status handle_row(CsvFields& fields, size_t line_number) override {
    check_currencies(fields, line_number);
    for (const size_t index : columns_.extras) read_extra_field(index, fields[index], line_number);
    if (may_split_amounts_) check_split_amount(fields[columns_.amount], fields[columns_.amount + 1], line_number);
    return on_row_({line_number, std::move(fields[columns_.recipient]), std::move(fields[columns_.amount]),
                    columns_.reference ? std::move(fields[*columns_.reference]) : ""});
  }

  ExtraColumns finish_table() const {
    split_amount_.report_to(errors_);
    ExtraColumns extras{.digest = extra_digest_};
    for (const size_t index : columns_.extras) {
      foreign_currencies_[index].report_to(errors_);
      if (!header_[index].empty()) extras.names.push_back(header_[index]);
    }
    return extras;
  }

 private:
  Error describe_currency_mismatch(size_t index, std::string_view field) const {
    return {"currency_mismatch",
            fmt::format("currency {} in the column {} is not {}, the sender's currency", quote_field(field),
                        quote_field(header_[index]), get_currency_code(currency_))};
  }

  void check_currencies(const CsvFields& fields, size_t line_number) {
    // "source" and "target" refer to other currency columns.
    const std::array<std::string_view, 4> accepted_values{get_currency_code(currency_), "", "source", "target"};
    for (const size_t index : columns_.currencies) {
      if (std::ranges::any_of(accepted_values, [&](std::string_view value) {
            return fields[index] == value || boost::iequals(fields[index], value, std::locale::classic());
          })) {
        continue;
      }
      errors_.add_error(line_number, describe_currency_mismatch(index, fields[index]));
      return;
    }
  }

  /// A column of nothing but currency codes or symbols is a currency column, whatever its name.
  void read_extra_field(size_t index, const std::string& field, size_t line_number) {
    if (field.empty()) return;
    extra_digest_ += hash_field(field);
    TentativeError& mismatch = foreign_currencies_[index];
    mismatch.is_refuted = mismatch.is_refuted || (!is_currency_code(field) && !is_currency_symbol(field));
    if (!mismatch.needs_occurrence() || field == get_currency_code(currency_)) return;
    if (is_currency_symbol(field) && !contains_foreign_symbol(field, get_currency_code(currency_))) return;
    Error error = describe_currency_mismatch(index, field);
    error.message += "; if the column has another meaning, give --ignore-column";
    mismatch.first_occurrence.emplace(line_number, error);
  }

  /// The row 7,1,250.00 has as many fields as a header with a third column. 1,250 and 12,50 may also be an integer and
  /// a numeric reference, which they are if that column has an integer in an unambiguous row.
  void check_split_amount(std::string_view amount, std::string_view next_field, size_t line_number) {
    const size_t leading_digit_count = std::min(next_field.find_first_not_of(digits), next_field.size());
    if (leading_digit_count == 0) return;
    const bool is_integer = leading_digit_count == next_field.size();
    if (is_integer && (split_amount_.is_refuted || mapping_.amount)) return;
    const std::string joined = fmt::format("{},{}", amount, next_field);
    const bool is_one_amount =
        parse_spreadsheet_amount(joined, currency_, '.') ||
        (leading_digit_count == currency_.decimal_count && parse_spreadsheet_amount(joined, currency_, ','));
    if (!is_one_amount) {
      split_amount_.is_refuted |= is_integer;
      return;
    }
    const Error error{"amount_invalid",
                      fmt::format("amount {} and the next field may be the one amount {}, which needs quotation marks; "
                                  "if they are two values, {}",
                                  quote_field(amount), quote_field(joined),
                                  is_integer ? "give --column amount=NAME" : "write the amount with decimals")};
    if (!is_integer) {
      errors_.add_error(line_number, error);
    } else if (split_amount_.needs_occurrence()) {
      split_amount_.first_occurrence.emplace(line_number, error);
    }
  }

  const ColumnMapping& mapping_;
  const Currency& currency_;
  RowErrors& errors_;
  const std::function<Status(RawRow)>& on_row_;
  CsvFields header_;
  PayoutColumns columns_;
  bool may_split_amounts_ = false;
  TentativeError split_amount_;
  /// By column index.
  std::vector<TentativeError> foreign_currencies_;
  uint64_t extra_digest_ = 0;
};

}  // namespace

void RowErrors::add_error(uint64_t line_number, const Error& error) {
  if (error_count_ == 0) combined_error_.code = error.code;
  if (++error_count_ > listed_error_count_max) return;
  combined_error_.message += fmt::format("{} line {}: {}\n", path_.string(), line_number, error.message);
}

Status RowErrors::get_status(std::string_view adjective) const {
  if (error_count_ == 0) return {};
  return make_error(combined_error_.code, "{}{} {} {}; nothing was sent", combined_error_.message, error_count_,
                    adjective, error_count_ == 1 ? "row" : "rows");
}

Result<ExtraColumns> read_payout_table(const std::filesystem::path& path, const ColumnMapping& mapping,
                                       const Currency& currency, RowErrors& errors,
                                       const std::function<Status(RawRow)>& on_row) {
  PayoutTable table(mapping, currency, errors, on_row);
  return read_csv_table(path, table).map([&] { return table.finish_table(); });
}

}  // namespace proofledger
