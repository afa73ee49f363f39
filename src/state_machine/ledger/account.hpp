#pragma once

#include <vector>

#include "ledger/account_section.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// The nonces from `first` to `last` inclusive.
struct NonceRange {
  Nonce first = 0;
  Nonce last = 0;

  bool operator==(const NonceRange&) const = default;
};

inline NonceRange get_nonce_range(const Transaction& transaction) {
  return {transaction.nonce, get_last_nonce(transaction)};
}

inline constexpr NonceRange all_nonces{0, UINT64_MAX};
/// An account with at most this many ranges is described without omitted_nonces. Version 1 allows no more.
inline constexpr size_t nonce_range_count_max = 1024;

/// Decides whether an account pays in format 1 or with ids; format 2 with a nonce always works. It only advances.
enum class AccountMode : uint8_t {
  /// Accepts format 1.
  legacy,
  /// Accepts neither, so that the payments of format 1 can be matched to their keys.
  importing,
  /// Accepts ids.
  ids,
  /// Occupies the id of an account that may have been lost. The rules treat it as nonexistent, for ever.
  placeholder,
};
constexpr AccountMode get_last_enumerator(AccountMode) {
  return AccountMode::placeholder;
}

/// Returns the enumerator's name.
const char* get_account_mode_name(AccountMode mode);

/// The state of one account, as snapshots, witnesses and clients see it.
struct Account {
  PublicKey key;
  Amount balance = 0;
  CurrencyCode currency{};
  bool is_registrar = false;
  /// The lowest unused nonce.
  Nonce next_nonce = 0;
  /// Used nonces above next_nonce: ascending, neither overlapping nor adjacent, and usually empty.
  std::vector<NonceRange> used_nonces;
  /// Prevents guesses of the account from its hash, which other accounts' proofs contain. 0 if the account has none.
  uint64_t salt = 0;
  /// The ascending nonces that next_nonce and used_nonces say nothing about; usually none. Snapshots and witnesses omit
  /// all nonces of an account that has a nonce_tree.
  std::vector<NonceRange> omitted_nonces;
  /// The encoded NonceTree of an account that has had many gaps. Only proofs, snapshots and witnesses carry it.
  Bytes nonce_tree;
  bool is_frozen = false;
  AccountMode mode = AccountMode::legacy;
  /// Without those of the next three fields. Only proofs and witnesses carry them.
  AccountSections sections;
  /// The number of entries in the account's statement, from its first enable_entry_count on. 0 before that.
  uint64_t entry_count = 0;
  /// Those that the account has made. `balance` includes their amounts.
  ReservationSet reservations;
  OptionalControls controls;

  AccountSections list_all_sections() const {
    return add_salted_sections(sections, entry_count, reservations, controls, salt);
  }
  Amount get_available_balance() const { return balance - reservations.get_amount(); }
  /// Returns true if `signing_key` can sign for the account: as its key, as its hot key or as one of its signers.
  bool accepts_key(const PublicKey& signing_key) const;

  // Exactly one of these holds.
  bool is_nonce_used(Nonce nonce) const;
  bool is_nonce_omitted(Nonce nonce) const;
  bool is_nonce_unused(Nonce nonce) const { return !is_nonce_used(nonce) && !is_nonce_omitted(nonce); }

  /// The last nine fields take no bytes if they are unset, which gives the encoding of version 1.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
  bool operator==(const Account&) const = default;
};

/// Checks an account of a witness: the balance against amount_max, and the form of its nonces and sections.
Status validate_account(const Account& account);
/// Checks an account of a snapshot, whose nonce_tree and reservations must also omit nothing.
Status validate_complete_account(const Account& account);

/// Sets next_nonce, used_nonces and omitted_nonces to what nonce_tree shows, if there is one.
Status list_tree_nonces(Account& account);

/// Checks an account of a proof, whose listed nonces must be those that its nonce_tree shows.
Status validate_proven_account(const Account& account);

/// Proves the state of an account against a state root.
struct AccountProof {
  AccountId account_id = 0;
  Account account;
  /// Number of accounts in that state.
  uint32_t account_count = 0;
  std::vector<Hash> siblings;
  /// hash_registry() of that state.
  std::optional<Hash> registry_hash;
};

/// Returns nothing if the siblings are not a path of the account.
std::optional<Hash> compute_tree_root(const AccountProof& proof);

Status verify_account_proof(const AccountProof& proof, const Hash& state_root);

}  // namespace proofledger
