#pragma once

#include <array>

#include "availability/custody_tracker.hpp"
#include "proving/proving_context.hpp"

namespace proofledger {

/// Combines headers, block proofs and custody certificates into what a leader proposes. While proven blocks wait for
/// the next proposal, it has their proofs merged, because relays send every byte of a proposal many times.
class ExtensionBuilder {
 public:
  ExtensionBuilder(const ProvingContext& context, const CustodyTracker& custody)
      : context_(context), custody_(custody) {}

  /// Returns the longest extension of `parent` up to `proven_height`. ConsensusHost explains `order_tip`.
  std::optional<ChainExtension> build_extension(const BlockReference& parent, Height proven_height,
                                                const std::optional<BlockKey>& order_tip = {}) const;
  /// The same for a leader that proposes the result, so that merging starts anew at its tip.
  std::optional<ChainExtension> find_extension(const BlockReference& parent, Height proven_height,
                                               const std::optional<BlockKey>& order_tip = {});
  /// For a leader: merges the proofs that follow the last extension.
  void merge_waiting_proofs(Height proven_height);
  /// A later extension will end at or below `height`, the order tip of a proposal, so no merge crosses it.
  void add_order_height(Height height) { order_heights_ = {std::min(order_heights_.back(), height), height}; }
  /// Names the blocks after `base_height` up to `last_height`, which a view may have to commit in one extension.
  void set_inherited_range(Height base_height, Height last_height) { inherited_range_ = {base_height, last_height}; }
  bool is_merging() const { return is_merging_; }

  /// Forgets the merges that ProverPool::start_epoch() cancels.
  void start_epoch() {
    is_merging_ = false;
    slow_merges_.clear();
  }

 private:
  bool has_slow_merges() const;
  /// Merges pairs of waiting proofs concurrently, so the number of levels grows until proposals keep up with blocks.
  void start_slow_merges(Height last_height);
  /// Returns the last height of the longest proof, finished or not, that begins after `height`.
  Height find_merge_end(Height height) const;
  void start_merge(Height first_height, Height last_height, Callback on_done);
  /// Returns false if the blocks after `first_height` up to `last_height` need no merge.
  bool merge_range(Height first_height, Height last_height);
  /// Returns the proof that begins after `height` and reaches farthest without passing `last_height`.
  const Proof& find_longest_proof(Height height, Height last_height) const;

  const ProvingContext& context_;
  const CustodyTracker& custody_;
  /// Tip of the last extension that was returned.
  Height proposed_height_ = 0;
  /// Of the last two proposals. No earlier one can justify the next.
  std::array<Height, 2> order_heights_{};
  std::pair<Height, Height> inherited_range_;
  /// The latest proofs of several blocks.
  std::vector<Proof> merged_proofs_;
  bool is_merging_ = false;
  /// For each running merge of start_slow_merges(), the height before its first block and that of its last.
  std::map<Height, Height> slow_merges_;
};

}  // namespace proofledger
