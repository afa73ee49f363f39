#include "chain/membership_delta.hpp"

#include <algorithm>
#include <map>

#include "base/hex.hpp"
#include "base/parallel.hpp"
#include "chain/custody.hpp"

namespace proofledger {
namespace {

constexpr ErrorCode malformed_code = "membership_delta_invalid";
constexpr ErrorCode continuity_code = "membership_change_unsafe";
constexpr uint8_t has_governance_bit = 1;
constexpr uint8_t has_aggregators_bit = 2;
constexpr uint8_t has_release_bit = 4;
constexpr size_t earlier_new_voting_key_count_max = 64;

Status check_delta_epoch(const Membership& membership, const MembershipDelta& delta) {
  if (delta.epoch != membership.epoch) {
    return make_error("epoch_mismatch", "delta has epoch {}, expected {}", delta.epoch, membership.epoch);
  }
  return {};
}

template <typename Member, typename Update>
Status apply_updates(std::string_view name, std::vector<Member>& members, const std::vector<Update>& updates) {
  const size_t old_size = members.size();
  for (size_t offset = 0; offset < updates.size(); ++offset) {
    const auto& [index, member] = updates[offset];
    if (index > members.size() || (offset != 0 && index <= updates[offset - 1].index)) {
      return make_error(malformed_code, "{}[{}].index is {}, expected strictly ascending indexes of at most {}", name,
                        offset, index, members.size());
    }
    if (index == members.size()) members.emplace_back();
    if (member ? member->is_vacant() : members[index].is_vacant()) {
      return make_error(malformed_code, "{}[{}] {}", name, offset,
                        member ? "has a member with a zero key" : "removes a vacant slot");
    }
    members[index] = member.value_or(Member{});
  }
  const auto vacant = std::ranges::find_if(members, &Member::is_vacant);
  if (members.size() > old_size && vacant != members.end()) {
    return make_error(malformed_code, "{} appends a slot while slot {} is vacant", name, vacant - members.begin());
  }
  return {};
}

/// Returns the slot of every Ed25519 key. Governance keys share one slot, so that their order may change.
std::map<PublicKey, NodeId> map_key_slots(const Membership& membership) {
  std::map<PublicKey, NodeId> slots;
  const auto insert_keys = [&](NodeRole role, const auto& members, auto key) {
    for (uint32_t index = 0; index < members.size(); ++index) {
      if (!members[index].is_vacant()) slots.emplace(members[index].*key, NodeId{role, index});
    }
  };
  insert_keys(NodeRole::validator, membership.validators, &ValidatorMember::identity_key);
  insert_keys(NodeRole::producer, membership.producers, &ProducerMember::identity_key);
  insert_keys(NodeRole::prover, membership.provers, &ProverMember::proving_key);
  insert_keys(NodeRole::aggregator, membership.aggregators, &AggregatorMember::identity_key);
  for (const PublicKey& key : membership.governance_keys) slots.emplace(key, NodeId{NodeRole::client, 0});
  return slots;
}

Status check_signing_keys(const Membership& current, const Membership& next) {
  const std::map<PublicKey, NodeId> current_slots = map_key_slots(current);
  for (const auto& [key, slot] : map_key_slots(next)) {
    const auto found = current_slots.find(key);
    if (found == current_slots.end() && !is_valid_member_key(key)) {
      return make_error(malformed_code, "key {} is not a valid Ed25519 public key", format_hex(key));
    }
    if (found != current_slots.end() && found->second != slot) {
      return make_error(malformed_code, "key {} changes its role or index", format_hex(key));
    }
  }
  return {};
}

bool is_voting_key_retained(const Membership& current, const Membership& next, size_t index) {
  return index < current.validators.size() && current.validators[index].voting_key == next.validators[index].voting_key;
}

std::vector<const ValidatorUpdate*> list_new_voting_keys(const Membership& current, const MembershipDelta& delta) {
  std::vector<const ValidatorUpdate*> additions;
  for (const ValidatorUpdate& update : delta.validators) {
    if (!update.member) continue;
    const bool is_retained = update.index < current.validators.size() &&
                             current.validators[update.index].voting_key == update.member->voting_key &&
                             current.validators[update.index].proof_of_possession == update.member->proof_of_possession;
    if (!is_retained) additions.push_back(&update);
  }
  return additions;
}

Status check_voting_keys(const Membership& current, const MembershipDelta& delta) {
  const std::vector<const ValidatorUpdate*> additions = list_new_voting_keys(current, delta);
  if (additions.size() > new_voting_key_count_max) {
    return make_error(malformed_code, "delta has {} new voting keys, expected at most {}", additions.size(),
                      new_voting_key_count_max);
  }
  for (const ValidatorUpdate* update : additions) {
    const BlsPublicKey& key = update->member->voting_key;
    if (std::ranges::count(current.validators, key, &ValidatorMember::voting_key) != 0) {
      return make_error(malformed_code, "voting_key {} changes its index or proof_of_possession", format_hex(key));
    }
  }
  std::vector<Status> statuses(additions.size());
  run_in_parallel(additions.size(), get_core_count(), [&](size_t offset) {
    statuses[offset] = verify_voting_key(*additions[offset]->member, additions[offset]->index);
  });
  for (const Status& key_status : statuses) PROOFLEDGER_RETURN_IF_ERROR(key_status);
  return {};
}

/// A new validator may be offline or may have lost its key, and only a quorum could remove it again.
Status check_validator_continuity(const Membership& current, const Membership& next) {
  uint64_t total_stake = 0;
  uint64_t retained_stake = 0;
  for (size_t index = 0; index < next.validators.size(); ++index) {
    total_stake += next.validators[index].stake;
    if (is_voting_key_retained(current, next, index)) retained_stake += next.validators[index].stake;
  }
  if (!is_stake_quorum(retained_stake, total_stake)) {
    return make_error(continuity_code,
                      "the validators that stay hold stake {} of {}, expected over two-thirds; split the change",
                      retained_stake, total_stake);
  }
  return {};
}

/// A new holder attests nothing until it has the data, and must get the data from a holder that stays.
Status check_holder_continuity(const Membership& current, const Membership& next) {
  std::vector<CustodyAttestation> retained;
  uint32_t removed_count = 0;
  bool has_leader = false;
  for (uint32_t index = 0; index < current.producers.size(); ++index) {
    const ProducerMember& holder = current.producers[index];
    if (holder.is_vacant()) continue;
    if (holder.identity_key != next.producers[index].identity_key) {
      ++removed_count;
    } else {
      retained.push_back({.producer_index = index});
      has_leader |= !next.producers[index].is_archive;
    }
  }
  if (const Status status = check_custody_policy(next, retained); !status) {
    return make_error(continuity_code, "the holders that stay do not satisfy custody_policy; split the change: {}",
                      status.error().message);
  }
  if (removed_count >= current.custody_policy.signer_count_min) {
    return make_error(continuity_code, "delta removes {} holders, expected fewer than a custody certificate's {}",
                      removed_count, current.custody_policy.signer_count_min);
  }
  if (!has_leader) return make_error(continuity_code, "every holder that stays is an archive, so none could lead");
  return {};
}

}  // namespace

void MembershipDelta::encode_to(Writer& writer) const {
  const auto write_fields = [&](const auto&... fields) { (writer.write(fields), ...); };
  write_fields(epoch, validators, producers, provers, custody_policy,
               static_cast<uint8_t>((governance ? has_governance_bit : 0) |
                                    (aggregators.empty() ? 0 : has_aggregators_bit) | (release ? has_release_bit : 0)));
  if (governance) writer.write(*governance);
  if (!aggregators.empty()) writer.write(aggregators);
  if (release) writer.write(*release);
}

void MembershipDelta::decode_from(Reader& reader) {
  *this = {};
  uint8_t flags = 0;
  const auto read_fields = [&](auto&... fields) { (reader.read(fields), ...); };
  read_fields(epoch, validators, producers, provers, custody_policy, flags);
  if (flags > (has_governance_bit | has_aggregators_bit | has_release_bit))
    return reader.fail("delta has an unknown flag");
  if ((flags & has_governance_bit) != 0) reader.read(governance.emplace());
  if ((flags & has_aggregators_bit) != 0) {
    reader.read(aggregators);
    if (aggregators.empty()) reader.fail("list of aggregator updates is empty");
  }
  if ((flags & has_release_bit) != 0) reader.read(release.emplace());
}

Status apply_slot_updates(Membership& membership, const MembershipDelta& delta) {
  PROOFLEDGER_RETURN_IF_ERROR(check_delta_epoch(membership, delta));
  if (const size_t size = encode(delta).size(); size > membership_delta_size_max) {
    return make_error(malformed_code, "delta has {} bytes, expected at most {}", size, membership_delta_size_max);
  }
  PROOFLEDGER_RETURN_IF_ERROR(apply_updates("validators", membership.validators, delta.validators));
  PROOFLEDGER_RETURN_IF_ERROR(apply_updates("producers", membership.producers, delta.producers));
  PROOFLEDGER_RETURN_IF_ERROR(apply_updates("provers", membership.provers, delta.provers));
  PROOFLEDGER_RETURN_IF_ERROR(apply_updates("aggregators", membership.aggregators, delta.aggregators));
  if (delta.custody_policy) membership.custody_policy = *delta.custody_policy;
  if (delta.governance) {
    membership.governance_keys = delta.governance->keys;
    membership.governance_threshold = delta.governance->threshold;
  }
  if (delta.release) {
    // The active release may have stored formats that an earlier one cannot read.
    if (*delta.release <= membership.release) {
      return make_error(malformed_code, "release is {}, expected a later one than {}", format_release(*delta.release),
                        format_release(membership.release));
    }
    membership.release = *delta.release;
  }
  ++membership.epoch;
  return {};
}

Result<Membership> apply_membership_delta(const Membership& membership, const MembershipDelta& delta) {
  Membership next = membership;
  PROOFLEDGER_RETURN_IF_ERROR(apply_slot_updates(next, delta));
  PROOFLEDGER_RETURN_IF_ERROR(validate_membership(next));
  if (delta.governance && delta.governance->keys.empty()) {
    return make_error(continuity_code, "governance.keys is empty, so no further change would be possible");
  }
  PROOFLEDGER_RETURN_IF_ERROR(check_signing_keys(membership, next));
  PROOFLEDGER_RETURN_IF_ERROR(check_validator_continuity(membership, next));
  PROOFLEDGER_RETURN_IF_ERROR(check_holder_continuity(membership, next));
  PROOFLEDGER_RETURN_IF_ERROR(check_voting_keys(membership, delta));
  return next;
}

bool adds_mixed_order_key(const Membership& current, const Membership& next) {
  const std::map<PublicKey, NodeId> current_slots = map_key_slots(current);
  return std::ranges::any_of(map_key_slots(next), [&](const auto& entry) {
    return !current_slots.contains(entry.first) && !is_valid_public_key(entry.first);
  });
}

bool exceeds_earlier_voting_key_limit(const Membership& current, const MembershipDelta& delta) {
  return list_new_voting_keys(current, delta).size() > earlier_new_voting_key_count_max;
}

Hash bind_claim_to_generation(const Hash& claim, uint64_t generation) {
  return generation == 0 ? claim : hash_values(HashDomain("proofledger generation claim"), generation, claim);
}

Hash hash_governance_claim(const Hash& chain_id, const MembershipDelta& delta, uint64_t generation) {
  return bind_claim_to_generation(hash_values(HashDomain("proofledger governance"), chain_id, delta), generation);
}

Status verify_governance_claim(const Membership& membership, const Hash& claim,
                               std::span<const GovernanceSignature> signatures) {
  if (membership.governance_keys.empty()) {
    return make_error("governance_unauthorized", "the membership has no governance_keys, so nothing can be authorized");
  }
  if (signatures.size() < membership.governance_threshold) {
    return make_error("governance_unauthorized", "there are {} signatures, expected at least {}", signatures.size(),
                      membership.governance_threshold);
  }
  for (size_t offset = 0; offset < signatures.size(); ++offset) {
    const auto& [key_index, signature] = signatures[offset];
    if (key_index >= membership.governance_keys.size() ||
        (offset != 0 && key_index <= signatures[offset - 1].key_index)) {
      return make_error("governance_unauthorized",
                        "signatures[{}].key_index is {}, expected strictly ascending indexes below {}", offset,
                        key_index, membership.governance_keys.size());
    }
    if (!verify_signature(membership.governance_keys[key_index], claim.bytes, signature)) {
      return make_error("governance_unauthorized", "the signature of governance key {} does not verify", key_index);
    }
  }
  return {};
}

Status verify_governance_signatures(const Hash& chain_id, const Membership& membership, const MembershipChange& change,
                                    uint64_t generation) {
  PROOFLEDGER_RETURN_IF_ERROR(check_delta_epoch(membership, change.delta));
  return verify_governance_claim(membership, hash_governance_claim(chain_id, change.delta, generation),
                                 change.signatures);
}

}  // namespace proofledger
