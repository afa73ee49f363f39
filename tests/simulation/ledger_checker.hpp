#pragma once

#include <map>

#include "simulation/simulated_client.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

/// Replays the final blocks from the genesis, in a ledger that never rolls back or restarts. It also keeps balances of
/// its own, from the outcomes alone.
class LedgerChecker {
 public:
  LedgerChecker(const ChainContext& chain, std::span<const Account> genesis_accounts);

  Height get_height() const { return headers_.size() - 1; }
  const BlockHeader& get_header(Height height) const { return headers_.at(height); }
  /// Returns the number of transactions that consumed a nonce.
  size_t get_outcome_count() const { return outcomes_.size(); }

  /// Checks that `block` is validly signed and yields `header`, that no nonce is consumed twice, and that the supply is
  /// conserved.
  void replay_block(const BlockHeader& header, const BlockPtr& block);
  /// Checks that the receipt of `submission` is the one outcome of its nonce.
  void check_submission(const Submission& submission) const;

  struct FinalOutcome {
    OutcomeRecord record;
    Height height = 0;
  };

  /// Returns an outcome that consumed one of the nonces `first_nonce` to `last_nonce`, or null.
  const FinalOutcome* find_outcome(AccountId sender, Nonce first_nonce, Nonce last_nonce) const;

 private:
  void record_outcome(const OutcomeRecord& record, const Transaction& transaction, Height height);
  void check_balances(Height height) const;

  const ChainContext& chain_;
  TestLedger ledger_;
  std::vector<BlockHeader> headers_;
  std::vector<Amount> balances_;
  /// By sender and last nonce.
  std::map<TransactionKey, FinalOutcome> outcomes_;
};

}  // namespace proofledger
