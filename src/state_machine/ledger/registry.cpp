#include "ledger/registry.hpp"

#include <algorithm>

#include "ledger/state_hash.hpp"

namespace proofledger {
namespace {

constexpr ErrorCode delta_error_code = "registry_delta_invalid";
constexpr uint64_t has_generations_bit = uint64_t{1} << 63;

bool is_strictly_ascending(std::span<const RoleAssignment> assignments) {
  return std::ranges::adjacent_find(assignments, std::greater_equal()) == assignments.end();
}

/// Adds the absent ones of `assignments` to registry.roles, and removes the present ones.
void toggle_roles(Registry& registry, std::span<const RoleAssignment> assignments) {
  std::vector<RoleAssignment> roles;
  std::ranges::set_symmetric_difference(registry.roles, assignments, std::back_inserter(roles));
  std::erase_if(roles, [](const RoleAssignment& assignment) { return assignment.role == Role::registrar; });
  registry.roles = std::move(roles);
}

size_t count_roles(const Registry& registry) {
  return registry.roles.size() - (registry.are_payments_suspended() ? 1 : 0);
}

Status check_assignments(std::string_view name, std::span<const RoleAssignment> assignments, const Registry& registry) {
  if (!is_strictly_ascending(assignments)) {
    return make_error(delta_error_code, "{} is not strictly ascending by role, account_id and currency", name);
  }
  for (size_t index = 0; index < assignments.size(); ++index) {
    const std::optional<CurrencyCode>& currency = assignments[index].currency;
    if (currency.has_value() != (assignments[index].role == Role::issuer)) {
      return make_error(delta_error_code, "{}[{}] must have a currency exactly if its role is issuer", name, index);
    }
    if (currency && registry.find_currency(*currency) == nullptr) {
      return make_error(delta_error_code, "{}[{}].currency is not in the registry", name, index);
    }
  }
  return {};
}

Status check_presence(std::span<const RoleAssignment> assignments, const Registry& registry, bool is_expected) {
  for (const RoleAssignment& assignment : assignments) {
    if (assignment.role == Role::registrar || registry.has_role(assignment) == is_expected) continue;
    return make_error(delta_error_code, "account {} {} that {} role", assignment.account_id,
                      is_expected ? "does not have" : "already has", get_role_name(assignment.role));
  }
  return {};
}

}  // namespace

const char* get_role_name(Role role) {
  constexpr std::array names{"issuer", "compliance_authority", "registrar"};
  static_assert(names.size() == static_cast<size_t>(get_last_enumerator(Role{})) + 1);
  return names.at(static_cast<size_t>(role));
}

const Currency* Registry::find_currency(const CurrencyCode& code) const {
  const auto currency = std::ranges::find(currencies, code, &Currency::code);
  return currency != currencies.end() ? &*currency : nullptr;
}

bool Registry::is_retired(AccountId account_id) const {
  return std::ranges::any_of(generations, [&](const Generation& generation) {
    return account_id >= generation.first_retired_account &&
           account_id - generation.first_retired_account < generation.retired_account_count;
  });
}

bool Registry::has_role(const RoleAssignment& assignment) const {
  return std::ranges::binary_search(roles, assignment);
}

void Registry::encode_to(Writer& writer) const {
  writer.write(generations.empty() ? sequence : sequence | has_generations_bit);
  writer.write(currencies);
  writer.write(roles);
  if (!generations.empty()) writer.write(generations);
}

void Registry::decode_from(Reader& reader) {
  const auto flagged_sequence = reader.read<uint64_t>();
  sequence = flagged_sequence & ~has_generations_bit;
  reader.read(currencies);
  reader.read(roles);
  generations.clear();
  if (flagged_sequence == sequence) return;
  reader.read(generations);
  if (generations.empty()) reader.fail("a registry declares generations and lists none");
}

Registry make_genesis_registry(const Genesis& genesis) {
  return {.currencies = genesis.currencies};
}

std::optional<Hash> hash_registry(const Registry& registry) {
  if (registry.sequence == 0) return std::nullopt;
  return hash_values(HashDomain("proofledger registry"), registry);
}

Status validate_registry(const Registry& registry, const Genesis& genesis) {
  // The later checks take time in proportion to the product of the two counts.
  const size_t currency_count_max = std::max(registry_currency_count_max, genesis.currencies.size());
  if (registry.currencies.size() > currency_count_max || count_roles(registry) > registry_role_count_max) {
    return make_error("registry_invalid", "the registry has {} currencies and {} roles, expected at most {} and {}",
                      registry.currencies.size(), registry.roles.size(), currency_count_max, registry_role_count_max);
  }
  if ((registry.sequence & has_generations_bit) != 0) {
    return make_error("registry_invalid", "sequence {} is not below 2^63", registry.sequence);
  }
  if (registry.sequence == 0 && registry != make_genesis_registry(genesis)) {
    return make_error("registry_invalid", "a registry of sequence 0 differs from that of the genesis");
  }
  PROOFLEDGER_RETURN_IF_ERROR(validate_currencies(registry.currencies, "registry_invalid"));
  if (const Status status = check_assignments("roles", registry.roles, registry); !status) {
    return make_error("registry_invalid", "{}", status.error().message);
  }
  return {};
}

uint64_t get_governance_generation(const Membership& membership, const Registry& registry) {
  return membership.release > initial_release || registry.are_payments_suspended() ? registry.get_generation() : 0;
}

Hash hash_governance_claim(const Hash& chain_id, const RegistryDelta& delta, uint64_t generation) {
  return bind_claim_to_generation(hash_values(HashDomain("proofledger registry change"), chain_id, delta), generation);
}

Status check_registry_delta(const Registry& registry, const RegistryDelta& delta) {
  if (delta.sequence != registry.sequence) {
    return make_error(delta_error_code, "sequence is {}, expected {}", delta.sequence, registry.sequence);
  }
  Registry next = registry;
  apply_registry_delta(next, {.currencies = delta.currencies});
  PROOFLEDGER_RETURN_IF_ERROR(validate_currencies(next.currencies, delta_error_code));
  PROOFLEDGER_RETURN_IF_ERROR(check_assignments("grants", delta.grants, next));
  PROOFLEDGER_RETURN_IF_ERROR(check_assignments("revocations", delta.revocations, next));
  PROOFLEDGER_RETURN_IF_ERROR(check_presence(delta.grants, registry, /*is_expected=*/false));
  PROOFLEDGER_RETURN_IF_ERROR(check_presence(delta.revocations, registry, /*is_expected=*/true));
  apply_registry_delta(next, {.grants = delta.grants, .revocations = delta.revocations});
  if ((!delta.currencies.empty() && next.currencies.size() > registry_currency_count_max) ||
      count_roles(next) > registry_role_count_max) {
    return make_error(delta_error_code, "the result has {} currencies and {} roles, expected at most {} and {}",
                      next.currencies.size(), next.roles.size(), registry_currency_count_max, registry_role_count_max);
  }
  return {};
}

void apply_registry_delta(Registry& registry, const RegistryDelta& delta) {
  ++registry.sequence;
  for (const auto& [code, decimal_count] : delta.currencies) registry.currencies.push_back({code, decimal_count});
  toggle_roles(registry, delta.grants);
  toggle_roles(registry, delta.revocations);
}

void revert_registry_delta(Registry& registry, const RegistryDelta& delta) {
  toggle_roles(registry, delta.revocations);
  toggle_roles(registry, delta.grants);
  registry.currencies.resize(registry.currencies.size() - delta.currencies.size());
  --registry.sequence;
}

Status verify_registry_proof(const RegistryProof& proof, const Genesis& genesis, const Hash& state_root) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_registry(proof.registry, genesis));
  if (hash_state_root(proof.account_count, proof.tree_root, hash_registry(proof.registry)) == state_root) return {};
  return make_error("registry_proof_invalid", "the registry of sequence {} does not lead to the state root",
                    proof.registry.sequence);
}

}  // namespace proofledger
