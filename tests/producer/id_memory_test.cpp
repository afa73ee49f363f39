// The heap that random idempotency keys take before their blocks are final.

#include "ids/id_flush.hpp"
#include "ids/id_view.hpp"
#include "ledger/id_fixture.hpp"
#include "ordering/resource_weight.hpp"
#include "producer/tail_limit.hpp"
#include "support/heap_size.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

/// Wallet 1 has 64 buckets of about 100 finalized ids.
class IdMemoryTest : public IdFixture {
 protected:
  static constexpr uint64_t block_size = 20;

  void SetUp() override {
    IdFixture::SetUp();
    ledger.finalize(append_payments(6400));
  }

  /// Returns the height of the new block, which is executed but not committed.
  Height append_payments(uint64_t count) {
    std::vector<Transaction> transactions;
    while (transactions.size() < count)
      transactions.push_back(sign_attempt(1, make_attempt(1, fmt::format("{}/key", key_count++)), payment));
    ledger.append_block(std::move(transactions));
    return ledger.executor->get_executed_height();
  }

  uint64_t key_count = 0;
};

TEST_F(IdMemoryTest, FullTailOfRandomKeysFitsItsMemoryLimit) {
  const ProducerSettings settings{.tail_memory_max_mib = 2};
  const int64_t initial_size = measure_heap_size();
  for (uint64_t weight = 0; weight < compute_tail_weight_max(settings);) {
    const CommittedBlockPtr block = ledger.committer->commit_block(append_payments(block_size));
    weight += sum_resource_weights(block->executed->block->transactions);
  }
  const int64_t tail_size = measure_heap_size() - initial_size;
  EXPECT_LE(tail_size, int64_t{settings.tail_memory_max_mib} << 20);
}

TEST_F(IdMemoryTest, CommitOfARandomKeyDoesNotCopyItsBucket) {
  const Height height = append_payments(block_size);
  const int64_t initial_size = measure_heap_size();
  ledger.committer->commit_block(height);
  const int64_t size_per_key = (measure_heap_size() - initial_size) / int64_t{block_size};
  // That covers the outcome, the new entry and the copied path of the trie.
  EXPECT_LE(size_per_key, 1500);
}

constexpr uint32_t wallet_count = 20'000;

void finalize_one_key_per_wallet(const std::shared_ptr<IdStore>& store) {
  IdTrieView view(store);
  for (uint32_t index = 0; index < wallet_count; ++index) view.set_state(1, 5 * index, {}, 0, AttemptState::applied);
  view.finalize(1);
}

TEST(IdTrieMemoryTest, WalletWithOneKeyTakesOneSmallAllocation) {
  const auto store = std::make_shared<IdStore>();
  const int64_t initial_size = measure_heap_size();
  finalize_one_key_per_wallet(store);
  EXPECT_LE((measure_heap_size() - initial_size) / wallet_count, 170);
}

TEST(IdTrieMemoryTest, FlushedIdsOfManyWalletsFitTheIdBuffer) {
  constexpr int64_t buffer_size_max = 1 << 20;
  const auto store = std::make_shared<IdStore>();
  const int64_t initial_size = measure_heap_size();
  finalize_one_key_per_wallet(store);
  {
    IdFlush flush(store, store->pin_tries(), {.buffer_size_max = buffer_size_max, .keeps_inline_entries = true}, 1);
    while (!flush.write_buckets(buffer_size_max).empty()) continue;
    flush.adopt_pages();
  }
  const int64_t size = measure_heap_size() - initial_size;
  expect_known_failure("the nodes of the id tries never leave memory", [&] { EXPECT_LE(size, buffer_size_max); });
}

}  // namespace
}  // namespace proofledger
