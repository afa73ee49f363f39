#include "execution/batch_prefetcher.hpp"

#include <gtest/gtest.h>

#include "ids/id_flush.hpp"
#include "ids/id_view.hpp"
#include "ledger/id_slots.hpp"
#include "simulator/simulator.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

/// Each account has one page of ids, and a pooled batch with one of them.
class BatchPrefetcherTest : public testing::Test {
 protected:
  static constexpr uint32_t account_count = 100;
  /// The number of transactions that 1 MiB of cache allows.
  static constexpr uint32_t window_size = 64;

  BatchPrefetcherTest() {
    IdTrieView view(store);
    for (AccountId sender = 0; sender < account_count; ++sender) {
      const Transaction transaction{.sender = sender,
                                    .operation = Transfer{1, 1},
                                    .format = TransactionFormat::version_2,
                                    .payment = make_test_payment({}, sender, "key")};
      view.set_state(1, sender, list_id_slots({&transaction, 1}).at(0).slot, 0, AttemptState::applied);
      batches.push_back(hash_batch({.transactions = {transaction}}));
      pool.add_batch(0, batches.back());
    }
    view.update_tries();
    view.finalize(1);
    flush_ids_to_scratch_file(store, /*buffer_size_max=*/0, /*file_number=*/1);
  }

  void read_pages(size_t batch_index) const {
    store->prefetch_pages(list_id_slots(batches[batch_index]->batch.transactions));
  }

  void run_prefetcher() {
    prefetcher.update(store, 1);
    simulator.run_for(100ms);
  }

  Simulator simulator{1};
  Runtime& runtime = simulator.add_host(make_producer_id(0)).start_runtime();
  std::shared_ptr<IdPageDirectory> directory = std::make_shared<IdPageDirectory>(runtime.file_system, "pages", 1 << 20);
  std::shared_ptr<IdStore> store = std::make_shared<IdStore>(IdTries(), directory);
  std::vector<BatchPtr> batches;
  BatchPool pool{1};
  BatchPrefetcher prefetcher{runtime.scheduler, pool, [] {}};
};

TEST_F(BatchPrefetcherTest, ReadsTheOldestPagesThatFitTheCacheOnce) {
  read_pages(0);
  run_prefetcher();
  run_prefetcher();
  EXPECT_EQ(directory->get_read_count(), window_size);
  for (size_t index = 0; index < window_size; ++index) read_pages(index);
  EXPECT_EQ(directory->get_read_count(), window_size);

  pool.mark_executed(*create_block({}, 0, std::span(batches).first(window_size)));
  run_prefetcher();
  EXPECT_EQ(directory->get_read_count(), account_count);
}

TEST_F(BatchPrefetcherTest, PausesWhileNearlyAllPagesAreCached) {
  pool.mark_executed(*create_block({}, 0, batches));
  read_pages(0);
  Transaction transaction = batches[0]->batch.transactions[0];
  for (transaction.expiry_height = 1; transaction.expiry_height <= 200; ++transaction.expiry_height) {
    const std::array cached_batches{hash_batch({.transactions = std::vector(window_size, transaction)})};
    pool.add_batch(0, cached_batches[0]);
    prefetcher.update(store, 1);
    simulator.run_for(3ms);
    pool.mark_executed(*create_block({}, 0, cached_batches));
  }
  pool.add_batch(0, hash_batch({.transactions = {batches[1]->batch.transactions[0], transaction}}));
  run_prefetcher();
  EXPECT_EQ(directory->get_read_count(), 1);

  simulator.run_for(1s);
  read_pages(2);
  run_prefetcher();
  EXPECT_EQ(directory->get_read_count(), 3);
}

TEST_F(BatchPrefetcherTest, IsIdleWhileNoPageIsRead) {
  run_prefetcher();
  EXPECT_EQ(directory->get_read_count(), 0);
}

}  // namespace
}  // namespace proofledger
