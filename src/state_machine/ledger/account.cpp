#include "ledger/account.hpp"

#include "crypto/merkle.hpp"
#include "ledger/authority.hpp"
#include "ledger/nonce_list.hpp"
#include "ledger/state_hash.hpp"

namespace proofledger {
namespace {

constexpr uint8_t registrar_flag = 1;
constexpr uint8_t salt_flag = 2;
constexpr uint8_t nonce_tree_flag = 4;
constexpr uint8_t frozen_flag = 8;
/// The mode takes bits 4 and 5.
constexpr uint8_t mode_unit = 16;
constexpr uint8_t sections_flag = 64;
constexpr uint8_t entry_count_flag = 128;
/// These two are added to the encoded entry_count, because the byte of flags is full.
constexpr uint64_t reservations_flag = uint64_t{1} << 63;
constexpr uint64_t controls_flag = uint64_t{1} << 62;

uint64_t get_flagged_entry_count(const Account& account) {
  return account.entry_count | (account.reservations.is_empty() ? 0 : reservations_flag) |
         (account.controls ? controls_flag : 0);
}

uint8_t get_flags(const Account& account) {
  const bool has_tree_fields = !account.omitted_nonces.empty() || !account.nonce_tree.empty();
  return static_cast<uint8_t>((account.is_registrar ? registrar_flag : 0) | (account.salt != 0 ? salt_flag : 0) |
                              (has_tree_fields ? nonce_tree_flag : 0) | (account.is_frozen ? frozen_flag : 0) |
                              (static_cast<uint8_t>(account.mode) * mode_unit) |
                              (account.sections.empty() ? 0 : sections_flag) |
                              (get_flagged_entry_count(account) != 0 ? entry_count_flag : 0));
}

/// A hash in place of entry_count, reservations or controls would hide them from a client and from the rules.
Status validate_listed_sections(const Account& account) {
  for (const uint8_t type :
       {reservation_section_type, signer_section_type, recovery_section_type, entry_count_section_type}) {
    if (find_section(account.sections, type)) {
      return make_error("account_invalid", "sections has type {}, which only the account's fields give", type);
    }
  }
  if (account.reservations.get_amount() > account.balance) {
    return make_error("account_invalid", "the reserved amount {} exceeds the balance {}",
                      account.reservations.get_amount(), account.balance);
  }
  if (account.controls) PROOFLEDGER_RETURN_IF_ERROR(validate_controls(*account.controls));
  return validate_sections(account.sections);
}

Status validate_nonce_list(const Account& account) {
  if (!account.omitted_nonces.empty()) return make_error("account_invalid", "omitted_nonces requires a nonce_tree");
  if (account.used_nonces.size() > nonce_range_count_max) {
    return make_error("account_invalid", "{} used nonce ranges exceed the maximum {}", account.used_nonces.size(),
                      nonce_range_count_max);
  }
  Nonce unused_nonce = account.next_nonce;
  for (const NonceRange& range : account.used_nonces) {
    if (range.first <= unused_nonce || range.last < range.first || range.last > nonce_max) {
      return make_error("account_invalid", "used nonces {} to {} are not a range above the unused nonce {}",
                        range.first, range.last, unused_nonce);
    }
    unused_nonce = range.last + 1;
  }
  return {};
}

Status validate_stored_account(const Account& account, bool may_omit_subtrees) {
  if (account.balance > amount_max) {
    return make_error("account_invalid", "balance {} exceeds the maximum {}", account.balance, amount_max);
  }
  PROOFLEDGER_RETURN_IF_ERROR(validate_listed_sections(account));
  if (account.nonce_tree.empty()) return validate_nonce_list(account);
  if (account.next_nonce != 0 || !account.used_nonces.empty() || account.omitted_nonces != std::vector{all_nonces}) {
    return make_error("account_invalid", "an account with a nonce_tree also lists nonces");
  }
  const Result<NonceTree> tree = NonceTree::decode_nodes(account.nonce_tree);
  PROOFLEDGER_RETURN_IF_ERROR(tree);
  if (may_omit_subtrees || tree->is_complete()) return {};
  return make_error("account_invalid", "nonce_tree omits a subtree");
}

}  // namespace

const char* get_account_mode_name(AccountMode mode) {
  static constexpr std::array names = {"legacy", "importing", "ids", "placeholder"};
  return names.at(static_cast<size_t>(mode));
}

bool Account::accepts_key(const PublicKey& signing_key) const {
  return proofledger::accepts_key(signing_key, key, controls);
}

bool Account::is_nonce_used(Nonce nonce) const {
  return is_any_nonce_used(next_nonce, used_nonces, {nonce, nonce});
}

bool Account::is_nonce_omitted(Nonce nonce) const {
  return is_any_nonce_used(0, omitted_nonces, {nonce, nonce});
}

void Account::encode_to(Writer& writer) const {
  const uint8_t flags = get_flags(*this);
  writer.write(key);
  writer.write(balance);
  writer.write(currency);
  writer.write(flags);
  writer.write(next_nonce);
  writer.write(used_nonces);
  if ((flags & salt_flag) != 0) writer.write(salt);
  if ((flags & nonce_tree_flag) != 0) {
    writer.write(omitted_nonces);
    writer.write(nonce_tree);
  }
  if ((flags & sections_flag) != 0) writer.write(sections);
  if ((flags & entry_count_flag) != 0) writer.write(get_flagged_entry_count(*this));
  if (!reservations.is_empty()) writer.write(reservations);
  if (controls) writer.write(*controls);
}

void Account::decode_from(Reader& reader) {
  *this = {};
  reader.read(key);
  reader.read(balance);
  reader.read(currency);
  const auto flags = reader.read<uint8_t>();
  is_registrar = (flags & registrar_flag) != 0;
  is_frozen = (flags & frozen_flag) != 0;
  mode = static_cast<AccountMode>(flags % sections_flag / mode_unit);
  reader.read(next_nonce);
  reader.read(used_nonces);
  if ((flags & salt_flag) != 0) reader.read(salt);
  if ((flags & nonce_tree_flag) != 0) {
    reader.read(omitted_nonces);
    reader.read(nonce_tree);
  }
  if ((flags & sections_flag) != 0) reader.read(sections);
  if ((flags & entry_count_flag) != 0) reader.read(entry_count);
  if ((entry_count & reservations_flag) != 0) reader.read(reservations);
  if ((entry_count & controls_flag) != 0) controls = OptionalControls(reader.read<AccountControls>());
  entry_count &= ~(reservations_flag | controls_flag);
  if (flags != get_flags(*this)) reader.fail("the flags of an account do not match its fields");
}

Status validate_account(const Account& account) {
  return validate_stored_account(account, true);
}

Status validate_complete_account(const Account& account) {
  if (!account.reservations.is_complete()) return make_error("account_invalid", "reservations omits an entry");
  return validate_stored_account(account, false);
}

Status validate_proven_account(const Account& account) {
  if (account.nonce_tree.empty()) return validate_account(account);
  PROOFLEDGER_RETURN_IF_ERROR(validate_listed_sections(account));
  Account expected = account;
  PROOFLEDGER_RETURN_IF_ERROR(list_tree_nonces(expected));
  if (expected == account) return {};
  return make_error("account_invalid", "next_nonce, used_nonces or omitted_nonces differs from nonce_tree");
}

Status list_tree_nonces(Account& account) {
  if (account.nonce_tree.empty()) return {};
  const Result<NonceTree> tree = NonceTree::decode_nodes(account.nonce_tree);
  PROOFLEDGER_RETURN_IF_ERROR(tree);
  const std::optional<Nonce> next_nonce = tree->find_lowest_unused_nonce();
  if (!next_nonce) return make_error("account_invalid", "nonce_tree omits the lowest unused nonce");
  NonceTree::Listing listing = tree->list_ranges(*next_nonce, SIZE_MAX);
  account.next_nonce = *next_nonce;
  account.used_nonces = std::move(listing.used_ranges);
  account.omitted_nonces = std::move(listing.omitted_ranges);
  return {};
}

std::optional<Hash> compute_tree_root(const AccountProof& proof) {
  const std::vector<Hash> leaves = hash_accounts({&proof.account, 1});
  return compute_multiproof_root({.leaf_count = proof.account_count,
                                  .indexes = {&proof.account_id, 1},
                                  .leaves = leaves,
                                  .siblings = proof.siblings});
}

Status verify_account_proof(const AccountProof& proof, const Hash& state_root) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_proven_account(proof.account));
  const std::optional<Hash> tree_root = compute_tree_root(proof);
  if (!tree_root || hash_state_root(proof.account_count, *tree_root, proof.registry_hash) != state_root) {
    return make_error("account_proof_invalid", "the proof of account {} does not lead to the state root",
                      proof.account_id);
  }
  return {};
}

}  // namespace proofledger
