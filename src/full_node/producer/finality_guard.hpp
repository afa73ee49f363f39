#pragma once

#include "availability/block_fetcher.hpp"
#include "availability/release_tracker.hpp"
#include "execution/pipeline.hpp"

namespace proofledger {

/// Chooses and checks the certified_account_count and paused_ms of blocks, so that a block relies only on finality that
/// its holders have synced. A stored block has passed the check, so after a restart it waits for nothing. See
/// journal/decisions/ledger/finality-bounds.md.
class FinalityGuard {
 public:
  struct Dependencies {
    const HolderContext& context;
    const BlockTree& tree;
    const Pipeline& pipeline;
    const ReleaseTracker& releases;
    const BlockStore& store;
    BlockFetcher& fetcher;
  };
  /// The blocks of the chain up to these heights are exempt from a check.
  struct ExemptHeights {
    /// From all of them.
    Height committed = 0;
    /// From waiting for a certificate, which may itself need their custody.
    Height locked_or_kept = 0;
    /// From the bound on the active time, which the signers of their custody have checked.
    Height certified = 0;
  };
  struct ChainCheck {
    /// This holder may store and attest the chain up to this height.
    Height accepted_height = 0;
    /// The next block is invalid, or no finality that this holder knows of will justify it.
    bool is_next_refused = false;
  };
  struct Bounds {
    uint32_t certified_account_count = 0;
    uint64_t paused_ms = 0;
  };

  explicit FinalityGuard(const Dependencies& dependencies);

  void handle_finalized(const BlockDescriptor& descriptor) { finalized_descriptor_ = descriptor; }
  ChainCheck check_chain(const ExemptHeights& exempt);
  /// Returns the fields of a child of the tip with `timestamp_ms`, or nothing while the tip's descriptor is loaded.
  std::optional<Bounds> choose_bounds(uint64_t timestamp_ms, bool may_raise_count);
  /// Samples the tip. Returns true if the leader of `view` keeps either field from advancing.
  bool is_leader_withholding(View view);
  /// Returns null while the descriptor of the chain's block at `height`, at least the finalized height, is unknown.
  const BlockDescriptor* find_descriptor(Height height);
  /// Returns what the finalized block adds to the due_time_ms of a key recovery, or nothing until it is read.
  std::optional<uint64_t> find_recovery_time_offset_ms() const;

 private:
  /// What every leader knows shortly after `time`.
  struct FinalitySample {
    TimePoint time;
    uint32_t account_count = 0;
    uint64_t active_time_max_ms = 0;
  };

  void load_finalized_descriptor();
  /// Returns the accounts of the highest finalized state whose certificate this holder has synced.
  uint32_t count_finalized_accounts();
  /// Like count_finalized_accounts(), but includes the executed blocks that are final and await their release.
  uint32_t count_synced_accounts();
  /// Like count_finalized_accounts(), but omits the accounts whose certification would stall custody.
  uint32_t count_certifiable_accounts();
  /// Returns true if a custody certificate needs a lagging holder that has not finalized `height` yet.
  bool does_custody_await_execution(Height height) const;
  /// Returns the highest height that this holder, or over a third of all, has released.
  Height find_released_height() const;
  /// Returns the lowest active time to which a block above `released_height`, up to `last_height`, falls; or
  /// UINT64_MAX.
  uint64_t find_lowest_fall_ms(Height released_height, Height last_height);
  /// Returns the bound for the block after `parent_height`, or nothing while the released block's descriptor is
  /// unknown.
  std::optional<uint64_t> find_active_time_max_ms(Height parent_height);
  bool has_processed_finality() const;

  const HolderContext& context_;
  const BlockTree& tree_;
  const Pipeline& pipeline_;
  const ReleaseTracker& releases_;
  const BlockStore& store_;
  BlockFetcher& fetcher_;
  JobQueue& read_queue_;
  const uint64_t lag_max_ms_;
  /// Valid only if it has the finalized height.
  BlockDescriptor finalized_descriptor_;
  /// The height whose descriptor load_finalized_descriptor() reads, and when it started.
  std::pair<Height, TimePoint> load_start_;
  TimePoint next_read_time_;
  bool has_read_failed_ = false;
  /// The finalized heights above the synced one at which the number of accounts has grown, with that number.
  std::deque<std::pair<Height, uint32_t>> unsynced_counts_;
  Height counted_height_ = UINT64_MAX;
  uint32_t finalized_count_ = 0;
  /// The former entries of unsynced_counts_ that are above certifiable_count_.
  std::deque<std::pair<Height, uint32_t>> uncertifiable_counts_;
  uint32_t certifiable_count_ = 0;
  /// When each recent finalized height was counted. A holder that reports less than the first one lags.
  std::deque<std::pair<Height, TimePoint>> finalization_times_;
  /// The last block that check_chain() accepted.
  BlockKey accepted_tip_;
  /// By height, up to scanned_tip_: the active time of each unfinalized block that has less than its parent.
  std::map<Height, uint64_t> active_time_falls_;
  BlockKey scanned_tip_;
  View sampled_view_ = 0;
  BlockDescriptor sampled_tip_;
  /// The older one binds the leader.
  std::deque<FinalitySample> samples_;
  bool is_withholding_ = false;
};

}  // namespace proofledger
