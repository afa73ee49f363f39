#include "governance/change_review.hpp"

#include <fmt/format.h>

#include "availability/quorum_continuity.hpp"
#include "base/hex.hpp"
#include "chain/custody.hpp"
#include "chain/public_key_text.hpp"
#include "consensus/join_endorsement.hpp"
#include "governance/address_scope.hpp"

namespace proofledger {
namespace {

using NameSet = std::set<std::string>;

/// Leaves over half of the margin to a halt for the validators that fail during or after the switch.
constexpr uint64_t ready_stake_percent_min = 85;

double compute_percent(uint64_t part, uint64_t total) {
  return 100.0 * static_cast<double>(part) / static_cast<double>(total);
}

uint64_t sum_stakes(const Membership& membership) {
  uint64_t total = 0;
  for (const ValidatorMember& validator : membership.validators) total += validator.stake;
  return total;
}

/// Unlike escape_field(), it does not truncate: a signer must see all of an address.
std::string describe_address(const std::string& address) {
  if (address.empty()) return "no address";
  std::string text = "address ";
  for (const unsigned char byte : address) {
    text += std::isgraph(byte) != 0 ? std::string(1, static_cast<char>(byte)) : fmt::format("\\x{:02x}", byte);
  }
  return text;
}

bool has_same_keys(const ValidatorMember& left, const ValidatorMember& right) {
  return left.identity_key == right.identity_key && left.voting_key == right.voting_key;
}
/// For producers and aggregators.
template <typename Member>
bool has_same_keys(const Member& left, const Member& right) {
  return left.identity_key == right.identity_key;
}
bool has_same_keys(const ProverMember& left, const ProverMember& right) {
  return left.proving_key == right.proving_key;
}

template <typename Member>
Member get_slot(const std::vector<Member>& members, uint32_t index) {
  return index < members.size() ? members[index] : Member{};
}

/// Also adds the names of the members with new keys or a new address, which may be wrong, to `new_members`.
template <typename Member, typename Update>
void describe_updates(NodeRole role, const std::vector<Member>& members, const std::vector<Update>& updates,
                      std::vector<std::string>& effects, NameSet& new_members) {
  for (const auto& [index, next] : updates) {
    const std::string name = format_node_id({role, index});
    const Member current = get_slot(members, index);
    if (next && has_same_keys(current, *next)) {
      effects.push_back(
          fmt::format("Changes {}\n    from {}\n    to   {}.", name, describe_member(current), describe_member(*next)));
      if (!next->address.empty() && next->address != current.address) new_members.insert(name);
      continue;
    }
    if (!current.is_vacant()) effects.push_back(fmt::format("Removes {}: {}.", name, describe_member(current)));
    if (!next) continue;
    effects.push_back(fmt::format("Adds {}: {}.", name, describe_member(*next)));
    new_members.insert(name);
  }
}

void describe_governance(const Membership& current, const Membership& next, std::vector<std::string>& effects) {
  const auto describe_difference = [&](const char* verb, const Membership& with, const Membership& without) {
    for (const PublicKey& key : with.governance_keys) {
      if (std::ranges::count(without.governance_keys, key) == 0) {
        effects.push_back(fmt::format("{} the governance key {}.", verb, format_public_key(key)));
      }
    }
  };
  describe_difference("Removes", current, next);
  describe_difference("Adds", next, current);
  effects.push_back(fmt::format("Later changes need {} of {} governance keys, instead of {} of {}.",
                                next.governance_threshold, next.governance_keys.size(), current.governance_threshold,
                                current.governance_keys.size()));
}

template <typename Member>
bool retires_member_key(const std::vector<Member>& current, const std::vector<Member>& next) {
  for (uint32_t index = 0; index < current.size(); ++index) {
    if (!current[index].is_vacant() && !has_same_keys(current[index], get_slot(next, index))) return true;
  }
  return false;
}

/// Returns true if `next` lacks a key that a recovery in the epoch of `current` can need.
bool retires_recovery_key(const Membership& current, const Membership& next) {
  return retires_member_key(current.validators, next.validators) ||
         retires_member_key(current.producers, next.producers) || retires_member_key(current.provers, next.provers) ||
         std::ranges::any_of(current.governance_keys,
                             [&](const PublicKey& key) { return std::ranges::count(next.governance_keys, key) == 0; });
}

void describe_stake(const ChangeDraft& draft, ChangeReview& review) {
  uint64_t removed_stake = 0;
  uint64_t added_stake = 0;
  for (const auto& [index, member] : draft.file.change.delta.validators) {
    const ValidatorMember current = get_slot(draft.chain->membership.validators, index);
    const ValidatorMember next = member.value_or(ValidatorMember{});
    const uint64_t retained_stake = has_same_keys(current, next) ? std::min(current.stake, next.stake) : 0;
    removed_stake += current.stake - retained_stake;
    added_stake += next.stake - retained_stake;
  }
  if (removed_stake == 0 && added_stake == 0) return;
  const uint64_t next_total = sum_stakes(draft.next_membership);
  const double removed_percent = compute_percent(removed_stake, draft.chain->total_stake);
  const double added_percent = compute_percent(added_stake, next_total);
  review.changed_stake_percent = std::max(removed_percent, added_percent);
  review.effects.push_back(fmt::format(
      "The total stake goes from {} to {}: {:.2f}% of the old stake leaves, and {:.2f}% of the result is new.",
      draft.chain->total_stake, next_total, removed_percent, added_percent));
}

void check_validators(const Membership& membership, const NameSet& absent_members,
                      std::vector<ReviewWarning>& warnings) {
  const uint64_t total_stake = sum_stakes(membership);
  uint64_t absent_stake = 0;
  uint64_t largest_present_stake = 0;
  for (uint32_t index = 0; index < membership.validators.size(); ++index) {
    const std::string name = format_node_id(make_validator_id(index));
    const uint64_t stake = membership.validators[index].stake;
    if (absent_members.contains(name)) {
      absent_stake += stake;
    } else {
      largest_present_stake = std::max(largest_present_stake, stake);
    }
    if (!is_stake_quorum(total_stake - stake, total_stake)) {
      warnings.push_back(
          {"stake_concentrated", fmt::format("{} holds {:.1f}% of the stake, so it alone can stop finality.", name,
                                             compute_percent(stake, total_stake))});
    }
  }
  if (absent_stake == 0) return;
  const std::string fact = fmt::format("Validators that are offline or new hold {:.1f}% of the stake",
                                       compute_percent(absent_stake, total_stake));
  if (!is_stake_quorum(total_stake - absent_stake, total_stake)) {
    warnings.push_back({"quorum_lost", fact + ", a third or more. Finality stops until enough of them vote, and no "
                                              "change can undo that."});
  } else if (!is_stake_quorum(total_stake - absent_stake - largest_present_stake, total_stake)) {
    warnings.push_back({"quorum_marginal", fact + ". One more failure can make that a third, and stop finality."});
  }
}

/// Returns a failure domain without which `present` has fewer archives than the custody policy requires.
std::optional<uint32_t> find_required_archive_domain(const Membership& membership,
                                                     std::span<const CustodyAttestation> present) {
  std::multiset<uint32_t> domains;
  for (const CustodyAttestation& holder : present) {
    const ProducerMember& member = membership.producers[holder.producer_index];
    if (member.is_archive) domains.insert(member.failure_domain);
  }
  for (const uint32_t domain : domains) {
    if (domains.size() - domains.count(domain) < membership.custody_policy.archive_count_min) return domain;
  }
  return std::nullopt;
}

void check_holders(const Membership& membership, const NameSet& absent_members, std::vector<ReviewWarning>& warnings) {
  std::vector<CustodyAttestation> present;
  std::vector<JoinEndorsement> endorsements;
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (!membership.producers[index].is_vacant() && !absent_members.contains(format_node_id(make_producer_id(index)))) {
      present.push_back({.producer_index = index});
      endorsements.push_back({.holder_index = index});
    }
  }
  const auto is_indispensable = [&](const CustodyAttestation& holder) {
    std::vector<CustodyAttestation> others = present;
    std::erase_if(others, [&](const auto& other) { return other.producer_index == holder.producer_index; });
    return !check_custody_policy(membership, others);
  };
  if (!check_custody_policy(membership, present)) {
    warnings.push_back({"custody_lost",
                        "The holders that are ready and not new do not satisfy the custody policy. Finality stops "
                        "until more of them attest."});
  } else if (const auto holder = std::ranges::find_if(present, is_indispensable); holder != present.end()) {
    warnings.push_back({"custody_marginal",
                        fmt::format("One failure, such as that of {}, stops finality until another holder attests.",
                                    format_node_id(make_producer_id(holder->producer_index)))});
  } else if (const auto domain = find_required_archive_domain(membership, present)) {
    warnings.push_back(
        {"custody_marginal",
         fmt::format("The loss of failure domain {} stops finality, because the custody policy needs its "
                     "archives. Add an archive elsewhere, or lower --custody-archives.",
                     *domain)});
  }
  const size_t required_count = count_answering_holders_min(membership);
  const std::string fact =
      fmt::format("Receipts and reads need {} holders, and {} are ready and not new.", required_count, present.size());
  if (present.size() < required_count) {
    warnings.push_back({"release_lost", fact + " Both stop until more of them run, and no change can undo that."});
  } else if (present.size() == required_count) {
    warnings.push_back({"release_marginal", fact + " One failure stops both."});
  }
  if (!has_endorsement_quorum(membership, endorsements)) {
    warnings.push_back({"restart_marginal",
                        "The holders that are ready and not new are no endorsement quorum. After a power loss or a "
                        "restart of all nodes, finality stops until more of them run."});
  }
  if (std::ranges::all_of(present,
                          [&](const auto& holder) { return membership.producers[holder.producer_index].is_archive; })) {
    warnings.push_back(
        {"leader_lost", "Every holder that is no archive is unready or new. Finality stops until one of them runs."});
  }
}

void check_provers(const Membership& membership, const NameSet& absent_members, std::vector<ReviewWarning>& warnings) {
  for (uint32_t index = 0; index < membership.provers.size(); ++index) {
    if (!membership.provers[index].is_vacant() && !absent_members.contains(format_node_id(make_prover_id(index))))
      return;
  }
  warnings.push_back({"proving_lost", "Every prover is offline or new. Finality stops until one of them runs."});
}

// If a producer's address is local too, all members may be in one private network.
void check_relay_addresses(const Membership& membership, std::vector<ReviewWarning>& warnings) {
  const auto is_local = [](const auto& member) { return get_address_scope(member.address) == AddressScope::local; };
  if (std::ranges::any_of(membership.producers, is_local)) return;
  for (uint32_t index = 0; index < membership.validators.size(); ++index) {
    if (!is_local(membership.validators[index])) continue;
    warnings.push_back({"relay_address_local",
                        fmt::format("{} has the local address {}, which validators in other networks cannot dial.",
                                    format_node_id(make_validator_id(index)), membership.validators[index].address)});
  }
}

void check_governance(const Membership& membership, std::vector<ReviewWarning>& warnings) {
  if (membership.governance_threshold == 1) {
    warnings.push_back({"governance_single_key", "One governance key alone can change the membership."});
  }
  if (membership.governance_threshold == membership.governance_keys.size()) {
    warnings.push_back({"governance_no_spare_key", "If one governance key is lost, the membership can never change."});
  }
}

/// Adds the members without the release to `absent_members`, which has the offline ones.
void describe_activation(const ChangeDraft& draft, NameSet& absent_members, ChangeReview& review) {
  const std::string release = format_release(draft.next_membership.release);
  review.effects.push_back(fmt::format(
      "Activates release {}, instead of {}. That cannot be undone, and a node without it stops until it is installed.",
      release, format_release(draft.chain->membership.release)));
  if (!draft.file.unready_members) {
    review.warnings.push_back(
        {"upgrade_unready",
         fmt::format(
             "The draft does not say which members have release {} ready; see `membership draft --status-urls`.",
             release)});
    return;
  }
  absent_members.insert(draft.file.unready_members->begin(), draft.file.unready_members->end());
  const std::vector<ValidatorMember>& validators = draft.next_membership.validators;
  uint64_t ready_stake = 0;
  for (uint32_t index = 0; index < validators.size(); ++index) {
    if (!absent_members.contains(format_node_id(make_validator_id(index)))) ready_stake += validators[index].stake;
  }
  const uint64_t total_stake = sum_stakes(draft.next_membership);
  const std::string fact = fmt::format("Validators with {:.1f}% of the stake vote and have release {} ready",
                                       compute_percent(ready_stake, total_stake), release);
  review.effects.push_back(fact + ".");
  if (__uint128_t{ready_stake} * 100 < __uint128_t{total_stake} * ready_stake_percent_min) {
    review.warnings.push_back(
        {"upgrade_unready", fmt::format("{}, expected at least {}%.", fact, ready_stake_percent_min)});
  }
  std::vector<std::string> server_names;
  for (const NodeRole role : {NodeRole::producer, NodeRole::prover, NodeRole::aggregator}) {
    for (NodeId id{role, 0}; id.index < draft.chain->get_member_count(role); ++id.index) {
      if (absent_members.contains(format_node_id(id))) server_names.push_back(format_node_id(id));
    }
  }
  if (server_names.empty()) return;
  review.warnings.push_back({"servers_unready", fmt::format("Servers are offline or lack release {}: {}.", release,
                                                            fmt::join(server_names, ", "))});
}

}  // namespace

std::string describe_member(const ValidatorMember& validator) {
  return fmt::format("key {}, stake {}, {}, voting key {}", format_hex(validator.identity_key), validator.stake,
                     describe_address(validator.address), format_hex(validator.voting_key));
}

std::string describe_member(const ProducerMember& producer) {
  return fmt::format("key {}, {}failure domain {}, {}", format_hex(producer.identity_key),
                     producer.is_archive ? "archive, " : "", producer.failure_domain,
                     describe_address(producer.address));
}

std::string describe_member(const ProverMember& prover) {
  return fmt::format("key {}, home {}, {}", format_hex(prover.proving_key),
                     format_node_id(make_producer_id(prover.home_producer)), describe_address(prover.address));
}

std::string describe_member(const AggregatorMember& aggregator) {
  return fmt::format("key {}, failure domain {}, {}", format_hex(aggregator.identity_key), aggregator.failure_domain,
                     describe_address(aggregator.address));
}

std::string describe_custody_policy(const CustodyPolicy& policy) {
  return fmt::format("{} holders in {} failure domains, with at least {} archives", policy.signer_count_min,
                     policy.failure_domain_count_min, policy.archive_count_min);
}

std::vector<ReviewWarning> list_membership_warnings(const Membership& membership, const NameSet& absent_members) {
  std::vector<ReviewWarning> warnings;
  check_validators(membership, absent_members, warnings);
  check_holders(membership, absent_members, warnings);
  check_provers(membership, absent_members, warnings);
  check_relay_addresses(membership, warnings);
  check_governance(membership, warnings);
  return warnings;
}

ChangeReview review_change(const ChangeDraft& draft) {
  const Membership& current = draft.chain->membership;
  const MembershipDelta& delta = draft.file.change.delta;
  ChangeReview review;
  NameSet absent_members;
  describe_updates(NodeRole::validator, current.validators, delta.validators, review.effects, absent_members);
  describe_updates(NodeRole::producer, current.producers, delta.producers, review.effects, absent_members);
  describe_updates(NodeRole::prover, current.provers, delta.provers, review.effects, absent_members);
  describe_updates(NodeRole::aggregator, current.aggregators, delta.aggregators, review.effects, absent_members);
  describe_stake(draft, review);
  if (delta.custody_policy) {
    review.effects.push_back(fmt::format("A block needs {}, instead of {}.",
                                         describe_custody_policy(*delta.custody_policy),
                                         describe_custody_policy(current.custody_policy)));
  }
  if (delta.governance) describe_governance(current, draft.next_membership, review.effects);
  if (retires_recovery_key(current, draft.next_membership)) {
    review.effects.push_back(
        fmt::format("A restore from a backup of epoch {} or earlier still needs the retired keys. Destroy them only "
                    "after every such backup has been replaced.",
                    current.epoch));
  }

  const auto& offline_members = draft.file.offline_members;
  if (offline_members) absent_members.insert(offline_members->begin(), offline_members->end());
  if (delta.release) describe_activation(draft, absent_members, review);
  if (delta == MembershipDelta{.epoch = delta.epoch}) {
    review.effects.push_back(
        fmt::format("Changes no member, and voids every other change that is signed for epoch {}.", delta.epoch));
  }
  std::ranges::move(list_membership_warnings(draft.next_membership, absent_members),
                    std::back_inserter(review.warnings));
  if (!offline_members) {
    review.warnings.push_back(
        {"offline_members_unknown",
         "The draft does not say which members are offline; see `membership draft --status-urls`."});
  }
  return review;
}

Status check_warnings_accepted(std::span<const ReviewWarning> warnings, std::span<const std::string> accepted_codes) {
  std::vector<std::string_view> codes;
  std::vector<std::string_view> messages;
  for (const auto& [code, message] : warnings) {
    if (std::ranges::count(accepted_codes, code) != 0) continue;
    codes.push_back(code);
    messages.push_back(message);
  }
  if (codes.empty()) return {};
  return make_error(ErrorCode::from_name(codes.front()), "{} To continue nevertheless, add --accept {}",
                    fmt::join(messages, " "), fmt::join(codes, ","));
}

bool is_halt_warning(const ReviewWarning& warning) {
  return warning.code.ends_with("_lost") || warning.code == "offline_members_unknown" ||
         warning.code == "upgrade_unready";
}

Status check_halt_warnings_accepted(const ChangeDraft& draft, std::span<const std::string> accepted_codes) {
  std::vector<ReviewWarning> warnings = review_change(draft).warnings;
  std::erase_if(warnings, std::not_fn(is_halt_warning));
  return check_warnings_accepted(warnings, accepted_codes);
}

}  // namespace proofledger
