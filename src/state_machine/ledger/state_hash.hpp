#pragma once

// The definition of the state root: the hash of the account count, of the Merkle root (crypto/merkle.hpp) of the
// account leaves in order of id, and of hash_registry().

#include "ledger/nonce_table.hpp"

namespace proofledger {

/// Sets leaves[i] to the base hash of records[i], which is its leaf unless the account has a section.
void hash_account_records(std::span<const KeyedRecord> records, const NonceTable& nonce_table, std::span<Hash> leaves);

/// keys[i] belongs to records[i].
std::vector<Hash> hash_account_records(std::span<const PublicKey> keys, std::span<const AccountRecord> records,
                                       const NonceTable& nonce_table);
/// Returns the leaves, with the sections.
std::vector<Hash> hash_accounts(std::span<const Account> accounts);

Hash hash_state_root(uint32_t account_count, const Hash& tree_root, const std::optional<Hash>& registry_hash);

}  // namespace proofledger
