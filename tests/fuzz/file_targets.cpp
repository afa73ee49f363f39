// The readers of a node's data directory. Checksums would stop almost every mutant, so the input describes records,
// which get valid checksums, and then damage that is applied to the written bytes.

#include "availability/evidence_store.hpp"
#include "backup/manifest.hpp"
#include "consensus/voting_record.hpp"
#include "fuzz/recording.hpp"
#include "fuzz/targets.hpp"
#include "history/block_store.hpp"
#include "history/snapshot.hpp"
#include "membership/handover_store.hpp"
#include "simulator/simulator.hpp"
#include "storage/header_store.hpp"
#include "storage/record_log.hpp"
#include "support/test_batches.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

const std::filesystem::path directory = "/data";
constexpr uint64_t segment_height_count = 4;

struct Damage {
  struct Patch {
    uint16_t offset = 0;
    uint8_t mask = 0;
  };
  std::vector<Patch> patches;
  std::optional<uint16_t> truncated_size;
};

void apply_damage(const Damage& damage, Bytes& bytes) {
  for (const auto& [offset, mask] : damage.patches) {
    if (!bytes.empty()) bytes[offset % bytes.size()] ^= mask;
  }
  if (damage.truncated_size) bytes.resize(std::min<size_t>(*damage.truncated_size, bytes.size()));
}

struct LogContent {
  struct Entry {
    bool starts_page = false;
    Bytes payload;
  };
  std::vector<Entry> records;
  Damage damage;
};

/// The content of each file of a valid directory, in the order of their names.
using DirectoryContent = std::vector<LogContent>;
using DiskFunction = bool (*)(SimulatedFileSystem&);

/// A valid directory, which provides the names and identities of the files.
class LogDirectory {
 public:
  explicit LogDirectory(DiskFunction write_files) {
    SimulatedFileSystem disk;
    disk.create_directories(directory);
    write_files(disk);
    for (const auto& [path, bytes] : disk.copy_image().files) {
      const FileIdentity identity = read_file_identity(*disk.open_file(path, OpenMode::read_only)).value();
      identities_.emplace_back(path, identity);
      const RecordLog log = RecordLog::open(disk, path, OpenMode::read_only, identity).value();
      LogContent& content = valid_content_.emplace_back();
      for (uint64_t offset = RecordLog::first_record_offset; auto record = log.find_next_record(offset);) {
        content.records.push_back({record->offset != offset, record->payload});
        offset = record->end_offset;
      }
    }
  }

  const DirectoryContent& get_valid_content() const { return valid_content_; }

  void write_content(const DirectoryContent& content, SimulatedFileSystem& disk) const {
    disk.create_directories(directory);
    const size_t file_count = std::min(content.size(), identities_.size());
    for (size_t index = 0; index < file_count; ++index) {
      const auto& [path, identity] = identities_[index];
      disk.create_directories(path.parent_path());
      RecordLog log = RecordLog::open(disk, path, OpenMode::read_write_create, identity).value();
      for (const auto& [starts_page, payload] : content[index].records) {
        if (starts_page) log.pad_to_page_boundary();
        log.append_record(payload);
      }
    }
    DiskImage image = disk.copy_image();
    for (size_t index = 0; index < file_count; ++index) {
      apply_damage(content[index].damage, image.files.at(identities_[index].first));
    }
    disk.restore_image(image);
  }

 private:
  std::vector<std::pair<std::filesystem::path, FileIdentity>> identities_;
  DirectoryContent valid_content_;
};

template <DiskFunction WriteFiles, DiskFunction ReadFiles>
FuzzTarget make_log_target(std::string name) {
  static constexpr auto get_directory = []() -> const LogDirectory& {
    static const LogDirectory log_directory(WriteFiles);
    return log_directory;
  };
  return make_value_target<DirectoryContent>(
      std::move(name), [] { return std::vector<DirectoryContent>{get_directory().get_valid_content()}; },
      [](const DirectoryContent& content) {
        SimulatedFileSystem disk;
        get_directory().write_content(content, disk);
        return ReadFiles(disk);
      });
}

const TestChain& get_test_chain() {
  static const TestChain chain;
  return chain;
}

const ChainContext& get_chain() {
  return get_test_chain().get_context();
}

/// Reads every block and appends six more. Returns true if some block was intact.
bool use_block_store(SimulatedFileSystem& disk) {
  const auto store = BlockStore::open(disk, directory, get_chain().chain_id, segment_height_count);
  if (!store) return false;
  size_t intact_count = 0;
  for (const BlockKey& key : (*store)->list_blocks(1)) {
    const auto block = (*store)->read_block(key);
    PROOFLEDGER_ASSERT(!block || (*block)->block->get_key() == key, "read_block() returned another block");
    intact_count += block ? 1 : 0;
  }
  auto blocks = make_test_branch({0, get_chain().chain_id}, 5);
  blocks.push_back(
      create_block(blocks.back()->block->get_key(), 0, std::array{make_test_batch(get_test_chain(), 0, 0)}));
  (*store)->append_blocks(blocks);
  for (const OrderedBlockPtr& block : blocks) {
    PROOFLEDGER_ASSERT((*store)->read_block(block->block->get_key()).has_value(), "an appended block is unreadable");
  }
  return intact_count > 0;
}

/// Reads every header and appends six more. Returns true if the store had some header.
bool use_header_store(SimulatedFileSystem& disk) {
  const auto store = HeaderStore::open(disk, directory, get_chain(), segment_height_count);
  if (!store) return false;
  const Height last_height = (*store)->get_last_header().height;
  for (Height height = 1; height <= last_height; ++height) {
    std::ignore = (*store)->read_header(height);
    std::ignore = (*store)->read_finality_proof(height, 4);
  }
  for (size_t count = 1; count <= 3; ++count) {
    (*store)->append(get_test_chain().make_finality_proof(make_test_headers((*store)->get_last_header(), count)));
  }
  (*store)->sync();
  return last_height > 0;
}

bool write_snapshot_file(SimulatedFileSystem& disk) {
  std::vector<Account> accounts = make_test_accounts(3);
  accounts[1].used_nonces = {{2, 3}, {7, 7}};
  const auto writer = SnapshotWriter::create(disk, directory / "snapshot", {.height = 1, .account_count = 3});
  writer->append_accounts(accounts);
  writer->commit();
  return true;
}

bool read_snapshot_file(SimulatedFileSystem& disk) {
  size_t account_count = 0;
  const auto info = read_snapshot(disk, directory / "snapshot", [&](std::span<const Account> accounts) {
    for (const Account& account : accounts) {
      PROOFLEDGER_ASSERT(validate_account(account).has_value(), "read_snapshot() delivered an invalid account");
    }
    account_count += accounts.size();
  });
  PROOFLEDGER_ASSERT(!info || info->account_count == account_count, "read_snapshot() delivered {} accounts",
                     account_count);
  return info.has_value();
}

bool write_manifest_file(SimulatedFileSystem& disk) {
  disk.create_directories(directory);
  write_backup_manifest(disk, directory, {{"data/headers/pruned-height", {.size = 256}}, {"key", {.size = 65}}});
  return true;
}

bool read_manifest_file(SimulatedFileSystem& disk) {
  const auto manifest = read_backup_manifest(disk, directory);
  for (const auto& [path, file] : manifest.value_or(BackupManifest())) {
    const std::filesystem::path parts(path);
    PROOFLEDGER_ASSERT(parts.is_relative() && std::count(parts.begin(), parts.end(), "..") == 0,
                       "path {} leaves the backup", path);
  }
  return manifest.has_value();
}

/// Like use_header_store(), and then prunes all but the last two headers.
bool use_pruned_header_store(SimulatedFileSystem& disk) {
  const bool had_header = use_header_store(disk);
  const auto store = HeaderStore::open(disk, directory, get_chain(), segment_height_count);
  if (store && (*store)->get_last_header().height > 2) (*store)->prune_through((*store)->get_last_header().height - 2);
  return had_header;
}

/// Appends a hand-over, and reads every epoch. Returns true if some stored one was intact.
bool use_handover_store(SimulatedFileSystem& disk) {
  static const Handover handover =
      get_test_chain().make_handover(get_chain().genesis_header, {.validators = {{4, make_test_validator(4)}}});
  const auto store = HandoverStore::open(disk, directory, get_chain());
  if (!store) return false;
  const Epoch epoch_count = (*store)->get_chain()->membership.epoch;
  PROOFLEDGER_ASSERT(epoch_count != 0 || (*store)->append({&handover, 1}), "a valid hand-over was refused");
  for (Epoch epoch = 0; epoch < epoch_count; ++epoch) (*store)->find_chain(epoch);
  return epoch_count != 0 && (*store)->read_handovers(0, SIZE_MAX).size() == epoch_count;
}

struct VotingRecordContent {
  QuorumCertificate lock;
  Damage damage;
};

/// Whatever the damage, the file yields a record that was written, or none.
bool run_voting_record(const VotingRecordContent& content) {
  if (content.lock.aggregate.signers.bits.size() > 1) return false;
  SimulatedFileSystem disk;
  const std::array<VotingRecord, 2> records{{{.view = 1}, {.view = 2, .lock = content.lock}}};
  const auto writer = VotingRecordFile::open(disk, directory, get_chain(), PublicKey{}).value();
  for (const VotingRecord& record : records) writer->write_record(record);
  DiskImage image = disk.copy_image();
  apply_damage(content.damage, image.files.begin()->second);
  disk.restore_image(image);
  const auto reader = VotingRecordFile::open(disk, directory, get_chain(), PublicKey{});
  if (!reader || !(*reader)->get_loaded_record()) return false;
  PROOFLEDGER_ASSERT(std::ranges::count(records, (*reader)->get_loaded_record()) == 1,
                     "the loaded voting record was never written");
  return true;
}

/// Passes `use_store` an EvidenceStore on a disk with `image`, and returns the disk afterwards.
DiskImage run_evidence_store(const DiskImage& image, const std::function<void(EvidenceStore&)>& use_store) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.add_host(make_producer_id(0));
  host.get_file_system().restore_image(image);
  EvidenceStore store(host.start_runtime(), get_chain(), directory);
  use_store(store);
  simulator.run_for(1s);
  return host.get_file_system().copy_image();
}

const DiskImage& get_evidence_image() {
  static const DiskImage image = run_evidence_store(
      {}, [](EvidenceStore& store) { store.add_evidence({make_test_batch(get_test_chain(), 1, 0)}); });
  return image;
}

bool run_evidence_file(ByteSpan input) {
  DiskImage image = get_evidence_image();
  image.files.begin()->second.assign(input.begin(), input.end());
  bool has_evidence = false;
  run_evidence_store(image, [&](const EvidenceStore& store) { has_evidence = !store.get_evidence().empty(); });
  return has_evidence;
}

}  // namespace

std::vector<FuzzTarget> list_file_targets() {
  return {
      make_log_target<use_block_store, use_block_store>("block_store"),
      make_log_target<use_header_store, use_header_store>("header_store"),
      make_log_target<use_pruned_header_store, use_pruned_header_store>("pruned_header_store"),
      make_log_target<write_manifest_file, read_manifest_file>("backup_manifest"),
      make_log_target<use_handover_store, use_handover_store>("handover_store"),
      make_log_target<write_snapshot_file, read_snapshot_file>("snapshot_file"),
      make_value_target<VotingRecordContent>(
          "voting_record", [] { return std::vector<VotingRecordContent>{{make_genesis_certificate(get_chain())}}; },
          run_voting_record),
      {"evidence_file", [] { return std::vector<Bytes>{get_evidence_image().files.begin()->second}; },
       run_evidence_file},
  };
}

}  // namespace proofledger
