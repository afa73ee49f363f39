#pragma once

// Turns the entries of a wallet's statement into camt.053.

#include <filesystem>

#include "cli/statement_rows.hpp"
#include "iso20022/bank_statement.hpp"

namespace proofledger {

/// The ledger has only a hash of each id, and of a reference above 16 bytes. The results of payouts have the texts.
class PayoutTexts {
 public:
  struct Texts {
    PaymentId id;
    std::string key;
    std::string reference;
  };

  /// Fails with "results_invalid".
  static Result<PayoutTexts> load_files(std::span<const std::filesystem::path> paths, const Hash& chain_id);

  const Texts* find_texts(const PaymentId& id) const;

 private:
  /// Sorted by id.
  std::vector<Texts> rows_;
};

/// Writes the debits and credits of `entry`, of which a failed transaction has none.
Status write_booked_entries(BankStatementWriter& writer, const StatementFormatter& formatter, const PayoutTexts& texts,
                            const Currency& currency, const StatementEntry& entry);

}  // namespace proofledger
