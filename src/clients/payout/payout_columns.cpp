#include "payout/payout_columns.hpp"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <map>
#include <regex>

#include "csv/column_name.hpp"
#include "csv/csv_reader.hpp"
#include "csv/currency_column.hpp"
#include "csv/currency_text.hpp"
#include "csv/text_tokens.hpp"

namespace proofledger {
namespace {

/// Regular expressions for normalized names. The first that matches any column selects it.
using NamePatterns = std::vector<std::regex>;

struct KnownNames {
  NamePatterns recipient{std::regex("recipient"),
                         std::regex("(recipient|payee|beneficiary|receiver|destination|to)?wallet(id|address)?"),
                         std::regex("(recipient|payee|beneficiary|receiver|destination|to)(id|address|account(id)?)?"),
                         std::regex("address")};
  NamePatterns amount{std::regex("amount"), std::regex("(payment|payout|transfer|instructed)?amount(topay|value)?")};
  NamePatterns reference{std::regex("reference"),
                         std::regex("(payment|payout|transfer)?ref(erence)?(id|number|no|code)?"),
                         std::regex("endtoendid|senderitemid|clientpaymentid"), std::regex("invoice(id|number|no)?"),
                         std::regex("remittanceinfo(rmation)?|notetorecipient|memo")};
  std::regex party{"(recipient|payee|beneficiary|receiver|employee)(name)?|(first|last|full|given|sur)?name"};
  /// Never selects the recipient, but may contradict it.
  std::regex wallet{".*wallet(id|address|number|no)?"};
  /// A party's id may be a number of the payer's own system, and an account beside it the wallet.
  std::regex party_id{"recipientid|(payee|beneficiary|receiver)(id)?"};
  std::regex account{"account(id|number|no)?"};
  std::string sender_roles = "(from|sender|pay[eo]r|source|debtor|debit|funding|originator|ordering|remitter)";
  /// A role with only words for an account, or with "wallet". "Sender item id", "Source ID" and "Debit" name no wallet.
  std::regex sender_wallet{
      fmt::format("(?!(debit|debited|funding|ordering|paying|source(id|number|no))$)(account|pay|paid)?{0}(ed)?("
                  "account|acct|acc|ac)?"
                  "(id|address|number|no)?|"
                  ".*({0}.*wallet|wallet{0})(id|address|number|no)?",
                  "(" + sender_roles + "|paying(?!to)|paidby)")};
  std::regex sender{".*" + sender_roles + ".*"};
};

const KnownNames& get_known_names() {
  static const KnownNames names;
  return names;
}

/// Turns "Amount in USD" into "Amount".
std::string remove_currency(std::string_view name) {
  std::string rest;
  for (const TextToken& token : split_tokens(name)) {
    const std::string upper_case_text = boost::to_upper_copy(token.text, std::locale::classic());
    if (token.kind != TokenKind::symbol && upper_case_text != "IN" && !is_currency_code(upper_case_text))
      rest += token.text;
  }
  return rest;
}

bool is_amount_name(const std::string& name) {
  const std::regex& pattern = get_known_names().amount.back();
  return std::regex_match(normalize_column_name(name), pattern) ||
         std::regex_match(normalize_column_name(remove_currency(name)), pattern);
}

class Header {
 public:
  Header(std::span<const std::string> names, const ColumnMapping& mapping) : names_(names) {
    for (size_t index = 0; index < names.size(); ++index)
      unassigned_names_[index] = normalize_column_name(names[index]);
    for (const std::string& name : mapping.ignored) take_columns(name, {});
  }

  /// Returns the unassigned columns that have `mapped_name`, or without it a known name, and assigns them.
  std::vector<size_t> take_columns(const std::optional<std::string>& mapped_name,
                                   std::span<const std::regex> patterns) {
    if (mapped_name) {
      return take_matches([expected = normalize_column_name(*mapped_name)](size_t, const std::string& name) {
        return !name.empty() && name == expected;
      });
    }
    for (const std::regex& pattern : patterns) {
      auto indexes = take_matches([&](size_t, const std::string& name) { return std::regex_match(name, pattern); });
      if (!indexes.empty()) return indexes;
    }
    return {};
  }

  std::vector<size_t> take_amount_columns(const std::optional<std::string>& mapped_name) {
    // "Amount" and "Amount (%)" have the same normalized name.
    std::vector<size_t> indexes = take_matches(
        [&](size_t index, const std::string& name) { return !name.empty() && names_[index] == mapped_name; });
    if (indexes.empty()) indexes = take_columns(mapped_name, get_known_names().amount);
    if (mapped_name || !indexes.empty()) return indexes;
    return take_matches([&](size_t index, const std::string&) { return is_amount_name(names_[index]); });
  }

  std::vector<size_t> take_currency_columns() {
    return take_matches([](size_t, const std::string& name) { return is_currency_column_name(name); });
  }

  std::vector<size_t> take_remaining_columns() {
    return take_matches([](size_t, const std::string&) { return true; });
  }

 private:
  std::vector<size_t> take_matches(const std::function<bool(size_t, const std::string&)>& matches) {
    std::vector<size_t> indexes;
    for (const auto& [index, name] : unassigned_names_) {
      if (matches(index, name)) indexes.push_back(index);
    }
    for (const size_t index : indexes) unassigned_names_.erase(index);
    return indexes;
  }

  std::span<const std::string> names_;
  /// Normalized, by column index.
  std::map<size_t, std::string> unassigned_names_;
};

Status check_selection(std::string_view role, std::span<const size_t> indexes, std::span<const std::string> header,
                       const std::optional<std::string>& mapped_name) {
  if (indexes.size() > 1) {
    return make_error("csv_invalid", "the columns {1} and {2} could both be the {0}; choose with --column {0}=NAME",
                      role, quote_field(header[indexes[0]]), quote_field(header[indexes[1]]));
  }
  if (!indexes.empty() || !mapped_name || mapped_name->empty()) return {};
  return make_error("csv_invalid", "--column {}: the header has no column {}", role, quote_field(*mapped_name));
}

Status check_amount_unit(const std::string& name, const ColumnMapping& mapping, std::string_view currency_code) {
  return check_unit_text("the column name", name, make_payout_unit(mapping, currency_code), /*is_unit_label=*/true);
}

/// Fails if the amount column `name` may hold percentages, unless --column has selected it with its percent sign.
Status check_percent_sign(const std::string& name, const ColumnMapping& mapping) {
  for (const char* sign : {"%", "％", "‰"}) {
    if (name.find(sign) == std::string::npos || mapping.amount.value_or("").find(sign) != std::string::npos) continue;
    return make_error("currency_mismatch",
                      "the column name {} has {}, but amounts are never read as percentages. Convert them or, if they "
                      "are money, give the whole name with --column amount=NAME",
                      quote_field(name), quote_field(sign));
  }
  return {};
}

void add_other_candidates(std::span<const std::string> header, const ColumnMapping& mapping,
                          std::string_view currency_code, PayoutColumns& columns) {
  const KnownNames& known_names = get_known_names();
  const bool has_party_id = std::regex_match(normalize_column_name(header[columns.recipient]), known_names.party_id);
  for (const size_t index : columns.extras) {
    const std::string name = normalize_column_name(header[index]);
    const auto matches_name = [&](const std::regex& pattern) { return std::regex_match(name, pattern); };
    if (!mapping.amount && is_amount_name(header[index]) && check_amount_unit(header[index], mapping, currency_code)) {
      columns.other_amounts.push_back(index);
    }
    const bool is_sender_wallet = matches_name(known_names.sender_wallet);
    if (is_sender_wallet) columns.senders.push_back(index);
    if (mapping.recipient || is_sender_wallet || matches_name(known_names.sender)) continue;
    if (has_party_id && matches_name(known_names.account)) columns.other_accounts.push_back(index);
    const bool is_candidate =
        matches_name(known_names.wallet) || std::ranges::any_of(known_names.recipient, matches_name);
    (is_candidate ? columns.other_recipients : columns.other_addresses).push_back(index);
  }
}

}  // namespace

Result<ColumnMapping> parse_column_mapping(std::span<const std::string> assignments) {
  ColumnMapping mapping;
  const std::map<std::string, std::optional<std::string>*> names{{"recipient=", &mapping.recipient},
                                                                 {"amount=", &mapping.amount},
                                                                 {"reference=", &mapping.reference},
                                                                 {"currency=", &mapping.currency}};
  for (const std::string& assignment : assignments) {
    const size_t name_offset = assignment.find('=') + 1;
    const auto entry = names.find(assignment.substr(0, name_offset));
    if (entry == names.end() || *entry->second) {
      return make_error(
          "column_invalid",
          "expected recipient=NAME, amount=NAME, reference=NAME or currency=NAME, each at most once, got {}",
          quote_field(assignment));
    }
    *entry->second = assignment.substr(name_offset);
  }
  return mapping;
}

bool is_payout_header(std::span<const std::string> fields, const ColumnMapping& mapping) {
  Header header(fields, mapping);
  return !header.take_columns(mapping.recipient, get_known_names().recipient).empty() &&
         !header.take_amount_columns(mapping.amount).empty();
}

Result<PayoutColumns> select_payout_columns(std::span<const std::string> header, const ColumnMapping& mapping,
                                            std::string_view currency_code) {
  const KnownNames& known_names = get_known_names();
  Header unassigned(header, mapping);
  const std::vector<size_t> recipients = unassigned.take_columns(mapping.recipient, known_names.recipient);
  PROOFLEDGER_RETURN_IF_ERROR(check_selection("recipient", recipients, header, mapping.recipient));
  const std::vector<size_t> amounts = unassigned.take_amount_columns(mapping.amount);
  PROOFLEDGER_RETURN_IF_ERROR(check_selection("amount", amounts, header, mapping.amount));
  PROOFLEDGER_RETURN_IF_ERROR(check_amount_unit(header[amounts.at(0)], mapping, currency_code));
  PROOFLEDGER_RETURN_IF_ERROR(check_percent_sign(header[amounts.at(0)], mapping));
  const std::vector<size_t> references = unassigned.take_columns(mapping.reference, known_names.reference);
  PROOFLEDGER_RETURN_IF_ERROR(check_selection("reference", references, header, mapping.reference));

  PayoutColumns columns{.recipient = recipients.at(0), .amount = amounts.at(0)};
  if (!references.empty()) columns.reference = references.front();
  columns.currencies = unassigned.take_columns(mapping.currency, {});
  PROOFLEDGER_RETURN_IF_ERROR(check_selection("currency", columns.currencies, header, mapping.currency));
  std::ranges::copy(unassigned.take_currency_columns(), std::back_inserter(columns.currencies));
  columns.extras = unassigned.take_remaining_columns();
  add_other_candidates(header, mapping, currency_code, columns);
  return columns;
}

AmountUnit make_payout_unit(const ColumnMapping& mapping, std::string_view currency_code) {
  return {.currency_codes = {std::string(currency_code)}, .ignored_words = mapping.ignored_words};
}

bool is_party_column(std::string_view name) {
  return std::regex_match(normalize_column_name(name), get_known_names().party);
}

}  // namespace proofledger
