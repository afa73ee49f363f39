#include "fuzz/any_message.hpp"

#include "base/assert.hpp"
#include "base/overloaded.hpp"
#include "fuzz/value_mutator.hpp"
#include "overlay/topology.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

using boost::mp11::mp_with_index;

constexpr size_t family_count = message_families.size();
template <typename Family>
constexpr size_t family_index_of = boost::mp11::mp_find<AnyMessage, Family>::value;

void sign_as_producer(const ChainContext& chain, NodeId signer, AnyMessage& message) {
  const SigningKey key(make_test_key_seed(signer));
  const Overloaded sign_part{
      [&](SignedProposal& part) { part = sign_proposal(chain, key, part.proposal); },
      [&](SignedHeartbeat& part) { part.signature = key.sign(hash_heartbeat(chain, part.heartbeat).bytes); },
      [&](JoinRequest& part) {
        part.join.base_rank = part.base.vote.rank;
        part.join.base_tip = get_commit_tip(part.base.vote);
        part.signature = key.sign(hash_join_request(chain.chain_id, part).bytes);
      },
      [&](ViewRequest& part) {
        if (part.producer_index == signer.index) part = sign_view_request(chain, signer.index, key, part.view);
      },
      [&](AttestationList& part) {
        for (auto& [block, signature] : part.entries) {
          signature = key.sign(hash_custody_claim(chain, block, part.generation).bytes);
        }
      },
      [&](Batch& part) {
        if (part.position.producer_index != signer.index) return;
        part = seal_batch(chain.chain_id, key, part.position, part.transactions)->batch;
      },
      [](auto&) {}};
  visit_descendants(message, sign_part);
}

void sign_as_validator(const ChainContext& chain, NodeId signer, AnyMessage& message) {
  if (auto* claim = std::get_if<LockClaim>(std::get_if<ConsensusMessage>(&message))) {
    claim->signature = SigningKey(make_test_key_seed(signer)).sign(hash_lock_claim(chain, *claim).bytes);
  }
  auto* batch = std::get_if<VoteBatch>(std::get_if<ConsensusMessage>(&message));
  if (batch == nullptr) return;
  const MemberMask own_bit = Topology(chain).get_member_bit(signer.index);
  for (VotePart& part : batch->parts) {
    if (part.members == own_bit)
      part.signature = BlsSigningKey(make_test_key_seed(signer)).sign_uncompressed(batch->digest.bytes);
  }
}

void sign_as_client(const ChainContext& chain, AnyMessage& message) {
  auto* request = std::get_if<SubmitRequest>(std::get_if<ClientRequest>(&message));
  if (request == nullptr) return;
  for (Transaction& transaction : request->transactions) {
    if (transaction.sender >= first_client_wallet) transaction = sign_test_transaction(chain.chain_id, transaction);
  }
}

}  // namespace

size_t get_family_index(NodeRole sender, NodeRole receiver, Channel channel) {
  if (channel == Channel::membership) return family_index_of<MembershipMessage>;
  if (sender == NodeRole::client) return family_index_of<ClientRequest>;
  if (receiver == NodeRole::client) return family_index_of<ClientResponse>;
  if (sender == NodeRole::prover) return family_index_of<ProverResponse>;
  if (receiver == NodeRole::prover) return family_index_of<ProverRequest>;
  const size_t index = std::ranges::find(message_families, channel, &MessageFamily::channel) - message_families.begin();
  PROOFLEDGER_ASSERT(index < family_count, "channel {} has no entry in message_families", static_cast<int>(channel));
  return index;
}

Result<AnyMessage> decode_message(size_t family_index, ByteSpan bytes) {
  return mp_with_index<family_count>(family_index, [&](auto index) -> Result<AnyMessage> {
    return decode<std::variant_alternative_t<index, AnyMessage>>(bytes);
  });
}

Bytes encode_message(const AnyMessage& message) {
  return std::visit([](const auto& family) { return encode(family); }, message);
}

void send_message(Transport& transport, NodeId peer, const AnyMessage& message) {
  transport.send(peer, message_families.at(message.index()).channel,
                 std::make_shared<const Bytes>(encode_message(message)));
}

std::vector<AnyMessage> list_default_messages(size_t family_index) {
  std::vector<AnyMessage> messages;
  mp_with_index<family_count>(family_index, [&](auto index) {
    using Family = std::variant_alternative_t<index, AnyMessage>;
    boost::mp11::mp_for_each<Family>([&](const auto& alternative) { messages.emplace_back(Family(alternative)); });
  });
  return messages;
}

void collect_samples(ValueMutator& mutator, AnyMessage& message) {
  std::visit([&](auto& family) { mutator.collect_samples(family); }, message);
}

void mutate_message(ValueMutator& mutator, AnyMessage& message) {
  for (uint64_t count = 1 + mutator.draw_index(3) * mutator.draw_index(2); count > 0; --count) {
    std::visit([&](auto& family) { mutator.mutate_value(family); }, message);
  }
}

void sign_message(const ChainContext& chain, NodeId signer, AnyMessage& message) {
  if (signer.role == NodeRole::producer) sign_as_producer(chain, signer, message);
  if (signer.role == NodeRole::validator) sign_as_validator(chain, signer, message);
  if (signer.role == NodeRole::client) sign_as_client(chain, message);
}

}  // namespace proofledger
