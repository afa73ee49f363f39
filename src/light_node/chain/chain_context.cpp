#include "chain/chain_context.hpp"

#include "base/assert.hpp"
#include "base/hex.hpp"
#include "base/parallel.hpp"

namespace proofledger {
namespace {

Result<BlsKeySum> get_voting_key(const ChainContext& known, size_t index, const ValidatorMember& validator) {
  if (validator.is_vacant()) return BlsKeySum();
  const bool is_known =
      index < known.voting_keys.size() && known.membership.validators[index].voting_key == validator.voting_key;
  return is_known ? known.voting_keys[index] : BlsKeySum::decompress(validator.voting_key);
}

/// Sets the membership of `chain` and every value that derives from it. Takes decompressed keys from `known`.
/// Decompressing 4,000 keys on one thread would be most of the start-up time of a command.
std::vector<Result<BlsKeySum>> load_voting_keys(const ChainContext& known,
                                                std::span<const ValidatorMember> validators) {
  constexpr size_t task_size = 512;
  std::vector<Result<BlsKeySum>> keys(validators.size());
  run_in_parallel((keys.size() + task_size - 1) / task_size, get_core_count(), [&](size_t task_index) {
    for (size_t index = task_index * task_size; index < std::min(keys.size(), (task_index + 1) * task_size); ++index)
      keys[index] = get_voting_key(known, index, validators[index]);
  });
  return keys;
}

Status set_membership(ChainContext& chain, Membership membership, const ChainContext& known) {
  chain.membership_hash = hash_membership(membership);
  chain.voting_keys.reserve(membership.validators.size());
  std::vector<const BlsKeySum*> member_keys;
  const std::vector<Result<BlsKeySum>> keys = load_voting_keys(known, membership.validators);
  for (const ValidatorMember& validator : membership.validators) {
    const Result<BlsKeySum>& key = keys[chain.voting_keys.size()];
    PROOFLEDGER_RETURN_IF_ERROR(key);
    chain.voting_keys.push_back(*key);
    if (!validator.is_vacant()) member_keys.push_back(&chain.voting_keys.back());
    chain.total_stake += validator.stake;
  }
  chain.voting_key_total = BlsKeySum::sum_keys(member_keys);
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    const ProducerMember& producer = membership.producers[index];
    if (!producer.is_archive && !producer.is_vacant()) chain.leader_candidates.push_back(index);
  }
  chain.membership = std::move(membership);
  return {};
}

void assert_member(const ChainContext& chain, NodeId node) {
  PROOFLEDGER_ASSERT(node.index < chain.get_member_count(node.role), "{} is not a member", format_node_id(node));
}

}  // namespace

bool ChainContext::is_quorum(uint64_t stake) const {
  return is_stake_quorum(stake, total_stake);
}

uint32_t ChainContext::get_leader(View view) const {
  return leader_candidates[(view - 1) % leader_candidates.size()];
}

uint32_t ChainContext::get_member_count(NodeRole role) const {
  if (role == NodeRole::producer) return static_cast<uint32_t>(membership.producers.size());
  if (role == NodeRole::prover) return static_cast<uint32_t>(membership.provers.size());
  if (role == NodeRole::validator) return static_cast<uint32_t>(membership.validators.size());
  if (role == NodeRole::aggregator) return static_cast<uint32_t>(membership.aggregators.size());
  return 0;
}

bool ChainContext::is_member(NodeId node) const {
  return node.index < get_member_count(node.role) && get_identity_key(node) != PublicKey{};
}

std::optional<NodeId> ChainContext::find_member(const PublicKey& identity_key) const {
  for (const NodeRole role : member_roles) {
    for (NodeId node{role, 0}; node.index < get_member_count(role); ++node.index) {
      if (get_identity_key(node) == identity_key && is_member(node)) return node;
    }
  }
  return std::nullopt;
}

const PublicKey& ChainContext::get_identity_key(NodeId node) const {
  assert_member(*this, node);
  if (node.role == NodeRole::producer) return membership.producers[node.index].identity_key;
  if (node.role == NodeRole::prover) return membership.provers[node.index].proving_key;
  if (node.role == NodeRole::aggregator) return membership.aggregators[node.index].identity_key;
  return membership.validators[node.index].identity_key;
}

const std::string& ChainContext::get_address(NodeId node) const {
  assert_member(*this, node);
  if (node.role == NodeRole::producer) return membership.producers[node.index].address;
  if (node.role == NodeRole::prover) return membership.provers[node.index].address;
  if (node.role == NodeRole::aggregator) return membership.aggregators[node.index].address;
  return membership.validators[node.index].address;
}

Result<std::shared_ptr<const ChainContext>> create_chain_context(Genesis genesis) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_genesis(genesis));
  auto chain = std::make_shared<ChainContext>();
  PROOFLEDGER_RETURN_IF_ERROR(set_membership(*chain, genesis.membership, ChainContext()));
  chain->chain_id = hash_values(HashDomain("proofledger genesis"), genesis);
  chain->proof_profile_hash = hash_values(HashDomain("proofledger proof profile"), genesis.proof_profile);
  chain->supply_hash = hash_values(HashDomain("proofledger supply"), genesis.currencies);
  chain->genesis_header = {
      .timestamp_ms = genesis.timestamp_ms,
      .parent_hash = chain->chain_id,
      .ordering_id = chain->chain_id,
      .state_root = genesis.state_root,
      .next_membership_hash = chain->membership_hash,
  };
  chain->base_header = chain->genesis_header;
  chain->genesis = std::move(genesis);
  return chain;
}

Result<std::shared_ptr<const ChainContext>> create_epoch_context(const ChainContext& known, Membership membership,
                                                                 const BlockHeader& base_header) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_membership(membership));
  auto chain = std::make_shared<ChainContext>(ChainContext{.genesis = known.genesis,
                                                           .chain_id = known.chain_id,
                                                           .genesis_header = known.genesis_header,
                                                           .proof_profile_hash = known.proof_profile_hash,
                                                           .supply_hash = known.supply_hash,
                                                           .base_header = base_header});
  PROOFLEDGER_RETURN_IF_ERROR(set_membership(*chain, std::move(membership), known));
  if (base_header.next_membership_hash != chain->membership_hash) {
    return make_error("membership_mismatch", "height {} has next_membership_hash {}, expected {}", base_header.height,
                      format_hex(base_header.next_membership_hash), format_hex(chain->membership_hash));
  }
  return chain;
}

}  // namespace proofledger
