#pragma once

#include "simulation/keyed_load.hpp"
#include "simulator/simulator.hpp"

namespace proofledger {

/// Percentages are probabilities for each generated transaction.
struct WorkloadOptions {
  uint32_t transactions_per_second = 100;
  /// Sent by account 0.
  unsigned hot_sender_percent = 50;
  /// Transfers that end in insufficient_funds or unknown_recipient.
  unsigned business_failure_percent = 6;
  unsigned cancellation_percent = 2;
  unsigned account_opening_percent = 1;
  /// Also submits the same bytes through another client.
  unsigned duplicate_percent = 5;
  /// Also submits another transfer with the same nonce.
  unsigned conflict_percent = 3;
  /// Also submits again for the nonce of a random earlier transaction that has a receipt.
  unsigned resubmission_percent = 3;
  /// Those of draw_currency_operation(). An AnswerChecker grants the roles that they need.
  unsigned currency_operation_percent = 0;
  // The next two are shares of the load of KeyedAccounts.
  unsigned deal_percent = 15;
  unsigned format_2_nonce_percent = 10;
};

/// Generates open-loop load and spreads it over the clients.
class Workload {
 public:
  /// Adds `client_count` client hosts. They never crash.
  Workload(Simulator& simulator, const EpochPlan& plan, uint32_t client_count, const KeyedAccounts& keyed_accounts,
           const GenerationReader& get_generation);

  /// Replaces the current load. A rate of 0 stops it.
  void set_options(const WorkloadOptions& options);
  /// Submits one transfer with a new nonce.
  const Submission& submit_transfer(AccountId sender, AccountId recipient, Amount amount);
  /// Submits the opening of an account for the key of `registrar`.
  const Submission& submit_opening(AccountId registrar);
  /// Submits attempt 0 of `key` for an account in mode `ids`.
  const Submission& submit_payment(AccountId sender, std::string_view key, const Transfer& transfer);
  const Submission& submit_membership_change(MembershipChange change);
  const Submission& submit_registry_change(const ChangeRegistry& change, uint64_t generation);
  /// Submits a cancellation of the nonce of the last membership change. Either transaction may win.
  const Submission& cancel_membership_change() { return submit(0, change_nonce_, CancelNonces{change_nonce_}); }

  const std::vector<const Submission*>& get_submissions() const { return submissions_; }
  bool has_keyed_accounts() const { return keyed_load_.has_accounts(); }
  size_t count_unresolved() const;
  uint64_t count_refusals(RefusalReason reason) const;

 private:
  void schedule_next_transaction();
  void generate_transaction();
  const Submission& submit_signed(const Transaction& transaction);
  void resubmit(const Submission& earlier);
  Operation draw_operation(AccountId sender);
  Transfer draw_transfer();
  const Submission& submit(AccountId sender, Nonce nonce, Operation operation);

  Simulator& simulator_;
  const ChainContext& chain_;
  SeededRandom random_;
  WorkloadOptions options_;
  /// Invalidates the timer of earlier options.
  uint64_t options_version_ = 0;
  std::vector<SimulatedClient*> clients_;
  std::vector<Nonce> next_nonces_;
  Nonce change_nonce_ = 0;
  KeyedLoad keyed_load_;
  std::vector<const Submission*> submissions_;
};

}  // namespace proofledger
