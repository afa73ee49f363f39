#pragma once

#include <set>

#include "availability/peer_table.hpp"
#include "chain/epoch_source.hpp"
#include "execution/pipeline.hpp"
#include "history/block_store.hpp"
#include "history/outcome_index.hpp"
#include "history/timestamp_index.hpp"
#include "recovery/messages.hpp"
#include "recovery/shard_assignment.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// The producer, as recovery sees it. Called on the protocol thread.
class RecoveryHost {
 public:
  virtual ~RecoveryHost() = default;

  /// Returns the height that consensus has finalized, or nothing while it still fetches many final headers.
  virtual std::optional<Height> find_final_height() const = 0;
  /// Returns the highest height that a quorum certificate commits. Its header and data may be missing here.
  virtual Height get_certified_height() const = 0;
  /// Returns true if the producer has a ledger state that is no older than the chain was at the producer's start.
  virtual bool has_current_state() const = 0;
  /// Returns the round-trip time of Channel::bulk to the other producers, which a faulty minority cannot raise.
  virtual Duration get_round_trip() const = 0;
  /// Writes a snapshot of the finalized state, unless one is being written or has ended recently.
  virtual void request_snapshot() = 0;
  virtual bool is_writing_snapshot() const = 0;
  /// Makes the snapshot that is being written end soon, without a file.
  virtual void cancel_snapshot() = 0;
  /// Returns the measured duration of a load of the ledger state.
  virtual Duration get_load_duration() const = 0;
  /// Replaces the ledger with the local snapshot of the final `header`. If that is invalid, the producer removes it,
  /// loads the state that it would load at a start, and passes the error to `on_done`.
  virtual void load_snapshot(const BlockHeader& header, std::function<void(const Status&)> on_done) = 0;
  /// Replaces the ledger with the state that a start would load, apart from snapshots with an unusable page of ids.
  virtual void reload_state(Callback on_done) = 0;
  /// Queues an old final block for the outcome index.
  virtual void index_block(const CommittedBlockPtr& block) = 0;
  /// Returns the number of transactions in the blocks that await indexing.
  virtual size_t get_index_backlog() const = 0;
  /// Calls `on_done` once the blocks queued so far are durable in the outcome index.
  virtual void flush_index(Callback on_done) = 0;
  virtual TimestampIndex& get_timestamp_index() = 0;
};

/// What all parts of recovery share.
struct RecoveryContext {
  const HolderContext& holder;
  RecoveryHost& host;
  const EpochSource& epochs;
  const Pipeline& pipeline;
  HeaderStore& header_store;
  BlockStore& block_store;
  OutcomeIndex& outcome_index;
  std::filesystem::path snapshot_directory;
  std::filesystem::path genesis_accounts_path;
  /// For the membership of `holder`.
  ShardAssignment shards;
  /// The blocks up to this height are about to be pruned, and not worth a backfill.
  Height expiring_height = 0;
  /// The holders that sent a wrong snapshot or wrong results. They are not asked again in this epoch.
  std::vector<bool> is_banned = std::vector<bool>(producer_count_max);

  const ProducerMember& get_holder(uint32_t index) const { return holder.chain->membership.producers[index]; }

  HeightRange get_index_gap() const {
    const IndexGap gap = outcome_index.get_gap();
    return gap.first_height == 0 ? HeightRange() : HeightRange{gap.first_height, gap.last_height + 1};
  }

  /// Returns true if holders of `epoch` may have left the membership, or be about to.
  bool is_membership_changing(Epoch epoch) const {
    const Height height = pipeline.get_executed_height();
    return epoch != holder.get_epoch() ||
           (height > pipeline.get_finalized_height() && pipeline.get_block(height).executed->change_index);
  }

  /// For height 0, returns the genesis accounts unless a downloaded copy replaces them. Blocking.
  std::filesystem::path find_snapshot_path(Height height) const {
    auto path = get_snapshot_path(snapshot_directory, height);
    return height == 0 && !holder.runtime.file_system.exists(path) ? genesis_accounts_path : path;
  }

  bool send(uint32_t peer_index, const RecoveryMessage& message) const {
    return holder.peers.send(peer_index, Channel::snapshot, encode_shared(message));
  }

  size_t get_queued_size(uint32_t peer_index) const {
    return holder.runtime.transport.get_queued_size(make_producer_id(peer_index), Channel::snapshot);
  }

  void ban_peer(uint32_t peer_index, std::string_view reason) {
    holder.runtime.logger.warn("{} is no longer a source for recovery: {}",
                               format_node_id(make_producer_id(peer_index)), reason);
    is_banned[peer_index] = true;
  }

  bool is_source(uint32_t peer_index) const {
    return peer_index != holder.self_index && holder.peers.is_live(peer_index) && !is_banned[peer_index];
  }

  bool claims_heights(uint32_t peer_index, Height first_height, Height last_height) const {
    const HolderStatus& status = holder.peers.get_status(peer_index);
    return is_source(peer_index) && status.pruned_height < first_height && last_height <= status.indexed_height;
  }

  /// Returns the sources that claim to have indexed, and not pruned, `first_height` to `last_height`.
  std::set<uint32_t> list_claiming_holders(Height first_height, Height last_height) const {
    std::set<uint32_t> indexes;
    for (uint32_t index = 0; index < holder.peers.get_count(); ++index) {
      if (claims_heights(index, first_height, last_height)) indexes.insert(index);
    }
    return indexes;
  }

  std::set<uint32_t> list_sources() const { return list_claiming_holders(UINT64_MAX, 0); }
};

}  // namespace proofledger
