#pragma once

#include <deque>

#include "net/time_budget.hpp"
#include "sessions/client_service.hpp"

namespace proofledger {

/// Serves reads of single accounts in batches. The protocol thread only checks each read and copies the executed
/// account; reader threads make the proofs and the responses. See journal/decisions/ledger/proof-serving.md.
class AccountReader {
 public:
  /// `budget` limits the time on the protocol thread.
  AccountReader(const ClientService::Dependencies& dependencies, TimeBudget& budget);

  void add_read(AccountRead read);
  void refuse_read(AccountRead read, QueryError error);
  void add_status(NodeStatus& status) const;

 private:
  struct Job {
    AccountRead read;
    /// Without the proof, until that is made.
    tl::expected<AccountReport, QueryError> result;
  };
  using Jobs = std::vector<Job>;

  void schedule_batch();
  /// Starts the confirmed reads, for at most batch_duration_max.
  void start_batch();
  /// Passes each result to its handler on a reader thread. Without `prover`, the results are complete.
  void submit_jobs(Jobs jobs, const AccountProverPtr& prover);
  void prove_on_commit_thread();

  Scheduler& scheduler_;
  IngressHost& host_;
  TimeBudget& budget_;
  JobQueue& job_queue_;
  std::deque<AccountRead> confirmed_reads_;
  bool is_batch_scheduled_ = false;
  /// Those that no AccountProver can serve.
  std::deque<Job> unproven_jobs_;
  bool is_proof_running_ = false;
  size_t open_count_ = 0;
  uint64_t read_count_ = 0;
};

}  // namespace proofledger
