#pragma once

#include "availability/block_server.hpp"
#include "availability/freshness_monitor.hpp"
#include "producer/replica.hpp"

namespace proofledger {

/// A member's duties for the blocks of its Replica: it attests and serves them, grants their release, and confirms
/// reads.
class Holder {
 public:
  Holder(const HolderContext& context, Replica& replica);

  /// Must follow the change of the context.
  void start_epoch(const ChainContext& previous);
  /// Called when a view certificate covers this process's restart challenge.
  void handle_joined_challenge() { is_challenge_joined_ = true; }
  /// Returns true if this holder has what its attestations promise, apart from the attested blocks.
  bool can_attest() const { return replica_.get_catch_up_height() || is_challenge_joined_; }
  /// Attests the durable blocks of the chain up to `height_max`, naming `generation`.
  void attest_blocks(Height height_max, uint64_t generation);
  /// Passes the heights of the Replica to the reads that await a confirmation.
  void update_freshness(bool is_generation_pending);
  /// Fetches the missing blocks of certified forks. The chain must end with all blocks known to be final.
  void restore_forks();
  /// Returns true if this holder can read `tip` and each of its ancestors above `base_height`. Blocking.
  bool has_intact_chain(BlockKey tip, Height base_height) const;

  /// Forgets what the previous process of that holder has stored.
  void handle_connect(uint32_t peer_index);
  /// Sends the attestations and the certified forks, which a holder ignores while it is in an earlier epoch.
  void resend_custody(uint32_t peer_index);
  /// Adds the holders' counts, the quorums and the absent holders.
  void add_status(NodeStatus& status) const;

  BlockServer& get_server() { return server_; }
  CustodyTracker& get_custody() { return custody_; }
  const CustodyTracker& get_custody() const { return custody_; }
  ReleaseTracker& get_releases() { return releases_; }
  const ReleaseTracker& get_releases() const { return releases_; }
  FreshnessMonitor& get_freshness() { return freshness_; }
  const FreshnessMonitor& get_freshness() const { return freshness_; }

 private:
  const HolderContext& context_;
  Replica& replica_;
  BlockTree& tree_ = replica_.get_tree();
  BlockServer server_{context_, *replica_.get_stores().block_store, tree_};
  CustodyTracker custody_{context_, tree_};
  ReleaseTracker releases_{context_, tree_, *replica_.get_stores().header_store};
  FreshnessMonitor freshness_{context_, *replica_.get_stores().header_store, custody_, releases_};
  bool is_challenge_joined_ = false;
};

}  // namespace proofledger
