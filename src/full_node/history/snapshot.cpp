#include "history/snapshot.hpp"

#include <future>

#include "base/assert.hpp"
#include "base/parallel.hpp"
#include "history/snapshot_ids.hpp"
#include "history/snapshot_limits.hpp"
#include "history/snapshot_quarantine.hpp"
#include "storage/height_name.hpp"

namespace proofledger {
namespace {

constexpr FileMagic snapshot_magic{'P', 'L', 'S', 'N', 'A', 'P', 'S', 'H'};
constexpr uint32_t version_without_ids = 2;
constexpr uint32_t version_with_ids = 3;
constexpr std::string_view snapshot_extension = ".snapshot";
constexpr std::string_view temporary_extension = ".tmp";

static_assert(snapshot_record_size_max <= RecordLog::payload_size_max);
// A sync of the block log can wait for this much snapshot data: 40 ms at 200 MB/s.
constexpr uint64_t unsynced_size_max = uint64_t{8} << 20;
/// 4 MB of a file, or about 2 ms of a consumer.
constexpr size_t batch_chunk_count = 16;
/// The writer evicts a snapshot from the page cache, and the kernel's read-ahead keeps too few reads in flight.
constexpr uint64_t prefetch_size = uint64_t{16} << 20;
/// Fewer accounts load in under a millisecond.
constexpr uint32_t parallel_account_count_min = 8192;

std::filesystem::path get_parent_directory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

std::filesystem::path get_temporary_path(std::filesystem::path path) {
  return path += temporary_extension;
}

/// A SnapshotInfo in which an absent registry takes no bytes, as in format 1.
struct InfoRecord {
  SnapshotInfo info;

  void encode_to(Writer& writer) const {
    writer.write(info.height);
    writer.write(info.account_count);
    writer.write(info.tree_root);
    if (info.registry) writer.write(*info.registry);
  }

  void decode_from(Reader& reader) {
    info = {reader.read<Height>(), reader.read<uint32_t>(), reader.read<Hash>()};
    if (reader.get_remaining_size() != 0) reader.read(info.registry.emplace());
  }
};

struct IdRecord {
  uint64_t entry_count = 0;
  std::vector<uint64_t> page_files;
};

/// The first record is the InfoRecord. If there are ids, the IdRecord and chunks of one or more buckets follow. Each
/// later record is a chunk of one or more accounts.
class ChunkedSnapshotWriter final : public SnapshotWriter {
 public:
  ChunkedSnapshotWriter(FileSystem& file_system, std::filesystem::path path, RecordLog log, const SnapshotInfo& info,
                        const std::vector<uint64_t>& page_files)
      : file_system_(file_system),
        path_(std::move(path)),
        log_(std::move(log)),
        missing_count_(info.account_count),
        missing_entry_count_(info.id_entry_count) {
    log_.append_record(encode(InfoRecord{info}));
    if (info.id_entry_count != 0) log_.append_record(encode(IdRecord{info.id_entry_count, page_files}));
  }

  void append_id_bucket(const StoredBucket& bucket) override {
    const uint64_t entry_count = bucket.get_entry_count();
    PROOFLEDGER_ASSERT(entry_count <= missing_entry_count_, "{} id entries appended to {}, which lacks only {}",
                       entry_count, path_.string(), missing_entry_count_);
    missing_entry_count_ -= entry_count;
    chunk_.write(bucket);
    if (missing_entry_count_ == 0 || chunk_.get_bytes().size() >= snapshot_record_size_target) write_chunk();
  }

  void append_accounts(std::span<const Account> accounts) override {
    PROOFLEDGER_ASSERT(accounts.size() <= missing_count_, "{} accounts appended to {}, which lacks only {}",
                       accounts.size(), path_.string(), missing_count_);
    PROOFLEDGER_ASSERT(missing_entry_count_ == 0, "{} lacks {} id entries", path_.string(), missing_entry_count_);
    missing_count_ -= accounts.size();
    for (const Account& account : accounts) {
      chunk_.write(account);
      if (chunk_.get_bytes().size() >= snapshot_record_size_target) write_chunk();
    }
  }

  void sync() override {
    log_.sync();
    synced_size_ = log_.get_end_offset();
  }

  void commit() override {
    PROOFLEDGER_ASSERT(missing_count_ == 0, "{} lacks {} accounts", path_.string(), missing_count_);
    if (!chunk_.get_bytes().empty()) write_chunk();
    log_.sync();
    file_system_.rename_file(get_temporary_path(path_), path_);
    file_system_.sync_directory(get_parent_directory(path_));
  }

 private:
  void write_chunk() {
    log_.append_record(chunk_.get_bytes());
    chunk_.clear();
    if (log_.get_end_offset() - synced_size_ >= unsynced_size_max) sync();
  }

  FileSystem& file_system_;
  std::filesystem::path path_;
  RecordLog log_;
  size_t missing_count_;
  uint64_t missing_entry_count_;
  Writer chunk_;
  uint64_t synced_size_ = 0;
};

/// Returns nothing if a snapshot that may be intact cannot be read.
std::optional<std::vector<uint64_t>> list_used_page_files(FileSystem& file_system,
                                                          const std::filesystem::path& directory) try {
  std::vector<uint64_t> numbers;
  const auto append_page_files = [&](const std::filesystem::path& path) {
    const auto reader = SnapshotReader::open(file_system, path);
    if (reader) std::ranges::copy(reader->get_page_files(), std::back_inserter(numbers));
    return reader || reader.error().code != "format_version_unsupported";
  };
  for (const Height height : list_snapshots(file_system, directory)) {
    if (!append_page_files(get_snapshot_path(directory, height))) return std::nullopt;
  }
  // This listing is the later one, so it has any snapshot that another thread has quarantined during the loop.
  if (!std::ranges::all_of(list_quarantined_snapshots(file_system, directory), append_page_files)) return std::nullopt;
  return numbers;
} catch (const IoError&) {
  return std::nullopt;
}

}  // namespace

bool decode_snapshot_chunk(ByteSpan chunk, size_t count_max, std::vector<Account>& accounts) {
  Reader reader(chunk);
  // The elements are reused, and each is validated while it is in the CPU cache.
  size_t count = 0;
  while (reader.get_remaining_size() != 0 && count < count_max) {
    Account& account = count < accounts.size() ? accounts[count] : accounts.emplace_back();
    ++count;
    reader.read(account);
    if (reader.has_failed() || !validate_complete_account(account)) return false;
  }
  accounts.resize(count);
  return reader.finish().has_value() && count != 0;
}

std::unique_ptr<SnapshotWriter> SnapshotWriter::create(FileSystem& file_system, const std::filesystem::path& path,
                                                       const SnapshotInfo& info,
                                                       const std::vector<uint64_t>& page_files) {
  file_system.create_directories(get_parent_directory(path));
  const auto temporary_path = get_temporary_path(path);
  if (file_system.exists(temporary_path)) file_system.remove_file(temporary_path);
  const FileFormat format{snapshot_magic, info.id_entry_count == 0 ? version_without_ids : version_with_ids};
  auto log = RecordLog::open(file_system, temporary_path, OpenMode::read_write_create, {format});
  if (!log) throw IoError(log.error().message);
  return std::make_unique<ChunkedSnapshotWriter>(file_system, path, std::move(*log), info, page_files);
}

template <typename Value>
Result<Value> SnapshotReader::read_next_value() {
  const auto chunk = read_chunk();
  PROOFLEDGER_RETURN_IF_ERROR(chunk);
  auto value = decode<Value>(*chunk);
  if (!value) return make_error("corrupt", "{}: {}", path_.string(), value.error().message);
  return value;
}

Result<SnapshotReader> SnapshotReader::open(FileSystem& file_system, const std::filesystem::path& path) {
  if (!file_system.exists(path)) return make_error("not_found", "snapshot {} does not exist", path.string());
  auto log = RecordLog::open(file_system, path, OpenMode::read_only, {{snapshot_magic, version_with_ids}},
                             /*oldest_version=*/1);
  PROOFLEDGER_RETURN_IF_ERROR(log);
  SnapshotReader reader(std::move(*log), path);
  const auto record = reader.read_next_value<InfoRecord>();
  PROOFLEDGER_RETURN_IF_ERROR(record);
  reader.info_ = record->info;
  if (reader.log_.get_format_version() >= version_with_ids) {
    auto ids = reader.read_next_value<IdRecord>();
    PROOFLEDGER_RETURN_IF_ERROR(ids);
    reader.info_.id_entry_count = ids->entry_count;
    reader.page_files_ = std::move(ids->page_files);
  }
  return reader;
}

Result<Bytes> SnapshotReader::read_chunk() {
  auto record = log_.read_record(offset_);
  PROOFLEDGER_RETURN_IF_ERROR(record);
  offset_ = record->end_offset;
  // Opening a snapshot reads only its first records, which need no read-ahead. Linux caps the size of each request.
  if (offset_ >= snapshot_record_size_target) {
    for (prefetched_offset_ = std::max(prefetched_offset_, offset_);
         prefetched_offset_ < std::min(offset_ + prefetch_size, log_.get_end_offset());
         prefetched_offset_ += snapshot_record_size_target) {
      log_.prefetch_range(prefetched_offset_, snapshot_record_size_target);
    }
  }
  return std::move(record->payload);
}

Result<std::vector<Bytes>> SnapshotReader::read_chunks(size_t count_max) {
  std::vector<Bytes> chunks;
  while (chunks.size() < count_max && !is_at_end()) {
    auto chunk = read_chunk();
    PROOFLEDGER_RETURN_IF_ERROR(chunk);
    chunks.push_back(std::move(*chunk));
  }
  return chunks;
}

uint32_t SnapshotReader::get_account_count_max() const {
  const uint64_t count_max = (log_.get_end_offset() - offset_) / encode(Account()).size();
  return static_cast<uint32_t>(std::min<uint64_t>(info_.account_count, count_max));
}

// Each round reads one batch of chunks, decodes the previous one, and consumes the one before that.
Status SnapshotReader::read_accounts(std::span<const AccountConsumer> consumers, unsigned thread_count) {
  const bool is_parallel = thread_count > 1 && info_.account_count >= parallel_account_count_min;
  WorkerPool workers(is_parallel ? thread_count : 1);
  std::vector<Bytes> chunks;
  // A malformed chunk has no accounts.
  std::vector<std::vector<Account>> decoded_chunks;
  std::vector<std::vector<Account>> consumed_chunks;
  size_t missing_count = info_.account_count;
  const auto run_task = [&](size_t index) {
    if (index < consumers.size()) {
      for (const std::vector<Account>& accounts : consumed_chunks) consumers[index](accounts);
      return;
    }
    std::vector<Account>& accounts = decoded_chunks[index - consumers.size()];
    if (!decode_snapshot_chunk(chunks[index - consumers.size()], missing_count, accounts)) accounts.clear();
  };
  while (!is_at_end() || !chunks.empty() || !consumed_chunks.empty()) {
    decoded_chunks.resize(chunks.size());
    auto round = std::async(is_parallel ? std::launch::async : std::launch::deferred,
                            [&] { workers.run_tasks(consumers.size() + chunks.size(), run_task); });
    auto next_chunks = read_chunks(is_parallel ? batch_chunk_count : 1);
    round.get();
    for (const std::vector<Account>& accounts : decoded_chunks) {
      if (accounts.empty() || accounts.size() > missing_count) {
        return make_error("corrupt", "{} has a malformed or excess chunk at account {} of {}", path_.string(),
                          info_.account_count - missing_count, info_.account_count);
      }
      missing_count -= accounts.size();
    }
    PROOFLEDGER_RETURN_IF_ERROR(next_chunks);
    chunks = std::move(*next_chunks);
    std::swap(decoded_chunks, consumed_chunks);
  }
  if (missing_count == 0) return {};
  return make_error("corrupt", "{} lacks {} of its {} accounts", path_.string(), missing_count, info_.account_count);
}

Result<SnapshotInfo> read_snapshot(FileSystem& file_system, const std::filesystem::path& path,
                                   const std::function<void(std::span<const Account>)>& consume) {
  auto reader = SnapshotReader::open(file_system, path);
  PROOFLEDGER_RETURN_IF_ERROR(reader);
  const auto directory = std::make_shared<IdPageDirectory>(file_system, get_parent_directory(path), /*cache_size=*/0);
  PROOFLEDGER_RETURN_IF_ERROR(read_snapshot_ids(*reader, directory, {.verifies_pages = true, .keeps_nodes = false}));
  PROOFLEDGER_RETURN_IF_ERROR(reader->read_accounts(consume));
  return reader->get_info();
}

Status check_snapshot_space(const FileSystem& file_system, const std::filesystem::path& directory,
                            uint32_t account_count, uint64_t id_size) {
  // The reserve holds the blocks that arrive while the snapshot is written.
  const uint64_t snapshot_size = encode(Account{.salt = 1}).size() * account_count;
  const uint64_t required_size = snapshot_size + snapshot_size / 2 + id_size + (uint64_t{16} << 20);
  if (const uint64_t available_size = file_system.get_available_size(directory); available_size < required_size) {
    return make_error("disk_space_low", "{} has {} bytes available, but a snapshot of {} accounts requires {}",
                      directory.string(), available_size, account_count, required_size);
  }
  return {};
}

std::filesystem::path get_snapshot_path(const std::filesystem::path& directory, Height height) {
  return directory / format_height_name(height, snapshot_extension);
}

std::vector<Height> list_snapshots(FileSystem& file_system, const std::filesystem::path& directory) {
  auto heights = list_height_names(file_system, directory, snapshot_extension);
  std::ranges::reverse(heights);
  return heights;
}

void remove_temporary_snapshots(FileSystem& file_system, const std::filesystem::path& directory) {
  if (!file_system.exists(directory)) return;
  const std::string suffix = get_temporary_path(snapshot_extension).string();
  for (const std::string& name : file_system.list_directory(directory)) {
    if (name.ends_with(suffix)) file_system.remove_file(directory / name);
  }
  const std::vector<uint64_t> page_files = list_id_page_files(file_system, directory);
  if (page_files.empty()) return;
  const auto used_files = list_used_page_files(file_system, directory);
  for (const uint64_t number : page_files) {
    if (used_files && std::ranges::count(*used_files, number) == 0) {
      file_system.remove_file(get_id_page_file_path(directory, number));
    }
  }
}

void remove_old_snapshots(FileSystem& file_system, const std::filesystem::path& directory, size_t retained_count,
                          std::optional<Height> indexed_height) {
  if (!file_system.exists(directory)) return;
  // A process that died within commit() leaves a name that is not durable yet. It must be before older ones go.
  file_system.sync_directory(directory);
  const auto heights = list_snapshots(file_system, directory);
  const auto unindexed_count =
      static_cast<size_t>(std::ranges::count_if(heights, [&](Height height) { return height > indexed_height; }));
  for (size_t index = retained_count; index < heights.size(); ++index) {
    if (indexed_height && index <= unindexed_count && unindexed_count <= index + 2) continue;
    file_system.remove_file(get_snapshot_path(directory, heights[index]));
  }
}

void prune_snapshots(FileSystem& file_system, const std::filesystem::path& directory, size_t retained_count,
                     std::optional<Height> indexed_height) {
  remove_old_snapshots(file_system, directory, retained_count, indexed_height);
  remove_temporary_snapshots(file_system, directory);
}

}  // namespace proofledger
