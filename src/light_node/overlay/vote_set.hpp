#pragma once

#include <map>
#include <optional>
#include <set>

#include "chain/certificate.hpp"
#include "overlay/topology.hpp"

namespace proofledger {

/// An unverified part whose group and members are in range.
struct ReceivedPart {
  NodeId sender;
  VotePart part;
  /// Random. A forwarder multiplies the part by 256 + weight before it is summed for verification, so that two invalid
  /// parts rarely cancel and an honest forwarder is rarely blamed for them.
  uint8_t weight = 0;
};

/// The verified signatures of one ballot. It does all the BLS work of aggregation, so it runs on a worker thread, one
/// call at a time.
class VoteSet {
 public:
  struct Update {
    /// The best aggregate of each group that changed. For a collector, its signature is not filled in.
    std::vector<VotePart> aggregates;
    /// The verified parts that were marked individual.
    std::vector<VotePart> individuals;
    std::set<NodeId> invalid_senders;
    /// For a collector: a verified quorum signature.
    std::optional<AggregateSignature> quorum;
  };

  VoteSet(const ChainContext& chain, const Topology& topology, const Hash& digest, bool is_collector);

  Update add_parts(const std::vector<ReceivedPart>& received_parts);

 private:
  struct DecodedPart {
    ReceivedPart received;
    uint64_t stake = 0;
    BlsKeySum keys;
    BlsSignatureSum signature;
  };

  struct Group {
    /// In descending order of stake. Parts overlap if they come from different relays.
    std::vector<DecodedPart> parts;
    MemberMask selected_members = 0;
  };

  /// Disjoint parts of one group.
  struct Selection {
    MemberMask members = 0;
    std::vector<const DecodedPart*> parts;
  };

  bool is_known(const VotePart& part) const;
  std::optional<DecodedPart> decode_part(const ReceivedPart& received) const;
  void remove_invalid_parts(std::vector<DecodedPart>& parts, std::set<NodeId>& invalid_senders) const;
  void insert_part(const DecodedPart& part);
  static Selection select_parts(const Group& group);
  void select_aggregates(const std::set<uint32_t>& groups, Update& update);
  void assemble_quorum(Update& update);
  void remove_sender(NodeId sender, Update& update);

  const ChainContext& chain_;
  const Topology& topology_;
  Hash digest_;
  bool is_collector_;
  std::map<uint32_t, Group> groups_;
  uint64_t selected_stake_ = 0;
};

}  // namespace proofledger
