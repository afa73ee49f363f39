#pragma once

#include "access/grant.hpp"
#include "availability/block_server.hpp"
#include "availability/freshness_monitor.hpp"
#include "recovery/certificate_exchange.hpp"
#include "recovery/id_range_server.hpp"
#include "recovery/results_server.hpp"
#include "recovery/snapshot_server.hpp"
#include "recovery/timestamp_exchange.hpp"
#include "replication/final_block_importer.hpp"
#include "replication/tunnel.hpp"

namespace proofledger {

/// A holder's side of its links to replicas, which are clients on Channel::replication. No quorum depends
/// on them, and they have their own servers and job queues, so they delay no request of another holder.
class ReplicaFeed {
 public:
  struct Dependencies {
    const RecoveryContext& recovery;
    const BlockTree& tree;
    const FreshnessMonitor& freshness;
    std::function<Result<GrantPtr>(NodeId client)> find_grant;
    /// Returns true if the holder's final state is released and has all the blocks that the chain must keep.
    std::function<bool()> is_current;
    /// Gets the height of a final block that is unreadable.
    std::function<void(Height)> repair_block;
    FinalBlockImporter::Host import_host;
  };

  explicit ReplicaFeed(Dependencies dependencies);

  Status handle_message(NodeId client, ByteSpan bytes);
  void handle_disconnect(NodeId client);
  /// Must follow the pipeline's finalization of `block`.
  void handle_finalized(const OrderedBlockPtr& block);
  /// Must follow each change of the holder's own status in its PeerTable.
  void broadcast_status();
  size_t get_replica_count() const { return slots_by_client_.size(); }
  FinalBlockImporter& get_importer() { return importer_; }

 private:
  struct Slot {
    std::optional<NodeId> client;
    /// Of the last ReleasedHeader that was sent without a request.
    std::optional<Height> announced_height;
    /// It outlives a client, like the jobs that it counts.
    uint32_t header_job_count = 0;
  };
  /// The servers address a replica as the holder whose index is its slot.
  struct Servers {
    Servers(const RecoveryContext& recovery, const BlockTree& tree);

    BlockServer blocks;
    SnapshotServer snapshots;
    ResultsServer results;
    CertificateExchange certificates;
    IdRangeServer id_ranges;
    JobQueue& header_queue;
    /// It only serves.
    TimestampExchange timestamps;
  };

  Status add_replica(NodeId client, const Tunnel::Frame& frame);
  void start_servers();
  Status handle_replication_message(uint32_t slot_index, ByteSpan message);
  Status handle_ordering_message(uint32_t slot_index, ByteSpan message);
  Status handle_recovery_message(uint32_t slot_index, ByteSpan message);
  /// Sends what `read` returns, unless that is null. `read` runs on a job queue, and gets the released height.
  void answer_from_headers(uint32_t slot_index, Height height, std::function<SharedBytes(Height)> read);
  void announce_release();
  SharedBytes encode_status() const;

  const Dependencies dependencies_;
  const HolderContext& holder_ = dependencies_.recovery.holder;
  const Pipeline& pipeline_ = dependencies_.recovery.pipeline;
  std::vector<Slot> slots_{replica_count_max};
  std::map<NodeId, uint32_t> slots_by_client_;
  Tunnel tunnel_{holder_.runtime, [this](NodeId peer) { return slots_[peer.index].client; }};
  PeerTable replicas_{tunnel_.get_runtime(), replica_count_max, non_member_index};
  HolderContext context_{tunnel_.get_runtime(), holder_.chain, non_member_index, holder_.key, replicas_, [] {}};
  RecoveryContext recovery_;
  FinalBlockImporter importer_{recovery_, dependencies_.import_host};
  /// Created for the first replica, because they have threads.
  std::optional<Servers> servers_;
  /// The last finalized blocks, which every replica is about to request.
  std::deque<OrderedBlockPtr> recent_blocks_;
};

}  // namespace proofledger
