#pragma once

#include <map>

#include "base/time.hpp"
#include "chain/certificate.hpp"
#include "overlay/topology.hpp"

namespace proofledger {

/// Records which validators answer ballots, also after a ballot has its quorum. It takes the forwarders' word for it,
/// so it serves only monitoring. Only a new ballot ages the record: nobody is absent while there is nothing to vote on.
class VoteParticipation {
 public:
  VoteParticipation(const Topology& topology, size_t validator_count);

  void note_ballot(TimePoint now);
  /// The group and the members of `part` must be in range.
  void note_part(NodeId sender, const VotePart& part);
  /// Stores the result of another producer's get_local_voters(). Fails if `voters` has another size.
  Status set_peer_voters(uint32_t producer_index, SignerSet voters, TimePoint now);
  /// Counts a validator that voted in the previous epoch until it has had time to answer this epoch's first ballot.
  void inherit_voter(uint32_t validator_index) { inherited_indexes_.push_back(validator_index); }

  /// Returns the validators whose recent votes passed through this node.
  SignerSet get_local_voters(TimePoint now) const;
  /// Returns the validators whose recent votes passed through any producer.
  SignerSet get_voters(TimePoint now) const;
  /// Returns the relays that send this node votes, but for several periods none of the other voters of their group.
  std::vector<NodeId> list_unreachable_relays() const;
  uint64_t get_ballot_count() const { return ballot_count_; }

 private:
  struct PeerReport {
    SignerSet voters;
    TimePoint time;
  };

  /// Returns true once all votes for the first ballot of the current period have had time to arrive.
  bool is_period_complete(TimePoint now) const;
  void count_idle_relay_periods(TimePoint now);

  const Topology& topology_;
  size_t validator_count_;
  /// By group.
  std::vector<MemberMask> current_masks_;
  std::vector<MemberMask> previous_masks_;
  /// Since the latest ballot. In a stall, the next one can be a long view timeout away.
  std::vector<MemberMask> latest_masks_;
  TimePoint latest_ballot_time_ = TimePoint::min();
  TimePoint period_start_ = TimePoint::min();
  std::map<uint32_t, PeerReport> peer_reports_;
  /// By validator index: the members of its own group whose votes a relay has sent in the current period.
  std::map<uint32_t, MemberMask> relayed_masks_;
  /// By validator index: the consecutive periods in which a relay has forwarded nothing although its group voted.
  std::map<uint32_t, uint32_t> idle_period_counts_;
  std::vector<uint32_t> inherited_indexes_;
  uint64_t ballot_count_ = 0;
};

}  // namespace proofledger
