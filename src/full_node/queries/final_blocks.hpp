#pragma once

#include <mutex>

#include "history/history_reader.hpp"
#include "history/timestamp_index.hpp"
#include "sessions/client_service.hpp"
#include "sessions/responses.hpp"

namespace proofledger {

/// A final block with its outcome tree, in memory.
class FinalBlock final : public OutcomeSource {
 public:
  FinalBlock(BlockPtr block, std::shared_ptr<const BlockOutcomes> outcomes)
      : block_(std::move(block)), outcomes_(std::move(outcomes)) {}

  Height get_height() const { return block_->descriptor.height; }
  const OutcomeRecord& get_record(uint32_t index) const override { return outcomes_->records[index]; }
  const Transaction& get_transaction(uint32_t index) const override {
    return block_->transactions[outcomes_->transaction_indexes[index]];
  }
  std::vector<Hash> create_multiproof(std::span<const uint32_t> indexes) const override {
    return outcomes_->tree.create_multiproof(indexes);
  }

 private:
  BlockPtr block_;
  std::shared_ptr<const BlockOutcomes> outcomes_;
};

FinalBlock make_final_block(const CommittedBlockPtr& committed);

/// A submitted transaction with the index of the outcome record that consumed its nonce.
struct ReceiptRequest {
  uint32_t record_index = 0;
  SubmittedTransaction transaction;
};

/// `indexes` are strictly ascending.
OutcomeProof create_outcome_proof(const OutcomeSource& block, const FinalityProof& finality,
                                  std::vector<uint32_t> indexes);

/// Adds one receipt notice for `requests`, or several if one could exceed message_size_max.
void add_receipt_notices(const OutcomeSource& block, const FinalityProof& finality,
                         std::vector<ReceiptRequest> requests, ResponseBatch& responses);

/// Gives reader threads the stores, and collects the blocks that they cannot read. Thread-safe, except for
/// run_read_job().
class FinalBlockReader {
 public:
  explicit FinalBlockReader(const ClientService::Dependencies& dependencies);

  const HistoryStores& get_stores() const { return stores_; }
  TimestampIndex& get_timestamps() { return timestamps_; }
  /// Says whether a read may succeed later or elsewhere, and for pruned data where to ask.
  QueryError make_query_error(const Error& error) const;

  /// Like run_job(), but `read` takes a HistoryReader. It runs again after each fetch of the parts of blocks that it
  /// needs from other holders, and `on_done` gets the last result.
  template <typename Read, typename OnDone>
  void run_read_job(JobQueue& queue, Read read, OnDone on_done) {
    struct Job {
      Read read;
      OnDone on_done;
      RemoteReads remote_reads;
    };
    submit_read_job(queue, std::make_shared<Job>(Job{std::move(read), std::move(on_done), {}}));
  }

 private:
  template <typename Job>
  void submit_read_job(JobQueue& queue, const std::shared_ptr<Job>& job) {
    const auto work = [this, job] {
      HistoryReader history(stores_, dependencies_.fetch_remote_reads ? &job->remote_reads : nullptr);
      return std::as_const(job->read)(history);
    };
    run_job(queue, work, [this, &queue, job](auto result) {
      request_repairs();
      if (!job->remote_reads.has_pending_reads()) return job->on_done(std::move(result));
      dependencies_.fetch_remote_reads({job, &job->remote_reads}, [this, &queue, job] { submit_read_job(queue, job); });
    });
  }

  /// Reports the blocks that could not be read to the host.
  void request_repairs();

  ClientService::Dependencies dependencies_;
  HistoryStores stores_;
  TimestampIndex timestamps_;
  std::mutex mutex_;
  std::vector<BlockKey> unreadable_blocks_;
};

}  // namespace proofledger
