#pragma once

#include <map>
#include <set>

#include "chain/epoch_source.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Verified hand-overs that are not stored yet, and the peers that have sent each. A lost chain and a copy of the
/// cluster have valid certificates too, so one sender does not show that a hand-over is on the current chain.
class HandoverCandidates {
 public:
  struct HolderSet {
    std::vector<PublicKey> keys;
    size_t release_count = 0;
  };

  /// Consecutive hand-overs from the node's epoch on.
  struct Candidate {
    std::vector<Handover> handovers;
    /// Of the node's epoch, and of the one after each hand-over.
    std::vector<HolderSet> holder_sets;
    /// The context after the last hand-over.
    std::shared_ptr<const ChainContext> chain;
    /// Those whose link is still up.
    std::set<NodeId> senders;
    /// When it last had a sender.
    TimePoint sender_time;
    /// The ticks of its owner for which it has waited.
    uint64_t tick_count = 0;
  };

  /// Returns a candidate without senders, if `handovers` continue `chain`. Blocking.
  static Result<Candidate> verify_candidate(std::shared_ptr<const ChainContext> chain, std::vector<Handover> handovers);

  /// Notes that the owner of `key` has sent `handovers` on the link `peer`, which replaces its earlier report.
  void add_report(NodeId peer, const PublicKey& key, std::span<const Handover> handovers);
  /// Returns the length of the longest prefix that more holders of one epoch have reported than can be faulty.
  /// Fewer suffice if they are a release quorum with the holders of `empty_keys`: those have no chain to defend, and
  /// the survivor's is the only one that can resume. With `trusts_any_pair`, so do any two reporters.
  size_t count_reported_handovers(const Candidate& candidate, const std::set<PublicKey>& empty_keys,
                                  bool trusts_any_pair) const;

  /// Returns the candidate that begins with `handovers`, or null.
  Candidate* find_candidate(std::span<const Handover> handovers);
  /// Replaces the candidates that `candidate` extends.
  void add_candidate(Candidate candidate);
  std::vector<Candidate>& get_candidates() { return candidates_; }
  const std::vector<Candidate>& get_candidates() const { return candidates_; }

  /// The reports and candidates of `peer` outlive its link for a bounded time, since bootstrap links follow each other.
  void remove_peer(NodeId peer, TimePoint now);
  void remove_expired(TimePoint now);

 private:
  struct Report {
    std::set<Hash> header_hashes;
    /// Nothing once the link has closed, at `close_time`.
    std::optional<NodeId> peer;
    TimePoint close_time;
  };

  std::map<PublicKey, Report> reports_;
  std::vector<Candidate> candidates_;
};

}  // namespace proofledger
