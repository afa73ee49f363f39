#pragma once

#include <deque>

#include "simulation/cluster_member.hpp"
#include "simulation/finality_checker.hpp"
#include "simulation/ledger_checker.hpp"
#include "simulation/shard_checker.hpp"
#include "simulation/vote_checker.hpp"

namespace proofledger {

/// Checks the safety properties of a cluster while it runs, and throws CheckFailure at the first violation.
class ClusterChecker {
 public:
  static constexpr Duration check_interval = 10ms;
  static constexpr size_t copy_count_min = 3;
  /// After this time a leader knows that a holder's process has ended, whatever pauses and delays were injected.
  static constexpr Duration loss_detection_time = 20s;

  /// All arguments must outlive the checker.
  ClusterChecker(Simulator& simulator, const Deployment& deployment, std::deque<ClusterMember>& members);

  /// Runs the checks that are not triggered by messages. They also run periodically.
  void check_members();

  const LedgerChecker& get_ledger() const { return ledger_; }
  /// Sets the blocks of disks that are detached and will return. Votes in flight can still finalize them.
  void set_detached_blocks(std::vector<OrderedBlockPtr> blocks) { detached_blocks_ = std::move(blocks); }
  const ShardChecker& get_shards() const { return shards_; }
  const VoteChecker& get_votes(Epoch epoch = 0) const { return votes_.at(epoch); }
  /// Starts checking the epochs that the plan has added.
  void add_planned_epochs();
  /// The disk of `twin` is a copy of that of `original`, so it lacks the headers which that one has rightly skipped.
  void copy_skippable_height(const SimulatedHost& original, const SimulatedHost& twin) {
    skippable_heights_[twin.get_index()] = skippable_heights_[original.get_index()];
  }

 private:
  /// The final headers of one process that were compared with the ledger.
  struct Progress {
    uint64_t start_count = 0;
    Height height = 0;
  };

  void schedule_check();
  /// Returns null for a client.
  const ClusterMember* find_member(const SimulatedHost& host) const;
  bool is_honest(const SimulatedHost& host) const;
  void check_message(const SentMessage& message);
  void observe_finality_proof(const SentMessage& message);
  void observe_finality_request(const SentMessage& message);
  void check_producer_has_caught_up(const SentMessage& message) const;
  /// Keeps the ledger at or above the height of every answer, although its sender may end before the periodic check.
  void check_new_headers(const SimulatedHost& host);
  /// Unlike check_copy_count(), it does not count a holder that lost the block before it was final.
  void check_receipt_copies(const SentMessage& message);
  void check_membership_message(const SentMessage& message) const;
  void check_vote(Epoch epoch, NodeId validator, std::span<const Proposal> variants);
  /// Admission control may close such a link, but never one to a home upstream.
  bool is_fallback_link(NodeId subscriber, NodeId upstream) const;
  void check_rejected_messages();
  /// Checks that no honest producer lists an honest one in `faulty_producers`.
  void check_accusations() const;
  void check_headers(const ClusterMember& member, const HeaderStore& store);
  /// Checks that archives hold the blocks that a producer has pruned.
  void check_pruned_blocks(const ClusterMember& member, Height pruned_height);
  OrderedBlockPtr find_stored_block(const BlockKey& key);
  void check_final_header(NodeId reporter, const BlockHeader& header);
  /// `event` names the reason why the block must be durable.
  void check_copy_count(const BlockKey& key, std::string_view event);

  Simulator& simulator_;
  std::deque<ClusterMember>& members_;
  const Deployment& deployment_;
  LedgerChecker ledger_;
  FinalityChecker finality_{deployment_.chain.genesis};
  ShardChecker shards_{deployment_, members_, ledger_};
  FakeCpuBurner cpu_burner_;
  /// Both by epoch.
  std::deque<Topology> topologies_;
  std::deque<VoteChecker> votes_;
  /// By host index.
  std::map<size_t, Progress> progress_;
  /// By host index, the last height that a finality proof for that host omitted because its source had pruned it.
  std::map<size_t, Height> skippable_heights_;
  /// When each height, from 1, was first seen as final.
  std::vector<TimePoint> finality_times_;
  std::set<BlockKey> durable_blocks_;
  std::vector<OrderedBlockPtr> detached_blocks_;
  std::set<Height> receipt_heights_;
  Height checked_pruned_height_ = 0;
  size_t checked_rejection_count_ = 0;
  uint64_t interval_message_count_ = 0;
  uint64_t check_count_ = 0;
};

}  // namespace proofledger
