#include "ledger/nonce_tree.hpp"

#include <numeric>
#include <random>

#include "ledger/ledger_fixture.hpp"
#include "ledger/nonce_list.hpp"
#include "support/mutation.hpp"

namespace proofledger {
namespace {

constexpr Nonce page_size = Nonce{1} << nonce_page_level;

/// Draws the ends of ranges near the boundaries of nodes of every level.
NonceRange draw_range(std::mt19937_64& random) {
  const auto draw_nonce = [&] {
    const uint64_t level = std::array{6U, 9U, 10U, 12U, 40U, 62U}.at(random() % 6);
    const Nonce boundary = (random() % 5) << level;
    return std::min(nonce_max, boundary + random() % 4 - 2);
  };
  const Nonce first = draw_nonce();
  return {first, random() % 3 == 0 ? first : std::max(first, draw_nonce())};
}

NonceTree build_tree(std::span<const NonceRange> ranges) {
  NonceTree tree;
  for (const NonceRange& range : ranges) tree.insert_nonces(range);
  return tree;
}

TEST(NonceTreeTest, MatchesARangeListAndHasOneFormForEachSet) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    Nonce next_nonce = 0;
    std::vector<NonceRange> ranges{{77, 77}};
    NonceTree tree = build_tree(ranges);
    std::vector<std::pair<NonceRange, NonceTree>> history;
    for (int step = 0; step < 120; ++step) {
      NonceRange range = draw_range(random);
      if (step % 4 == 3 && !ranges.empty()) range = {next_nonce, ranges.front().first - 1};
      NonceTree partial =
          NonceTree::decode_nodes(tree.encode_nodes({{range.first, range.first}, {range.last, range.last}})).value();
      const bool is_used = is_any_nonce_used(next_nonce, ranges, range);
      ASSERT_EQ(tree.is_any_nonce_used(range), is_used);
      ASSERT_EQ(partial.is_any_nonce_used(range), is_used);
      if (is_used) continue;
      history.emplace_back(range, tree);
      insert_nonces(next_nonce, ranges, range);
      tree.insert_nonces(range);
      partial.insert_nonces(range);
      ASSERT_EQ(tree.find_lowest_unused_nonce(), next_nonce);
      ASSERT_EQ(tree.list_ranges(next_nonce, SIZE_MAX).used_ranges, ranges);
      ASSERT_EQ(partial.compute_root(), tree.compute_root());
      ASSERT_EQ(build_tree(tree.list_ranges(0, SIZE_MAX).used_ranges).compute_root(), tree.compute_root());
    }
    for (; !history.empty(); history.pop_back()) {
      tree.erase_nonces(history.back().first);
      ASSERT_EQ(tree.encode_nodes({all_nonces}), history.back().second.encode_nodes({all_nonces}));
      ASSERT_EQ(tree.compute_root(), history.back().second.compute_root());
    }
  }
}

struct InsertionPattern {
  size_t page_count = 0;
  /// The nonces are shuffled in windows of this size.
  int window_size = 0;
  /// Mean number of insertions between two copies, and likewise for the other actions that clear the page cache.
  uint64_t action_interval = 0;
};

void check_insertions(const InsertionPattern& pattern) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed): the test must be reproducible.
  std::vector<Nonce> nonces(pattern.page_count * page_size);
  std::iota(nonces.begin(), nonces.end(), 1);
  for (auto first = nonces.begin(); first != nonces.end(); first += pattern.window_size) {
    std::shuffle(first, first + pattern.window_size, random);
  }
  NonceTree tree = build_tree(std::array{NonceRange{0, 0}});
  std::vector<std::pair<NonceTree, std::vector<NonceRange>>> copies;
  Nonce next_nonce = 1;
  std::vector<NonceRange> ranges;
  for (const Nonce nonce : nonces) {
    ASSERT_FALSE(tree.is_any_nonce_used({nonce, nonce}));
    tree.insert_nonces({nonce, nonce});
    ASSERT_TRUE(tree.is_any_nonce_used({nonce, nonce}));
    insert_nonces(next_nonce, ranges, {nonce, nonce});
    std::vector<NonceRange> expected = ranges;
    expected.insert(expected.begin(), {0, next_nonce - 1});
    const uint64_t action = random() % pattern.action_interval;
    if (action == 0) {
      copies.emplace_back(tree, expected);
    } else if (action == 1) {
      ASSERT_EQ(tree.compute_root(), build_tree(expected).compute_root());
    } else if (action == 2) {
      ASSERT_EQ(tree.encode_nodes({}), build_tree(expected).encode_nodes({}));
    } else if (action == 3) {
      tree.erase_nonces({nonce, nonce});
      tree.insert_nonces({nonce, nonce});
    }
  }
  for (const auto& [copy, expected] : copies) ASSERT_EQ(copy.list_ranges(0, SIZE_MAX).used_ranges, expected);
}

TEST(NonceTreeTest, InsertionsIntoOnePageRespectCopiesDigestsAndErasures) {
  check_insertions({.page_count = 4, .window_size = 64, .action_interval = 12});
}

TEST(NonceTreeTest, InsertionsIntoCachedPagesRespectCopiesDigestsAndErasures) {
  check_insertions({.page_count = 160, .window_size = 2048, .action_interval = 3000});
}

TEST(NonceTreeTest, HasRoomForAnyOrderWithinAWindowOf33Million) {
  // A prefix that needs the most leaves, and then one nonce in each page of the window.
  constexpr Nonce prefix_size = (Nonce{1} << 63) - 1;
  NonceTree tree = build_tree(std::array{NonceRange{0, prefix_size - 1}});
  for (Nonce nonce = prefix_size + 1; nonce < prefix_size + 33'000'000 + page_size; nonce += page_size) {
    ASSERT_TRUE(tree.can_insert_nonces({nonce, nonce}));
    tree.insert_nonces({nonce, nonce});
  }
  const Nonce nonce = prefix_size + 12'345'678;
  EXPECT_LT(tree.encode_nodes({{nonce, nonce}}).size(), 1100);
}

TEST(NonceTreeTest, AFullTreeAcceptsOnlyExistingPagesAndTheLowestUnusedNonce) {
  NonceTree tree;
  for (Nonce index = 1; index <= nonce_leaf_count_max; ++index) tree.insert_nonces({index << 20, index << 20});
  const Nonce used_nonce = Nonce{5} << 20;
  const std::vector<std::pair<NonceRange, bool>> cases{{{used_nonce + 1, used_nonce + page_size - 1}, true},
                                                       {{used_nonce + 1, used_nonce + page_size}, false},
                                                       {{used_nonce - 1, used_nonce - 1}, false},
                                                       {{1, 1}, false},
                                                       {{0, 100'000}, true}};
  for (const auto& [range, is_expected] : cases) {
    const Bytes nodes = tree.encode_nodes({{range.first, range.first}, {range.last, range.last}});
    EXPECT_EQ(tree.can_insert_nonces(range), is_expected) << range.first;
    EXPECT_EQ(NonceTree::decode_nodes(nodes)->can_insert_nonces(range), is_expected) << range.first;
  }
}

/// Wallet 1 has finalized the first `range_count` odd multiples of 50.
class TreeAccountTest : public LedgerFixture {
 protected:
  static constexpr Nonce range_count = 3 * nonce_range_count_max;

  TreeAccountTest() {
    std::vector transactions(range_count, sign_operation(1, 0, Transfer{.recipient = 2, .amount = 1}));
    for (Nonce index = 0; index < range_count; ++index) transactions[index].nonce = 100 * index + 50;
    ledger.append_block(transactions);
    state_root = ledger.committer->commit_block(1)->header.state_root;
    ledger.finalize(1);
  }

  Hash state_root;
};

TEST_F(TreeAccountTest, AProofListsTheRangesFromItsFirstNonceAndNeverCallsAUsedNonceUnused) {
  for (const Nonce first_nonce : {Nonce{0}, Nonce{150'000}, Nonce{300'000}, nonce_max}) {
    const AccountProof proof = ledger.committer->prove_finalized_account(1, first_nonce);
    EXPECT_EQ(get_error_code(verify_account_proof(decode<AccountProof>(encode(proof)).value(), state_root)), "ok");
    EXPECT_FALSE(proof.account.is_nonce_omitted(first_nonce));
    EXPECT_LT(proof.account.used_nonces.size(), nonce_range_count_max + 20);
    const Account described = ledger.executor->find_finalized_account(1).value();
    for (Nonce nonce = 0; nonce < 100 * range_count; nonce += 50) {
      const bool is_used = nonce % 100 != 0;
      for (const Account* account : {&proof.account, &described}) {
        ASSERT_FALSE(is_used ? account->is_nonce_unused(nonce) : account->is_nonce_used(nonce)) << nonce;
      }
      const bool is_requested = nonce >= first_nonce && nonce - first_nonce < 100 * nonce_range_count_max;
      ASSERT_FALSE(is_requested && proof.account.is_nonce_omitted(nonce)) << nonce;
    }
    EXPECT_TRUE(described.is_nonce_unused(200 * range_count));
  }
}

TEST_F(TreeAccountTest, EveryByteOfAProofIsBound) {
  const AccountProof proof = ledger.committer->prove_finalized_account(1, nonce_max);
  const size_t mutant_count = visit_mutants(proof, [&](const AccountProof& mutant, size_t offset) {
    EXPECT_FALSE(verify_account_proof(mutant, state_root)) << "byte " << offset;
  });
  EXPECT_GT(mutant_count, proof.account.nonce_tree.size());
}

TEST_F(TreeAccountTest, AWitnessMustRevealTheNoncesOfItsTransactions) {
  const Transfer transfer{.recipient = 2, .amount = 1};
  ledger.append_block({sign_operation(1, 1050, transfer), sign_operation(1, 200'000, transfer)});
  const SegmentWitness first = ledger.committer->build_witness({2, 0, 1});
  SegmentWitness second = ledger.committer->build_witness({2, 1, 2});
  EXPECT_LT(second.accounts.front().nonce_tree.size(), 700);
  EXPECT_EQ(replay_segment(chain, second).value().end,
            make_boundary_checkpoint(ledger.committer->commit_block(2)->header));
  // The first transaction is a duplicate, so both witnesses have the same state.
  second.accounts = first.accounts;
  EXPECT_EQ(get_error_code(replay_segment(chain, second)), "witness_invalid");
  EXPECT_EQ(get_error_code(validate_complete_account(first.accounts.front())), "account_invalid");
}

TEST_F(TreeAccountTest, ASplitWitnessRevealsOnlyTheNoncesOfEachSegment) {
  const Transfer transfer{.recipient = 2, .amount = 1};
  ledger.append_block({sign_operation(1, 200'000, transfer), sign_operation(1, 1050, transfer)});
  SegmentWitness witness = ledger.committer->build_witness({2, 0, 2});
  const std::vector expected{ledger.committer->build_witness({2, 0, 1}), ledger.committer->build_witness({2, 1, 2})};
  EXPECT_EQ(encode(split_witness(chain, witness, 2).value()), encode(expected));
  witness.accounts = expected.front().accounts;
  EXPECT_EQ(get_error_code(split_witness(chain, witness, 2)), "witness_invalid");
}

TEST_F(TreeAccountTest, ASnapshotRestoresTheTree) {
  const std::vector<Account> saved = ledger.executor->read_snapshot_accounts(ledger.executor->begin_snapshot());
  EXPECT_EQ(get_error_code(validate_complete_account(saved[1])), "ok");
  const auto committer = Committer::create();
  committer->append_accounts(decode<std::vector<Account>>(encode(saved)).value());
  EXPECT_EQ(committer->compute_initial_root(), state_root);
}

}  // namespace
}  // namespace proofledger
