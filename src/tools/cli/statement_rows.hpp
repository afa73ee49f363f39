#pragma once

// The rows and JSON entries of a statement.

#include <boost/json/object.hpp>

#include "api/history_messages.hpp"
#include "ledger/effects.hpp"

namespace proofledger {

inline constexpr auto statement_column_names =
    std::to_array<std::string_view>({"time", "height", "kind", "outcome", "counterparty", "amount", "debit", "credit",
                                     "balance", "reference", "nonce", "currency", "payment_id"});
using StatementRow = std::array<std::string, statement_column_names.size()>;

class StatementFormatter {
 public:
  /// `registry` is at least as new as every entry.
  StatementFormatter(AccountId account_id, const Currency& currency, Registry registry)
      : account_id_(account_id), currency_(currency), registry_(std::move(registry)) {}

  /// Returns a row for each posting of the wallet or, if it has none, as an issuer, for each of the transaction.
  /// A single posting has only its net change, unless `books_self_payment` gives it both a debit and a credit.
  std::vector<StatementRow> format_rows(const StatementEntry& entry, bool books_self_payment = false) const;
  /// Has the wallet's net change, and every posting of the transaction.
  boost::json::object format_json(const StatementEntry& entry) const;

 private:
  bool is_own_posting(const Posting& posting) const {
    return posting.debited_account == account_id_ || posting.credited_account == account_id_;
  }
  /// The currency of a posting stays zero if it failed in format 1, and is not the wallet's.
  std::vector<Posting> list_postings(const OutcomeEntry& entry) const;
  /// Returns the amount and the currency's code, or two empty strings for an unknown currency.
  std::pair<std::string, std::string> format_posting_amount(const Posting& posting) const;
  StatementRow format_net_row(const StatementEntry& entry, std::span<const Posting> postings) const;

  AccountId account_id_;
  Currency currency_;
  Registry registry_;
};

std::string format_table(std::span<const StatementRow> rows);

}  // namespace proofledger
