#pragma once

#include "ids/id_store.hpp"
#include "queries/batching_reader.hpp"
#include "queries/receipt_lookup.hpp"
#include "sessions/status_read.hpp"

namespace proofledger {

/// A StatusRead within the StatusReader.
struct OpenStatusRead : StatusRead {
  bool has_prefetched_pages = false;
};

/// Serves the statuses of single payments in batches. The protocol thread only classifies each id; reader threads read
/// the receipts, and make the proofs and the responses. See journal/decisions/ledger/status-serving.md.
class StatusReader final : public BatchingReader<OpenStatusRead> {
 public:
  StatusReader(const ClientService::Dependencies& dependencies, TimeBudget& budget, const FinalBlockReader& reader,
               const ReceiptLookup& lookup);

 private:
  struct Job {
    StatusRead read;
    tl::expected<PaymentsLookupInput, QueryError> input;
  };
  using Jobs = std::vector<Job>;

  void submit_error(OpenStatusRead read, QueryError error) override;
  void start_batch() override;
  /// Loads the pages of `read` on a reader thread, and then queues it again.
  void prefetch_pages(OpenStatusRead read);
  /// Returns nothing if the read is to be declined.
  std::optional<tl::expected<PaymentsLookupInput, QueryError>> classify_id(const StatusRead& read) const;
  void decline_reads(const std::vector<Callback>& handlers);
  /// Without `prover`, a job that needs an id proof fails.
  void submit_jobs(Jobs jobs, AccountProverPtr prover);

  const FinalBlockReader& reader_;
  const ReceiptLookup& lookup_;
  /// Its jobs may wait for the disk, so balances have another queue.
  JobQueue& job_queue_;
};

}  // namespace proofledger
