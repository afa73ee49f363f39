#pragma once

// Writes a bank-to-customer statement, camt.053. Times have the form 2027-01-31T12:00:00Z.

#include "iso20022/iso_values.hpp"

namespace proofledger {

struct BankStatementHeader {
  /// 2 or 8.
  uint32_t version = 8;
  std::string message_id;
  std::string statement_id;
  std::string creation_time;
  AccountId account_id = 0;
  Currency currency;
  /// Both are inclusive.
  std::string first_time;
  std::string last_time;
  Amount opening_balance = 0;
  Amount closing_balance = 0;
};

/// A booked debit or credit. Empty texts are omitted.
struct BankStatementEntry {
  /// Unique in the account.
  std::string entry_reference;
  std::string time;
  Amount amount = 0;
  bool is_credit = false;
  std::string_view kind;
  std::optional<AccountId> counterparty;
  std::string end_to_end_id;
  std::string remittance_text;
  std::string additional_text;
};

/// Errors come from format_iso_amount().
class BankStatementWriter {
 public:
  BankStatementWriter(std::ostream& output, BankStatementHeader header);

  /// Must be called first.
  Status write_header();
  Status write_entry(const BankStatementEntry& entry);
  void finish_statement() { writer_.finish_document(); }

 private:
  Status write_balance(std::string_view code, Amount amount, const std::string& time);

  BankStatementHeader header_;
  XmlWriter writer_;
};

}  // namespace proofledger
