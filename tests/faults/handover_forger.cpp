#include <set>

#include "base/assert.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"
#include "membership/messages.hpp"

namespace proofledger {
namespace {

class HandoverForger final : public ForwardingTransport {
 public:
  explicit HandoverForger(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport), context_(context) {}

  // A peer ignores the rest of a link's hand-overs after the first invalid one, so each link gets one.
  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel == Channel::membership) {
      if (auto batch = decode_alternative<MembershipMessage, HandoverBatch>(*message);
          batch && !batch->handovers.empty()) {
        batch->handovers.front().delta.governance = make_own_governance();
        message = encode_shared(MembershipMessage(std::move(*batch)));
      }
    } else if (peer.role != NodeRole::client && served_peers_.insert(peer).second) {
      ForwardingTransport::send(
          peer, Channel::membership,
          encode_shared(MembershipMessage(HandoverBatch{{invent_handover(peer.index % 2 == 0)}})));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  void on_disconnected(NodeId peer) override {
    served_peers_.erase(peer);
    ForwardingTransport::on_disconnected(peer);
  }

 private:
  GovernanceUpdate make_own_governance() const {
    const KeySeed seed{hash_values(HashDomain("forged governance key"), context_.self.index).bytes};
    return {{SigningKey(seed).get_public_key()}, 1};
  }

  /// Everything in it verifies, except the certificate. That is either the epoch's unsigned base certificate in
  /// disguise, or claims all validators with the signatures of the retired ones. The height, and the view of a signed
  /// certificate, exceed the chain's, so that no final header or later certificate refutes it first.
  Handover invent_handover(bool is_unsigned) const {
    const ChainContext& chain = context_.chain;
    const MembershipDelta delta{.epoch = chain.membership.epoch, .governance = make_own_governance()};
    Membership membership = chain.membership;
    const Status status = apply_slot_updates(membership, delta);
    PROOFLEDGER_ASSERT(status, "{}", status.error().message);
    const BlockHeader header{.epoch = delta.epoch,
                             .height = chain.base_header.height + 1'000'000,
                             .parent_hash = hash_header(chain.base_header),
                             .next_membership_hash = hash_membership(membership)};
    const BlockReference block = make_reference(header);
    const View view = is_unsigned ? 0 : 1'000'000;
    const Vote vote{
        .epoch = delta.epoch, .rank = {view, 2}, .tip = block, .justify_rank = {view, 1}, .justify_tip = block};
    return {delta, {{header}, {vote, is_unsigned ? AggregateSignature() : sign_with_retired_keys(vote)}}};
  }

  AggregateSignature sign_with_retired_keys(const Vote& vote) const {
    const ChainContext& chain = context_.chain;
    const Hash digest = hash_vote(chain.chain_id, vote);
    BlsSignatureSum sum = BlsSignatureSum::decompress(BlsSigningKey(context_.key_seed).sign(digest.bytes)).value();
    for (const auto& [node, key_seed] : context_.retired_keys) {
      if (node.role != NodeRole::validator) continue;
      sum.add(BlsSignatureSum::decompress(BlsSigningKey(key_seed).sign(digest.bytes)).value());
    }
    SignerSet signers = SignerSet::create_empty(chain.membership.validators.size());
    for (uint32_t index = 0; index < chain.membership.validators.size(); ++index) {
      if (chain.is_member(make_validator_id(index))) signers.insert(index);
    }
    return {std::move(signers), sum.compress()};
  }

  const FaultContext context_;
  std::set<NodeId> served_peers_;
};

}  // namespace

std::unique_ptr<Transport> create_handover_forger(const FaultContext& context) {
  return std::make_unique<HandoverForger>(context);
}

}  // namespace proofledger
