#include "ledger/key_table.hpp"

#include <gtest/gtest.h>

#include <cstring>

#include "simulator/seeded_random.hpp"

namespace proofledger {
namespace {

constexpr uint32_t chunk_key_count = KeyTable::chunk_key_count;

PublicKey make_key(uint64_t number) {
  PublicKey key;
  std::memcpy(key.bytes.data(), &number, sizeof(number));
  return key;
}

void append_keys(KeyTable& table, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) table.append_key(make_key(index));
}

TEST(KeyTableTest, TablesShareEqualFullChunksButNoRotation) {
  KeyTable first;
  auto second = std::make_unique<KeyTable>();
  append_keys(*second, chunk_key_count + 1);
  append_keys(first, chunk_key_count + 1);
  EXPECT_EQ(&first.get_key(7), &second->get_key(7));
  EXPECT_NE(&first.get_key(chunk_key_count), &second->get_key(chunk_key_count));
  second->rotate_key(7, make_key(1'000'000), 1);
  second->finalize(1);
  EXPECT_EQ(second->get_finalized_key(7), make_key(1'000'000));
  second.reset();
  EXPECT_EQ(first.get_key(7), make_key(7));
}

TEST(KeyTableTest, ChunksThatDifferInTheLastKeyAreNotShared) {
  std::array<KeyTable, 2> tables;
  for (uint32_t index = 0; index < tables.size(); ++index) {
    append_keys(tables[index], chunk_key_count - 1);
    tables[index].append_key(make_key(index));
    EXPECT_EQ(tables[index].get_key(chunk_key_count - 1), make_key(index));
  }
}

TEST(KeyTableTest, RotatedKeysAreSharedAgainDespiteRollbacks) {
  std::array<KeyTable, 2> tables;
  for (KeyTable& table : tables) append_keys(table, chunk_key_count);
  for (AccountId account_id = 0; account_id < 3 * KeyTable::changed_key_count_max; ++account_id) {
    const PublicKey key = make_key(chunk_key_count + account_id);
    for (KeyTable& table : tables) table.rotate_key(account_id, key, 1);
    tables[0].revert_rotation();
    tables[0].rotate_key(account_id, key, 1);
  }
  EXPECT_EQ(&tables[0].get_key(5000), &tables[1].get_key(5000));
  EXPECT_EQ(tables[0].get_key(5000), make_key(chunk_key_count + 5000));
  EXPECT_EQ(tables[0].get_finalized_key(5000), make_key(5000));
}

/// Appends and removals cross the end of the first chunk, and the rotations replace that chunk several times.
TEST(KeyTableTest, MatchesACopyOfAllKeysForEachBlock) {
  struct ModelBlock {
    std::vector<PublicKey> keys;
    /// False for a rotation.
    std::vector<bool> is_append;
  };
  SeededRandom random(1);
  KeyTable table;
  std::deque<ModelBlock> blocks(1);
  for (uint32_t index = 0; index < chunk_key_count - 100; ++index) {
    table.append_key(blocks[0].keys.emplace_back(make_key(index)));
  }
  Height finalized_height = 0;
  for (uint32_t step = 0; step < 120; ++step) {
    if (step % 3 == 1) {
      for (std::vector<bool>& is_append = blocks.back().is_append; !is_append.empty(); is_append.pop_back()) {
        is_append.back() ? table.remove_keys(1) : table.revert_rotation();
      }
      blocks.pop_back();
    } else if (step % 12 == 11) {
      table.finalize(finalized_height += 2);
      blocks.erase(blocks.begin(), blocks.begin() + 2);
    } else {
      blocks.push_back({.keys = blocks.back().keys});
      auto& [keys, is_append] = blocks.back();
      while (is_append.size() < 1000) {
        const PublicKey key = make_key(random.draw_uint64());
        is_append.push_back(random.draw_uint64() % 8 == 0);
        if (is_append.back()) {
          table.append_key(keys.emplace_back(key));
          continue;
        }
        const auto account_id = static_cast<AccountId>(
            keys.size() - 1 - (random.draw_uint64() % (random.draw_uint64() % 2 == 0 ? 200 : 60'000)));
        table.rotate_key(account_id, keys[account_id] = key, finalized_height + blocks.size() - 1);
      }
    }
    for (AccountId account_id = 0; account_id < blocks.back().keys.size(); ++account_id) {
      ASSERT_EQ(table.get_key(account_id), blocks.back().keys[account_id]) << "step " << step;
      if (account_id >= blocks.front().keys.size()) continue;
      ASSERT_EQ(table.get_finalized_key(account_id), blocks.front().keys[account_id]) << "step " << step;
    }
  }
}

}  // namespace
}  // namespace proofledger
