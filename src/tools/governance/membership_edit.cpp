#include "governance/membership_edit.hpp"

#include <map>

#include "base/hex.hpp"
#include "chain/public_key_text.hpp"
#include "csv/csv_reader.hpp"

namespace proofledger {
namespace {

constexpr ErrorCode error_code = "edit_invalid";
constexpr uint32_t no_home_producer = UINT32_MAX;

/// Calls `visit` with the member list of `role`.
template <typename MembershipType, typename Visitor>
auto visit_members(MembershipType& membership, NodeRole role, Visitor visit) {
  if (role == NodeRole::validator) return visit(membership.validators);
  if (role == NodeRole::aggregator) return visit(membership.aggregators);
  return role == NodeRole::producer ? visit(membership.producers) : visit(membership.provers);
}

template <typename Member>
const PublicKey& get_member_key(const Member& member) {
  if constexpr (std::is_same_v<Member, ProverMember>) {
    return member.proving_key;
  } else {
    return member.identity_key;
  }
}

/// Finds the members of one membership by reference.
class MemberIndex {
 public:
  explicit MemberIndex(const Membership& membership) : epoch_(membership.epoch) {
    for (const NodeRole role : member_roles) {
      visit_members(membership, role, [&](const auto& members) {
        for (uint32_t index = 0; index < members.size(); ++index) {
          if (members[index].is_vacant()) continue;
          const NodeId id{role, index};
          ids_.emplace(format_node_id(id), id);
          ids_.emplace(format_hex(get_member_key(members[index])), id);
        }
      });
    }
  }

  Result<NodeId> resolve_reference(const std::string& reference) const {
    auto found = ids_.find(reference);
    if (std::error_code ignored_error; found == ids_.end() && std::filesystem::exists(reference, ignored_error)) {
      const auto file = load_member_file(reference);
      PROOFLEDGER_RETURN_IF_ERROR(file);
      found = ids_.find(format_hex(file->identity_key));
    }
    if (found != ids_.end()) return found->second;
    return make_error("member_unknown", "\"{}\" is not the name, identity key or member file of a member of epoch {}",
                      reference, epoch_);
  }

  Result<uint32_t> resolve_index(const std::string& reference, NodeRole role) const {
    const auto id = resolve_reference(reference);
    PROOFLEDGER_RETURN_IF_ERROR(id);
    if (id->role == role) return id->index;
    return make_error(error_code, "\"{}\" is a {}, expected a {}", reference, get_role_name(id->role),
                      get_role_name(role));
  }

 private:
  Epoch epoch_;
  std::map<std::string, NodeId> ids_;
};

Status remove_members(Membership& membership, const std::vector<std::string>& references) {
  const MemberIndex index(membership);
  for (const std::string& reference : references) {
    const auto id = index.resolve_reference(reference);
    PROOFLEDGER_RETURN_IF_ERROR(id);
    visit_members(membership, id->role, [&](auto& members) { members[id->index] = {}; });
  }
  return {};
}

void add_member(Membership& membership, const MemberFile& file, uint64_t stake) {
  const auto& [role_name, address, failure_domain] = file.member;
  const auto [role, index] = find_vacant_slot(membership, parse_member_role(role_name).value());
  visit_members(membership, role,
                [size = size_t{index} + 1](auto& members) { members.resize(std::max(members.size(), size)); });
  if (file.voting_key) {
    membership.validators[index] = {file.identity_key, file.voting_key->public_key,
                                    file.voting_key->proof_of_possession, stake, address};
  } else if (role == NodeRole::aggregator) {
    membership.aggregators[index] = {file.identity_key, failure_domain.value(), address};
  } else if (failure_domain) {
    membership.producers[index] = {file.identity_key, role_name == "archive", *failure_domain, address};
  } else {
    membership.provers[index] = {file.identity_key, no_home_producer, address};
  }
}

using Assigner = std::function<Status(const std::string& reference, const std::string& value)>;

Status apply_assignments(const std::vector<std::string>& assignments, const Assigner& assign) {
  for (const std::string& assignment : assignments) {
    const size_t separator_index = assignment.rfind('=');
    if (separator_index == std::string::npos) {
      return make_error(error_code, "\"{}\" has no value, expected MEMBER=VALUE", assignment);
    }
    PROOFLEDGER_RETURN_IF_ERROR(assign(assignment.substr(0, separator_index), assignment.substr(separator_index + 1)));
  }
  return {};
}

template <typename Member, typename Number>
Assigner make_number_assigner(const MemberIndex& index, NodeRole role, std::vector<Member>& members,
                              Number Member::* field, const char* field_name) {
  return [=, &index, &members](const std::string& reference, const std::string& value) {
    return index.resolve_index(reference, role).and_then([&](uint32_t member_index) {
      return parse_csv_integer(field_name, value, std::numeric_limits<Number>::max()).map([&](uint64_t number) {
        members[member_index].*field = static_cast<Number>(number);
      });
    });
  };
}

Status assign_member_fields(Membership& membership, const MembershipEdit& edit) {
  const MemberIndex index(membership);
  const auto assign_address = [&](const std::string& reference, const std::string& address) -> Status {
    if (!address.empty()) PROOFLEDGER_RETURN_IF_ERROR(validate_member_address(address));
    return index.resolve_reference(reference).map([&](NodeId id) {
      visit_members(membership, id.role, [&](auto& members) { members[id.index].address = address; });
    });
  };
  const auto assign_failure_domain = [&](const std::string& reference, const std::string& value) {
    const Assigner assign = index.resolve_index(reference, NodeRole::aggregator)
                                ? make_number_assigner(index, NodeRole::aggregator, membership.aggregators,
                                                       &AggregatorMember::failure_domain, "failure_domain")
                                : make_number_assigner(index, NodeRole::producer, membership.producers,
                                                       &ProducerMember::failure_domain, "failure_domain");
    return assign(reference, value);
  };
  const auto assign_home = [&](const std::string& prover, const std::string& producer) {
    return index.resolve_index(prover, NodeRole::prover).and_then([&](uint32_t prover_index) {
      return index.resolve_index(producer, NodeRole::producer).map([&](uint32_t producer_index) {
        membership.provers[prover_index].home_producer = producer_index;
      });
    });
  };
  PROOFLEDGER_RETURN_IF_ERROR(apply_assignments(
      edit.stake_assignments,
      make_number_assigner(index, NodeRole::validator, membership.validators, &ValidatorMember::stake, "stake")));
  PROOFLEDGER_RETURN_IF_ERROR(apply_assignments(edit.address_assignments, assign_address));
  PROOFLEDGER_RETURN_IF_ERROR(apply_assignments(edit.failure_domain_assignments, assign_failure_domain));
  return apply_assignments(edit.home_producer_assignments, assign_home);
}

void assign_default_homes(Membership& membership) {
  std::map<uint32_t, size_t> prover_counts;
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    const ProducerMember& producer = membership.producers[index];
    if (producer.is_vacant() || producer.is_archive) continue;
    prover_counts[index] = std::ranges::count_if(membership.provers, [&](const ProverMember& prover) {
      return !prover.is_vacant() && prover.home_producer == index;
    });
  }
  for (ProverMember& prover : membership.provers) {
    if (prover_counts.empty() || prover.is_vacant() || prover_counts.contains(prover.home_producer)) continue;
    auto& [index, count] = *std::ranges::min_element(prover_counts, {}, [](const auto& entry) { return entry.second; });
    prover.home_producer = index;
    ++count;
  }
}

void edit_custody_policy(Membership& membership, const MembershipEdit& edit) {
  CustodyPolicy& policy = membership.custody_policy;
  if (policy == CustodyPolicy{}) policy = make_default_custody_policy(membership.producers);
  policy = {.signer_count_min = edit.custody_signer_count.value_or(policy.signer_count_min),
            .failure_domain_count_min = edit.custody_failure_domain_count.value_or(policy.failure_domain_count_min),
            .archive_count_min = edit.custody_archive_count.value_or(policy.archive_count_min)};
}

Result<PublicKey> parse_governance_key(const std::string& text) {
  const auto key = parse_public_key(text);
  if (key && is_valid_public_key(*key)) return *key;
  // The argument may be a secret key, so it is not quoted.
  return make_error(error_code, "a governance key is invalid: {}", key ? "it is no Ed25519 key" : key.error().message);
}

Status edit_governance(Membership& membership, const MembershipEdit& edit) {
  for (const std::string& text : edit.removed_governance_keys) {
    const auto key = parse_governance_key(text);
    PROOFLEDGER_RETURN_IF_ERROR(key);
    if (std::erase(membership.governance_keys, *key) == 0) {
      return make_error("member_unknown", "{} is not a governance key of epoch {}", text, membership.epoch);
    }
  }
  for (const std::string& text : edit.added_governance_keys) {
    const auto key = parse_governance_key(text);
    PROOFLEDGER_RETURN_IF_ERROR(key);
    membership.governance_keys.push_back(*key);
  }
  membership.governance_threshold = edit.governance_threshold.value_or(membership.governance_threshold);
  return {};
}

template <typename Member, typename Update>
void list_updates(const std::vector<Member>& current, const std::vector<Member>& next, std::vector<Update>& updates) {
  for (uint32_t index = 0; index < next.size(); ++index) {
    if (index < current.size() && current[index] == next[index]) continue;
    updates.push_back({index, next[index].is_vacant() ? std::nullopt : std::optional(next[index])});
  }
}

}  // namespace

Result<Membership> edit_membership(Membership membership, const MembershipEdit& edit) {
  PROOFLEDGER_RETURN_IF_ERROR(remove_members(membership, edit.removals));
  for (const MemberFile& file : edit.additions) {
    if (!file.member.address.empty()) PROOFLEDGER_RETURN_IF_ERROR(validate_member_address(file.member.address));
    add_member(membership, file, edit.default_stake);
  }
  PROOFLEDGER_RETURN_IF_ERROR(assign_member_fields(membership, edit));
  assign_default_homes(membership);
  edit_custody_policy(membership, edit);
  PROOFLEDGER_RETURN_IF_ERROR(edit_governance(membership, edit));
  membership.release = edit.release.value_or(membership.release);
  return membership;
}

MembershipDelta compute_membership_delta(const Membership& current, const Membership& next) {
  MembershipDelta delta{.epoch = current.epoch};
  list_updates(current.validators, next.validators, delta.validators);
  list_updates(current.producers, next.producers, delta.producers);
  list_updates(current.provers, next.provers, delta.provers);
  list_updates(current.aggregators, next.aggregators, delta.aggregators);
  if (next.custody_policy != current.custody_policy) delta.custody_policy = next.custody_policy;
  if (next.governance_keys != current.governance_keys || next.governance_threshold != current.governance_threshold) {
    delta.governance = {next.governance_keys, next.governance_threshold};
  }
  if (next.release != current.release) delta.release = next.release;
  return delta;
}

Result<NodeId> resolve_member(const Membership& membership, const std::string& reference) {
  return MemberIndex(membership).resolve_reference(reference);
}

NodeId find_vacant_slot(const Membership& membership, NodeRole role) {
  return visit_members(membership, role, [role](const auto& members) {
    const auto vacant = std::ranges::find_if(members, [](const auto& member) { return member.is_vacant(); });
    return NodeId{role, static_cast<uint32_t>(vacant - members.begin())};
  });
}

}  // namespace proofledger
