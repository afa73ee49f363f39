#pragma once

#include "recovery/block_restorer.hpp"
#include "recovery/certificate_exchange.hpp"
#include "recovery/copy_counter.hpp"
#include "recovery/custody_responder.hpp"
#include "recovery/history_cursor.hpp"
#include "recovery/history_pruner.hpp"
#include "recovery/history_sharder.hpp"
#include "recovery/holder_monitor.hpp"
#include "recovery/id_range_server.hpp"
#include "recovery/id_scrubber.hpp"
#include "recovery/remote_read_client.hpp"
#include "recovery/remote_read_server.hpp"
#include "recovery/results_server.hpp"
#include "recovery/snapshot_server.hpp"
#include "recovery/snapshot_sync.hpp"
#include "recovery/timestamp_exchange.hpp"

namespace proofledger {

/// Restores this holder's state and history from other holders, serves and checks theirs, and prunes old history. It
/// serves Channel::snapshot.
class RecoveryService {
 public:
  struct Dependencies {
    RecoveryContext context;
    BlockFetcher& fetcher;
    uint64_t snapshot_sync_transactions_min = 0;
    Duration scrub_interval{};
    Duration custody_check_interval{};
    RetentionPolicy retention;
    uint64_t unsharded_block_count = 0;
    /// Returns OffloadClaim::copy_count. It is called only while blocks are offloaded, and not by the constructor.
    std::function<size_t()> count_offloaded_copies;
  };

  /// Lists the local snapshots, with blocking I/O.
  explicit RecoveryService(Dependencies dependencies);

  /// Lifts the bans, because a slot may have a new holder, and assigns the shards anew.
  void start_epoch();
  /// Call it after every change of state, and at least every 20 ms.
  void update();
  /// Must follow ClientService::on_block_finalized() for every block that the pipeline finalizes.
  void handle_finalized(const CommittedBlockPtr& block);
  /// Restores the final block at `height` if it is unreadable.
  void check_block(Height height) { restorer_.check_block(height); }
  void fetch_remote_reads(RemoteReadsPtr reads, Callback on_done) {
    read_client_.fetch_reads(std::move(reads), std::move(on_done));
  }
  Status handle_message(uint32_t sender_index, ByteSpan message);

  /// While this is true, the producer must not start to write a snapshot.
  bool is_syncing() const { return sync_.is_active(); }
  bool needs_bandwidth() const { return sync_.needs_bandwidth(); }
  /// Returns the height of the snapshot that this holder offers, or 0.
  Height get_served_height() const { return sync_.get_served_height(); }
  HeightRange get_index_gap() const { return context_.get_index_gap(); }
  HistoryState get_history_state() const;
  HistoryClaim get_history_claim() const;
  /// Makes the holder fetch those of these blocks that it lacks.
  void mark_missing(Height first_height, Height last_height);
  /// Returns true if this holder knows that it lacks a block up to `height` which it must store.
  bool lacks_blocks_through(Height height) const;
  const HeightSet& get_lost_heights() const { return restorer_.get_lost_heights(); }
  const RecoveryContext& get_context() const { return context_; }
  const HolderMonitor& get_holder_monitor() const { return holder_monitor_; }
  void add_status(NodeStatus& status) const;

 private:
  /// Returns true if the replay of `height` from a local snapshot would start in the pruned blocks.
  bool needs_pruned_blocks(Height height) const;
  /// See HistoryCursor.
  bool is_unrecoverable(Height height) const;
  bool has_results_source(Height height) const;
  bool has_obtainable_history() const;

  RecoveryContext context_;
  const BlockFetcher& fetcher_;
  const std::function<size_t()> count_offloaded_copies_;
  BlockInventory inventory_{context_};
  BlockRestorer restorer_;
  HolderMonitor holder_monitor_{context_};
  SnapshotServer snapshot_server_;
  ResultsServer results_server_;
  SnapshotSync sync_;
  IdScrubber id_scrubber_;
  IdRangeServer id_range_server_{context_};
  HistoryCursor history_;
  CustodyResponder custody_responder_;
  JobQueue& custody_queue_;
  CopyCounter copy_counter_;
  HistoryPruner pruner_;
  TimestampExchange timestamps_;
  HistorySharder sharder_;
  RemoteReadServer read_server_{context_, restorer_};
  RemoteReadClient read_client_{context_};
  CertificateExchange certificates_{context_};
  /// The repaired and unverified block counts and the backfill's height, and when they last changed or nothing had to
  /// be restored.
  std::tuple<uint64_t, uint64_t, Height> progress_;
  TimePoint progress_time_ = context_.holder.get_time();
};

}  // namespace proofledger
