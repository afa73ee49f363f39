#pragma once

// The optional parts of an account. Its leaf binds only their hashes, so a new feature changes no other account's leaf.

#include <optional>

#include "ledger/account_controls.hpp"
#include "ledger/reservation_set.hpp"

namespace proofledger {

/// The root of the account's id trie.
inline constexpr uint8_t id_section_type = 0;
inline constexpr uint8_t reservation_section_type = 1;
inline constexpr uint8_t signer_section_type = 2;
inline constexpr uint8_t recovery_section_type = 3;
inline constexpr uint8_t entry_count_section_type = 4;

struct AccountSection {
  uint8_t type = 0;
  Hash hash;

  bool operator==(const AccountSection&) const = default;
};
/// By strictly ascending type.
using AccountSections = std::vector<AccountSection>;

/// Checks the order. It accepts every type, so that a verifier can check the proofs of later rules.
Status validate_sections(const AccountSections& sections);

std::optional<Hash> find_section(const AccountSections& sections, uint8_t type);
/// Adds, replaces or, without a `hash`, removes the section.
void set_section(AccountSections& sections, uint8_t type, const std::optional<Hash>& hash);

/// Returns the sections of an account whose id trie has `id_root`, or is empty.
inline AccountSections make_sections(const std::optional<Hash>& id_root) {
  return id_root ? AccountSections{{id_section_type, *id_root}} : AccountSections();
}

/// Returns `sections` with those of `entry_count`, `reservations` and `controls`, unless they are 0 or empty. `salt` is
/// the account's.
AccountSections add_salted_sections(AccountSections sections, uint64_t entry_count, const ReservationSet& reservations,
                                    const OptionalControls& controls, uint64_t salt);

/// `sections` must not be empty.
Hash hash_sections(const AccountSections& sections);
/// Returns the leaf of an account that has a section.
Hash hash_extended_leaf(const Hash& base_hash, const Hash& sections_hash);
/// The same for many accounts, with SIMD. `hashes` has the base hash and the sections' hash of each.
void hash_extended_leaves(std::span<const std::array<Hash, 2>> hashes, std::span<Hash> leaves);
/// Returns the leaf of any account.
inline Hash hash_leaf(const Hash& base_hash, const AccountSections& sections) {
  return sections.empty() ? base_hash : hash_extended_leaf(base_hash, hash_sections(sections));
}

}  // namespace proofledger
