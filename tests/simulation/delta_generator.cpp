#include "simulation/delta_generator.hpp"

#include <algorithm>

#include "availability/quorum_continuity.hpp"
#include "chain/copy_guarantee.hpp"
#include "chain/custody.hpp"

namespace proofledger {
namespace {

/// Returns the first vacant slot, or else that of an appended member.
template <typename Member>
Member& take_free_slot(std::vector<Member>& members) {
  const auto vacant = std::ranges::find_if(members, &Member::is_vacant);
  return vacant != members.end() ? *vacant : members.emplace_back();
}

template <typename Update, typename Member>
std::vector<Update> list_updates(const std::vector<Member>& before, const std::vector<Member>& after) {
  std::vector<Update> updates;
  for (uint32_t index = 0; index < after.size(); ++index) {
    if (index < before.size() && before[index] == after[index]) continue;
    updates.push_back({index, after[index].is_vacant() ? std::nullopt : std::optional(after[index])});
  }
  return updates;
}

void edit_validators(EpochPlan& plan, Membership& membership, SeededRandom& random) {
  ValidatorMember& validator = membership.validators[random.draw_index(membership.validators.size())];
  const ValidatorMember added = plan.create_validator(random.draw_between(1, 3), random.draw_chance(40));
  switch (random.draw_index(5)) {
    case 0:
      validator = {};
      break;
    case 1:
      validator = added;
      break;
    case 2:
      take_free_slot(membership.validators) = added;
      break;
    case 3:
      if (!validator.is_vacant()) validator.stake = random.draw_between(1, 10);
      break;
    default:
      if (!validator.is_vacant()) validator.address = added.address;
  }
}

void edit_producers(EpochPlan& plan, Membership& membership, SeededRandom& random) {
  ProducerMember& producer = membership.producers[random.draw_index(membership.producers.size())];
  const ProducerMember added =
      plan.create_producer(static_cast<uint32_t>(random.draw_index(4)), random.draw_chance(30));
  switch (random.draw_index(5)) {
    case 0:
      producer = {};
      break;
    case 1:
      producer = added;
      break;
    case 2:
      take_free_slot(membership.producers) = added;
      break;
    case 3:
      if (!producer.is_vacant()) producer.is_archive = !producer.is_archive;
      break;
    default:
      if (!producer.is_vacant()) producer.address = added.address;
  }
}

void edit_provers(EpochPlan& plan, Membership& membership, SeededRandom& random) {
  ProverMember& prover = membership.provers[random.draw_index(membership.provers.size())];
  const ProverMember added = plan.create_prover(random.draw_element(plan.get_last_chain().leader_candidates));
  switch (random.draw_index(3)) {
    case 0:
      prover = {};
      break;
    case 1:
      prover = added;
      break;
    default:
      take_free_slot(membership.provers) = added;
  }
}

MembershipDelta draw_candidate(EpochPlan& plan, SeededRandom& random) {
  const Membership& current = plan.get_last_chain().membership;
  Membership next = current;
  for (uint64_t count = random.draw_between(1, 3); count > 0; --count) {
    constexpr std::array edits{edit_validators, edit_validators, edit_producers, edit_provers};
    edits.at(random.draw_index(edits.size()))(plan, next, random);
  }
  MembershipDelta delta{.epoch = current.epoch,
                        .validators = list_updates<ValidatorUpdate>(current.validators, next.validators),
                        .producers = list_updates<ProducerUpdate>(current.producers, next.producers),
                        .provers = list_updates<ProverUpdate>(current.provers, next.provers)};
  // A production draft raises the signer count with the holder count; one for a development cluster need not.
  if (random.draw_chance(50)) next.custody_policy.signer_count_min = select_signer_count(current, next);
  if (!check_copy_guarantee(current, next)) ++next.custody_policy.signer_count_min;
  if (next.custody_policy != current.custody_policy) delta.custody_policy = next.custody_policy;
  if (random.draw_chance(20)) {
    delta.governance = {{plan.create_key(), plan.create_key()}, static_cast<uint32_t>(random.draw_between(1, 2))};
  }
  return delta;
}

/// The trusted members must also suffice for a custody certificate, because the others may attest nothing.
bool is_within_assumptions(const Membership& membership, const std::set<PublicKey>& untrusted_keys) {
  uint64_t total_stake = 0;
  uint64_t trusted_stake = 0;
  for (const ValidatorMember& validator : membership.validators) {
    total_stake += validator.stake;
    if (!untrusted_keys.contains(validator.identity_key)) trusted_stake += validator.stake;
  }
  size_t candidate_count = 0;
  size_t untrusted_count = 0;
  std::vector<CustodyAttestation> trusted_holders;
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    const ProducerMember& producer = membership.producers[index];
    if (producer.is_vacant()) continue;
    candidate_count += producer.is_archive ? 0 : 1;
    if (untrusted_keys.contains(producer.identity_key)) {
      ++untrusted_count;
    } else {
      trusted_holders.push_back({.producer_index = index});
    }
  }
  return is_stake_quorum(trusted_stake, total_stake) && 3 * untrusted_count < candidate_count &&
         check_custody_policy(membership, trusted_holders);
}

}  // namespace

MembershipDelta draw_membership_delta(EpochPlan& plan, const std::set<PublicKey>& untrusted_keys,
                                      SeededRandom& random) {
  while (true) {
    MembershipDelta delta = draw_candidate(plan, random);
    const auto next = apply_membership_delta(plan.get_last_chain().membership, delta);
    if (next && check_quorum_continuity(plan.get_last_chain().membership, delta) &&
        is_within_assumptions(*next, untrusted_keys))
      return delta;
  }
}

}  // namespace proofledger
