#pragma once

#include "simulation/simulated_client.hpp"
#include "simulator/seeded_random.hpp"

namespace proofledger {

struct WorkloadOptions;

/// The genesis accounts that sign format 2. They follow those that sign format 1.
struct KeyedAccounts {
  AccountId first_id = 0;
  /// These have the mode `ids`.
  uint32_t count = 0;
  /// The account after them is a legacy wallet, which imports keys and then pays like them.
  bool has_importer = false;
};

/// Generates the transactions of stateless workers: payments, deals that share a cosigner's id, aborts and
/// cancellations that race with them, retries of failures, and format 2 nonces.
class KeyedLoad {
 public:
  using Submitter = std::function<const Submission&(const Transaction&)>;

  KeyedLoad(const Hash& chain_id, const KeyedAccounts& accounts, SeededRandom& random, Submitter submit);

  bool has_accounts() const { return accounts_.count != 0; }
  const Submission& submit_attempt(AccountId sender, const PaymentAttempt& payment, const Operation& operation);
  /// Submits a new payment with its duplicates and conflicts, and the successors of the submissions that have their
  /// receipts.
  void generate_payment(const WorkloadOptions& options);
  /// Submits another operation for the attempt of `earlier`, which has a receipt, or for the next one if it is open.
  void resubmit(const Submission& earlier);

 private:
  AccountId draw_sender(unsigned hot_sender_percent);
  PaymentAttempt draw_new_payment(AccountId account_id);
  Transfer draw_transfer(unsigned failure_percent);
  void generate_deals(AccountId sender, const WorkloadOptions& options);
  void retry_failures();
  void advance_import();

  Hash chain_id_;
  KeyedAccounts accounts_;
  SeededRandom& random_;
  Submitter submit_;
  uint64_t key_count_ = 0;
  std::map<AccountId, Nonce> next_nonces_;
  /// The submissions with an id whose receipts retry_failures() has not seen.
  std::vector<const Submission*> open_submissions_;
  /// The last of begin_import, import_ids and enable_ids that was submitted.
  const Submission* import_step_ = nullptr;
  std::vector<ImportedId> imported_ids_;
};

}  // namespace proofledger
