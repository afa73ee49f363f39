#include "history/outcome_index.hpp"

#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <future>
#include <set>

#include "simulator/seeded_random.hpp"
#include "support/memory_outcome_index.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

constexpr OutcomeIndexOptions small_batches{.batch_size_max = 2000, .batch_block_count_max = 3};
constexpr std::array<AccountId, 6> senders{0, 1, 2, 255, 256, UINT32_MAX};

CommittedBlock make_block(Height height, std::vector<OutcomeRecord> records) {
  auto executed = std::make_shared<ExecutedBlock>();
  executed->results.initial_account_count = static_cast<uint32_t>(height);
  executed->results.results.emplace_back(SkipReason::expired);
  auto data = std::make_shared<Block>();
  data->transactions.emplace_back();
  CommittedBlock block;
  block.header = {.height = height, .timestamp_ms = height % 7 == 0 ? 0 : height};
  for (const OutcomeRecord& record : records) {
    executed->results.results.emplace_back(record.outcome);
    block.outcomes.transaction_indexes.push_back(static_cast<uint32_t>(data->transactions.size()));
    const Transfer transfer{senders.at(record.first_nonce % senders.size()), (record.first_nonce + 1) << height % 50};
    data->transactions.push_back({.sender = record.sender, .operation = transfer});
  }
  executed->block = std::move(data);
  block.executed = std::move(executed);
  block.outcomes.tree = MerkleTree(hash_outcome_records(records));
  block.outcomes.records = std::move(records);
  return block;
}

std::optional<Height> find_height(const OutcomeIndex& index, AccountId sender, Nonce nonce) {
  const auto location = index.find_chunk(sender, nonce);
  return location ? std::optional(location->height) : std::nullopt;
}

/// Blocks with runs, gaps, cancelled ranges and nonces out of order, and the height of every nonce.
class History {
 public:
  explicit History(Height block_count) {
    std::array<Nonce, senders.size()> window_starts{};
    for (Height height = 1; height <= block_count; ++height) {
      std::vector<OutcomeRecord> records;
      for (size_t attempt_count = random_.draw_index(height % 10 == 0 ? 300 : 40); attempt_count != 0;
           --attempt_count) {
        const size_t index = random_.draw_index(senders.size());
        const Nonce nonce = window_starts.at(index)++ + random_.draw_index(8);
        try_consume(senders.at(index), nonce, nonce + (random_.draw_chance(10) ? 3 : 0), height, records);
      }
      blocks_.push_back(make_block(height, std::move(records)));
    }
    nonce_limit_ = std::ranges::max(window_starts) + 20;
  }

  /// Adds the blocks after the indexed height, up to `last_height`.
  void add_blocks(OutcomeIndex& index, Height last_height) const {
    for (Height height = index.get_indexed_height(); height < last_height; ++height) index.add_block(blocks_[height]);
  }

  /// Expects exactly the blocks up to `last_height`.
  void expect_indexed(const OutcomeIndex& index, Height last_height) const {
    ASSERT_EQ(index.get_indexed_height(), last_height);
    for (const AccountId sender : senders) {
      for (Nonce nonce = 0; nonce < nonce_limit_; ++nonce) {
        const auto entry = heights_.find({sender, nonce});
        const bool is_indexed = entry != heights_.end() && entry->second <= last_height;
        ASSERT_EQ(find_height(index, sender, nonce), is_indexed ? std::optional(entry->second) : std::nullopt)
            << "sender " << sender << ", nonce " << nonce;
      }
    }
    for (Height height = 1; height <= last_height; ++height) expect_block(index, height);
    expect_postings(index, 1, last_height);
    EXPECT_FALSE(index.find_results(0));
    EXPECT_FALSE(index.find_results(last_height + 1));
  }

  /// Compares ranges that begin at `first_height` or later with a scan of the transactions.
  void expect_postings(const OutcomeIndex& index, Height first_height, Height last_height) const {
    for (const AccountId account_id : senders) {
      for (Height height = first_height; height <= last_height; height += 9) {
        for (const Height end_height : {height, (height + last_height) / 2, last_height}) {
          expect_range(index, {account_id, {height, static_cast<uint32_t>(height / 10 % 2)}, end_height});
        }
      }
    }
  }

  /// Reads every indexed row. Only a discard may make one missing.
  void expect_correct_until_discarded(const OutcomeIndex& index) const {
    const Height last_height = index.get_indexed_height();
    for (const AccountId sender : senders) {
      expect_range(index, {sender, {1, 0}, last_height}, /*may_discard=*/true);
      for (Nonce nonce = 0; nonce < nonce_limit_; ++nonce) {
        const auto entry = heights_.find({sender, nonce});
        const auto height = find_height(index, sender, nonce);
        const bool is_indexed = entry != heights_.end() && entry->second <= last_height;
        if (!height && index.get_discard_count() != 0) continue;
        ASSERT_EQ(height, is_indexed ? std::optional(entry->second) : std::nullopt);
      }
    }
    for (Height height = 1; height <= last_height; ++height) {
      const auto results = index.find_results(height);
      if (!results && index.get_discard_count() != 0) continue;
      EXPECT_EQ(encode(results), encode(std::optional(blocks_[height - 1].executed->results)));
    }
  }

  void expect_block(const OutcomeIndex& index, Height height) const {
    const CommittedBlock& block = blocks_[height - 1];
    EXPECT_EQ(encode(index.find_results(height)), encode(std::optional(block.executed->results)));
    EXPECT_TRUE(index.find_outline(height));
    for (const OutcomeRecord& record : block.outcomes.records) {
      EXPECT_EQ(find_height(index, record.sender, record.first_nonce), height);
    }
  }

 private:
  void expect_range(const OutcomeIndex& index, const PostingRange& range, bool may_discard = false) const {
    std::set<ChunkLocation> chunks;
    BalanceChange sum = 0;
    for (Height height = range.first.height; height <= range.last_height; ++height) {
      const CommittedBlock& block = blocks_[height - 1];
      for (uint32_t offset = 0; offset < block.outcomes.records.size(); ++offset) {
        const ChunkLocation location{height, offset / chunk_record_count};
        const OutcomeRecord& record = block.outcomes.records[offset];
        const auto& transfer = std::get<Transfer>(block.executed->block->transactions[offset + 1].operation);
        const bool is_debit = record.sender == range.account_id;
        const bool is_credit = transfer.recipient == range.account_id && record.outcome == Outcome::applied;
        if (location < range.first || (!is_debit && !is_credit)) continue;
        chunks.insert(location);
        if (is_debit && record.outcome == Outcome::applied) sum -= transfer.amount;
        if (is_credit) sum += transfer.amount;
      }
    }
    std::vector expected(chunks.begin(), chunks.end());
    const auto actual =
        std::tuple(index.sum_changes(range), index.list_chunks(range, SIZE_MAX), index.list_chunks(range, 2));
    if (may_discard && index.get_discard_count() != 0) return;
    const std::vector prefix(expected.begin(), expected.begin() + std::min<ptrdiff_t>(std::ssize(expected), 2));
    EXPECT_EQ(actual, std::tuple(sum, expected, prefix));
  }

  void try_consume(AccountId sender, Nonce first, Nonce last, Height height, std::vector<OutcomeRecord>& records) {
    if (heights_.lower_bound({sender, first}) != heights_.upper_bound({sender, last})) return;
    for (Nonce nonce = first; nonce <= last; ++nonce) heights_[{sender, nonce}] = height;
    const Outcome outcome = random_.draw_chance(20) ? Outcome::insufficient_funds : Outcome::applied;
    records.push_back({.sender = sender, .first_nonce = first, .last_nonce = last, .outcome = outcome});
  }

  SeededRandom random_{1};
  std::vector<CommittedBlock> blocks_;
  std::map<std::pair<AccountId, Nonce>, Height> heights_;
  Nonce nonce_limit_ = 0;
};

struct MemoryBackend {
  OutcomeIndex& get_index() { return index; }
  void restart() { index.discard_unflushed(); }

  MemoryOutcomeIndex index;
};

struct RocksBackend {
  RocksBackend() { restart(); }

  OutcomeIndex& get_index() const { return *index; }
  void restart() {
    index.reset();
    index = open_outcome_index(directory.get_path(), make_test_hash(1), small_batches).value();
  }

  TemporaryDirectory directory;
  std::unique_ptr<OutcomeIndex> index;
};

template <typename Backend>
class OutcomeIndexTest : public testing::Test {
 protected:
  Backend backend;
};
using Backends = testing::Types<MemoryBackend, RocksBackend>;
TYPED_TEST_SUITE(OutcomeIndexTest, Backends);

TYPED_TEST(OutcomeIndexTest, FindsExactlyTheConsumedNonces) {
  // More batches than sorted runs are allowed, so that compactions take place.
  const History history(150);
  for (const Height height : {0, 1, 2, 20, 150}) {
    history.add_blocks(this->backend.get_index(), height);
    history.expect_indexed(this->backend.get_index(), height);
  }
}

TYPED_TEST(OutcomeIndexTest, HandlesTheHighestNonces) {
  OutcomeIndex& index = this->backend.get_index();
  index.add_block(make_block(1, {{.sender = 7, .first_nonce = 5, .last_nonce = nonce_max},
                                 {.sender = 8, .first_nonce = 0, .last_nonce = 0},
                                 {.sender = UINT32_MAX, .first_nonce = nonce_max, .last_nonce = nonce_max}}));
  for (const bool is_flushed : {false, true}) {
    if (is_flushed) index.flush();
    EXPECT_EQ(find_height(index, 7, 4), std::nullopt);
    EXPECT_EQ(find_height(index, 7, 5), 1);
    EXPECT_EQ(find_height(index, 7, nonce_max), 1);
    EXPECT_EQ(find_height(index, 7, UINT64_MAX), std::nullopt);
    EXPECT_EQ(find_height(index, 6, 5), std::nullopt);
    EXPECT_EQ(find_height(index, UINT32_MAX, nonce_max), 1);
    EXPECT_EQ(find_height(index, UINT32_MAX, UINT64_MAX), std::nullopt);
  }
}

TYPED_TEST(OutcomeIndexTest, RestartKeepsFlushedBlocksAndAnExactPrefixOfTheRest) {
  const History history(40);
  for (const Height flushed_height : {0, 10, 23, 35}) {
    history.add_blocks(this->backend.get_index(), flushed_height);
    this->backend.get_index().flush();
    history.add_blocks(this->backend.get_index(), flushed_height + 5);
    this->backend.restart();
    const Height recovered_height = this->backend.get_index().get_indexed_height();
    EXPECT_GE(recovered_height, flushed_height);
    EXPECT_LT(recovered_height, flushed_height + 5);
    history.expect_indexed(this->backend.get_index(), recovered_height);
  }
}

TYPED_TEST(OutcomeIndexTest, PruningKeepsLaterHeightsAndSkipsAhead) {
  const History history(150);
  OutcomeIndex& index = this->backend.get_index();
  history.add_blocks(index, 5);
  index.prune_through(11);
  EXPECT_EQ(index.get_indexed_height(), 11);
  history.add_blocks(index, 50);
  index.prune_through(40);
  history.add_blocks(index, 150);
  for (Height height = 41; height <= 150; ++height) history.expect_block(index, height);
  history.expect_postings(index, 41, 150);
}

TYPED_TEST(OutcomeIndexTest, LookUpsSeeEveryIndexedBlockDuringWrites) {
  const History history(150);
  OutcomeIndex& index = this->backend.get_index();
  const auto writer = std::async(std::launch::async, [&] { history.add_blocks(index, 150); });
  for (Height height = 0; height < 150;) {
    height = index.get_indexed_height();
    for (Height age = 0; age < std::min<Height>(height, 7); ++age) history.expect_block(index, height - age);
  }
}

class RocksOutcomeIndexTest : public testing::Test {
 protected:
  Result<std::unique_ptr<OutcomeIndex>> open_index(uint64_t chain = 1) const {
    return open_outcome_index(index_directory, make_test_hash(chain), small_batches);
  }

  /// Damages each data file at several offsets in turn. The index must answer exactly, for some prefix of the blocks,
  /// or fail and be empty after the next open.
  template <typename Damage>
  void sweep_damage(Damage damage) const {
    const History history(6);
    const fs::path original = directory.get_path() / "original";
    history.add_blocks(*open_outcome_index(original, make_test_hash(1), small_batches).value(), 6);
    for (const auto& file : fs::directory_iterator(original)) {
      const std::string name = file.path().filename();
      if (name != "CURRENT" && !name.starts_with("MANIFEST") && !name.ends_with(".sst")) continue;
      for (size_t offset = 0; offset < file.file_size(); offset += file.file_size() / 12 + 1) {
        SCOPED_TRACE(fmt::format("{} is damaged at offset {}", name, offset));
        fs::remove_all(index_directory);
        fs::copy(original, index_directory);
        damage(index_directory / name, offset);
        verify_damaged_index(history, 6);
      }
    }
  }

  void verify_damaged_index(const History& history, Height block_count) const {
    const auto index = open_index().value();
    history.expect_correct_until_discarded(*index);
    EXPECT_TRUE(index->get_discard_count() == 0 || index->get_indexed_height() == 0);
    history.expect_indexed(*index, index->get_indexed_height());
    history.add_blocks(*index, block_count);
    history.expect_indexed(*index, block_count);
  }

  TemporaryDirectory directory;
  fs::path index_directory = directory.get_path() / "index";
};

TEST_F(RocksOutcomeIndexTest, RefusesAnotherChainAndASecondInstance) {
  const History history(3);
  auto index = open_index().value();
  history.add_blocks(*index, 3);
  EXPECT_EQ(get_error_code(open_index()), "index_open_failed");
  index.reset();
  EXPECT_EQ(get_error_code(open_index(2)), "chain_mismatch");
  history.expect_indexed(*open_index().value(), 3);
}

TEST_F(RocksOutcomeIndexTest, BusyAccountSpansSeveralRowsOfOneBatch) {
  const History history(150);
  const auto index = open_outcome_index(index_directory, make_test_hash(1)).value();
  history.add_blocks(*index, 150);
  index->flush();
  history.expect_postings(*index, 1, 150);
}

TEST_F(RocksOutcomeIndexTest, CompactionRemovesOnlyThePrunedRows) {
  constexpr Height pruned_height = 9;
  const History history(150);
  auto index = open_index().value();
  history.add_blocks(*index, pruned_height + 3);
  index->flush();
  index->prune_through(pruned_height);
  history.add_blocks(*index, 150);
  index->flush();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (index->find_outline(pruned_height) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }

  index.reset();
  index = open_index().value();
  for (Height height = 1; height <= pruned_height; ++height) EXPECT_FALSE(index->find_outline(height)) << height;
  for (const AccountId sender : senders) {
    for (Nonce nonce = 0; nonce < 200; ++nonce)
      EXPECT_GT(find_height(*index, sender, nonce).value_or(150), pruned_height);
  }
  for (Height height = pruned_height + 1; height <= 150; ++height) history.expect_block(*index, height);
  history.expect_postings(*index, pruned_height + 1, 150);
}

TEST_F(RocksOutcomeIndexTest, FailedIngestionIsNeverSkipped) {
  const History history(8);
  auto index = open_index().value();
  fs::create_directories(index_directory / "staged.table/obstacle");
  history.add_blocks(*index, 1);
  EXPECT_THROW(index->flush(), IoError);
  fs::remove_all(index_directory / "staged.table");
  history.add_blocks(*index, 2);
  EXPECT_THROW(index->flush(), IoError);
  index.reset();
  history.expect_indexed(*open_index().value(), 0);
}

TEST_F(RocksOutcomeIndexTest, BitFlipNeverYieldsWrongAnswers) {
  sweep_damage([](const fs::path& path, size_t offset) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
    file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ 4));
  });
}

TEST_F(RocksOutcomeIndexTest, ConcurrentLookUpsDiscardACorruptIndexOnce) {
  const History history(6);
  history.add_blocks(*open_index().value(), 6);
  auto index = open_index().value();
  for (const auto& file : fs::directory_iterator(index_directory)) {
    if (file.path().extension() == ".sst") fs::resize_file(file, 0);
  }
  std::vector<std::future<void>> readers(4);
  for (auto& reader : readers) {
    reader = std::async(std::launch::async, [&] { history.expect_correct_until_discarded(*index); });
  }
  for (auto& reader : readers) reader.get();
  EXPECT_EQ(index->get_discard_count(), 1);
  history.expect_indexed(*index, 0);

  history.add_blocks(*index, 6);
  index.reset();
  history.expect_indexed(*open_index().value(), 6);
}

TEST_F(RocksOutcomeIndexTest, TruncatedOrMissingFileNeverYieldsWrongAnswers) {
  sweep_damage([](const fs::path& path, size_t offset) {
    if (offset == 0) {
      fs::remove(path);
    } else {
      fs::resize_file(path, offset);
    }
  });
}

// GoogleTest runs suites with this suffix first, so the process forks before RocksDB has started threads in it.
using RocksOutcomeIndexDeathTest = RocksOutcomeIndexTest;

TEST_F(RocksOutcomeIndexDeathTest, KilledProcessLeavesAnExactPrefix) {
  const History history(120);
  std::map<Height, fs::path> directories_by_flushed_height;
  for (Height flushed_height = 5; flushed_height < 110; flushed_height += 13) {
    const auto write_and_kill = [&] {
      const auto index = open_index().value();
      history.add_blocks(*index, flushed_height);
      index->flush();
      history.add_blocks(*index, flushed_height + 9);
      // Varies the step of the background ingestion that the signal interrupts.
      std::this_thread::sleep_for(std::chrono::microseconds(flushed_height * 30));
      std::raise(SIGKILL);
    };
    EXPECT_EXIT(write_and_kill(), testing::KilledBySignal(SIGKILL), "");
    directories_by_flushed_height[flushed_height] = directory.get_path() / std::to_string(flushed_height);
    fs::copy(index_directory, directories_by_flushed_height[flushed_height]);
  }
  for (const auto& [flushed_height, copied_directory] : directories_by_flushed_height) {
    index_directory = copied_directory;
    const auto index = open_index().value();
    EXPECT_GE(index->get_indexed_height(), flushed_height);
    history.expect_indexed(*index, index->get_indexed_height());
  }
}

TEST(OutcomeIndexPageTest, FindsShuffledNoncesInPagesAndRuns) {
  // The ranges have one to three nonces, so some cross a page boundary. Every tenth one stays unused.
  constexpr Nonce first_nonce = nonce_max - 6000;
  SeededRandom random(1);
  std::vector<std::vector<OutcomeRecord>> blocks(40);
  std::map<Nonce, ChunkLocation> expected;
  for (Nonce first = first_nonce, last = 0; first <= nonce_max; first = last + 1) {
    last = first + std::min<Nonce>(random.draw_index(3), nonce_max - first);
    if (random.draw_index(10) == 0) continue;
    const size_t block_index = random.draw_index(1 + random.draw_index(blocks.size()));
    const ChunkLocation location{block_index + 1,
                                 static_cast<uint32_t>(blocks[block_index].size() / chunk_record_count)};
    for (Nonce nonce = first; nonce <= last; ++nonce) expected[nonce] = location;
    blocks[block_index].push_back({.sender = 7, .first_nonce = first, .last_nonce = last});
  }
  const TemporaryDirectory directory;
  const auto index = open_outcome_index(directory.get_path(), make_test_hash(1), {.batch_block_count_max = 3}).value();
  for (const auto& records : blocks) index->add_block(make_block(index->get_indexed_height() + 1, records));
  index->flush();

  for (Nonce nonce = first_nonce - 1; nonce <= nonce_max; ++nonce) {
    ASSERT_EQ(index->find_chunk(7, nonce), expected.contains(nonce) ? std::optional(expected[nonce]) : std::nullopt)
        << "nonce " << nonce;
    ASSERT_FALSE(index->find_chunk(6, nonce)) << "nonce " << nonce;
  }
}

}  // namespace
}  // namespace proofledger
