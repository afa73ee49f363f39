#include "ledger/account_section.hpp"

#include <algorithm>
#include <bit>

namespace proofledger {
namespace {

constexpr HashDomain extended_domain("proofledger extended account");

}  // namespace

Status validate_sections(const AccountSections& sections) {
  const auto section = std::ranges::adjacent_find(sections, std::greater_equal(), &AccountSection::type);
  if (section == sections.end()) return {};
  return make_error("account_invalid", "sections has type {} after type {}, expected ascending types", section[1].type,
                    section->type);
}

std::optional<Hash> find_section(const AccountSections& sections, uint8_t type) {
  const auto section = std::ranges::find(sections, type, &AccountSection::type);
  return section != sections.end() ? std::optional(section->hash) : std::nullopt;
}

void set_section(AccountSections& sections, uint8_t type, const std::optional<Hash>& hash) {
  std::erase_if(sections, [&](const AccountSection& section) { return section.type == type; });
  if (hash) sections.insert(std::ranges::lower_bound(sections, type, {}, &AccountSection::type), {type, *hash});
}

AccountSections add_salted_sections(AccountSections sections, uint64_t entry_count, const ReservationSet& reservations,
                                    const OptionalControls& controls, uint64_t salt) {
  static constexpr HashDomain reservations_domain("proofledger reservations");
  static constexpr HashDomain count_domain("proofledger entry count");
  static constexpr HashDomain signers_domain("proofledger signers");
  static constexpr HashDomain recovery_domain("proofledger key recovery");
  if (const SignerState* signers = find_signers(controls)) {
    set_section(sections, signer_section_type, hash_values(signers_domain, salt, *signers));
  }
  if (const RecoveryState* recovery = find_recovery(controls)) {
    set_section(sections, recovery_section_type, hash_values(recovery_domain, salt, *recovery));
  }
  if (entry_count != 0) set_section(sections, entry_count_section_type, hash_values(count_domain, salt, entry_count));
  if (!reservations.is_empty()) {
    set_section(sections, reservation_section_type,
                hash_values(reservations_domain, salt, reservations.get_count(), reservations.get_amount(),
                            reservations.get_root()));
  }
  return sections;
}

Hash hash_sections(const AccountSections& sections) {
  static constexpr HashDomain sections_domain("proofledger account sections");
  Writer writer;
  for (const AccountSection& section : sections) writer.write(section);
  return hash_bytes(sections_domain, writer.get_bytes());
}

Hash hash_extended_leaf(const Hash& base_hash, const Hash& sections_hash) {
  return hash_bytes(extended_domain,
                    std::bit_cast<std::array<uint8_t, hash_block_size>>(std::array{base_hash, sections_hash}));
}

void hash_extended_leaves(std::span<const std::array<Hash, 2>> hashes, std::span<Hash> leaves) {
  hash_contiguous(extended_domain, {reinterpret_cast<const uint8_t*>(hashes.data()), hashes.size_bytes()}, leaves);
}

}  // namespace proofledger
