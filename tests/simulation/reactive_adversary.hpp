#pragma once

#include "consensus/messages.hpp"
#include "overlay/challenge_router.hpp"
#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {

/// Plays all producers against three shipped validators, with the key of the fourth and a leaked proving key. Whenever
/// their votes finalize a block, it withholds that certificate and tries to finalize a conflicting header.
class ReactiveAdversary {
 public:
  explicit ReactiveAdversary(uint64_t seed);

  /// Offers about `ballot_count` ballots. Throws CheckFailure if two conflicting headers get finality certificates.
  void run_ballots(size_t ballot_count);
  /// Returns how many proposals conflicted with a final block.
  size_t get_conflicting_proposal_count() const { return conflicting_proposal_count_; }

 private:
  class ProducerStub;

  void handle_message(NodeId validator, const ConsensusMessage& message);
  void send_message(const std::vector<uint32_t>& receivers, const ConsensusMessage& message);
  std::vector<uint32_t> draw_receivers();
  std::optional<AggregateSignature> aggregate_signatures(const Hash& digest);

  void attack_final_block();
  void restart_validator();
  /// Returns true if the view got a certificate.
  bool start_view(const QuorumCertificate& base);
  /// Continues the current view on its highest certificate.
  void propose_next_round();
  Proposal make_proposal(uint64_t round, const QuorumCertificate& justify);
  void offer_proposal(const Proposal& proposal);

  /// Returns a header of `descriptor` above `parent`. Each `variant` gives another one.
  BlockHeader create_header(const BlockReference& parent, const BlockDescriptor& descriptor, uint64_t variant);
  /// Returns the blocks above `parent_height` up to `tip`.
  std::vector<BlockDescriptor> list_descriptors(Height parent_height, const BlockReference& tip) const;
  bool is_ancestor(const BlockReference& ancestor, const BlockReference& tip) const;

  TestChain chain_;
  Simulator simulator_;
  SeededRandom random_;
  Topology topology_{chain_.get_context()};
  std::optional<ChallengeRouter> challenges_;
  std::map<Hash, std::set<uint32_t>> signers_;
  /// By header hash.
  std::map<Hash, BlockHeader> headers_;
  /// By ordering id.
  std::map<Hash, BlockDescriptor> descriptors_;
  std::map<Rank, QuorumCertificate> certificates_;
  std::map<View, ViewCertificate> view_certificates_;
  std::vector<Proposal> uncertified_proposals_;
  View last_view_ = 0;
  /// The certificate of the highest final block.
  Vote finality_vote_;
  size_t ballot_count_ = 0;
  size_t conflicting_proposal_count_ = 0;
};

}  // namespace proofledger
