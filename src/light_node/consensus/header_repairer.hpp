#pragma once

#include <array>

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
  /// A cyclic iteration over damaged heights. The searches take turns, because each height that no peer has costs a
  /// timeout, and thousands of them must delay neither another range nor a height that a reader needs.
  struct Search {
    enum class Kind : uint8_t { range_starts, demanded_heights, all_heights };

    Kind kind;
    /// The height of the last request.
    Height height = 0;
    /// Cleared when it has every upstream.
    std::set<NodeId> asked_peers;
  };

  void scrub_next_heights();
  void request_next_proof();
  /// Stays at the start of a range until it is repaired or every upstream was asked for it.
  std::optional<Height> select_height(Search& search);
  /// Adds an upstream to `search.asked_peers`, which must lack one, and returns it.
  NodeId select_peer(Search& search);
  void send_request(NodeId peer, Height height);
  /// Returns the subscriber that a holder asks in addition to an upstream: a random one while the repair is stalled,
  /// and otherwise `useful_peer_`, if that is a subscriber.
  std::optional<NodeId> select_validator() const;

  ConsensusContext& context_;
  HeaderStore& store_;
  JobQueue& queue_;
  ScrubCursor cursor_;
  bool is_scrubbing_ = false;
  bool is_repairing_ = false;
  /// The peer of the outstanding request, if any.
  std::optional<NodeId> requested_peer_;
  /// The peer that sent the last usable proof. Peers that have pruned the heights do not answer.
  std::optional<NodeId> useful_peer_;
  /// The upstreams that were asked since the last usable answer, and the number of those requests.
  std::set<NodeId> asked_peers_;
  uint64_t unanswered_count_ = 0;
  /// The height after the last proof, or 0 once `useful_peer_` was asked for it.
  Height continuation_height_ = 0;
  /// Consecutive requests for a `continuation_height_`.
  uint64_t continuation_count_ = 0;
  std::array<Search, 3> searches_{{{.kind = Search::Kind::range_starts},
                                   {.kind = Search::Kind::demanded_heights},
                                   {.kind = Search::Kind::all_heights}}};
  uint64_t search_count_ = 0;
  TimePoint deadline_;
  uint64_t repaired_count_ = 0;
};

}  // namespace proofledger
