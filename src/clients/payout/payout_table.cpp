#include "payout/payout_table.hpp"

#include <fmt/format.h>
#include <sodium/crypto_shorthash_siphash24.h>

#include <map>
#include <regex>
#include <set>

#include "csv/column_name.hpp"
#include "csv/csv_reader.hpp"
#include "csv/currency_column.hpp"
#include "csv/currency_text.hpp"
#include "payout/payout_file.hpp"
#include "payout/split_amount_check.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "payout/totals_row.hpp"

namespace proofledger {
namespace {

constexpr uint64_t listed_error_count_max = 20;
constexpr std::string_view digits = "0123456789";

/// The payout log depends on the result. In a column such as "Recurrence", the digest omits the fields that a currency
/// column may have, because recorded payouts took it for one.
bool resembles_currency_column(const std::string& name) {
  const std::string normalized_name = normalize_column_name(name);
  return std::ranges::any_of(std::array{"currenc", "hrung", "valuta"},
                             [&](const char* part) { return normalized_name.find(part) != std::string::npos; });
}

class PayoutTable : public CsvTableHandler {
 public:
  PayoutTable(const ColumnMapping& mapping, const Currency& currency, uint32_t account_count, RowErrors& errors,
              const std::function<Status(RawRow)>& on_row)
      : mapping_(mapping),
        currency_(currency),
        account_count_(account_count),
        unit_(make_payout_unit(mapping, get_currency_code(currency))),
        errors_(errors),
        on_row_(on_row) {}

  std::string describe_header() const override {
    return fmt::format("\"{},{}\" or other names that --column recipient=NAME and --column amount=NAME select",
                       mapping_.recipient.value_or("recipient"), mapping_.amount.value_or("amount"));
  }

  bool is_header(const CsvFields& fields) const override { return is_payout_header(fields, mapping_); }

  Status handle_title(const CsvFields& fields) override {
    if (resembles_payment(fields)) {
      return make_error("csv_invalid",
                        "the row is above the header, but has a recipient and an amount like a data row");
    }
    return check_unit_text("the title row", join_title(fields), unit_);
  }

  Status handle_header(const CsvFields& fields, char delimiter) override {
    header_ = fields;
    has_values_.resize(fields.size());
    return select_payout_columns(fields, mapping_, get_currency_code(currency_)).map([&](PayoutColumns columns) {
      columns_ = std::move(columns);
      if (columns_.reference) text_column_indexes_.push_back(*columns_.reference);
      std::ranges::copy(columns_.extras, std::back_inserter(text_column_indexes_));
      const std::string_view code = get_currency_code(currency_);
      for (const size_t index : columns_.currencies) currency_checks_.try_emplace(index, fields[index], code, true);
      std::map<std::string, size_t> name_counts;
      name_hashes_.resize(fields.size());
      for (const size_t index : columns_.extras) {
        const std::string name = normalize_column_name(fields[index]);
        name_hashes_[index] = compute_short_hash(as_byte_span(fmt::format("{} {}", name_counts[name]++, name))) | 1;
        // A column such as "Payee" holds names, which may be BOB or RON.
        if (!is_party_column(fields[index])) currency_checks_.try_emplace(index, fields[index], code, false);
        if (resembles_currency_column(fields[index])) partly_digested_columns_.insert(index);
      }
      // After a split, the recipient is one field further to the right.
      const size_t next_index = columns_.amount + 1;
      may_split_amounts_ = delimiter == ',' && next_index + (next_index == columns_.recipient ? 1 : 0) < fields.size();
    });
  }

  AmountColumn describe_amount_column() const override {
    AmountColumn column{.index = columns_.amount, .compares_digit_counts = true};
    for (size_t index = columns_.amount + 1; index < header_.size(); ++index) {
      if (index != columns_.recipient) column.later_indexes.push_back(index);
    }
    return column;
  }

  /// Fails if the row is also a valid payment with the missing fields before its recipient or amount.
  Status check_short_row(std::span<const std::string> fields) const override {
    const auto [first_column, last_column] = std::minmax(columns_.recipient, columns_.amount);
    // The empty recipient or amount is refused later.
    if (last_column >= fields.size()) return {};
    for (size_t last_shift = 1; last_shift <= header_.size() - fields.size() && last_shift < last_column;
         ++last_shift) {
      for (size_t first_shift = 0; first_shift <= std::min(last_shift, first_column); ++first_shift) {
        if (first_column - first_shift >= last_column - last_shift) continue;
        const auto get_field = [&](size_t column) -> const std::string& {
          return fields[column - (column == first_column ? first_shift : last_shift)];
        };
        const std::string& recipient = get_field(columns_.recipient);
        const std::string& amount = get_field(columns_.amount);
        // An unknown id may be mistyped, and an integer in the amount's column may be a reference.
        const bool may_be_recipient =
            is_existing_account(recipient) || (find_account(recipient) && is_integer_field(fields[columns_.amount]));
        if (!may_be_recipient || !is_spreadsheet_amount(amount, currency_)) continue;
        return tl::unexpected(make_short_row_error(
            header_.size(), fields.size(),
            fmt::format("recipient {} and amount {}", quote_field(recipient), quote_field(amount))));
      }
    }
    return {};
  }

  Status handle_row(CsvFields& fields, size_t line_number) override {
    const Status status =
        check_currencies(fields, line_number).and_then([&] { return check_other_candidates(fields); });
    if (!status) errors_.add_error(line_number, status.error());
    if (may_split_amounts_ &&
        (columns_.amount + 1 != columns_.recipient || find_account(fields[columns_.recipient + 1])))
      split_amount_check_.add_row(fields[columns_.amount], fields[columns_.amount + 1], line_number);
    RowText text = text_reader_.read_text(fields, text_column_indexes_);
    RawRow row{line_number, std::move(fields[columns_.recipient]), std::move(fields[columns_.amount]),
               columns_.reference ? std::move(fields[*columns_.reference]) : "", std::move(text)};
    uint64_t row_digest = 0;
    for (const size_t index : columns_.extras) {
      const std::string& field = fields[index];
      if (!field.empty()) has_values_[index] = true;
      const bool is_omitted =
          partly_digested_columns_.contains(index) && refers_to_currency(field, get_currency_code(currency_));
      if (field.empty() || is_omitted) continue;
      const uint64_t field_hash = compute_short_hash(as_byte_span(field));
      extra_digest_ += field_hash;
      row_digest += field_hash * name_hashes_[index];
    }
    if (!columns_.extras.empty()) row_digests_.push_back(static_cast<uint32_t>(row_digest >> 32));
    return on_row_(std::move(row));
  }

  /// A name above an empty column is a note about the others.
  Status check_header_notes() const {
    for (const size_t index : columns_.extras) {
      if (!has_values_[index]) PROOFLEDGER_RETURN_IF_ERROR(check_unit_text("the header", header_[index], unit_));
    }
    return {};
  }

  ExtraColumns finish_table() {
    split_amount_check_.finish_file();
    for (const auto& [index, check] : currency_checks_) {
      if (auto mismatch = check.find_mismatch()) {
        mismatch->second.message += "; if the column has another meaning, give --ignore-column";
        errors_.add_error(mismatch->first, mismatch->second);
      }
    }
    ExtraColumns extras{.digest = extra_digest_, .row_digests = std::move(row_digests_)};
    for (const size_t index : columns_.extras) {
      if (!header_[index].empty()) extras.names.push_back(header_[index]);
    }
    return extras;
  }

 private:
  static std::optional<AccountId> find_account(const std::string& field) {
    if (field.empty() || std::isdigit(static_cast<uint8_t>(field.back())) == 0) return std::nullopt;
    const Result<AccountId> account_id = parse_account_field("recipient", field);
    return account_id ? std::optional(*account_id) : std::nullopt;
  }

  bool is_existing_account(const std::string& field) const {
    return find_account(field).value_or(account_count_) < account_count_;
  }

  static bool has_address_prefix(std::string_view field) {
    return field.starts_with("pl-") || field.starts_with("PL-");
  }

  /// Returns false for a name or a document number, such as "PL-2027-001".
  static bool resembles_address(std::string_view field) {
    static const std::regex pattern("pl-[0-9]{8,12}-[0-9]{0,6}", std::regex::icase);
    return has_address_prefix(field) && std::regex_match(field.begin(), field.end(), pattern);
  }

  bool resembles_payment(const CsvFields& fields) const {
    const auto is_account = [](const std::string& field) { return find_account(field).has_value(); };
    const auto is_amount = [&](const std::string& field) {
      return !is_account(field) && is_spreadsheet_amount(field, currency_);
    };
    static const std::regex total_label("(grand|control|batch)?(total|sum)(amount|value)?");
    for (size_t index = 0; index < fields.size(); ++index) {
      const bool is_total = index > 0 && std::regex_match(normalize_column_name(fields[index - 1]), total_label);
      if (!is_total && is_amount(fields[index])) return std::ranges::any_of(fields, is_account);
    }
    return false;
  }

  Status check_currencies(const CsvFields& fields, size_t line_number) {
    for (auto& [index, check] : currency_checks_)
      PROOFLEDGER_RETURN_IF_ERROR(check.add_field(fields[index], line_number));
    return {};
  }

  bool is_other_amount(const std::string& field, const std::string& amount_field) const {
    if (field == amount_field || field.find_first_of(digits) == std::string::npos) return false;
    const auto other = parse_spreadsheet_amount(field, currency_, 0);
    const auto amount = parse_spreadsheet_amount(amount_field, currency_, 0);
    return !other || !amount || other->amount != amount->amount;
  }

  Status check_other_candidates(const CsvFields& fields) const {
    const auto make_conflict = [&](std::string_view role, size_t index, size_t other_index) {
      return make_error(
          "csv_invalid",
          "the columns {1} and {2} could both be the {0}, and differ; choose with --column {0}=NAME (if a "
          "version before 0.2.1 has run this file, it paid {1})",
          role, quote_field(header_[index]), quote_field(header_[other_index]));
    };
    for (const size_t index : columns_.other_amounts) {
      if (is_other_amount(fields[index], fields[columns_.amount]))
        return make_conflict("amount", columns_.amount, index);
    }
    for (const size_t index : columns_.senders) {
      const std::optional<AccountId> sender_id = find_account(fields[index]);
      if (!sender_id && resembles_address(fields[index])) {
        return make_error("address_invalid",
                          "the column {} has the address {}, whose checksum or length is incorrect; if the column has "
                          "another meaning, give --ignore-column",
                          quote_field(header_[index]), quote_field(fields[index]));
      }
      if (!sender_id || !mapping_.sender_id || sender_id == mapping_.sender_id) continue;
      return make_error("csv_invalid",
                        "the column {} has the wallet {}, but --from pays every row from wallet {}; if the column has "
                        "another meaning, give --ignore-column",
                        quote_field(header_[index]), *sender_id, *mapping_.sender_id);
    }
    const std::string& recipient = fields[columns_.recipient];
    const auto is_other_account = [&](const std::string& field) {
      const std::optional<AccountId> account_id = find_account(field);
      return account_id && account_id != find_account(recipient);
    };
    for (const size_t index : columns_.other_recipients) {
      if (is_other_account(fields[index])) return make_conflict("recipient", columns_.recipient, index);
    }
    for (const size_t index : columns_.other_accounts) {
      if (is_other_account(fields[index]) && (has_address_prefix(fields[index]) || is_existing_account(fields[index])))
        return make_conflict("recipient", columns_.recipient, index);
    }
    // A plain id beside an address may be a number of the payer's own system.
    for (const size_t index : columns_.other_addresses) {
      if (!has_address_prefix(recipient) && has_address_prefix(fields[index]) && is_other_account(fields[index])) {
        return make_conflict("recipient", columns_.recipient, index);
      }
    }
    return {};
  }

  const ColumnMapping& mapping_;
  const Currency& currency_;
  uint32_t account_count_;
  const AmountUnit unit_;
  RowErrors& errors_;
  const std::function<Status(RawRow)>& on_row_;
  CsvFields header_;
  /// By the column index of an extra.
  std::vector<bool> has_values_;
  PayoutColumns columns_;
  std::vector<size_t> text_column_indexes_;
  RowTextReader text_reader_;
  bool may_split_amounts_ = false;
  SplitAmountCheck split_amount_check_{currency_, mapping_.has_integer_amounts, errors_};
  /// By column index.
  std::map<size_t, CurrencyColumnCheck> currency_checks_;
  std::set<size_t> partly_digested_columns_;
  uint64_t extra_digest_ = 0;
  /// By the column index of an extra. Each is odd, so that a product keeps all bits of a field's hash.
  std::vector<uint64_t> name_hashes_;
  std::vector<uint32_t> row_digests_;
};

}  // namespace

uint64_t compute_short_hash(std::span<const uint8_t> bytes) {
  constexpr std::array<uint8_t, crypto_shorthash_siphash24_KEYBYTES> key{};
  std::array<uint8_t, crypto_shorthash_siphash24_BYTES> hash{};
  crypto_shorthash_siphash24(hash.data(), bytes.data(), bytes.size(), key.data());
  return std::bit_cast<uint64_t>(hash);
}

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
                                       const Currency& currency, uint32_t account_count, RowErrors& errors,
                                       const std::function<Status(RawRow)>& on_row) {
  PayoutTable table(mapping, currency, account_count, errors, on_row);
  return read_csv_table(path, table).and_then([&] { return table.check_header_notes(); }).map([&] {
    return table.finish_table();
  });
}

}  // namespace proofledger
