#pragma once

#include "consensus/consensus_context.hpp"
#include "storage/header_store.hpp"
#include "storage/scrub_cursor.hpp"

namespace proofledger {

/// Scrubs the HeaderStore at a low rate, and fetches finality proofs for the heights that any reader found damaged.
class HeaderRepairer {
 public:
  HeaderRepairer(ConsensusContext& context, HeaderStore& store);

  /// Call it every 50 to 100 ms.
  void run_maintenance();
  /// Returns true if `proof` is from a peer that was asked, however long ago, and begins at a damaged height.
  bool is_expected(NodeId sender, const FinalityProof& proof) const;
  /// `proof` must be verified.
  void add_proof(NodeId sender, FinalityProof proof);

  uint64_t get_repaired_count() const { return repaired_count_; }
  bool has_damage() const { return store_.find_damaged_height(0).has_value(); }
  /// Returns true if the upstreams have left several consecutive requests without a usable answer.
  bool is_stalled() const;

 private:
  void scrub_next_heights();
  void request_next_proof();

  ConsensusContext& context_;
  HeaderStore& store_;
  JobQueue& queue_;
  ScrubCursor cursor_;
  bool is_scrubbing_ = false;
  bool is_repairing_ = false;
  /// The peer of the outstanding request, if any.
  std::optional<NodeId> requested_peer_;
  /// The peer that answered the last request. Peers that have pruned the heights do not answer.
  std::optional<NodeId> useful_peer_;
  /// The upstreams that were asked since the last usable answer, and the number of those requests.
  std::set<NodeId> asked_peers_;
  uint64_t unanswered_count_ = 0;
  /// The next request is for the first damaged height after this one.
  Height previous_height_ = 0;
  TimePoint deadline_;
  uint64_t repaired_count_ = 0;
};

}  // namespace proofledger
