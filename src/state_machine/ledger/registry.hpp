#pragma once

// The part of the state that belongs to no account: the currencies with their supplies, and who may issue and freeze.

#include "chain/generation.hpp"
#include "chain/outcome.hpp"

namespace proofledger {

enum class Role : uint8_t { issuer, compliance_authority, registrar };
constexpr Role get_last_enumerator(Role) {
  return Role::registrar;
}

/// Returns the enumerator's name.
const char* get_role_name(Role role);

struct RoleAssignment {
  Role role = Role::issuer;
  AccountId account_id = 0;
  /// Set for an issuer only. It need not be the account's own currency.
  std::optional<CurrencyCode> currency;

  auto operator<=>(const RoleAssignment&) const = default;
};

/// Is among the roles while payments are suspended: a generation adds it, and governance revokes it. No account has
/// this id. It is a role because released clients hash the registry, and would refuse a new field.
inline constexpr RoleAssignment payment_suspension{Role::compliance_authority, UINT32_MAX};

struct Registry {
  /// The number of registry changes with an outcome, and of generations. While it is 0, the registry is that of the
  /// genesis.
  uint64_t sequence = 0;
  /// In the order in which they were added.
  std::vector<Currency> currencies;
  /// Issuers and compliance authorities, strictly ascending. A registrar has a flag in its account instead.
  std::vector<RoleAssignment> roles;
  /// In the order in which they started. The genesis' generation, 0, is not listed.
  std::vector<Generation> generations;

  /// Returns the number that format 2 transactions must carry.
  uint64_t get_generation() const { return generations.empty() ? 0 : generations.back().number; }
  bool are_openings_suspended() const { return !generations.empty() && generations.back().suspends_openings; }
  bool are_payments_suspended() const { return !roles.empty() && roles.back() == payment_suspension; }
  /// Returns true if a generation has retired the account, which can then pay but not be paid.
  bool is_retired(AccountId account_id) const;
  /// Returns null for an unknown code.
  const Currency* find_currency(const CurrencyCode& code) const;
  bool has_role(const RoleAssignment& assignment) const;
  /// Bit 63 of the encoded sequence says whether `generations` follows, so an empty list takes no bytes.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
  bool operator==(const Registry&) const = default;
};

inline constexpr size_t registry_currency_count_max = 512;
/// Without payment_suspension.
inline constexpr size_t registry_role_count_max = 1024;

Registry make_genesis_registry(const Genesis& genesis);

/// Returns what the state root binds: nothing for the genesis registry, which the chain id binds already.
std::optional<Hash> hash_registry(const Registry& registry);

/// Checks that an untrusted registry is one that changes of the genesis registry could have produced.
Status validate_registry(const Registry& registry, const Genesis& genesis);

struct NewCurrency {
  CurrencyCode code{};
  uint8_t decimal_count = 0;

  bool operator==(const NewCurrency&) const = default;
};

/// It names the epoch and the sequence in which it applies, so its signatures apply at most once.
struct RegistryDelta {
  Epoch epoch = 0;
  uint64_t sequence = 0;
  /// Each starts with a supply of 0.
  std::vector<NewCurrency> currencies;
  /// Both are strictly ascending. A granted role must be absent before the change, and a revoked one present.
  std::vector<RoleAssignment> grants;
  std::vector<RoleAssignment> revocations;

  bool operator==(const RegistryDelta&) const = default;
};

/// For each list of a RegistryDelta.
inline constexpr size_t registry_delta_entry_count_max = 64;

/// Returns the generation that the signatures of membership and registry changes must name, so that none from a lost
/// chain or a copy of the cluster applies. It is 0 wherever the programs of release 0.3 may have executed the block.
uint64_t get_governance_generation(const Membership& membership, const Registry& registry);

/// Returns the message that governance keys sign.
Hash hash_governance_claim(const Hash& chain_id, const RegistryDelta& delta, uint64_t generation = 0);

/// Checks all that depends on `registry` alone: not the epoch, the accounts' existence or their registrar flags.
Status check_registry_delta(const Registry& registry, const RegistryDelta& delta);
/// `delta` must have passed check_registry_delta().
void apply_registry_delta(Registry& registry, const RegistryDelta& delta);
/// Undoes apply_registry_delta(), which must have been the last change.
void revert_registry_delta(Registry& registry, const RegistryDelta& delta);

/// Proves the registry, and so every supply, against a state root.
struct RegistryProof {
  Registry registry;
  uint32_t account_count = 0;
  Hash tree_root;
};

Status verify_registry_proof(const RegistryProof& proof, const Genesis& genesis, const Hash& state_root);

}  // namespace proofledger
