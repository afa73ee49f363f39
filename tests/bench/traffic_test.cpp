#include <gtest/gtest.h>

#include <cmath>
#include <latch>
#include <set>

#include "bench/sender_nonces.hpp"
#include "bench/traffic_generator.hpp"

namespace proofledger {
namespace {

/// Returns the sum of k^-0.9 for k from 1 to `count`, with an integral for the terms above 10,000.
double sum_weights(uint32_t count) {
  const uint32_t exact_count = std::min(count, 10'000U);
  double sum = 10 * (std::pow(count + 0.5, 0.1) - std::pow(exact_count + 0.5, 0.1));
  for (uint32_t rank = 1; rank <= exact_count; ++rank) sum += std::pow(rank, -0.9);
  return sum;
}

TEST(ZipfSampler, MatchesTheDistributionFromOneToFortyMillionRanks) {
  constexpr int sample_count = 400'000;
  for (const uint32_t count : {1U, 2U, 10U, 40'000'000U}) {
    const ZipfSampler sampler(count, 0.9);
    std::mt19937_64 generator(count);
    std::vector<uint32_t> ranks(sample_count);
    for (uint32_t& rank : ranks) rank = sampler.draw_rank(generator);
    ASSERT_LT(std::ranges::max(ranks), count);
    for (uint32_t limit = 1; limit <= count; limit *= 2) {
      const double expected = sum_weights(limit) / sum_weights(count);
      const auto observed =
          static_cast<double>(std::ranges::count_if(ranks, [&](uint32_t rank) { return rank < limit; }));
      EXPECT_NEAR(observed / sample_count, expected, 4 * std::sqrt(expected * (1 - expected) / sample_count))
          << "the first " << limit << " of " << count << " ranks";
    }
  }
}

TEST(RankPermutation, IsABijection) {
  for (uint32_t count = 1; count <= 300; ++count) {
    std::mt19937_64 generator(count);
    const RankPermutation permutation(count, generator);
    std::set<uint32_t> indexes;
    for (uint32_t rank = 0; rank < count; ++rank) indexes.insert(permutation.get_index(rank));
    ASSERT_EQ(indexes.size(), count);
    ASSERT_LT(*indexes.rbegin(), count);
  }
}

TEST(RankPermutation, ScattersTheTopRanks) {
  for (const uint32_t count : {1'000'000U, 40'000'000U}) {
    std::mt19937_64 generator(count);
    const RankPermutation permutation(count, generator);
    std::set<uint32_t> regions;
    for (uint32_t rank = 0; rank < 100; ++rank) regions.insert(permutation.get_index(rank) / (count / 40));
    EXPECT_EQ(regions.size(), 40);
  }
}

TEST(TrafficGenerator, SendsHalfFromOneWalletAndRepeatsASeed) {
  TrafficGenerator traffic(1'000'000, 100, 5);
  TrafficGenerator same_seed(1'000'000, 100, 5);
  int hot_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    const PlannedTransfer transfer = traffic.draw_transfer();
    ASSERT_EQ(transfer, same_seed.draw_transfer());
    ASSERT_NE(transfer.sender, transfer.recipient);
    ASSERT_TRUE(transfer.amount >= 1 && transfer.amount <= 100);
    hot_count += transfer.sender == traffic.get_hot_wallet() ? 1 : 0;
  }
  EXPECT_NEAR(hot_count, 5000, 10);
  EXPECT_NE(TrafficGenerator(1'000'000, 100, 6).get_hot_wallet(), traffic.get_hot_wallet());
}

TEST(SenderNonces, ReadsEachWalletOnceAndFillsGaps) {
  const std::vector<Account> accounts{{.next_nonce = 7},
                                      {.next_nonce = 1, .used_nonces = {{2, 4}}},
                                      {.next_nonce = UINT32_MAX - 3},
                                      {.next_nonce = uint64_t{1} << 40}};
  size_t read_count = 0;
  SenderNonces nonces(4, [&](const std::vector<AccountId>& wallets) -> Result<AccountsAnswer> {
    AccountsAnswer answer;
    for (const AccountId wallet : wallets) answer.accounts.emplace_back(accounts.at(wallet));
    read_count += wallets.size();
    return answer;
  });
  for (AccountId wallet = 0; wallet < accounts.size(); ++wallet) {
    NonceAllocator expected(accounts[wallet]);
    for (int repetition = 0; repetition < 2; ++repetition) {
      std::vector<PlannedTransfer> transfers(2, {.sender = wallet});
      ASSERT_TRUE(nonces.assign_nonces(transfers));
      for (const PlannedTransfer& transfer : transfers) EXPECT_EQ(transfer.nonce, expected.allocate_nonce());
    }
  }
  EXPECT_EQ(read_count, accounts.size());
}

TEST(SenderNonces, PrefetchedReadsOverlap) {
  constexpr AccountId wallet_count = 3;
  std::latch running_reads(wallet_count);
  SenderNonces nonces(wallet_count, [&](const auto& wallets) -> Result<AccountsAnswer> {
    running_reads.arrive_and_wait();
    return AccountsAnswer{.accounts = {Account{.next_nonce = 10 + wallets.front()}}};
  });
  std::vector<PlannedTransfer> transfers{{.sender = 0}, {.sender = 1}, {.sender = 2}, {.sender = 1}};
  for (const PlannedTransfer& transfer : transfers) nonces.prefetch_senders({&transfer, 1});
  ASSERT_TRUE(nonces.assign_nonces(transfers));
  EXPECT_EQ(transfers[0].nonce, 10);
  EXPECT_EQ(transfers[2].nonce, 12);
  EXPECT_EQ(transfers[3].nonce, 12);
}

TEST(SenderNonces, SplitsLargeReads) {
  std::vector<PlannedTransfer> transfers(query_account_count_max + 1);
  for (AccountId wallet = 0; wallet < transfers.size(); ++wallet) transfers[wallet].sender = wallet;
  std::vector<size_t> read_sizes;
  SenderNonces nonces(query_account_count_max + 1, [&](const auto& wallets) -> Result<AccountsAnswer> {
    read_sizes.push_back(wallets.size());
    return AccountsAnswer{.accounts = {wallets.size(), Account{}}};
  });
  ASSERT_TRUE(nonces.assign_nonces(transfers));
  EXPECT_EQ(read_sizes, (std::vector<size_t>{query_account_count_max, 1}));
}

}  // namespace
}  // namespace proofledger
