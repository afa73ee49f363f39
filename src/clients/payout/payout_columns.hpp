#pragma once

// Decides what each column of a payout file means.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "csv/currency_text.hpp"

namespace proofledger {

/// Header names that replace the built-in ones. Case, spaces and punctuation do not matter.
struct ColumnMapping {
  std::optional<std::string> recipient;
  std::optional<std::string> amount;
  /// An empty name selects no column.
  std::optional<std::string> reference;
  std::optional<std::string> currency;
  /// These columns have no effect at all.
  std::vector<std::string> ignored;
  /// These words of a title or a header state no currency or scale.
  std::vector<std::string> ignored_words;
  /// Takes an integer after an integer amount as a separate field, and not as the rest of the amount.
  bool has_integer_amounts = false;
  /// If set, a column such as "Sender" must not have another wallet.
  std::optional<uint32_t> sender_id;
  /// The line numbers of rows that are payments, although they resemble totals rows.
  std::vector<uint64_t> payment_lines;
};

/// Indexes into the header.
struct PayoutColumns {
  size_t recipient = 0;
  size_t amount = 0;
  std::optional<size_t> reference;
  /// Each must have the sender's currency.
  std::vector<size_t> currencies;
  /// The columns without a meaning, apart from ColumnMapping::ignored.
  std::vector<size_t> extras;
  /// The extras that name the paying wallet.
  std::vector<size_t> senders;
  // The extras that may be the recipient or the amount too. They are empty for a column that ColumnMapping selects.
  std::vector<size_t> other_recipients;
  std::vector<size_t> other_amounts;
  /// The extras such as "Account", in which a number that no wallet has is a bank or ledger account.
  std::vector<size_t> other_accounts;
  /// The extras whose names do not say that an address in them is the sender's.
  std::vector<size_t> other_addresses;
};

/// Parses assignments such as "amount=Net Pay". Fails with "column_invalid".
Result<ColumnMapping> parse_column_mapping(std::span<const std::string> assignments);

/// Returns true if `fields` name a recipient and an amount.
bool is_payout_header(std::span<const std::string> fields, const ColumnMapping& mapping);

/// `header` satisfies is_payout_header(). Fails if it is ambiguous, or if the amount's name has another unit than
/// `currency_code`.
Result<PayoutColumns> select_payout_columns(std::span<const std::string> header, const ColumnMapping& mapping,
                                            std::string_view currency_code);

AmountUnit make_payout_unit(const ColumnMapping& mapping, std::string_view currency_code);

/// Returns true for a column such as "Payee" or "First Name".
bool is_party_column(std::string_view name);

}  // namespace proofledger
