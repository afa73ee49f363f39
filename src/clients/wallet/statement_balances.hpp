#pragma once

// A statement's entries add up from its opening to its closing balance, so no omission changes a balance unnoticed once
// those two are proven.

#include "client/client.hpp"

namespace proofledger {

struct ProvenBalances {
  std::optional<Amount> opening_balance;
  std::optional<Amount> closing_balance;
};

/// Fails with "statement_inconsistent" unless `page` has the balances in `proven`.
Status check_statement_balances(const StatementAnswer& page, const ProvenBalances& proven);

/// Producers prove only the current balance, so a wallet keeps the proof with which its next statement opens.
std::string format_balance_proof(const AccountProofAnswer& answer, uint64_t generation);

struct SavedBalanceProof {
  AccountProofAnswer answer;
  uint64_t generation = 0;
};

/// Verifies the account against the proof's header, but not that the chain has that header.
Result<SavedBalanceProof> parse_balance_proof(std::string_view text);
/// Verifies the proof, and fails with "chain_mismatch" unless the running chain has its block.
Result<AccountProofAnswer> load_balance_proof(Client& client, AccountId account_id, std::string_view text);

}  // namespace proofledger
