#include <map>

#include "availability/messages.hpp"
#include "consensus/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

class AttestationReplayer final : public ForwardingTransport {
 public:
  AttestationReplayer(const FaultContext& context, std::unique_ptr<Transport> inner)
      : ForwardingTransport(*inner), inner_(std::move(inner)), chain_(context.chain), self_(context.self) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    const auto signed_proposal =
        channel == Channel::consensus ? decode_alternative<ConsensusMessage, SignedProposal>(*message) : std::nullopt;
    if (signed_proposal && chain_.get_leader(signed_proposal->proposal.rank.view) == self_.index) {
      send_lock_proof(peer, signed_proposal->proposal.justify);
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  void on_connected(NodeId peer) override {
    ForwardingTransport::on_connected(peer);
    if (const auto list = lists_.find(peer); list != lists_.end()) {
      std::ignore = ForwardingTransport::on_message(peer, Channel::ordering, encode(OrderingMessage(list->second)));
    }
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    const auto list =
        channel == Channel::ordering ? decode_alternative<OrderingMessage, AttestationList>(message) : std::nullopt;
    if (list && list->generation != 0) return {};
    if (list) std::ranges::copy(list->entries, std::back_inserter(lists_[peer].entries));
    return ForwardingTransport::on_message(peer, channel, message);
  }

 private:
  /// Claims that validators are locked on the order tip of `justify`.
  void send_lock_proof(NodeId peer, const QuorumCertificate& justify) {
    LockProof proof{justify, {get_block_key(justify.vote.tip)}};
    for (const auto& [holder, list] : lists_) {
      const auto entry = std::ranges::find(list.entries, proof.block.key, &AttestationList::Entry::block);
      if (entry != list.entries.end()) proof.attestations.push_back({holder.index, entry->signature});
    }
    if (verify_lock_proof(chain_, proof)) {
      ForwardingTransport::send(peer, Channel::consensus, encode_consensus_message(proof));
    }
  }

  std::unique_ptr<Transport> inner_;
  const ChainContext& chain_;
  NodeId self_;
  /// All attestations of generation 0 that each holder has sent.
  std::map<NodeId, AttestationList> lists_;
};

}  // namespace

std::unique_ptr<Transport> create_attestation_replayer(const FaultContext& context) {
  return std::make_unique<AttestationReplayer>(context, create_generation_ignorer(context));
}

}  // namespace proofledger
