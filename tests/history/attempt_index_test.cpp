#include <gtest/gtest.h>

#include <thread>

#include "history/outcome_index.hpp"
#include "ledger/attempt.hpp"
#include "simulator/seeded_random.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

const Hash chain_id = make_test_hash(1);

Transaction make_payment(AccountId sender, const std::string& key, uint16_t attempt = 0) {
  return {.sender = sender,
          .nonce = no_nonce,
          .operation = Transfer{1, 1},
          .format = TransactionFormat::version_2,
          .payment = make_test_payment(chain_id, sender, key, attempt)};
}

CommittedBlock make_block(Height height, std::vector<Transaction> transactions, Outcome outcome = Outcome::applied) {
  auto executed = std::make_shared<ExecutedBlock>();
  executed->results = {std::vector<ExecutionResult>(transactions.size(), outcome), 100};
  executed->block = make_test_block({height - 1}, std::move(transactions));
  return {.executed = executed,
          .header = {.height = height},
          .outcomes = build_block_outcomes(*executed->block, executed->results)};
}

class AttemptIndexTest : public testing::Test {
 protected:
  void reopen_index(const OutcomeIndexOptions& options = {}) {
    if (index) index->flush();
    index.reset();
    index = open_outcome_index(directory.get_path(), chain_id, options).value();
  }

  std::vector<ChunkLocation> find_chunks(AccountId account_id, const PaymentAttempt& payment) const {
    return index->find_attempt_chunks(locate_attempt(account_id, payment));
  }

  /// Returns the growth of the index for each of 102,400 payments of one wallet, in bytes.
  double measure_size(const std::function<std::string(uint32_t)>& make_key) {
    reopen_index();
    const auto sum_file_sizes = [&] {
      double size = 0;
      for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
        if (entry.path().extension() == ".sst") size += static_cast<double>(entry.file_size());
      }
      return size;
    };
    const double initial_size = sum_file_sizes();
    uint32_t count = 0;
    for (int block_count = 0; block_count < 25; ++block_count) {
      std::vector<Transaction> payments;
      while (payments.size() < 4096) payments.push_back(make_payment(0, make_key(count++)));
      index->add_block(make_block(index->get_indexed_height() + 1, std::move(payments)));
    }
    index->flush();
    return (sum_file_sizes() - initial_size) / count;
  }

  TemporaryDirectory directory;
  std::unique_ptr<OutcomeIndex> index;
  SeededRandom random{1};
};

TEST_F(AttemptIndexTest, FindsEveryAttemptInMemoryAndOnDisk) {
  reopen_index({.batch_block_count_max = 3});
  std::map<std::pair<AccountId, PaymentAttempt>, ChunkLocation> locations;
  for (Height height = 1; height <= 20; ++height) {
    std::vector<Transaction> payments;
    while (payments.size() < 150) {
      const auto sender = static_cast<AccountId>(random.draw_index(2));
      const auto attempt = static_cast<uint16_t>(random.draw_index(2));
      for (size_t number = random.draw_index(2000), end = number + 1 + random.draw_index(80); number < end; ++number) {
        const Transaction payment = make_payment(sender, fmt::format("row-{:04}", number), attempt);
        const ChunkLocation location{height, static_cast<uint32_t>(payments.size() / chunk_record_count)};
        if (locations.try_emplace({sender, payment.payment.value()}, location).second) payments.push_back(payment);
      }
    }
    index->add_block(make_block(height, std::move(payments)));
  }
  for (int round = 0; round < 2; ++round, reopen_index()) {
    for (uint32_t value = 0; value < 4 * 2100; ++value) {
      const AccountId sender = value % 2;
      const PaymentAttempt payment =
          make_test_payment(chain_id, sender, fmt::format("row-{:04}", value / 4), value / 2 % 2);
      const auto entry = locations.find({sender, payment});
      ASSERT_EQ(find_chunks(sender, payment),
                entry != locations.end() ? std::vector{entry->second} : std::vector<ChunkLocation>())
          << value;
    }
    EXPECT_FALSE(index->find_chunk(0, 0));
  }
}

TEST_F(AttemptIndexTest, CosignedAndImportedIdsAreIndexedOnlyIfApplied) {
  const PaymentAttempt cosigned = make_test_payment(chain_id, 5, "deal");
  const PaymentAttempt imported = make_test_payment(chain_id, 0, "old");
  const auto make_transactions = [&](uint16_t attempt) {
    std::vector<Transaction> transactions{make_payment(0, "a", attempt), make_payment(0, "b", attempt)};
    transactions[0].operation = AtomicTransfer{.cosignatures = {{.account_id = 5, .payment = cosigned}}};
    transactions[1].operation = ImportIds{{{imported.id}}};
    return transactions;
  };
  reopen_index();
  index->add_block(make_block(1, make_transactions(0), Outcome::insufficient_funds));
  index->add_block(make_block(2, make_transactions(1)));
  reopen_index();
  const std::vector<ChunkLocation> second_block{{2, 0}};
  EXPECT_EQ(find_chunks(5, cosigned), second_block);
  EXPECT_EQ(find_chunks(0, imported), second_block);
  EXPECT_TRUE(find_chunks(0, cosigned).empty());
  EXPECT_EQ(find_chunks(0, make_test_payment(chain_id, 0, "a")), (std::vector<ChunkLocation>{{1, 0}}));
}

TEST_F(AttemptIndexTest, AttemptsWithOnePositionAreAllCandidates) {
  reopen_index();
  for (const Height height : {1, 2, 3}) {
    index->add_block(make_block(height, {make_payment(0, "a")}));
    if (height < 3) index->flush();
  }
  EXPECT_EQ(find_chunks(0, make_test_payment(chain_id, 0, "a")).size(), 3);
}

TEST_F(AttemptIndexTest, CompactionRemovesOnlyRowsWhoseAttemptsAreAllPruned) {
  constexpr Height pruned_height = 4;
  constexpr Height last_height = 150;
  reopen_index({.batch_block_count_max = 3});
  for (Height height = 1; height <= last_height; ++height) {
    index->add_block(make_block(height, {make_payment(0, fmt::format("row-{:03}", height))}));
    if (height == 6) index->prune_through(pruned_height);
  }
  index->flush();
  const auto find_row = [&](Height height) {
    return find_chunks(0, make_test_payment(chain_id, 0, fmt::format("row-{:03}", height)));
  };
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!find_row(1).empty() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_TRUE(find_row(1).empty());
  for (Height height = pruned_height + 1; height <= last_height; ++height) {
    EXPECT_EQ(find_row(height), (std::vector<ChunkLocation>{{height, 0}}));
  }
}

TEST_F(AttemptIndexTest, SizeDependsOnTheFormOfKeys) {
  const auto make_uuid = [&](uint64_t time_ms, int version) {
    return fmt::format("{:08x}-{:04x}-{}000-8000-{:011x}a", time_ms >> 16, time_ms & 0xffff, version,
                       random.draw_uint64() >> 20);
  };
  const double consecutive_size = measure_size([](uint32_t count) { return fmt::format("row-{}", count); });
  const double ordered_size =
      measure_size([&](uint32_t count) { return make_uuid(1'800'000'000'000 + (count / 10), 7); });
  const double random_size = measure_size([&](uint32_t) { return make_uuid(0, 4); });
  fmt::print("bytes for each id: consecutive {:.2f}, UUIDv7 {:.2f}, random {:.2f}\n", consecutive_size, ordered_size,
             random_size);
  EXPECT_LT(consecutive_size, 2);
  EXPECT_LT(ordered_size, 24);
  EXPECT_LT(random_size, 24);
}

}  // namespace
}  // namespace proofledger
