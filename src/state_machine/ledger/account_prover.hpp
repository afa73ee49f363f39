#pragma once

#include "ledger/account.hpp"

namespace proofledger {

struct FinalAccountProof {
  /// Of the state that `proof` is against.
  Height height = 0;
  AccountProof proof;
};

/// Proves accounts of the finalized state on any number of threads, while another one advances that state.
class AccountProver {
 public:
  virtual ~AccountProver() = default;

  /// See Committer::prove_finalized_account(). Returns nothing if only that can make the proof: for an account in a
  /// group with a nonce tree, whose nodes cache their hashes, and after a finalization has failed.
  virtual std::optional<FinalAccountProof> try_prove_account(AccountId account_id, Nonce first_nonce) const = 0;
};

using AccountProverPtr = std::shared_ptr<const AccountProver>;

}  // namespace proofledger
