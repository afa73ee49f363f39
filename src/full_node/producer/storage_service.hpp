#pragma once

#include "producer/replica.hpp"
#include "producer/snapshot_taker.hpp"
#include "recovery/recovery_service.hpp"

namespace proofledger {

class ObjectService;

/// Maintains the files of a Replica: it writes snapshots, runs the recovery of its state and history, and ships them.
class StorageService final : private RecoveryHost {
 public:
  struct Dependencies {
    const HolderContext& context;
    const ProducerOptions& options;
    Replica& replica;
    ClientService& clients;
    // See RecoveryHost for these.
    std::function<Height()> get_certified_height;
    std::function<Duration()> get_round_trip;
    /// Returns the lock_height of the generation whose start is pending. Only a holder with object stores calls it.
    std::function<std::optional<Height>()> find_pending_lock_height;
  };

  explicit StorageService(Dependencies dependencies);
  ~StorageService() override;

  /// Must follow QueryService::handle_finalized().
  void handle_finalized(const CommittedBlockPtr& block);
  /// A sharding holder asks the other holders, and any other its object stores.
  void fetch_remote_reads(RemoteReadsPtr reads, Callback on_done);
  RecoveryService& get_recovery() { return recovery_; }
  const RecoveryService& get_recovery() const { return recovery_; }
  bool must_wait_for_snapshot() const { return snapshots_.must_finalization_wait(); }
  bool has_history() const { return recovery_.get_history_state() == HistoryState::complete; }
  /// `is_ready` is true if the node answers clients.
  void add_status(NodeStatus& status, bool is_ready) const;

 private:
  /// For a holder without object stores. The file must outlast the fetch of the blocks up to `offloaded_height`, which
  /// only the stores may have, and must not outlast it for long, because it would apply to any later store.
  void remove_offloaded_height_after_fetch(Height offloaded_height);
  std::optional<Height> find_final_height() const override;
  Height get_certified_height() const override {
    return std::max(dependencies_.get_certified_height(), replica_.get_final_height());
  }
  bool has_current_state() const override { return replica_.has_current_state(); }
  Duration get_round_trip() const override { return dependencies_.get_round_trip(); }
  void request_snapshot() override { snapshots_.request_snapshot(); }
  bool is_writing_snapshot() const override { return snapshots_.is_writing(); }
  void cancel_snapshot() override { snapshots_.cancel_snapshot(); }
  Duration get_load_duration() const override { return dependencies_.options.state_load_duration; }
  void load_snapshot(const BlockHeader& header, std::function<void(const Status&)> on_done) override {
    replica_.load_snapshot(header, [this, on_done = std::move(on_done)](const Status& status) {
      if (status) snapshots_.restart_interval();
      on_done(status);
    });
  }
  void reload_state(Callback on_done) override { replica_.reload_state(std::move(on_done)); }
  void index_block(const CommittedBlockPtr& block) override { clients_.index_old_block(block); }
  size_t get_index_backlog() const override { return clients_.get_index_backlog(); }
  void flush_index(Callback on_done) override { clients_.flush_index(std::move(on_done)); }
  TimestampIndex& get_timestamp_index() override { return clients_.get_timestamp_index(); }

  const Dependencies dependencies_;
  const HolderContext& context_ = dependencies_.context;
  const ProducerSettings& settings_ = dependencies_.options.producer;
  Replica& replica_ = dependencies_.replica;
  ReplicaStores& stores_ = replica_.get_stores();
  ClientService& clients_ = dependencies_.clients;
  SnapshotTaker snapshots_;
  RecoveryService recovery_;
  /// Null without object stores.
  std::unique_ptr<ObjectService> objects_;
};

}  // namespace proofledger
