#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <optional>

#include "chain/block_header.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Decides whether a leader's next proposal waits for the proof of its justify's order tip. A block whose proof just
/// misses that proposal is committed half a round later. The wait delays the ordering of newer blocks, so it applies
/// only while every recent proof has arrived within it; see journal/decisions/consensus/proposal-deferral.md.
class ProposalDeferral {
 public:
  /// Number of recent proofs that predict the next.
  static constexpr size_t sample_count = 16;

  /// Records the first proposal whose order tip is at `height`.
  void record_proposal(Height height, TimePoint now);
  /// Records that a proposal could commit the blocks up to `height`.
  void record_committable_height(Height height, TimePoint now);
  /// Returns `delay_max` after the proposal of the order tip at `height`, or nothing if that block is committable or
  /// a recent proof took longer than `delay_max` from its proposal.
  std::optional<TimePoint> find_deadline(Height height, Duration delay_max) const;

 private:
  Height committable_height_ = 0;
  /// Of the order tips above committable_height_.
  std::map<Height, TimePoint> proposal_times_;
  /// From a proposal until its order tip was committable.
  boost::circular_buffer<Duration> proof_delays_{sample_count};
};

}  // namespace proofledger
