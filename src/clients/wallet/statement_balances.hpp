#pragma once

// A statement's entries add up from its opening to its closing balance, so no omission changes a balance unnoticed once
// those two are confirmed.

#include "client/client.hpp"

namespace proofledger {

struct ProvenBalances {
  std::optional<Amount> opening_balance;
  std::optional<Amount> closing_balance;
};

/// Compares the balances of `page`, an answer to `query`, with `proven`, and with other producers unless both are
/// proven. Fails with "statement_inconsistent". Returns false if fewer than two producers serve the range.
Result<bool> confirm_statement_balances(Client& client, StatementQuery query, const StatementAnswer& page,
                                        const ProvenBalances& proven);

/// Producers prove only the current balance, so a wallet keeps the proof with which its next statement opens.
std::string format_balance_proof(const AccountProofAnswer& answer, uint64_t generation);
/// Verifies the proof, and fails with "chain_mismatch" unless the running chain has its block.
Result<AccountProofAnswer> load_balance_proof(Client& client, AccountId account_id, std::string_view text);

}  // namespace proofledger
