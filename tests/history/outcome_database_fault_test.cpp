// The outcome database under failed reads and writes, and with damaged tables: it answers exactly, or fails.

#include <gtest/gtest.h>
#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <fstream>
#include <thread>

#include "history/outcome_database.hpp"
#include "history/outcome_keys.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;

/// A write includes the sync of a file. A directory access is an open, a link, a rename or the sync of a directory.
enum class Access : uint8_t { read, write, directory };

/// Fails the accesses of one kind for which `should_fail` returns true.
class FailingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  /// The offset is 0 unless the access is a random read.
  using Predicate = std::function<bool(uint64_t offset)>;

  FailingFileSystem(Access access, Predicate should_fail)
      : FileSystemWrapper(Default()), access_(access), should_fail_(std::move(should_fail)) {}

  const char* Name() const override { return "FailingFileSystem"; }

  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file, IODebugContext* context) override {
    return wrap_file<SequentialFile>(Access::read, target()->NewSequentialFile(path, options, file, context), *file);
  }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file, IODebugContext* context) override {
    return wrap_file<RandomAccessFile>(Access::read, target()->NewRandomAccessFile(path, options, file, context),
                                       *file);
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* context) override {
    IOStatus status =
        wrap_file<WritableFile>(Access::write, target()->NewWritableFile(path, options, file, context), *file);
    if (auto* wrapper = dynamic_cast<WritableFile*>(file->get());
        wrapper != nullptr && path.find("/MANIFEST-") != std::string::npos) {
      wrapper->on_sync_failure = [this] { has_failed_manifest_sync_ = true; };
    }
    return status;
  }

  IOStatus NewDirectory(const std::string& path, const IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* directory, IODebugContext* context) override {
    return wrap_file<Directory>(Access::directory, target()->NewDirectory(path, options, directory, context),
                                *directory);
  }

  IOStatus LinkFile(const std::string& source, const std::string& destination, const IOOptions& options,
                    IODebugContext* context) override {
    return should_fail_directory_access() ? make_failure() : target()->LinkFile(source, destination, options, context);
  }

  IOStatus RenameFile(const std::string& source, const std::string& destination, const IOOptions& options,
                      IODebugContext* context) override {
    return should_fail_directory_access() ? make_failure()
                                          : target()->RenameFile(source, destination, options, context);
  }

  bool has_failed_manifest_sync() const { return has_failed_manifest_sync_; }

 private:
  bool should_fail_directory_access() const { return access_ == Access::directory && should_fail_(0); }
  static IOStatus make_failure() { return IOStatus::IOError("injected failure"); }

  struct SequentialFile final : rocksdb::FSSequentialFileOwnerWrapper {
    using FSSequentialFileOwnerWrapper::FSSequentialFileOwnerWrapper;
    IOStatus Read(size_t size, const IOOptions& options, Slice* result, char* buffer,
                  IODebugContext* context) override {
      return should_fail(0) ? make_failure() : target()->Read(size, options, result, buffer, context);
    }
    Predicate should_fail;
  };

  struct RandomAccessFile final : rocksdb::FSRandomAccessFileOwnerWrapper {
    using FSRandomAccessFileOwnerWrapper::FSRandomAccessFileOwnerWrapper;
    IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, Slice* result, char* buffer,
                  IODebugContext* context) const override {
      return should_fail(offset) ? make_failure() : target()->Read(offset, size, options, result, buffer, context);
    }
    Predicate should_fail;
  };

  struct WritableFile final : rocksdb::FSWritableFileOwnerWrapper {
    using FSWritableFileOwnerWrapper::Append;
    using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;
    IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* context) override {
      return should_fail(0) ? make_failure() : target()->Append(data, options, context);
    }
    // No test here loses power, so a sync need not reach the disk.
    IOStatus Sync(const IOOptions&, IODebugContext*) override {
      if (!should_fail(0)) return IOStatus::OK();
      if (on_sync_failure) on_sync_failure();
      return make_failure();
    }
    IOStatus Fsync(const IOOptions& options, IODebugContext* context) override { return Sync(options, context); }
    Predicate should_fail;
    std::function<void()> on_sync_failure;
  };

  struct Directory final : rocksdb::FSDirectoryWrapper {
    using FSDirectoryWrapper::FSDirectoryWrapper;
    IOStatus Fsync(const IOOptions&, IODebugContext*) override {
      return should_fail(0) ? make_failure() : IOStatus::OK();
    }
    IOStatus FsyncWithDirOptions(const IOOptions& options, IODebugContext* context,
                                 const rocksdb::DirFsyncOptions&) override {
      return Fsync(options, context);
    }
    Predicate should_fail;
  };

  template <typename Wrapper, typename Base>
  IOStatus wrap_file(Access access, IOStatus status, std::unique_ptr<Base>& file) const {
    if (status.ok() && should_fail_directory_access()) {
      file.reset();
      return make_failure();
    }
    if (!status.ok() || access != access_) return status;
    auto wrapper = std::make_unique<Wrapper>(std::move(file));
    wrapper->should_fail = should_fail_;
    file = std::move(wrapper);
    return status;
  }

  Access access_;
  Predicate should_fail_;
  std::atomic<bool> has_failed_manifest_sync_ = false;
};

constexpr AccountId account_count = 3;

/// Every account has a posting in every block, and consumes the nonce that equals the height.
std::vector<BlockSummaryPtr> make_blocks(Height first_height, Height last_height) {
  std::vector<BlockSummaryPtr> blocks;
  for (Height height = first_height; height <= last_height; ++height) {
    BlockSummary block{.height = height, .outline = {.reserved = height}};
    for (AccountId id = 0; id < account_count; ++id) {
      block.runs.push_back({.sender = id, .first_nonce = height, .last_nonce = height, .height = height});
      block.postings.push_back({.account_id = id, .change = (height * height) + id});
    }
    blocks.push_back(std::make_shared<BlockSummary>(std::move(block)));
  }
  return blocks;
}

class OutcomeDatabaseFaultTest : public testing::Test {
 protected:
  std::unique_ptr<OutcomeDatabase> open_database() const {
    const auto unsynced = std::make_shared<FailingFileSystem>(Access::write, [](uint64_t) { return false; });
    return OutcomeDatabase::open(path, Hash(), unsynced).value();
  }

  /// Bypasses the checks of OutcomeDatabase. A compaction writes a table for every few rows.
  std::unique_ptr<rocksdb::DB> open_unchecked(rocksdb::Env* environment = rocksdb::Env::Default()) const {
    rocksdb::BlockBasedTableOptions table;
    table.block_size = 64;
    rocksdb::Options options;
    options.env = environment;
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    options.compaction_style = rocksdb::kCompactionStyleUniversal;
    options.disable_auto_compactions = true;
    options.num_levels = 40;
    options.target_file_size_base = 1;
    rocksdb::DB* database = nullptr;
    EXPECT_EQ(rocksdb::DB::Open(options, path, &database).ToString(), "OK");
    return std::unique_ptr<rocksdb::DB>(database);
  }

  /// Stores three generations of blocks as one sorted run, and returns the names of its tables by ascending key.
  std::vector<std::string> write_sorted_run() const {
    for (Height base_height = 0; base_height < run_height; base_height += 8) {
      const auto database = open_database();
      database->ingest_blocks(make_blocks(base_height + 1, base_height + 4));
      for (Height height = base_height + 5; height <= base_height + 8; ++height)
        database->ingest_blocks(make_blocks(height, height));
    }
    const auto database = open_unchecked();
    EXPECT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
    rocksdb::ColumnFamilyMetaData metadata;
    database->GetColumnFamilyMetaData(&metadata);
    std::vector<std::string> names;
    for (const auto& table : metadata.levels.back().files) names.push_back(table.relative_filename);
    EXPECT_GT(names.size(), 10);
    return names;
  }

  /// With the table of the creation, the next one is the 20th, which starts a compaction.
  void write_tables_until_compaction_threshold() const {
    for (Height height = 1; height <= 18; ++height) open_database()->ingest_blocks(make_blocks(height, height));
    EXPECT_EQ(open_database()->count_uncompacted_tables(), 19);
  }

  /// Waits until the 20 tables are compacted or an access has failed, and returns true in the first case.
  bool wait_for_compaction(const OutcomeDatabase& database) const {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(5);
    while ((database.count_uncompacted_tables() >= 20 && remaining_count >= 0) || database.is_compacting()) {
      if (std::chrono::steady_clock::now() > deadline) throw std::logic_error("the compaction took over 5 minutes");
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return database.count_uncompacted_tables() < 20;
  }

  void corrupt_first_block(const std::string& table_name) const {
    std::fstream file(path / table_name, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.get();
    file.seekp(0).put(static_cast<char>(byte ^ 4));
  }

  /// Expects that each look-up is exact or reports corruption, and returns the number of the latter.
  static size_t count_failed_lookups(const OutcomeDatabase& database, Height last_height) {
    const auto blocks = make_blocks(1, last_height);
    size_t failure_count = 0;
    const auto run_lookup = [&](const auto& lookup) {
      try {
        lookup();
      } catch (const IndexCorruptionError&) {
        ++failure_count;
      }
    };
    for (Height height = 1; height <= last_height; ++height) {
      run_lookup([&] { EXPECT_EQ(database.read_outline(height).value_or(BlockOutline()).reserved, height); });
      for (AccountId id = 0; id < account_count; ++id) {
        run_lookup([&] { EXPECT_EQ(database.find_chunk(id, height), find_chunk(blocks, id, height)); });
        for (const PostingRange& range :
             {PostingRange{id, {1, 0}, height}, PostingRange{id, {height, 0}, last_height}}) {
          std::vector<ChunkLocation> chunks;
          collect_chunks(blocks, range, SIZE_MAX, chunks);
          run_lookup([&] { EXPECT_EQ(database.list_chunks(range, SIZE_MAX), chunks); });
          run_lookup([&] { EXPECT_EQ(database.sum_changes(range), sum_changes(blocks, range)); });
        }
      }
    }
    return failure_count;
  }

  /// Runs `scenario` on a copy of the current database once for each `access` that it makes, with `burst_length`
  /// accesses failing from that one on. It raises `durable_height` after each ingestion.
  void fail_each_access(Access access, int64_t burst_length, const std::function<void(OutcomeDatabase&)>& scenario) {
    fs::copy(path, original_path);
    const Height initial_height = open_database()->get_recovered_height();
    for (int64_t failing_index = 0;; ++failing_index) {
      SCOPED_TRACE(fmt::format("access {} fails", failing_index));
      restore_original();
      remaining_count = failing_index;
      const auto file_system = std::make_shared<FailingFileSystem>(access, [&](uint64_t) {
        const int64_t count = remaining_count--;
        return count <= 0 && count > -burst_length;
      });
      durable_height = initial_height;
      requested_pruned_height = durable_pruned_height = 0;
      try {
        const auto database = OutcomeDatabase::open(path, Hash(), file_system);
        if (!database) throw IoError(database.error().message);
        if (access != Access::read && !file_system->has_failed_manifest_sync()) {
          ASSERT_EQ((*database)->get_recovered_height(), initial_height);
        }
        scenario(**database);
      } catch (const IoError& error) {
        ASSERT_LT(remaining_count, 0) << error.what();
      }
      const auto database = open_database();
      const Height height = database->get_recovered_height();
      // A failed read discards the index. So does a failed sync of the manifest, after which RocksDB deletes a listed
      // table.
      const bool may_discard =
          remaining_count < 0 && (access == Access::read || file_system->has_failed_manifest_sync());
      ASSERT_TRUE(height >= durable_height || (height == 0 && may_discard)) << height;
      ASSERT_NO_THROW(database->check_pruned_height(std::min(height, requested_pruned_height)));
      database->ingest_blocks(make_blocks(height + 1, height + 3));
      ASSERT_EQ(count_failed_lookups(*database, height + 3), 0);
      if (height != 0 && durable_pruned_height != 0) {
        ASSERT_THROW(database->check_pruned_height(durable_pruned_height - 1), IndexCorruptionError);
      }
      if (remaining_count < 0) continue;
      EXPECT_GT(failing_index, 10);
      return;
    }
  }

  void restore_original() const {
    fs::remove_all(path);
    fs::copy(original_path, path);
  }

  static constexpr Height run_height = 24;
  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "index";
  fs::path original_path = directory.get_path() / "original";
  Height durable_height = 0;
  Height requested_pruned_height = 0;
  Height durable_pruned_height = 0;
  /// The accesses before the failing one. Negative after it.
  std::atomic<int64_t> remaining_count = 0;
};

struct FailurePattern {
  const char* name;
  Access access;
  int64_t burst_length;
};

std::ostream& operator<<(std::ostream& stream, const FailurePattern& pattern) {
  return stream << pattern.name;
}

class FailedAccessTest : public OutcomeDatabaseFaultTest, public testing::WithParamInterface<FailurePattern> {};
INSTANTIATE_TEST_SUITE_P(OutcomeDatabase, FailedAccessTest,
                         testing::Values(FailurePattern{"read", Access::read, 1},
                                         FailurePattern{"read_burst", Access::read, 4},
                                         FailurePattern{"write", Access::write, 1},
                                         FailurePattern{"write_burst", Access::write, 4},
                                         FailurePattern{"directory", Access::directory, 1},
                                         FailurePattern{"directory_burst", Access::directory, 4}),
                         testing::PrintToStringParamName());

TEST_P(FailedAccessTest, CreationIngestionAndLookUpsAreExactOrFail) {
  fs::create_directory(path);
  fail_each_access(GetParam().access, GetParam().burst_length, [&](OutcomeDatabase& database) {
    for (const Height height : {2, 6, 7}) {
      database.ingest_blocks(make_blocks(durable_height + 1, height));
      durable_height = height;
    }
    EXPECT_LE(count_failed_lookups(database, durable_height), static_cast<size_t>(GetParam().burst_length));
    requested_pruned_height = 1;
    database.prune_through(1);
    durable_pruned_height = 1;
  });
}

TEST_P(FailedAccessTest, CompactionLosesNoRow) {
  write_tables_until_compaction_threshold();
  bool is_compacted = false;
  fail_each_access(GetParam().access, GetParam().burst_length, [&](OutcomeDatabase& database) {
    database.ingest_blocks(make_blocks(database.get_recovered_height() + 1, 19));
    durable_height = 19;
    is_compacted = wait_for_compaction(database);
  });
  EXPECT_TRUE(is_compacted);
}

TEST_F(OutcomeDatabaseFaultTest, CompactionThatEndsDuringALookUpLosesNoRow) {
  write_tables_until_compaction_threshold();
  const auto test_thread_id = std::this_thread::get_id();
  bool is_ingesting = false;
  // Delays the read-back of the ingestion, whose reference keeps the files of the compacted tables on the disk.
  const auto file_system = std::make_shared<FailingFileSystem>(Access::read, [&](uint64_t) {
    if (std::this_thread::get_id() == test_thread_id && is_ingesting)
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    return false;
  });
  const auto database = OutcomeDatabase::open(path, Hash(), file_system).value();
  is_ingesting = true;
  database->ingest_blocks(make_blocks(19, 19));
  is_ingesting = false;
  EXPECT_TRUE(wait_for_compaction(*database));
  EXPECT_EQ(count_failed_lookups(*database, 19), 0);
}

TEST_F(OutcomeDatabaseFaultTest, CorruptionAtATableBoundaryIsReported) {
  const std::vector<std::string> table_names = write_sorted_run();
  fs::copy(path, original_path);
  for (const std::string& name : table_names) {
    SCOPED_TRACE(name);
    restore_original();
    corrupt_first_block(name);
    if (const auto database = open_database(); database->get_recovered_height() != 0) {
      EXPECT_GT(count_failed_lookups(*database, run_height), 0);
    }
    EXPECT_EQ(open_database()->get_recovered_height(), 0);
  }
}

TEST_F(OutcomeDatabaseFaultTest, CompactionOfACorruptTableDiscardsTheIndex) {
  const std::string table_name = write_sorted_run().at(1);
  corrupt_first_block(table_name);
  auto database = open_database();
  ASSERT_EQ(database->get_recovered_height(), run_height);
  const auto ingest_until_compacted = [&] {
    for (Height height = run_height + 1; fs::exists(path / table_name); height += 100)
      database->ingest_blocks(make_blocks(height, height + 99));
  };
  EXPECT_THROW(ingest_until_compacted(), IndexCorruptionError);
  database.reset();
  EXPECT_EQ(open_database()->get_recovered_height(), 0);
}

TEST_F(OutcomeDatabaseFaultTest, NewestMetadataAndPrunedHeightSurviveCompactions) {
  write_sorted_run();
  for (Height height = run_height; height < 200;) {
    const auto database = open_database();
    ASSERT_EQ(database->get_recovered_height(), height);
    for (const Height last_height = height + 11; height < last_height;) {
      ++height;
      database->ingest_blocks(make_blocks(height, height));
      // Compactions then write runs that end before the key of the pruned height.
      database->prune_through(height);
    }
  }
  const auto database = open_database();
  EXPECT_NO_THROW(database->check_pruned_height(200));
  EXPECT_THROW(database->check_pruned_height(199), IndexCorruptionError);
}

TEST_F(OutcomeDatabaseFaultTest, TableThatWasIngestedWithoutItsKeyRangeDiscardsTheIndex) {
  open_database()->ingest_blocks(make_blocks(1, 4));
  const fs::path table_path = directory.get_path() / "table";
  rocksdb::Options options;
  options.compression = rocksdb::kNoCompression;
  rocksdb::SstFileWriter table({}, options);
  // The value keeps the first block out of the read of the file's tail.
  ASSERT_TRUE(table.Open(table_path).ok() && table.Put("b", std::string(size_t{1} << 20, 'x')).ok() &&
              table.Finish().ok());
  {
    std::atomic<bool> is_armed = false;
    const auto environment = rocksdb::NewCompositeEnv(std::make_shared<FailingFileSystem>(
        Access::read, [&](uint64_t offset) { return offset == 0 && is_armed.exchange(false); }));
    const auto database = open_unchecked(environment.get());
    is_armed = true;
    // Later versions of RocksDB report the failure, and leave the database intact.
    durable_height = database->IngestExternalFile({table_path}, {}).ok() ? 0 : 4;
  }
  EXPECT_EQ(open_database()->get_recovered_height(), durable_height);
}

/// Has the blocks up to height 8 in two generations, but the metadata of height 4.
class StaleMetadataTest : public OutcomeDatabaseFaultTest {
 protected:
  StaleMetadataTest() {
    open_database()->ingest_blocks(make_blocks(1, 4));
    std::string metadata;
    EXPECT_TRUE(open_unchecked()->Get({}, metadata_key, &metadata).ok());
    open_database()->ingest_blocks(make_blocks(5, 8));
    EXPECT_TRUE(open_unchecked()->Put({}, metadata_key, metadata).ok());
  }
};

TEST_F(StaleMetadataTest, DiscardsTheIndex) {
  EXPECT_EQ(open_database()->get_recovered_height(), 0);
}

TEST_F(StaleMetadataTest, BlocksThatWereIndexedTwiceAreNeverListedTwice) {
  for (Height height = 5; height <= 8; ++height)
    ASSERT_TRUE(open_unchecked()->Delete({}, as_slice(OutlineKey{.height = height})).ok());
  open_database()->ingest_blocks(make_blocks(5, 10));
  EXPECT_GT(count_failed_lookups(*open_database(), 10), 0);
  EXPECT_EQ(open_database()->get_recovered_height(), 0);
}

TEST_F(OutcomeDatabaseFaultTest, MissingRowsAreReported) {
  write_sorted_run();
  ASSERT_TRUE(open_unchecked()->Delete({}, as_slice(make_account_key(1, {6, 0}))).ok());
  ASSERT_TRUE(open_unchecked()->Delete({}, as_slice(OutlineKey{.height = 6})).ok());
  const auto database = open_database();
  EXPECT_THROW(database->list_chunks({1, {1, 0}, run_height}, SIZE_MAX), IndexCorruptionError);
  EXPECT_THROW(database->read_outline(6), IndexCorruptionError);
}

TEST_F(OutcomeDatabaseFaultTest, DeletedDirectoryIsCorruptionUnlessItsParentIsDeletedToo) {
  const auto database = open_database();
  fs::remove_all(path);
  EXPECT_THROW(database->ingest_blocks(make_blocks(1, 1)), IndexCorruptionError);
  fs::remove_all(directory.get_path());
  EXPECT_THROW(database->ingest_blocks(make_blocks(1, 1)), IoError);
  EXPECT_FALSE(fs::exists(directory.get_path()));
}

}  // namespace
}  // namespace proofledger
