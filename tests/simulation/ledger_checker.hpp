#pragma once

#include <map>

#include "simulation/id_checker.hpp"
#include "simulation/simulated_client.hpp"
#include "support/reference_model.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

/// Replays the final blocks from the genesis, in a ledger that never rolls back or restarts. It also executes each
/// transaction that has an outcome in the naive model.
class LedgerChecker {
 public:
  LedgerChecker(const ChainContext& chain, std::span<const Account> genesis_accounts);

  Height get_height() const { return headers_.size() - 1; }
  const BlockHeader& get_header(Height height) const { return headers_.at(height); }
  /// Returns the number of transactions that consumed a nonce or an attempt.
  size_t get_outcome_count() const { return outcomes_.size() + payment_outcome_count_; }

  /// Checks that `block` is validly signed and yields `header`, that no nonce or id is used twice, that outcomes,
  /// accounts and registry equal the model's, and that the balances sum to each supply.
  void replay_block(const BlockHeader& header, const BlockPtr& block);
  /// Checks that the receipt of `submission` is the one outcome of its nonce.
  void check_submission(const Submission& submission) const;
  const ReferenceModel& get_model() const { return model_; }
  const IdChecker& get_ids() const { return ids_; }
  bool has_applied_kind(std::string_view name) const { return applied_kinds_.contains(name); }

  /// Statements can be checked for the accounts below this id.
  static constexpr AccountId statement_account_count = 3;
  /// Checks that the first, ascending page `answer` has every change of the account, with the model's balances.
  void check_statement(AccountId account_id, const StatementAnswer& answer) const;

  struct FinalOutcome {
    OutcomeRecord record;
    Height height = 0;
  };

  /// Returns an outcome that consumed one of the nonces `first_nonce` to `last_nonce`, or null.
  const FinalOutcome* find_outcome(AccountId sender, Nonce first_nonce, Nonce last_nonce) const;

 private:
  void record_outcome(const Transaction& transaction, const OutcomeRecord& record, Height height);
  void execute_in_model(const Transaction& transaction, Outcome outcome, const BlockDescriptor& descriptor,
                        uint32_t outcome_index);
  void check_state(Height height) const;

  const ChainContext& chain_;
  TestLedger ledger_;
  std::vector<BlockHeader> headers_;
  ReferenceModel model_;
  std::set<std::string_view> applied_kinds_;
  /// By account id: its state in the genesis, and after each outcome that it sent or that changed it.
  std::vector<std::map<OutcomePosition, Account>> histories_;
  /// By sender and last nonce.
  std::map<TransactionKey, FinalOutcome> outcomes_;
  IdChecker ids_;
  size_t payment_outcome_count_ = 0;
};

}  // namespace proofledger
