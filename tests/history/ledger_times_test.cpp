#include <gmock/gmock.h>

#include <random>

#include "history/timestamp_index.hpp"
#include "simulator/simulated_file_system.hpp"
#include "support/bad_sector_file.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

using Seconds = std::vector<int64_t>;

constexpr int64_t genesis_ms = 1'800'000'000'000;
constexpr int64_t day = 86'400;
constexpr int64_t year = 365 * day;

uint64_t convert_to_ms(int64_t seconds) {
  return static_cast<uint64_t>(genesis_ms + (1000 * seconds));
}

struct Dates {
  Seconds estimates;
  Seconds earliest;
  Seconds latest;
  /// The highest estimate that ends a closed period.
  int64_t closed_time = INT64_MIN;
};

/// `timestamps` and the result count seconds from the genesis.
Dates compute_dates(const Seconds& timestamps, Height checked_height, std::optional<TimeRange> disputed_clocks = {}) {
  TimestampRuns runs;
  std::vector<BlockHeader> headers;
  for (const int64_t timestamp : timestamps) {
    headers.push_back({.height = headers.size() + 1, .timestamp_ms = convert_to_ms(timestamp)});
    runs.add_block(headers.back().height, headers.back().timestamp_ms);
  }
  const LedgerTimes times(runs, {genesis_ms, checked_height, disputed_clocks});
  const auto convert_to_seconds = [](uint64_t time_ms) { return (static_cast<int64_t>(time_ms) - genesis_ms) / 1000; };
  Dates dates;
  for (const BlockHeader& header : headers) {
    dates.estimates.push_back(convert_to_seconds(times.get_time_ms(header)));
    dates.earliest.push_back(convert_to_seconds(times.get_time_range(header).earliest_ms));
    dates.latest.push_back(convert_to_seconds(times.get_time_range(header).latest_ms));
    if (!times.is_provisional(times.get_time_ms(header))) dates.closed_time = dates.estimates.back();
  }
  return dates;
}

Seconds date_blocks(const Seconds& timestamps) {
  return compute_dates(timestamps, timestamps.size()).estimates;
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

TEST(LedgerTimesTest, OutageMovesNoCheckedBlockAfterAGenesisFromAFastClock) {
  Seconds timestamps{-120, -90, -60};
  ASSERT_EQ(compute_dates(timestamps, 1).estimates, timestamps);
  timestamps.push_back(10);
  const Seconds estimates = compute_dates(timestamps, 1).estimates;
  EXPECT_EQ(estimates, timestamps);
}

TEST(LedgerTimesTest, BoundsIncludeTheTrueTimeAfterAllClocksAreCorrected) {
  // The genesis and the first two blocks are from clocks that were a day ahead.
  const Seconds timestamps{1, 2, 20 - day, 21 - day};
  const Dates dates = compute_dates(timestamps, 1);
  EXPECT_LE(dates.earliest.back(), timestamps.back());
}

TEST(LedgerTimesTest, ClocksThatWereAheadSinceTheGenesisMoveNoBlockAndKeepTheTrueTimeInRange) {
  constexpr std::array<int64_t, 4> durations{100, 300, day / 3, 2 * day};
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const int64_t lead = durations.at(random() % durations.size());
    Seconds true_times;
    Seconds timestamps;
    Seconds previous_estimates;
    int64_t now = -lead;
    for (int period_index = 0; period_index < 5; ++period_index) {
      if (period_index > 1) now += durations.at(random() % durations.size());
      for (uint64_t block_count = 1 + (random() % 200); block_count > 0; --block_count) {
        true_times.push_back(now += 2);
        timestamps.push_back(period_index == 0 ? now + lead : now);
      }
      const Dates dates = compute_dates(timestamps, 1);
      ASSERT_TRUE(std::equal(previous_estimates.begin(), previous_estimates.end(), dates.estimates.begin(),
                             [&](int64_t previous, int64_t current) {
                               // A closed range ends at or before the newest ledger time.
                               return std::min(current, previous_estimates.back()) == previous;
                             }))
          << seed;
      previous_estimates = dates.estimates;
      for (size_t index = 0; period_index > 0 && index < true_times.size(); ++index) {
        ASSERT_LE(dates.earliest[index], true_times[index] + 60) << seed << " " << period_index << " " << index;
        ASSERT_GE(dates.latest[index], true_times[index] - 60) << seed << " " << period_index << " " << index;
      }
    }
  }
}

TEST(LedgerTimesTest, CorrectedClocksGiveExactTimesOnceTheyPassTheEarlierMaximum) {
  const Dates dates = compute_dates({0, 2, -200, -150, -100, -50, 0, 50}, 1);
  EXPECT_EQ(dates.earliest.back(), 50);
  EXPECT_EQ(dates.latest.back(), 50);
}

TEST(LedgerTimesTest, ClocksThatWereAheadForLongerThanTheirLeadMoveNoBlockAndGetBounds) {
  const Dates dates = compute_dates({0, 202, 250, 300, 350, 400, 450, 252}, 1);
  EXPECT_EQ(dates.estimates, (Seconds{0, 202, 250, 300, 350, 400, 450, 450}));
  EXPECT_EQ(dates.earliest, (Seconds{0, 0, 48, 98, 148, 198, 248, 252}));
}

TEST(LedgerTimesTest, ReturnOfMostClocksFromTheFutureMovesNoBlockOfAClosedPeriod) {
  ASSERT_EQ(compute_dates({0, year}, 1).estimates[1], year);
  EXPECT_EQ(compute_dates({0, year}, 1).closed_time, 0);
  const Dates dates = compute_dates({0, year, 4}, 1);
  EXPECT_EQ(dates.estimates, (Seconds{0, 0, 4}));
  EXPECT_EQ(dates.closed_time, 4);
}

TEST(LedgerTimesTest, JumpIsConfirmedAfterItsOwnLengthOrAnHourAndThenMovesNoBlock) {
  for (const int64_t jump : {int64_t{300}, year}) {
    Seconds timestamps{0};
    for (int64_t elapsed = 0; elapsed <= std::min<int64_t>(jump, 3600); elapsed += 60) {
      ASSERT_EQ(compute_dates(timestamps, 1).closed_time, 0) << jump << " " << elapsed;
      timestamps.push_back(jump + elapsed);
    }
    Seconds expected = timestamps;
    EXPECT_EQ(compute_dates(timestamps, 1).closed_time, timestamps.back());
    timestamps.push_back(timestamps.back() - jump);
    expected.push_back(expected.back());
    const Dates dates = compute_dates(timestamps, 1);
    EXPECT_EQ(dates.estimates, expected);
    EXPECT_LE(dates.earliest.back(), timestamps.back());
  }
}

TEST(LedgerTimesTest, ClosedPeriodNeverChangesUnderAnyClocksAndOutages) {
  constexpr std::array<int64_t, 8> offsets{0, 0, 0, year, 3600, 200, -200, -6 * day};
  constexpr std::array<int64_t, 5> outages{0, 0, 100, 7200, 2 * year};
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const uint64_t unchecked_period_count = random() % 3;
    Height checked_height = 1;
    Seconds timestamps;
    Dates previous;
    int64_t now = 0;
    for (uint64_t period_index = 0; period_index < 9; ++period_index) {
      now += outages.at(random() % outages.size());
      const int64_t offset = offsets.at(random() % offsets.size());
      for (uint64_t count = 1 + (random() % 100); count > 0; --count) timestamps.push_back((now += 50) + offset);
      if (period_index < unchecked_period_count) {
        checked_height = timestamps.size() + 1;
        continue;
      }
      const Dates dates = compute_dates(timestamps, checked_height);
      ASSERT_GE(dates.closed_time, previous.closed_time) << seed << " " << period_index;
      for (size_t index = 0; index < previous.estimates.size(); ++index) {
        ASSERT_EQ(std::min(dates.estimates[index], previous.closed_time),
                  std::min(previous.estimates[index], previous.closed_time))
            << seed << " " << period_index << " " << index;
      }
      previous = dates;
    }
  }
}

TEST(LedgerTimesTest, RangeContainsTheTrueTimeAfterMostClocksReturnAndAnOutageFollows) {
  for (const int64_t lead : {int64_t{300}, int64_t{3600}, day, year}) {
    for (const int64_t duration : {30, 600, 3000, 9000}) {
      for (const int64_t outage : {int64_t{0}, int64_t{600}, int64_t{7200}, 2 * year}) {
        Seconds true_times;
        Seconds timestamps;
        for (int64_t now = 0; now < duration + 300; now += 10) {
          true_times.push_back(now < duration + 200 ? now : now + outage);
          timestamps.push_back(true_times.back() + (now >= 100 && now < 100 + duration ? lead : 0));
        }
        const Dates dates = compute_dates(timestamps, 1);
        for (size_t index = 0; index < true_times.size(); ++index) {
          const std::string context = fmt::format("{} {} {} {}", lead, duration, outage, index);
          ASSERT_LE(dates.earliest[index], true_times[index] + 60) << context;
          ASSERT_GE(dates.latest[index], true_times[index] - 60) << context;
        }
      }
    }
  }
}

TEST(LedgerTimesTest, ClocksThatWereBehindKeepTheTrueTimeInRangeAfterTheirCorrection) {
  for (const int64_t lag : {70, 100, 300, 3600}) {
    for (const int64_t duration : {int64_t{10}, lag - 10, lag + 15, lag + 100, 3 * lag}) {
      Seconds true_times;
      Seconds timestamps;
      for (int64_t now = 0; now < duration + 20; now += 2) {
        true_times.push_back(now);
        timestamps.push_back(now >= 10 && now < 10 + duration ? now - lag : now);
      }
      const Dates dates = compute_dates(timestamps, 1);
      for (size_t index = 0; index < true_times.size(); ++index) {
        ASSERT_LE(dates.earliest[index], true_times[index] + 60) << lag << " " << duration << " " << index;
        ASSERT_GE(dates.latest[index], true_times[index] - 60) << lag << " " << duration << " " << index;
      }
    }
  }
}

TEST(LedgerTimesTest, OutageMovesNoBlockAfterClocksHaveReturnedFromTheFuture) {
  Seconds timestamps{0, 3602, 3610, 3620, 3630, 35, 40};
  ASSERT_EQ(compute_dates(timestamps, 1).estimates[5], 35);
  timestamps.push_back(7240);
  EXPECT_EQ(compute_dates(timestamps, 1).estimates[5], 35);
}

TEST(LedgerTimesTest, TimeNeverDecreases) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    constexpr std::array<int64_t, 5> offsets{0, 0, year, -6 * day, int64_t{1} << 50};
    Seconds timestamps(12);
    for (int64_t& timestamp : timestamps)
      timestamp = offsets.at(random() % offsets.size()) + static_cast<int64_t>(random() % 200);
    const Dates dates = compute_dates(timestamps, random() % 14);
    for (const Seconds& times : {dates.estimates, dates.earliest, dates.latest}) {
      ASSERT_TRUE(std::ranges::is_sorted(times)) << seed;
    }
  }
}

TEST(LedgerTimesTest, CheckedBlocksBetweenOutagesAreCertain) {
  const Seconds timestamps{day, 2 * day, 7 * day};
  const Dates dates = compute_dates(timestamps, 1);
  EXPECT_EQ(dates.earliest, timestamps);
  EXPECT_EQ(dates.latest, timestamps);
}

TEST(LedgerTimesTest, UncheckedBlocksMayBeAnywhereInAnAdjacentOutage) {
  const Dates dates = compute_dates({day, day + 10, 7 * day}, 3);
  EXPECT_EQ(dates.earliest, (Seconds{0, 10, 7 * day}));
  EXPECT_EQ(dates.latest, (Seconds{(7 * day) - 10, 7 * day, 7 * day}));
}

TEST(LedgerTimesTest, FirstLeaderThatWasBehindIsCorrectedIfALaterClockConfirmsTheGenesis) {
  EXPECT_EQ(date_blocks({1 - day, 2 - day, 3}), (Seconds{0, 1, 3}));
}

TEST(LedgerTimesTest, BlocksBeforeAnUnconfirmedGenesisAreUncertain) {
  const Dates dates = compute_dates({-day, day}, 2);
  EXPECT_EQ(dates.earliest, (Seconds{-day, day}));
  EXPECT_EQ(dates.latest, (Seconds{day, day}));
}

TEST(LedgerTimesTest, OneRightClockKeepsTheTrueTimeInRangeWhileMostAreWrong) {
  for (const int64_t offset : {year, -6 * day, -year}) {
    const Seconds true_times{1, 7 * day, (7 * day) + 1};
    const auto [lowest, highest] = std::minmax({true_times[2], true_times[2] + offset});
    const Dates dates = compute_dates({1, 7 * day, true_times[2] + offset}, 1,
                                      TimeRange{convert_to_ms(lowest), convert_to_ms(highest)});
    for (size_t index = 0; index < true_times.size(); ++index) {
      EXPECT_LE(dates.earliest[index], true_times[index] + 60) << offset << " " << index;
      EXPECT_GE(dates.latest[index], true_times[index] - 60) << offset << " " << index;
    }
  }
}

TEST(LedgerTimesTest, RangeContainsTheTrueTimeUnderAnyUncheckedClocksAndOutages) {
  constexpr std::array<int64_t, 6> offsets{0, 0, year, -6 * day, day, -600};
  constexpr std::array<int64_t, 5> outages{0, 0, 600, 6 * day, 2 * year};
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    std::mt19937_64 random(seed);
    Seconds true_times;
    Seconds timestamps;
    int64_t now = 0;
    for (int leader_index = 0; leader_index < 5; ++leader_index) {
      now += outages.at(random() % outages.size());
      const int64_t offset = leader_index == 4 ? 0 : offsets.at(random() % offsets.size());
      for (uint64_t block_count = 1 + (random() % 100); block_count > 0; --block_count) {
        true_times.push_back(now += 2);
        timestamps.push_back(now + offset);
      }
    }
    const Dates dates = compute_dates(timestamps, timestamps.size());
    for (size_t index = 0; index < true_times.size(); ++index) {
      ASSERT_LE(dates.earliest[index], true_times[index] + 60) << seed << " " << index;
      ASSERT_GE(dates.latest[index], true_times[index] - 60) << seed << " " << index;
    }
  }
}

/// Appends a header, and stores its block with rules version 1, so that no timestamp up to it counts as checked.
BlockHeader append_unchecked_block(const TestChain& chain, HeaderStore& store, BlockStore& blocks) {
  BlockHeader header = store.get_last_header();
  const std::array batches{hash_batch({.transactions = {Transaction()}})};
  const auto ordered =
      create_block({header.height, header.ordering_id}, header.timestamp_ms, batches, RulesVersion::version_1);
  blocks.append_blocks({&ordered, 1});
  header.parent_hash = hash_header(header);
  ++header.height;
  header.ordering_id = ordered->block->get_key().ordering_id;
  store.append(chain.make_finality_proof({header}));
  return header;
}

TEST(TimestampIndexTest, RefusesDatesWithoutAKnownRulesVersion) {
  const TestChain chain;
  SimulatedFileSystem disk;
  const auto store = HeaderStore::open(disk, "data/headers", chain.get_context()).value();
  const auto blocks = BlockStore::open(disk, "data/blocks", chain.get_context().chain_id).value();
  store->append(chain.make_finality_proof(make_test_headers(store->get_last_header(), 3)));
  TimestampIndex index(disk, "data/timestamps", chain.get_context(), *store, *blocks);
  EXPECT_EQ(get_error_code(index.read_times(3, std::nullopt)), "unavailable");
  EXPECT_EQ(get_error_code(index.read_prefix(3)), "unavailable");
  EXPECT_TRUE(index.read_times(append_unchecked_block(chain, *store, *blocks).height, std::nullopt));
  EXPECT_EQ(index.read_prefix(3).value().checked_height, UINT64_MAX);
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
  const auto blocks = BlockStore::open(file_system, "data/blocks", chain.get_context().chain_id).value();
  header = append_unchecked_block(chain, *store, *blocks);
  const auto read_after_start = [&] {
    return TimestampIndex(file_system, "data/timestamps", chain.get_context(), *store, *blocks)
        .read_times(header.height, std::nullopt);
  };
  EXPECT_EQ(get_error_code(read_after_start()), "index_lagging");
  const auto times = read_after_start().value();
  EXPECT_EQ(times->get_time_ms(store->read_header(7).value()), start_ms + 6);
  EXPECT_EQ(times->get_time_ms(header), header.timestamp_ms);
}

TEST(TimestampIndexTest, UnreadableFileIsRebuiltFromTheHeaders) {
  const TestChain chain;
  SimulatedFileSystem disk;
  const auto store = HeaderStore::open(disk, "data/headers", chain.get_context()).value();
  const auto blocks = BlockStore::open(disk, "data/blocks", chain.get_context().chain_id).value();
  const BlockHeader header = append_unchecked_block(chain, *store, *blocks);
  disk.open_file("data/timestamps", OpenMode::read_write_create)->write_at(0, Bytes(RecordLog::page_size));
  std::set<uint64_t> bad_offsets{0};
  DecoratedFileSystem file_system(disk, [&](std::unique_ptr<File> file, const std::filesystem::path&) {
    return std::make_unique<BadSectorFile>(std::move(file), bad_offsets);
  });
  TimestampIndex index(file_system, "data/timestamps", chain.get_context(), *store, *blocks);
  EXPECT_EQ(index.read_times(1, std::nullopt).value()->get_time_ms(header), header.timestamp_ms);
}

TEST(TimestampIndexTest, ServesNoPrefixThatOmitsALostHeader) {
  constexpr uint64_t segment_height_count = 4;
  const TestChain chain;
  SimulatedFileSystem disk;
  const auto store = HeaderStore::open(disk, "data/headers", chain.get_context(), segment_height_count).value();
  const auto blocks = BlockStore::open(disk, "data/blocks", chain.get_context().chain_id).value();
  BlockHeader header = store->get_last_header();
  // Each timestamp is a jump, so each height begins a run.
  const auto make_next_header = [&] {
    header.parent_hash = hash_header(header);
    ++header.height;
    header.timestamp_ms += 1000 * day;
    return header;
  };
  store->append(chain.make_finality_proof({make_next_header(), make_next_header()}));
  const FinalityProof lost_proof = chain.make_finality_proof({make_next_header(), make_next_header()});
  store->append(chain.make_finality_proof({make_next_header(), make_next_header()}));
  // The test stores no block from which to read a rules version.
  write_pruned_timestamps(disk, "data", chain.get_context().chain_id, {.checked_height = 1});
  TimestampIndex index(disk, "data/timestamps", chain.get_context(), *store, *blocks);
  EXPECT_EQ(get_error_code(index.read_times(6, std::nullopt)), "unavailable");

  EXPECT_EQ(get_error_code(index.read_prefix(5)), "unavailable");
  EXPECT_EQ(index.read_prefix(2).value().timestamps.runs.size(), 2);

  ASSERT_EQ(store->repair_headers(lost_proof), 2);
  EXPECT_EQ(index.read_prefix(5).value().timestamps.runs.size(), 5);
}

}  // namespace
}  // namespace proofledger
