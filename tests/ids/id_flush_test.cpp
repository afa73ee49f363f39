#include <gmock/gmock.h>

#include <thread>

#include "ids/modelled_id_store.hpp"
#include "net/host.hpp"
#include "simulator/simulated_file_system.hpp"
#include "support/bad_sector_file.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

constexpr const char* directory_name = "pages";

void write_all_buckets(IdFlush& flush) {
  while (!flush.write_buckets(10'000).empty()) continue;
}

class IdFlushTest : public testing::Test {
 protected:
  /// Also removes the files that the flush does not list, as pruning does later.
  void flush_store(const IdFlushLimits& limits = {}) {
    IdFlush flush = ids.start_flush(limits);
    const std::vector<uint64_t> listed_files = flush.list_files();
    const uint64_t initial_size = disk.get_used_size();
    write_all_buckets(flush);
    EXPECT_LE(disk.get_used_size() - initial_size, flush.get_plan().get_page_size_max());
    flush.adopt_pages();
    for (const uint64_t number : list_id_page_files(disk, directory_name)) {
      if (std::ranges::count(listed_files, number) == 0)
        disk.remove_file(get_id_page_file_path(directory_name, number));
    }
  }

  uint64_t measure_buffer_size() const {
    const IdTries tries = ids.store->pin_tries();
    uint64_t size = 0;
    for (IdBucketCursor cursor; const IdBucketPtr bucket = cursor.advance(tries);) {
      size += bucket->get_storage().buffer.size() * sizeof(IdEntry);
    }
    return size;
  }

  uint64_t measure_entry_size() { return ids.start_flush().get_plan().get_entry_count() * sizeof(IdEntry); }
  size_t count_files() const { return list_id_page_files(disk, directory_name).size(); }
  void expect_all_ids() const { expect_modelled_ids(ids.store->pin_tries(), ids.models); }

  /// Returns how many slots of account 0 throw. Each other one must have its states.
  size_t count_failing_slots() const {
    const IdOverlayView view(ids.store);
    const IdModel& model = ids.models.at(0);
    return static_cast<size_t>(std::ranges::count_if(model.list_slots(), [&](const IdSlot& slot) {
      try {
        for (uint32_t index = 0; index < 64; ++index)
          EXPECT_EQ(view.get_state(0, slot, index), model.get_state(slot, index));
        return false;
      } catch (const IdPageError&) {
        return true;
      }
    }));
  }

  SimulatedFileSystem disk;
  std::set<uint64_t> bad_offsets;
  DecoratedFileSystem file_system{disk, [this](std::unique_ptr<File> file, const auto& /*path*/) {
                                    return std::make_unique<BadSectorFile>(std::move(file), bad_offsets);
                                  }};
  ModelledIdStore ids{file_system, directory_name};
};

TEST_F(IdFlushTest, BuffersStayWithinTheirLimit) {
  for (const uint64_t limit : {0, 2000, 5000, 20'000, 0}) {
    for (int round = 0; round < 6; ++round) {
      ids.finalize_block(400);
      flush_store({.buffer_size_max = limit});
      ASSERT_LE(measure_buffer_size(), limit);
    }
    EXPECT_GE(measure_buffer_size(), limit / 2);
    expect_all_ids();
  }
}

TEST_F(IdFlushTest, FewIdsNeedNoFile) {
  ids.finalize_block(10);
  flush_store({.buffer_size_max = 1000});
  EXPECT_FALSE(ids.store->has_pages());
  EXPECT_EQ(disk.get_operation_count(), 0);
}

TEST_F(IdFlushTest, InlineEntriesGetNoPageAndLeaveTheLimitToLargerBuckets) {
  ids.finalize_block(inline_entry_count_max);
  EXPECT_FALSE(ids.start_flush({.keeps_inline_entries = true}).get_plan().exceeds_buffer_limit());
  flush_store({.keeps_inline_entries = true});
  EXPECT_FALSE(ids.store->has_pages());
  ids.finalize_block(500);
  flush_store({.keeps_inline_entries = true});
  for (IdBucketCursor cursor; const IdBucketPtr bucket = cursor.advance(ids.store->pin_tries());) {
    EXPECT_EQ(bucket->get_page().file == nullptr, bucket->bucket_entry_count <= inline_entry_count_max);
  }
}

TEST_F(IdFlushTest, UnchangedPagesAreNotWrittenAgain) {
  ids.finalize_block(5000);
  flush_store();
  const uint64_t size = disk.get_used_size();
  ids.finalize_block(1);
  flush_store();
  EXPECT_EQ(count_files(), 2);
  EXPECT_LE(disk.get_used_size() - size, 2 * compute_id_page_size(id_bucket_entry_count_max));
}

TEST_F(IdFlushTest, BlocksThatChangeWrittenBucketsKeepTheirStates) {
  for (int round = 0; round < 20; ++round) {
    ids.finalize_block(100);
    ids.commit_block(100);
    IdFlush flush = ids.start_flush({.buffer_size_max = 1000});
    ids.finalize_block(100);
    write_all_buckets(flush);
    ids.finalize_block(100);
    ids.commit_block(100);
    flush.adopt_pages();
    ids.view->finalize(ids.height);
    expect_all_ids();
  }
}

// Small blocks fill the deltas and keep most segments, and large ones split buckets into many.
TEST_F(IdFlushTest, BucketsMatchTheirEntriesAfterBlocksOfAnySize) {
  for (int round = 0; round < 300; ++round) {
    ids.commit_block(round % 60 == 30 ? 1000 : 1 + (ids.random() % 8));
    if (ids.random() % 20 == 0) flush_store({.buffer_size_max = ids.random() % 40'000});
    ids.view->finalize(ids.height - (round % 2));
    const IdTries tries = ids.store->pin_tries();
    for (IdBucketCursor cursor; const IdBucketPtr bucket = cursor.advance(tries);)
      ASSERT_EQ(bucket->get_node(), describe_bucket(bucket->read_uncached_entries()).value());
  }
  ids.view->finalize(ids.height);
  expect_all_ids();
}

TEST_F(IdFlushTest, BatchedReadsMatchSingleOnesInPagesBasesAndDeltas) {
  for (int round = 0; round < 40; ++round) {
    ids.finalize_block(round % 10 == 0 ? 1000 : 1 + (ids.random() % 50));
    if (round % 7 == 3) flush_store({.buffer_size_max = ids.random() % 40'000});
    std::vector<AccountSlot> slots;
    for (auto& [account_id, model] : ids.models) {
      for (const IdSlot& slot : model.list_slots()) {
        slots.push_back({account_id, slot});
        slots.push_back({account_id + static_cast<AccountId>(ids.random() % 2), model.draw_change(ids.random).slot});
      }
    }
    if (round % 2 == 0) std::ranges::shuffle(slots, ids.random);
    const uint64_t read_count = ids.directory->get_read_count();
    ids.store->prefetch_states(slots);
    ASSERT_EQ(ids.directory->get_read_count(), read_count);
    const std::vector<AttemptStates> states = ids.store->read_states(slots);
    for (size_t index = 0; index < slots.size(); ++index)
      ASSERT_EQ(states.at(index), read_id_states(ids.store->get_root(slots[index].account_id), slots[index].slot));
  }
}

// The cache of this store holds nothing, so each look-up is a read.
TEST_F(IdFlushTest, BatchedReadLooksUpAPageOnceForConsecutiveSlots) {
  ids.finalize_block(2000);
  flush_store();
  const std::vector slots(IdTries::prefetch_count_max, AccountSlot{0, ids.models.at(0).list_slots().front()});
  const uint64_t read_count = ids.directory->get_read_count();
  ids.store->read_states(slots);
  EXPECT_EQ(ids.directory->get_read_count(), read_count + 1);
}

TEST_F(IdFlushTest, LaterBlocksDoNotKeepWrittenStatesInMemory) {
  ids.finalize_block(5000);
  IdFlush flush = ids.start_flush();
  write_all_buckets(flush);
  ids.finalize_block(500);
  flush.adopt_pages();
  EXPECT_LE(measure_buffer_size(), 500 * sizeof(IdEntry));
}

TEST_F(IdFlushTest, CompactionBoundsSizeAndCountOfFiles) {
  ids.finalize_block(10'000);
  for (int round = 0; round < 300; ++round) {
    ids.finalize_block(3);
    flush_store({.compaction_size_min = 100'000});
    ASSERT_LE(count_files(), 25);
    ASSERT_LE(disk.get_used_size(), measure_entry_size() * 5 / 2);
  }
  expect_all_ids();
}

TEST_F(IdFlushTest, PagesOfRemovedFileAreWrittenAgain) {
  ids.finalize_block(2000);
  flush_store();
  disk.remove_file(get_id_page_file_path(directory_name, list_id_page_files(disk, directory_name).at(0)));
  flush_store({.compaction_size_min = 0});
  EXPECT_GE(disk.get_used_size(), measure_entry_size());
  expect_all_ids();
}

TEST_F(IdFlushTest, FailedFlushChangesNothing) {
  ids.finalize_block(2000);
  const uint64_t buffer_size = measure_buffer_size();
  disk.set_capacity(10'000);
  EXPECT_THROW(flush_ids_to_scratch_file(ids.store, 0, 1), IoError);
  EXPECT_EQ(measure_buffer_size(), buffer_size);
  EXPECT_EQ(count_files(), 0);
  EXPECT_FALSE(ids.store->has_failed());
  disk.set_capacity(std::nullopt);
  flush_ids_to_scratch_file(ids.store, 0, 2);
  EXPECT_EQ(measure_buffer_size(), 0);
  EXPECT_EQ(count_files(), 0);
  expect_all_ids();
}

TEST_F(IdFlushTest, CorruptPageIsNeverUnused) {
  ids.finalize_block(300);
  flush_store();
  const auto path = get_id_page_file_path(directory_name, list_id_page_files(disk, directory_name).at(0));
  // The pages of account 0 are first.
  const uint64_t size = ids.models.at(0).list_slots().size() * sizeof(IdEntry);
  for (uint64_t bit_index = 0; bit_index < 8 * size; bit_index += 1009) {
    disk.flip_bit(path, bit_index);
    ASSERT_GT(count_failing_slots(), 0);
    disk.flip_bit(path, bit_index);
  }
  EXPECT_EQ(count_failing_slots(), 0);
  EXPECT_THAT(ids.directory->get_failure_message(), testing::HasSubstr("is corrupt"));
}

TEST_F(IdFlushTest, ReadSetNeedsNoPageAndMissesNoLaterChange) {
  ids.finalize_block(300);
  flush_store();
  const IdSlot old_slot = ids.models.at(0).list_slots().front();
  const IdSlot new_slot{{1, 2, 3}};
  IdOverlayView executor(ids.store);
  const auto read_set = std::make_shared<IdReadSet>(ids.store, 2);
  read_set->read_part(1, std::array{AccountSlot{0, old_slot}});
  read_set->read_part(0, std::array{AccountSlot{0, new_slot}});
  for (IdView* view : std::array<IdView*, 2>{&*ids.view, &executor}) {
    view->set_state(ids.height + 1, 0, new_slot, 5, AttemptState::applied);
    view->finalize(ids.height + 1);
  }
  executor.set_read_set(read_set);
  const uint64_t read_count = ids.directory->get_read_count();
  EXPECT_EQ(executor.get_state(0, new_slot, 5), AttemptState::applied);
  EXPECT_EQ(executor.get_state(0, new_slot, 6), AttemptState::unused);
  for (uint32_t index = 0; index < 64; ++index) {
    EXPECT_EQ(executor.get_state(0, old_slot, index), ids.models.at(0).get_state(old_slot, index));
  }
  EXPECT_EQ(ids.directory->get_read_count(), read_count);
}

TEST_F(IdFlushTest, BufferIsFullOnlyAfterAnAbandonedFlushAboveItsLimit) {
  ids.finalize_block(300);
  std::ignore = ids.start_flush({.buffer_size_max = measure_buffer_size()});
  EXPECT_FALSE(ids.store->is_buffer_full());
  std::ignore = ids.start_flush({.buffer_size_max = measure_buffer_size() - 1});
  EXPECT_TRUE(ids.store->is_buffer_full());
  flush_store();
  EXPECT_FALSE(ids.store->is_buffer_full());
}

TEST_F(IdFlushTest, PageOfAnotherFileIsCorrupt) {
  const IdEntries entries{{{{1}}, {{1, 0}}}};
  IdPageWriter writer(disk, directory_name, 2);
  writer.append_page(entries);
  writer.commit();
  EXPECT_EQ(IdPageFile(ids.directory, 2).read_page(0, 1), entries);
  disk.rename_file(get_id_page_file_path(directory_name, 2), get_id_page_file_path(directory_name, 3));
  EXPECT_THROW(IdPageFile(ids.directory, 3).read_page(0, 1), CorruptIdPageError);
}

TEST_F(IdFlushTest, UnreadablePageFailsReadsAndFlushes) {
  ids.finalize_block(2000);
  flush_store();
  ids.finalize_block(2000);
  bad_offsets = {8192};
  EXPECT_GT(count_failing_slots(), 0);
  EXPECT_THROW(flush_store(), IdPageError);
  bad_offsets.clear();
  expect_all_ids();
}

TEST_F(IdFlushTest, PrefetchRecordsAFailedRead) {
  ids.finalize_block(2000);
  flush_store();
  std::vector<AccountSlot> slots;
  for (const IdSlot& slot : ids.models.at(0).list_slots()) slots.push_back({0, slot});
  ids.store->prefetch_pages(slots);
  EXPECT_FALSE(ids.store->has_failed());
  bad_offsets = {8192};
  ids.store->prefetch_pages(slots);
  EXPECT_TRUE(ids.store->has_failed());
}

TEST_F(IdFlushTest, ScrubbingReadsEveryPage) {
  ids.finalize_block(2000);
  flush_store();
  const auto scrub_store = [&] {
    for (IdBucketCursor cursor; ids.store->scrub_pages(cursor, 3);) continue;
  };
  scrub_store();
  for (uint64_t offset = 0; offset < disk.get_used_size(); offset += 4096) {
    bad_offsets = {offset};
    EXPECT_THROW(scrub_store(), IdPageError);
  }
}

TEST(IdPageCacheTest, EvictsTheLeastRecentlyUsedPage) {
  IdPageCache cache(10'000);
  const auto page = std::make_shared<const IdEntries>(100);
  cache.insert_page({1, 0}, page);
  cache.insert_page({1, 1}, page);
  EXPECT_EQ(cache.find_page({1, 0}), page);
  cache.insert_page({2, 0}, page);
  EXPECT_EQ(cache.find_page({1, 1}), nullptr);
  EXPECT_EQ(cache.find_page({1, 0}), page);
}

TEST(IdStoreThreadsTest, ReadsAndFlushesRunBesideTheCommitter) {
  const TemporaryDirectory directory;
  ModelledIdStore ids(get_native_file_system(), directory.get_path());
  ids.finalize_block(1000);
  const IdModels initial_models = ids.models;
  std::jthread flusher([&](const std::stop_token& token) {
    for (uint64_t number = 1; !token.stop_requested(); ++number) flush_ids_to_scratch_file(ids.store, 1000, number);
  });
  std::jthread reader([&](const std::stop_token& token) {
    const IdOverlayView view(ids.store);
    const IdModel& model = initial_models.at(0);
    while (!token.stop_requested()) {
      for (const IdSlot& slot : model.list_slots()) {
        for (uint32_t index = 0; index < 64; ++index) {
          const AttemptState state = model.get_state(slot, index);
          ASSERT_TRUE(state == AttemptState::unused || view.get_state(0, slot, index) == state);
        }
      }
    }
  });
  for (int round = 0; round < 300; ++round) ids.finalize_block(30);
  expect_modelled_ids(ids.store->pin_tries(), ids.models);
}

}  // namespace
}  // namespace proofledger
