#pragma once

#include "queries/batching_reader.hpp"

namespace proofledger {

/// Serves reads of single accounts in batches. The protocol thread only checks each read and copies the executed
/// account; reader threads make the proofs and the responses. See journal/decisions/ledger/proof-serving.md.
class AccountReader final : public BatchingReader<AccountRead> {
 public:
  /// `budget` limits the time on the protocol thread.
  AccountReader(const ClientService::Dependencies& dependencies, TimeBudget& budget);

 private:
  struct Job {
    AccountRead read;
    /// Without the proof, until that is made.
    tl::expected<AccountReport, QueryError> result;
  };
  using Jobs = std::vector<Job>;

  void submit_error(AccountRead read, QueryError error) override;
  void start_batch() override;
  /// Passes each result to its handler on a reader thread. Without `prover`, the results are complete.
  void submit_jobs(Jobs jobs, const AccountProverPtr& prover);
  void prove_on_commit_thread();

  JobQueue& job_queue_;
  /// Those that no AccountProver can serve.
  std::deque<Job> unproven_jobs_;
  bool is_proof_running_ = false;
};

}  // namespace proofledger
