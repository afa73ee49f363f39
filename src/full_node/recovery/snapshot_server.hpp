#pragma once

#include "history/snapshot_ids.hpp"
#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Streams local snapshots to other holders, in turns and at a bounded total rate. A transfer keeps its file open, so
/// pruning does not interrupt it. A corrupt snapshot is removed instead of served.
class SnapshotServer {
 public:
  /// Calls `on_read_error` with the height of a snapshot whose read fails with "io_error".
  SnapshotServer(const RecoveryContext& context, std::function<void(Height)> on_read_error);

  void handle_request(uint32_t sender_index, const SnapshotRequest& request);

 private:
  struct Transfer {
    SnapshotRequest request;
    uint64_t next_chunk_index = 0;
    /// The transfer ends at this time unless a chunk is sent or requested.
    TimePoint deadline;
    bool is_finished = false;
    // Used only by jobs of queue_.
    std::optional<SnapshotReader> reader;
    std::shared_ptr<IdPageDirectory> page_directory;
    std::optional<SnapshotBucketReader> bucket_reader;
  };
  using TransferPtr = std::shared_ptr<Transfer>;

  void schedule_turn();
  void take_turn();
  void send_chunk(uint32_t peer_index, const TransferPtr& transfer);
  /// Returns null after the last chunk. Blocking.
  Result<SharedBytes> read_chunk(Transfer& transfer, Height height, SnapshotChunk chunk) const;
  /// Passes on the failure of a page that the current state may use too.
  void report_page_failure(const Transfer& transfer) const;
  void finish_transfer(const TransferPtr& transfer);

  const RecoveryContext& context_;
  std::function<void(Height)> on_read_error_;
  JobQueue& queue_;
  /// The last transfer of each holder, or null.
  std::vector<TransferPtr> transfers_;
  uint32_t last_peer_index_ = 0;
  bool is_turn_scheduled_ = false;
  bool is_reading_ = false;
};

}  // namespace proofledger
