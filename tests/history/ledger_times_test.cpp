#include <gmock/gmock.h>

#include <random>

#include "history/timestamp_index.hpp"
#include "simulator/simulated_file_system.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

using Seconds = std::vector<int64_t>;

constexpr int64_t genesis_ms = 1'800'000'000'000;
constexpr int64_t day = 86'400;
constexpr int64_t year = 365 * day;

/// The argument and the result count seconds from the genesis.
Seconds date_blocks(const Seconds& timestamps) {
  TimestampRuns runs;
  std::vector<BlockHeader> headers;
  for (const int64_t timestamp : timestamps) {
    headers.push_back(
        {.height = headers.size() + 1, .timestamp_ms = static_cast<uint64_t>(genesis_ms + (1000 * timestamp))});
    runs.add_block(headers.back().height, headers.back().timestamp_ms);
  }
  const LedgerTimes times(runs, genesis_ms);
  Seconds dates(headers.size());
  std::ranges::transform(headers, dates.begin(), [&](const BlockHeader& header) {
    return (static_cast<int64_t>(times.get_time_ms(header)) - genesis_ms) / 1000;
  });
  return dates;
}

TEST(LedgerTimesTest, OutagesAndSmallSkewsGiveTheRunningMaximum) {
  EXPECT_EQ(date_blocks({1, 30, 20, 31, year, year - 5, year + 1}), (Seconds{1, 30, 30, 31, year, year, year + 1}));
}

TEST(LedgerTimesTest, WrongClockIsCorrectedEvenIfItStampedMostBlocks) {
  for (const int64_t offset : {year, -6 * day, int64_t{300}, int64_t{-300}}) {
    EXPECT_EQ(date_blocks({1, offset + 2, offset + 3, offset + 4, 5}), (Seconds{1, 1, 2, 3, 5})) << offset;
  }
}

TEST(LedgerTimesTest, AdjacentWrongClocksAreCorrected) {
  EXPECT_EQ(date_blocks({year, 2, int64_t{1} << 50, year, -6 * day, 6}), (Seconds{0, 2, 2, 2, 2, 6}));
}

TEST(LedgerTimesTest, ClockThatFallsBackIntoAnOutageKeepsTheEarlierDates) {
  constexpr int64_t week = 7 * day;
  EXPECT_EQ(date_blocks({1, week, week + 1, day, week + 3}), (Seconds{1, week, week + 1, week + 1, week + 3}));
}

TEST(LedgerTimesTest, NewestBlockBeforeTheGenesisKeepsTheEarlierDates) {
  EXPECT_EQ(date_blocks({1, 2, -6 * day}), (Seconds{1, 2, 2}));
}

TEST(LedgerTimesTest, GenesisFromAWrongClockMovesNoBlock) {
  const Seconds timestamps{-day, 1 - day, day};
  EXPECT_EQ(date_blocks(timestamps), timestamps);
}

TEST(LedgerTimesTest, TimeNeverDecreases) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    constexpr std::array<int64_t, 5> offsets{0, 0, year, -6 * day, int64_t{1} << 50};
    Seconds timestamps(12);
    for (int64_t& timestamp : timestamps)
      timestamp = offsets.at(random() % offsets.size()) + static_cast<int64_t>(random() % 200);
    ASSERT_TRUE(std::ranges::is_sorted(date_blocks(timestamps))) << seed;
  }
}

TEST(TimestampIndexTest, ScansInBoundedStepsAndResumesFromItsFile) {
  const TestChain chain;
  SimulatedFileSystem file_system;
  const auto store = HeaderStore::open(file_system, "data/headers", chain.get_context()).value();
  BlockHeader header = store->get_last_header();
  const uint64_t start_ms = header.timestamp_ms;
  while (header.height <= TimestampIndex::scan_header_count_max) {
    std::vector<BlockHeader> headers(128);
    for (BlockHeader& child : headers) {
      header.parent_hash = hash_header(header);
      ++header.height;
      header.timestamp_ms = header.height == 7 ? UINT64_MAX : start_ms + header.height;
      child = header;
    }
    store->append(chain.make_finality_proof(std::move(headers)));
  }
  const auto read_after_start = [&] {
    return TimestampIndex(file_system, "data/timestamps", chain.get_context(), *store).read_times(header.height);
  };
  EXPECT_EQ(get_error_code(read_after_start()), "index_lagging");
  const auto times = read_after_start().value();
  EXPECT_EQ(times->get_time_ms(store->read_header(7).value()), start_ms + 6);
  EXPECT_EQ(times->get_time_ms(header), header.timestamp_ms);
}

}  // namespace
}  // namespace proofledger
