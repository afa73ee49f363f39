#pragma once

#include "history/snapshot_ids.hpp"
#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Streams local snapshots to other holders, in turns and as fast as their links accept them. A transfer keeps its file
/// open, so pruning does not interrupt it. A corrupt snapshot is removed instead of served.
class SnapshotServer {
 public:
  /// Calls `on_read_error` with the height of a snapshot whose read fails with "io_error".
  SnapshotServer(const RecoveryContext& context, std::function<void(Height)> on_read_error);

  void handle_request(uint32_t sender_index, const SnapshotRequest& request);

 private:
  struct Transfer {
    SnapshotRequest request;
    uint64_t next_chunk_index = 0;
    /// The chunks that have been read, from request.received_chunk_count on.
    std::deque<SharedBytes> kept_chunks;
    /// The transfer ends at this time unless another request arrives.
    TimePoint deadline;
    /// The chunks whose read has been submitted.
    uint64_t submitted_chunk_count = 0;
    bool is_fully_read = false;
    bool is_finished = false;
    // Used only by jobs of queue_.
    std::optional<SnapshotReader> reader;
    std::shared_ptr<IdPageDirectory> page_directory;
    std::optional<SnapshotBucketReader> bucket_reader;
    bool has_failed = false;

    uint64_t get_read_chunk_count() const { return request.received_chunk_count + kept_chunks.size(); }
  };
  using TransferPtr = std::shared_ptr<Transfer>;

  void update_transfer(uint32_t peer_index, Transfer& transfer, const SnapshotRequest& request);
  void take_turn();
  /// Sends the kept chunks that are requested. Returns false if the link's queue is full.
  bool send_kept_chunks(uint32_t peer_index, Transfer& transfer) const;
  /// Submits one read for the next holder that needs one. Returns false if none does.
  bool submit_next_read();
  void read_next_chunk(uint32_t peer_index, const TransferPtr& transfer);
  /// Returns null after the last chunk. Blocking.
  Result<SharedBytes> read_chunk(Transfer& transfer, Height height, SnapshotChunk chunk) const;
  /// Passes on the failure of a page that the current state may use too.
  void report_page_failure(const Transfer& transfer) const;
  void schedule_expiry();
  void finish_transfer(const TransferPtr& transfer);

  const RecoveryContext& context_;
  std::function<void(Height)> on_read_error_;
  JobQueue& queue_;
  /// The last transfer of each holder, or null.
  std::vector<TransferPtr> transfers_;
  uint32_t last_peer_index_ = 0;
  bool is_turn_scheduled_ = false;
  bool is_expiry_scheduled_ = false;
  /// The submitted reads of all transfers.
  uint32_t read_job_count_ = 0;
};

}  // namespace proofledger
