#include "history/outcome_database.hpp"

#include <rocksdb/cache.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>
#include <rocksdb/listener.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <thread>

#include "base/thread_priority.hpp"
#include "base/time.hpp"
#include "history/attempt_rows.hpp"
#include "history/index_file_system.hpp"
#include "history/nonce_rows.hpp"
#include "history/outcome_keys.hpp"
#include "storage/record_log.hpp"

#ifdef __SANITIZE_THREAD__
// The system's RocksDB is not instrumented, so ThreadSanitizer cannot see its atomic reference counts.
extern "C" const char* __tsan_default_suppressions() {
  return "race:librocksdb.so\n";
}
#endif

namespace proofledger {
namespace {

constexpr FileFormat index_format{{'P', 'L', 'O', 'U', 'T', 'I', 'D', 'X'}, 3};
/// Version 2 differs only in having no page rows.
constexpr uint32_t oldest_index_version = 2;
constexpr std::string_view corruption_marker_name = "CORRUPT";
constexpr std::string_view staged_table_name = "staged.table";
constexpr std::string_view staged_pruning_table_name = "staged-pruning.table";
static_assert(staged_table_name.ends_with(staged_table_extension) &&
              staged_pruning_table_name.ends_with(staged_table_extension));

// A look-up seeks once in every sorted run; fewer runs cost more rewriting. See
// journal/decisions/storage/outcome-index.md.
constexpr int sorted_run_count_target = 20;
// Each of three concurrent compactions can hold sorted_run_count_target tables, and more arrive meanwhile.
constexpr int uncompacted_table_count_max = 4 * sorted_run_count_target;

/// Universal compaction may otherwise never rewrite the oldest tables, which hold the pruned rows.
constexpr std::chrono::seconds pruning_compaction_interval = std::chrono::days(7);
/// The free space that must remain while such a compaction holds a second copy of all tables.
constexpr uint64_t compaction_reserve_size = uint64_t{128} << 20;

struct Metadata {
  FileIdentity identity;
  Height height = 0;
  uint64_t reserved = 0;
};

/// Drops the rows that concern only pruned heights.
class PruningFilter final : public rocksdb::CompactionFilter {
 public:
  explicit PruningFilter(const std::atomic<Height>& pruned_height) : pruned_height_(pruned_height) {}

  const char* Name() const override { return "PruningFilter"; }

  bool Filter(int, const rocksdb::Slice& key, const rocksdb::Slice& value, std::string*, bool*) const override {
    const Height pruned_height = pruned_height_;
    if (pruned_height == 0) return false;
    if (const auto account_key = parse_key<AccountKey>(key)) return account_key->height <= pruned_height;
    if (const auto page_key = parse_key<PageKey>(key)) return page_key->last_height <= pruned_height;
    if (const auto slot_key = parse_key<SlotKey>(key)) return slot_key->last_height <= pruned_height;
    if (const auto outline_key = parse_key<OutlineKey>(key)) return outline_key->height <= pruned_height;
    return parse_key<RunKey>(key) &&
           Reader(as_byte_span(value.ToStringView())).read<RunValue>().height <= pruned_height;
  }

 private:
  const std::atomic<Height>& pruned_height_;
};

/// RocksDB's own lower priority is nice 19, at which other programs could starve the compactions.
class CompactionPriorityListener final : public rocksdb::EventListener {
 public:
  void OnCompactionBegin(rocksdb::DB*, const rocksdb::CompactionJobInfo&) override { lower_thread_priority(); }
};

/// RocksDB's own logger aborts the process after a failed write. Failures reach the index as statuses.
class NullLogger final : public rocksdb::Logger {
 public:
  void Logv(const char*, va_list) override {}
  void Logv(rocksdb::InfoLogLevel, const char*, va_list) override {}
};

/// Returns false for failures that discarding the index would not cure, such as a full disk or a held lock.
bool is_corruption(const rocksdb::Status& status) {
  if (status.IsInvalidArgument() && status.getState() != nullptr) {
    // DB::Open() reports a failed open of CURRENT with one of these messages.
    const std::string_view message = status.getState();
    if (message.starts_with("Direct I/O is not supported") || message.starts_with("Found options incompatible"))
      return false;
  }
  return !status.ok() && (!status.IsIOError() || status.IsPathNotFound() || is_read_failure(status));
}

rocksdb::Options make_options(rocksdb::Env& environment, const rocksdb::CompactionFilter& filter) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(size_t{128} << 20);
  table.checksum = rocksdb::kXXH3;
  // Partitioned indexes inside the cache keep memory independent of the size of the database.
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.cache_index_and_filter_blocks = true;

  rocksdb::Options options;
  options.env = &environment;
  options.info_log = std::make_shared<NullLogger>();
  options.create_if_missing = true;
  options.compaction_filter = &filter;
  // With a filter, the default would rewrite all tables every 30 days even if nothing is pruned.
  options.periodic_compaction_seconds = 0;
  options.ttl = 0;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kLZ4Compression;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.level0_file_num_compaction_trigger = sorted_run_count_target;
  options.level0_slowdown_writes_trigger = options.level0_stop_writes_trigger = std::numeric_limits<int>::max();
  // Rows are never replaced, so a full compaction would reclaim no space.
  options.compaction_options_universal.max_size_amplification_percent = std::numeric_limits<int>::max();
  // With a level for each sorted run, large runs are split into files of the target size.
  options.num_levels = 2 * sorted_run_count_target;
  options.target_file_size_base = size_t{256} << 20;
  // Three compactions at a time, so that small ones continue during one that takes hours.
  options.max_background_jobs = 4;
  options.listeners.push_back(std::make_shared<CompactionPriorityListener>());
  options.bytes_per_sync = size_t{1} << 20;
  // Otherwise a whole table can be queued at the disk, and the sync of the block log waits behind it.
  options.strict_bytes_per_sync = true;
  // Otherwise a look-up that holds the last reference to compacted tables deletes their files.
  options.avoid_unnecessary_blocking_io = true;
  options.max_open_files = 256;
  options.max_manifest_file_size = size_t{32} << 20;
  return options;
}

/// Writes rows by ascending key, and keeps the first failure.
class TableWriter {
 public:
  TableWriter(const rocksdb::Options& options, const std::filesystem::path& path)
      : table_(rocksdb::EnvOptions(options), options, nullptr, /*invalidate_page_cache=*/false),
        status_(table_.Open(path)) {}

  template <typename Value>
  void add_row(const rocksdb::Slice& key, const Value& value) {
    value_writer_.clear();
    value_writer_.write(value);
    add_encoded_row(key, value_writer_.get_bytes());
  }

  void add_encoded_row(const rocksdb::Slice& key, ByteSpan value) {
    if (status_.ok()) status_ = table_.Put(key, as_string_view(value));
  }

  rocksdb::Status finish() { return status_.ok() ? table_.Finish() : status_; }

 private:
  rocksdb::SstFileWriter table_;
  rocksdb::Status status_;
  Writer value_writer_;
};

/// Adds the rows that `add_rows` writes atomically and durably, by way of a file at `staged_path`.
rocksdb::Status ingest_rows(rocksdb::DB& database, const std::filesystem::path& staged_path,
                            const std::function<void(TableWriter&)>& add_rows) {
  // A crash can leave the staged name as a second link to a live table, which must not be overwritten.
  if (std::error_code error; !std::filesystem::remove(staged_path, error) && error) {
    return rocksdb::Status::IOError(staged_path.string(), error.message());
  }
  TableWriter table(database.GetOptions(), staged_path);
  add_rows(table);
  if (auto status = table.finish(); !status.ok()) return status;

  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  options.verify_checksums_before_ingest = true;
  // While a snapshot exists, the table gets the newest sequence number. RocksDB 7.8 may otherwise reuse an older one.
  const rocksdb::ManagedSnapshot snapshot(&database);
  return database.IngestExternalFile({staged_path}, options);
}

rocksdb::ReadOptions make_uncached_read_options() {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  return options;
}

/// Reads back a row that was just ingested.
rocksdb::Status verify_row(rocksdb::DB& database, const char* key, const Bytes& expected_value) {
  std::string value;
  if (auto status = database.Get(make_uncached_read_options(), key, &value); !status.ok() && !status.IsNotFound())
    return status;
  if (value == as_string_view(expected_value)) return rocksdb::Status::OK();
  return rocksdb::Status::Corruption(fmt::format("row \"{}\" does not have its ingested value", key));
}

/// The marker goes last, so that a crash in between cannot leave a part of the database in use.
void remove_database_files(const std::filesystem::path& directory) {
  const auto marker_path = directory / corruption_marker_name;
  std::ofstream(marker_path).close();
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.is_regular_file() && entry.path() != marker_path) std::filesystem::remove(entry);
  }
  std::filesystem::remove(marker_path);
}

}  // namespace

Result<std::unique_ptr<OutcomeDatabase>> OutcomeDatabase::open(
    const std::filesystem::path& directory, const Hash& chain_id,
    const std::shared_ptr<rocksdb::FileSystem>& file_system) try {
  std::filesystem::create_directories(directory);
  auto database = std::make_unique<OutcomeDatabase>(directory, chain_id,
                                                    file_system ? file_system : rocksdb::FileSystem::Default());
  Status status = database->load();
  if (!status && status.error().code == "corrupt") {
    spdlog::warn("discarding the outcome index: {}", status.error().message);
    database->database_.reset();
    remove_database_files(directory);
    status = database->load();
  }
  PROOFLEDGER_RETURN_IF_ERROR(status);
  return database;
} catch (const std::filesystem::filesystem_error& error) {
  return make_error("index_open_failed", "outcome index {}: {}", directory.string(), error.what());
}

OutcomeDatabase::OutcomeDatabase(std::filesystem::path directory, const Hash& chain_id,
                                 const std::shared_ptr<rocksdb::FileSystem>& file_system)
    : directory_(std::move(directory)),
      chain_id_(chain_id),
      pruning_filter_(std::make_unique<PruningFilter>(pruned_height_)),
      environment_(rocksdb::NewCompositeEnv(create_index_file_system(file_system))) {}

OutcomeDatabase::~OutcomeDatabase() = default;

Status OutcomeDatabase::load() {
  const auto convert_status = [&](const rocksdb::Status& status) -> Status {
    if (status.ok()) return {};
    return make_error(is_corruption(status) ? ErrorCode("corrupt") : ErrorCode("index_open_failed"),
                      "outcome index {}: {}", directory_.string(), status.ToString());
  };
  rocksdb::DB* database = nullptr;
  PROOFLEDGER_RETURN_IF_ERROR(
      convert_status(rocksdb::DB::Open(make_options(*environment_, *pruning_filter_), directory_, &database)));
  database_.reset(database);
  if (std::filesystem::exists(directory_ / corruption_marker_name)) {
    return convert_status(rocksdb::Status::Corruption("corrupt data was found while it was open"));
  }

  const rocksdb::ReadOptions read_once = make_uncached_read_options();
  std::string value;
  recovered_height_ = recovered_pruned_height_ = 0;
  if (const rocksdb::Status status = database_->Get(read_once, pruned_height_key, &value); !status.IsNotFound()) {
    PROOFLEDGER_RETURN_IF_ERROR(convert_status(status));
    recovered_pruned_height_ = Reader(as_byte_span(value)).read<Height>();
  }
  gap_ = {};
  if (const rocksdb::Status status = database_->Get(read_once, gap_key, &value); !status.IsNotFound()) {
    PROOFLEDGER_RETURN_IF_ERROR(convert_status(status));
    Reader reader(as_byte_span(value));
    gap_.first_height = reader.read<Height>();
    gap_.last_height = reader.read<Height>();
    // The value of an earlier version ends here.
    if (reader.get_remaining_size() != 0) gap_.intact_ranges = reader.read<decltype(gap_.intact_ranges)>();
  }
  const rocksdb::Status status = database_->Get(read_once, metadata_key, &value);
  if (status.IsNotFound()) {
    PROOFLEDGER_RETURN_IF_ERROR(convert_status(check_tables()));
    return convert_status(ingest_table({}));
  }
  PROOFLEDGER_RETURN_IF_ERROR(convert_status(status));
  const auto metadata = Reader(as_byte_span(value)).read<Metadata>();
  PROOFLEDGER_RETURN_IF_ERROR(
      check_file_identity(metadata.identity, {index_format, chain_id_}, directory_, oldest_index_version));
  recovered_height_ = metadata.height;
  PROOFLEDGER_RETURN_IF_ERROR(convert_status(check_tables()));
  account_rows_ = AccountRowBuilder(metadata.height);
  if (metadata.identity.format.version == index_format.version) return {};
  // An older program must refuse the data directory before it misreads the blocks that this one is about to store.
  return convert_status(ingest_rows(*database_, directory_ / staged_table_name, [&](TableWriter& table) {
    table.add_row(metadata_key, Metadata{.identity = {index_format, chain_id_}, .height = metadata.height});
  }));
}

rocksdb::Status OutcomeDatabase::check_tables() const {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database_->GetLiveFilesMetaData(&tables);
  for (const rocksdb::LiveFileMetaData& table : tables) {
    if (table.largestkey.empty()) return rocksdb::Status::Corruption(table.relative_filename, "the key range is empty");
  }
  const auto row = create_iterator(*database_, make_uncached_read_options());
  // Outlines have the highest keys.
  row->SeekToLast();
  const auto key = row->Valid() ? parse_key<OutlineKey>(row->key()) : std::nullopt;
  if (!key || key->height <= recovered_height_) return row->status();
  return rocksdb::Status::Corruption(
      fmt::format("an outline has height {}, expected at most {}", key->height.value(), recovered_height_));
}

void OutcomeDatabase::ingest_blocks(std::span<const BlockSummaryPtr> blocks) {
  if (blocks.empty()) return;
  wait_for_compaction();
  throw_if_failed(ingest_table(blocks));
}

rocksdb::Status OutcomeDatabase::ingest_table(std::span<const BlockSummaryPtr> blocks) {
  const Metadata metadata{.identity = {index_format, chain_id_}, .height = blocks.empty() ? 0 : blocks.back()->height};
  const rocksdb::Status status = ingest_rows(*database_, directory_ / staged_table_name, [&](TableWriter& table) {
    account_rows_.build_rows(blocks, [&](AccountId account_id, const ChunkLocation& last_location, ByteSpan value) {
      table.add_encoded_row(as_slice(make_account_key(account_id, last_location)), value);
    });
    for (const BlockSummaryPtr& block : blocks) gap_.add_block(*block);
    if (gap_.last_height != 0) table.add_row(gap_key, gap_);
    build_slot_rows(blocks, [&](const SlotRow& row) {
      table.add_row(as_slice(make_slot_key(row.slot, row.last_height)), row.entries);
    });
    table.add_row(metadata_key, metadata);
    const NonceRows nonce_rows = build_nonce_rows(blocks);
    for (const NonceRun& run : nonce_rows.runs) {
      table.add_row(as_slice(RunKey{.sender = run.sender, .last_nonce = run.last_nonce}),
                    RunValue{run.last_nonce - run.first_nonce, static_cast<uint16_t>(run.chunk_index), run.height});
    }
    for (const PageRow& page : nonce_rows.pages) {
      table.add_row(
          as_slice(PageKey{.sender = page.sender, .page_index = page.page_index, .last_height = page.last_height}),
          page.entries);
    }
    for (const BlockSummaryPtr& block : blocks)
      table.add_row(as_slice(OutlineKey{.height = block->height}), block->outline);
  });
  return status.ok() ? verify_row(*database_, metadata_key, encode(metadata)) : status;
}

bool OutcomeDatabase::is_compacting() const {
  uint64_t count = 0;
  return database_->GetIntProperty(rocksdb::DB::Properties::kNumRunningCompactions, &count) && count != 0;
}

int OutcomeDatabase::count_uncompacted_tables() const {
  std::string count;
  return database_->GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &count) ? std::stoi(count) : 0;
}

// RocksDB's write stalls do not apply to ingestion, so a long replay would otherwise pile up tables without bound.
void OutcomeDatabase::wait_for_compaction() const {
  while (count_uncompacted_tables() >= uncompacted_table_count_max && is_compacting())
    std::this_thread::sleep_for(10ms);
}

void OutcomeDatabase::prune_through(Height height) {
  if (height <= pruned_height_) return;
  if (height > recovered_pruned_height_) {
    throw_if_failed(ingest_rows(*database_, directory_ / staged_pruning_table_name,
                                [&](TableWriter& table) { table.add_row(pruned_height_key, height); }));
    throw_if_failed(verify_row(*database_, pruned_height_key, encode(height)));
  }
  const bool is_first_call = pruned_height_.exchange(height) == 0;
  uint64_t table_size = 0;
  database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_size);
  const uint64_t required_size = table_size + compaction_reserve_size;
  // A failure returns the largest size, which leaves the error to the index's own I/O.
  std::error_code error;
  const bool has_space = std::filesystem::space(directory_, error).available >= required_size;
  const uint64_t interval_seconds = has_space ? pruning_compaction_interval.count() : 0;
  if (!is_first_call && database_->GetOptions().periodic_compaction_seconds == interval_seconds) return;
  if (!has_space) {
    spdlog::warn("no full compaction of {} starts until {} bytes are available", directory_.string(), required_size);
  }
  throw_if_failed(database_->SetOptions({{"periodic_compaction_seconds", std::to_string(interval_seconds)}}));
}

void OutcomeDatabase::check_pruned_height(Height height_max) const {
  const Height height = get_pruned_height();
  if (height <= height_max) return;
  throw_if_failed(
      rocksdb::Status::Corruption(fmt::format("pruned height is {}, expected at most {}", height, height_max)));
}

void OutcomeDatabase::check_no_gap() const {
  if (gap_.last_height == 0) return;
  throw_if_failed(rocksdb::Status::Corruption(
      fmt::format("blocks from height {} to {} were skipped", gap_.first_height, gap_.last_height)));
}

void OutcomeDatabase::throw_if_failed(const rocksdb::Status& status) const {
  if (status.ok()) return;
  const std::string message = fmt::format("outcome index {}: {}", directory_.string(), status.ToString());
  if (!is_corruption(status)) throw IoError(message);
  // The directory may have been deleted. A deleted parent must stay absent.
  std::error_code ignored_error;
  std::filesystem::create_directory(directory_, ignored_error);
  // Without the marker, open() would keep the corrupt database.
  if (std::ofstream(directory_ / corruption_marker_name)) throw IndexCorruptionError(message);
  throw IoError(message);
}

}  // namespace proofledger
