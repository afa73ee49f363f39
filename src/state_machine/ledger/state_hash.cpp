#include "ledger/state_hash.hpp"

#include <algorithm>
#include <cstddef>

namespace proofledger {
namespace {

constexpr HashDomain leaf_domain("proofledger account");
constexpr HashDomain tree_leaf_domain("proofledger nonce tree account");
constexpr HashDomain state_root_domain("proofledger state root");

/// A leaf's preimage is this block, followed by the account's used nonce ranges or the root of its nonce tree.
using LeafBlock = std::array<uint8_t, hash_block_size>;

/// The block is the key and then the memory of the record, with zeros in place of the fields from has_nonce_set to
/// store_value.
constexpr size_t bit_field_offset =
    sizeof(PublicKey) + offsetof(AccountRecord, currency) + sizeof(CurrencyCode) + sizeof(uint8_t);
constexpr size_t bit_field_size = sizeof(PublicKey) + offsetof(AccountRecord, salt) - bit_field_offset;
static_assert(bit_field_offset == 52 && bit_field_size == 4 && sizeof(NonceRange) == 2 * sizeof(Nonce));

/// Number of leaves that are encoded and hashed together.
constexpr size_t hash_batch_size = 64;

Hash hash_leaf_with_gaps(LeafBlock block, const UsedNonces& set) {
  std::memcpy(&block[sizeof(PublicKey) + offsetof(AccountRecord, nonce_value)], &set.next_nonce, sizeof(Nonce));
  if (!set.tree.is_empty()) return hash_values(tree_leaf_domain, block, set.tree.compute_root());
  const std::span ranges(set.ranges);
  Writer writer(block.size() + ranges.size_bytes());
  writer.write(block);
  writer.write_raw(ranges.data(), ranges.size_bytes());
  return hash_bytes(leaf_domain, writer.get_bytes());
}

}  // namespace

void hash_account_records(std::span<const KeyedRecord> records, const NonceTable& nonce_table, std::span<Hash> leaves) {
  alignas(hash_block_size) std::array<LeafBlock, hash_batch_size> blocks{};
  for (size_t offset = 0; offset < records.size(); offset += hash_batch_size) {
    const auto batch = records.subspan(offset, std::min(hash_batch_size, records.size() - offset));
    for (size_t index = 0; index < batch.size(); ++index) {
      std::memcpy(blocks[index].data(), batch[index].key, sizeof(PublicKey));
      std::memcpy(&blocks[index][sizeof(PublicKey)], batch[index].record, sizeof(AccountRecord));
      std::memset(&blocks[index][bit_field_offset], 0, bit_field_size);
    }
    hash_contiguous(leaf_domain, {reinterpret_cast<const uint8_t*>(blocks.data()), batch.size() * hash_block_size},
                    leaves.subspan(offset, batch.size()));
    for (size_t index = 0; index < batch.size(); ++index) {
      const UsedNonces* set = nonce_table.find_set(*batch[index].record);
      if (set != nullptr) leaves[offset + index] = hash_leaf_with_gaps(blocks[index], *set);
    }
  }
}

std::vector<Hash> hash_account_records(std::span<const PublicKey> keys, std::span<const AccountRecord> records,
                                       const NonceTable& nonce_table) {
  std::vector<KeyedRecord> pointers;
  pointers.reserve(records.size());
  for (size_t index = 0; index < records.size(); ++index) pointers.push_back({&keys[index], &records[index]});
  std::vector<Hash> leaves(records.size());
  hash_account_records(pointers, nonce_table, leaves);
  return leaves;
}

std::vector<Hash> hash_accounts(std::span<const Account> accounts) {
  NonceTable nonce_table;
  std::vector<AccountRecord> records;
  std::vector<PublicKey> keys;
  records.reserve(accounts.size());
  keys.reserve(accounts.size());
  for (const Account& account : accounts) {
    records.push_back(nonce_table.create_record(account));
    keys.push_back(account.key);
  }
  std::vector<Hash> leaves = hash_account_records(keys, records, nonce_table);
  for (size_t index = 0; index < leaves.size(); ++index) {
    leaves[index] = hash_leaf(leaves[index], accounts[index].list_all_sections());
  }
  return leaves;
}

Hash hash_state_root(uint32_t account_count, const Hash& tree_root, const std::optional<Hash>& registry_hash) {
  if (registry_hash) return hash_values(state_root_domain, account_count, tree_root, *registry_hash);
  return hash_values(state_root_domain, account_count, tree_root);
}

}  // namespace proofledger
