#include <gmock/gmock.h>

#include "ids/id_model.hpp"
#include "ids/partial_id_trie.hpp"

namespace proofledger {
namespace {

using Node = PartialIdTrie::Node;

struct FullTrie {
  FullTrie(size_t change_count, std::mt19937_64& random) {
    for (size_t count = 0; count < change_count; ++count) {
      const ModelState change = model.draw_change(random);
      model.set_state(change);
      trie.set_state(change.slot, change.index, change.state);
    }
  }

  IdModel model;
  PartialIdTrie trie;
};

Node make_leaf(uint8_t first_byte, uint8_t entry_count) {
  Node leaf;
  for (uint8_t index = 0; index < entry_count; ++index) leaf.entries.push_back({{{first_byte, index}}, {{1, 0}}});
  return leaf;
}

std::string get_decoding_error(const Node& root) {
  const auto decoded = decode<PartialIdTrie>(encode(PartialIdTrie(root)));
  return decoded ? "" : decoded.error().message;
}

TEST(PartialIdTrieTest, EmptyTrieRevealsEverySlot) {
  const PartialIdTrie trie;
  EXPECT_EQ(trie.compute_root(), std::nullopt);
  EXPECT_EQ(trie.get_state({}, 0), AttemptState::unused);
  EXPECT_EQ(encode(trie), Bytes{0});
  EXPECT_EQ(trie.extract_paths({}), trie);
}

TEST(PartialIdTrieTest, ExtractedPathsSupportTheirUpdates) {
  auto random = create_generator(1);
  for (size_t size = 0; size < 400; ++size) {
    FullTrie full(size, random);
    const auto initial_root = full.model.compute_root();
    std::vector<ModelState> changes;
    std::vector<IdSlot> slots;
    for (size_t count = random() % 30; count > 0; --count) {
      full.model.set_state(changes.emplace_back(full.model.draw_change(random)));
      slots.push_back(changes.back().slot);
    }
    PartialIdTrie partial = decode<PartialIdTrie>(encode(full.trie.extract_paths(slots))).value();
    ASSERT_EQ(partial.compute_root(), initial_root);
    ASSERT_EQ(partial.extract_paths(slots), partial);
    for (const ModelState& change : changes) {
      ASSERT_EQ(partial.get_state(change.slot, change.index), AttemptState::unused);
      partial.set_state(change.slot, change.index, change.state);
    }
    ASSERT_EQ(partial.compute_root(), full.model.compute_root());
    for (const ModelState& change : changes) ASSERT_EQ(partial.get_state(change.slot, change.index), change.state);
  }
}

TEST(PartialIdTrieTest, OnePathRevealsAtMostOneLeaf) {
  auto random = create_generator(2);
  const FullTrie full(500, random);
  const std::vector<IdSlot> slots = full.model.list_slots();
  for (const IdSlot& slot : slots) {
    const PartialIdTrie path = full.trie.extract_paths({&slot, 1});
    EXPECT_TRUE(path.is_revealed(slot));
    EXPECT_LE(std::ranges::count_if(slots, [&](const IdSlot& other) { return path.is_revealed(other); }), 8);
  }
}

TEST(PartialIdTrieTest, HiddenSlotIsNeverUnused) {
  const PartialIdTrie trie(Node{.hidden_hash = Hash()});
  EXPECT_FALSE(trie.is_revealed({}));
  EXPECT_DEATH(trie.get_state({}, 0), "is not revealed");
}

TEST(PartialIdTrieTest, ChangedBytesFailOrChangeTheRoot) {
  auto random = create_generator(3);
  const FullTrie full(200, random);
  const std::vector slots{full.model.list_slots()[17], full.model.draw_change(random).slot};
  const Bytes bytes = encode(full.trie.extract_paths(slots));
  for (size_t bit_index = 0; bit_index < 8 * bytes.size(); ++bit_index) {
    Bytes changed = bytes;
    changed[bit_index / 8] ^= static_cast<uint8_t>(1U << (bit_index % 8));
    const auto decoded = decode<PartialIdTrie>(changed);
    ASSERT_TRUE(!decoded || decoded->compute_root() != full.model.compute_root()) << bit_index;
    ASSERT_FALSE(decode<PartialIdTrie>(ByteSpan(bytes).first(bit_index / 8)));
  }
}

TEST(PartialIdTrieTest, AbsenceAtABranchDependsOnItsPrefix) {
  const auto make_branch = [](const IdPrefix& prefix) {
    return PartialIdTrie({.prefix = prefix, .children = {{.hidden_hash = Hash()}, {.hidden_hash = Hash()}}});
  };
  const PartialIdTrie genuine = make_branch({{{0x00}}, 1});
  const PartialIdTrie forged = make_branch({{{0x80}}, 1});
  EXPECT_FALSE(genuine.is_revealed({}));
  EXPECT_EQ(forged.get_state({}, 0), AttemptState::unused);
  EXPECT_NE(forged.compute_root(), genuine.compute_root());
}

TEST(PartialIdTrieTest, CachedRootFollowsEachChange) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    std::mt19937_64 random(seed);
    IdModel model;
    PartialIdTrie trie;
    for (int count = 0; count < 300; ++count) {
      const ModelState change = model.draw_change(random);
      model.set_state(change);
      trie.set_state(change.slot, change.index, change.state);
      ASSERT_EQ(trie.compute_root(), model.compute_root());
    }
  }
}

TEST(PartialIdTrieTest, DecodingRejectsMalformedNodes) {
  using testing::HasSubstr;
  const Node hidden{.hidden_hash = Hash()};
  EXPECT_EQ(get_decoding_error({.children = {make_leaf(0, 4), make_leaf(128, 5)}}), "");
  EXPECT_THAT(get_decoding_error({.children = {make_leaf(0, 4), make_leaf(128, 4)}}), HasSubstr("at most 8 entries"));
  EXPECT_THAT(get_decoding_error(make_leaf(0, 9)), HasSubstr("1 to 8 entries"));
  EXPECT_THAT(get_decoding_error({.children = {make_leaf(128, 1), hidden}}), HasSubstr("entry is outside"));
  EXPECT_THAT(get_decoding_error({.children = {{}, hidden}}), HasSubstr("invalid tag"));
  EXPECT_THAT(get_decoding_error({.children = {{.children = {hidden, hidden}}, hidden}}),
              HasSubstr("branch is outside"));
  EXPECT_THAT(get_decoding_error({.prefix = {{{1}}, 1}, .children = {hidden, hidden}}), HasSubstr("nonzero padding"));
  EXPECT_THAT(get_decoding_error({.prefix = {{}, 192}, .children = {hidden, hidden}}), HasSubstr("over 191 bits"));
  EXPECT_THAT(get_decoding_error({.entries = {IdEntry()}}), HasSubstr("unordered or unused"));
  const IdEntry entry = make_leaf(0, 1).entries[0];
  EXPECT_THAT(get_decoding_error({.entries = {entry, entry}}), HasSubstr("unordered or unused"));
}

}  // namespace
}  // namespace proofledger
