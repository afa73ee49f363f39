#include "simulation/epoch_plan.hpp"

#include "chain/copy_guarantee.hpp"
#include "simulation/check.hpp"
#include "support/test_chain.hpp"

namespace proofledger {

EpochPlan::EpochPlan(const ChainContext& genesis_chain) {
  epochs_.push_back(
      {.chain = {std::shared_ptr<void>(), &genesis_chain}, .layout = GroupLayout(genesis_chain.membership)});
  for (const NodeId node : list_members(genesis_chain)) {
    key_seeds_[genesis_chain.get_identity_key(node)] = make_test_key_seed(node);
  }
}

const EpochPlan::PlannedEpoch& EpochPlan::get_epoch(Epoch epoch) const {
  PROOFLEDGER_CHECK(epoch < epochs_.size(), "epoch {} is in use, but governance has signed only {} changes", epoch,
                    get_last_epoch());
  return epochs_[epoch];
}

PublicKey EpochPlan::create_key() {
  const KeySeed seed{hash_values(HashDomain("test planned key"), uint64_t{key_seeds_.size()}).bytes};
  return key_seeds_.emplace(SigningKey(seed).get_public_key(), seed).first->first;
}

std::string EpochPlan::create_address() {
  return fmt::format("127.0.0.9:{}", 10000 + address_count_++);
}

ValidatorMember EpochPlan::create_validator(uint64_t stake, bool is_relay) {
  const PublicKey identity_key = create_key();
  const BlsSigningKey voting_key(get_key_seed(identity_key));
  return {identity_key, voting_key.get_public_key(), voting_key.prove_possession(), stake,
          is_relay ? create_address() : ""};
}

ProducerMember EpochPlan::create_producer(uint32_t failure_domain, bool is_archive) {
  return {create_key(), is_archive, failure_domain, create_address()};
}

ProverMember EpochPlan::create_prover(uint32_t home_producer) {
  return {create_key(), home_producer, create_address()};
}

AggregatorMember EpochPlan::create_aggregator(uint32_t failure_domain) {
  return {create_key(), failure_domain, create_address()};
}

Result<MembershipChange> EpochPlan::add_change(MembershipDelta delta) {
  PROOFLEDGER_CHECK(!is_last_change_withdrawn_, "no change can follow a withdrawn one");
  const ChainContext& chain = get_last_chain();
  delta.epoch = chain.membership.epoch;
  auto membership = apply_membership_delta(chain.membership, delta);
  PROOFLEDGER_RETURN_IF_ERROR(membership);
  PROOFLEDGER_RETURN_IF_ERROR(check_copy_guarantee(chain.membership, *membership));
  const BlockHeader base_header{.epoch = delta.epoch, .next_membership_hash = hash_membership(*membership)};
  PlannedEpoch next = epochs_.back();
  next.chain = create_epoch_context(chain, std::move(*membership), base_header).value();
  next.layout.apply_delta(delta);
  next.delta = delta;
  for (const NodeId node : list_members(chain)) {
    const PublicKey& key = chain.get_identity_key(node);
    if (next.chain->get_identity_key(node) != key) next.retired_keys.push_back({node, get_key_seed(key)});
  }
  MembershipChange change{delta, sign_claim(hash_governance_claim(chain.chain_id, delta))};
  epochs_.push_back(std::move(next));
  return change;
}

SigningKey EpochPlan::get_governance_key(const Membership& membership, uint32_t key_index) const {
  const auto seed = key_seeds_.find(membership.governance_keys.at(key_index));
  return seed != key_seeds_.end() ? SigningKey(seed->second) : make_test_governance_key(key_index);
}

std::vector<GovernanceSignature> EpochPlan::sign_claim(const Hash& claim) const {
  std::vector<GovernanceSignature> signatures(get_last_chain().membership.governance_threshold);
  for (uint32_t index = 0; index < signatures.size(); ++index) {
    signatures[index] = {index, get_governance_key(get_last_chain().membership, index).sign(claim.bytes)};
  }
  return signatures;
}

}  // namespace proofledger
