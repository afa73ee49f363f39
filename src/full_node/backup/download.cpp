#include "backup/download.hpp"

#include "backup/branch_coverage.hpp"
#include "backup/file_copy.hpp"
#include "base/hex.hpp"
#include "chain/epoch_history.hpp"
#include "chain/vote_tips.hpp"
#include "files/data_directory_lock.hpp"
#include "files/text_file.hpp"
#include "history/snapshot.hpp"
#include "ids/id_page_file.hpp"
#include "membership/handover_store.hpp"
#include "net/host.hpp"
#include "node/directory_identity.hpp"
#include "objects/block_shipper.hpp"
#include "objects/generation_starts.hpp"
#include "objects/object_reads.hpp"
#include "objects/offloaded_height_file.hpp"
#include "objects/token_shipper.hpp"
#include "storage/finality_copy.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

/// Marks an output directory whose download has not ended, and which the next one may reuse.
constexpr std::string_view partial_marker_name = "download.tmp";

/// Creates the output directory, or removes all but the blocks that an interrupted download has left in it.
void prepare_output_directory(const fs::path& output_directory) {
  FileSystem& file_system = get_native_file_system();
  create_output_directory(output_directory);
  file_system.open_file(output_directory / partial_marker_name, OpenMode::read_write_create);
  fs::remove(output_directory / fmt::format("{}.tmp", backup_manifest_name));
  const fs::path data_directory = output_directory / backup_data_name;
  file_system.create_directories(data_directory);
  for (const std::string& name : file_system.list_directory(data_directory)) {
    if (name != "blocks") fs::remove_all(data_directory / name);
  }
}

class Download {
 public:
  Download(const ObjectStores& stores, const std::shared_ptr<const ChainContext>& chain, const DownloadOptions& options,
           std::span<const BlockDescriptor> later_blocks)
      : stores_(stores), chain_(*chain), options_(options), later_blocks_(later_blocks), epochs_(chain) {}

  /// Writes the data directory, and returns its last header.
  Result<BlockHeader> write_data_directory(const Branch& branch) && {
    auto header_store = HeaderStore::open(file_system_, directory_ / "headers", chain_);
    PROOFLEDGER_RETURN_IF_ERROR(header_store);
    header_store_ = std::move(*header_store);
    PROOFLEDGER_RETURN_IF_ERROR(download_headers(branch));
    PROOFLEDGER_RETURN_IF_ERROR(download_token_registries());
    const Result<Height> snapshot_height = download_newest_snapshot();
    PROOFLEDGER_RETURN_IF_ERROR(snapshot_height);
    const Height offloaded_height = options_.skips_old_blocks ? round_down_to_object_segment(*snapshot_height) : 0;
    if (offloaded_height != 0) write_offloaded_height(file_system_, directory_, chain_.chain_id, offloaded_height);
    PROOFLEDGER_RETURN_IF_ERROR(download_blocks(offloaded_height + 1, *snapshot_height));
    const auto finality_copy = FinalityCopyFile::open(file_system_, directory_, chain_.chain_id, get_final_height());
    PROOFLEDGER_RETURN_IF_ERROR(finality_copy);
    if (last_certificate_) (*finality_copy)->write_certificate(*last_certificate_);
    (*finality_copy)->sync();
    store_directory_identity(file_system_, directory_, chain_.chain_id, NodeRole::producer);
    return read_header(get_last_header_height());
  }

 private:
  Height get_final_height() const { return header_store_->get_last_header().height; }
  Height get_last_header_height() const { return get_final_height() + tail_headers_.size(); }
  Height get_last_height() const { return get_last_header_height() + later_blocks_.size(); }

  Result<BlockHeader> read_header(Height height) const {
    if (height <= get_final_height()) return header_store_->read_header(height);
    return tail_headers_[height - get_final_height() - 1];
  }

  Result<HeaderRun> verify_run(ByteSpan content, const HeaderName& name, Height parent_height) {
    auto run = decode_header_run(content, name);
    PROOFLEDGER_RETURN_IF_ERROR(run);
    // Another holder's run of that name can start at another height.
    if (run->get_parent_name().height > parent_height)
      return make_error("object_damaged", "it starts above height {}", parent_height + 1);
    std::erase_if(run->entries, [&](const CertifiedHeader& entry) { return entry.header.height <= parent_height; });
    PROOFLEDGER_RETURN_IF_ERROR(epochs_.add_handovers(run->handovers));
    const Status status = run_fallible_tasks(pool_, run->entries.size(), [&](size_t index) -> Status {
      const auto& [header, certificate] = run->entries[index];
      if (!certificate) return {};
      PROOFLEDGER_RETURN_IF_ERROR(verify_finality_linkage({{header}, *certificate}));
      return epochs_.verify_certificate(*certificate);
    });
    PROOFLEDGER_RETURN_IF_ERROR(status);
    return run;
  }

  Status download_headers(const Branch& branch) {
    const Height last_height = options_.height == 0 ? branch.run_names.back().height : options_.height;
    Height parent_height = 0;
    for (const HeaderName& name : branch.run_names) {
      const auto run = read_any_copy(stores_, keys_.get_run_key(name),
                                     [&](ByteSpan content) { return verify_run(content, name, parent_height); });
      PROOFLEDGER_RETURN_IF_ERROR(run);
      parent_height = name.height;
      for (const auto& [header, certificate] : run->entries) {
        if (header.height > last_height) {
          PROOFLEDGER_RETURN_IF_ERROR(check_uncertified_start(header));
          continue;
        }
        tail_headers_.push_back(header);
        // A recovery locks the commit tip, which a certificate of version 0.1.0 can have above `header`.
        if (!certificate || get_commit_tip(certificate->vote).height > last_height) continue;
        header_store_->append({std::exchange(tail_headers_, {}), *certificate});
        last_certificate_ = certificate;
      }
    }
    for (const BlockHeader& header : tail_headers_) PROOFLEDGER_RETURN_IF_ERROR(check_uncertified_start(header));
    return store_handovers();
  }

  /// `header` is above the final height of the download. See generation_starts.hpp.
  Status check_uncertified_start(const BlockHeader& header) const {
    const auto start = read_retiring_start(header, std::bind_front(&Download::read_block, this));
    // The block that is unreadable may be the reason for `options_.height`.
    if (!start && is_object_damage(start.error())) return {};
    PROOFLEDGER_RETURN_IF_ERROR(start);
    if (!*start || (*start)->lock_height >= get_final_height()) return {};
    return make_error("height_splits_recovery",
                      "the download would have the final height {}, with blocks that a recovery kept above height {}, "
                      "but without a certificate of block {}, which retires the wallets that they open. Pass a "
                      "--height of at most {}, or one that includes that certificate",
                      get_final_height(), (*start)->lock_height, header.height, (*start)->lock_height);
  }

  Result<OrderedBlockPtr> read_block(const BlockKey& key) const { return read_any_block_copy(stores_, keys_, key); }

  /// Makes the headers durable, with the hand-overs that they lead to.
  Status store_handovers() {
    header_store_->sync();
    const auto store = HandoverStore::open(file_system_, directory_, chain_);
    PROOFLEDGER_RETURN_IF_ERROR(store);
    std::vector<Handover> handovers = epochs_.read_handovers(0, SIZE_MAX);
    std::erase_if(handovers,
                  [&](const Handover& handover) { return handover.finality.headers[0].height > get_final_height(); });
    if (!handovers.empty()) PROOFLEDGER_RETURN_IF_ERROR((*store)->append(handovers));
    const Hash membership_hash = header_store_->get_last_header().next_membership_hash;
    if ((*store)->get_chain()->membership_hash == membership_hash) return {};
    return make_error("object_damaged", "the headers lack the hand-over of epoch {}", handovers.size());
  }

  /// Returns the stores that have each name after `prefix`. Fails only if no store answers.
  Result<std::map<std::string, ObjectStores>> list_objects(const std::string& prefix) const {
    std::map<std::string, ObjectStores> stores_by_name;
    size_t failure_count = 0;
    for (const auto& store : stores_) {
      const auto names = store->list_objects(prefix);
      if (!names && ++failure_count == stores_.size()) return tl::unexpected(names.error());
      if (!names) options_.on_warning(names.error().message);
      for (const std::string& name : names.value_or(std::vector<std::string>())) stores_by_name[name].push_back(store);
    }
    return stores_by_name;
  }

  /// Stores each distinct registry. The restored holder takes the latest one that its own authority has sealed.
  Status download_token_registries() const {
    const auto stores_by_name = list_objects(keys_.get_token_prefix());
    PROOFLEDGER_RETURN_IF_ERROR(stores_by_name);
    const auto store_registry = [&](ByteSpan content) {
      return unseal_object(content).map([&](ByteSpan text) {
        const fs::path path = directory_ / downloaded_tokens_directory_name / format_hex(hash_object_payload(text));
        if (!fs::exists(path)) replace_text_file(path, as_string_view(text), Durability::synced);
      });
    };
    for (const auto& [name, stores] : *stores_by_name) {
      Status status = read_any_copy(stores, keys_.get_token_prefix() + name, store_registry);
      if (status) continue;
      if (!is_object_damage(status.error())) return status;
      options_.on_warning(fmt::format("skipping a token registry, so run `token publish`: {}", status.error().message));
    }
    return {};
  }

  /// Returns the height of the newest intact snapshot on the branch, or 0.
  Result<Height> download_newest_snapshot() {
    const auto stores_by_text = list_objects(keys_.get_snapshot_prefix());
    PROOFLEDGER_RETURN_IF_ERROR(stores_by_text);
    std::map<HeaderName, ObjectStores, std::greater<>> stores_by_name;
    for (const auto& [text, stores] : *stores_by_text) {
      if (const auto name = parse_header_name(text); name && name->height != 0) stores_by_name[*name] = stores;
    }
    const fs::path snapshot_directory = directory_ / "snapshots";
    for (const auto& [name, stores] : stores_by_name) {
      if (name.height > get_final_height()) continue;
      const auto header = read_header(name.height);
      PROOFLEDGER_RETURN_IF_ERROR(header);
      if (make_header_name(*header) != name) continue;
      Status store_status;
      // Each store can have another holder's files of this snapshot.
      for (const auto& store : stores) {
        const auto parts = read_verified_object(*store, keys_.get_snapshot_key(name), decode_object<SnapshotParts>);
        const Status status = parts.and_then(
            [&](const SnapshotParts& value) { return download_snapshot(value, snapshot_directory, name.height); });
        if (status) return name.height;
        if (status.error().code == "object_store_failed") store_status = status;
        options_.on_warning(fmt::format("skipping a snapshot of height {}: {}", name.height, status.error().message));
        fs::remove_all(snapshot_directory);
      }
      // The snapshot may be intact, so a repetition can get it. It would not get a refused one.
      PROOFLEDGER_RETURN_IF_ERROR(store_status);
    }
    return 0;
  }

  /// The holder that loads the snapshot compares its state root with the header.
  Status download_snapshot(const SnapshotParts& parts, const fs::path& snapshot_directory, Height height) {
    file_system_.create_directories(snapshot_directory);
    const fs::path path = get_snapshot_path(snapshot_directory, height);
    PROOFLEDGER_RETURN_IF_ERROR(download_file(parts.part_hashes, path));
    for (const PageFileParts& file : parts.page_files) {
      PROOFLEDGER_RETURN_IF_ERROR(
          download_file(file.part_hashes, get_id_page_file_path(snapshot_directory, file.file_number)));
    }
    file_system_.sync_directory(snapshot_directory);
    return read_snapshot(file_system_, path, [](std::span<const Account>) {}).map([](const SnapshotInfo&) {});
  }

  Status download_file(const std::vector<Hash>& part_hashes, const fs::path& path) {
    const auto file = file_system_.open_file(path, OpenMode::read_write_create);
    const auto download_part = [&](size_t index) {
      return read_any_copy(stores_, keys_.get_part_key(part_hashes[index]), [&](ByteSpan content) {
        return check_snapshot_part(content, part_hashes[index]).map([&] {
          file->write_at(index * snapshot_part_size, content);
        });
      });
    };
    return run_fallible_tasks(pool_, part_hashes.size(), download_part).map([&] { file->sync(); });
  }

  Result<BlockKey> read_key(Height height) const {
    if (const Height header_height = get_last_header_height(); height > header_height)
      return BlockKey{height, compute_ordering_id(later_blocks_[height - header_height - 1])};
    return read_header(height).map(
        [](const BlockHeader& header) { return BlockKey{header.height, header.ordering_id}; });
  }

  /// Returns false if an interrupted download has left a block that a recovery must not find, or that is not needed.
  bool has_only_needed_blocks(const BlockStore& block_store, Height first_height) const {
    const auto is_needed = [&](const BlockKey& key) {
      return first_height <= key.height && key.height <= get_last_height() && read_key(key.height) == key;
    };
    for (auto keys = block_store.list_next_blocks(1); !keys.empty();
         keys = block_store.list_next_blocks(keys.back().height + 1)) {
      if (!std::ranges::all_of(keys, is_needed)) return false;
    }
    return true;
  }

  /// A restore needs no block below `snapshot_height`, so one that no store has only makes the backup incomplete.
  Status download_blocks(Height first_height, Height snapshot_height) {
    auto block_store = BlockStore::open(file_system_, directory_ / "blocks", chain_.chain_id);
    if (!block_store || !has_only_needed_blocks(**block_store, first_height)) {
      block_store = nullptr;
      fs::remove_all(directory_ / "blocks");
      block_store = BlockStore::open(file_system_, directory_ / "blocks", chain_.chain_id);
    }
    PROOFLEDGER_RETURN_IF_ERROR(block_store);
    for (; first_height <= get_last_height(); first_height += object_step_block_count) {
      std::vector<OrderedBlockPtr> blocks(std::min(object_step_block_count, get_last_height() - first_height + 1));
      const Status status = run_fallible_tasks(pool_, blocks.size(), [&](size_t index) -> Status {
        const auto key = read_key(first_height + index);
        PROOFLEDGER_RETURN_IF_ERROR(key);
        if ((*block_store)->has_intact_record(*key)) return {};
        auto block = read_block(*key);
        if (!block && is_object_damage(block.error())) {
          if (key->height < snapshot_height) return {};
          block.error().message += fmt::format(". A --height below {} omits it, and all later blocks", key->height);
        }
        return block.map([&](const OrderedBlockPtr& value) { blocks[index] = value; });
      });
      PROOFLEDGER_RETURN_IF_ERROR(status);
      std::erase(blocks, nullptr);
      if (!blocks.empty()) (*block_store)->append_blocks(blocks);
    }
    return {};
  }

  const ObjectStores& stores_;
  const ChainContext& chain_;
  const DownloadOptions& options_;
  /// Those after the last header. The recovery keeps them like the blocks of `tail_headers_`.
  const std::span<const BlockDescriptor> later_blocks_;
  const ObjectKeys keys_{chain_.chain_id};
  FileSystem& file_system_ = get_native_file_system();
  const fs::path directory_ = options_.output_directory / backup_data_name;
  WorkerPool pool_{object_request_count_max};
  EpochHistory epochs_;
  std::unique_ptr<HeaderStore> header_store_;
  std::optional<QuorumCertificate> last_certificate_;
  /// The headers after the last certificate. Only their blocks are stored, which the recovery keeps.
  std::vector<BlockHeader> tail_headers_;
};

}  // namespace

Result<DownloadReport> download_backup(const ObjectStores& stores, const std::shared_ptr<const ChainContext>& chain,
                                       const DownloadOptions& options) {
  const fs::path marker_path = options.output_directory / partial_marker_name;
  const auto check_output = [&] {
    const bool is_partial = fs::exists(marker_path) && !fs::exists(options.output_directory / backup_manifest_name);
    return is_partial ? Status() : check_output_is_empty(options.output_directory);
  };
  PROOFLEDGER_RETURN_IF_ERROR(check_output());
  auto branch = select_branch(stores, *chain, options.head);
  PROOFLEDGER_RETURN_IF_ERROR(branch);
  const auto coverage = options.head ? BranchCoverage()
                                     : check_branch_coverage(stores, ObjectKeys(chain->chain_id), *branch,
                                                             options.height == 0 ? UINT64_MAX : options.height);
  PROOFLEDGER_RETURN_IF_ERROR(coverage);
  const auto& [later_blocks, detached_block_count] = *coverage;
  const Height height = branch->run_names.back().height + later_blocks.size();
  if (options.height > height)
    return make_error("history_missing", "the stores end at height {}, expected at least {}", height, options.height);
  if (detached_block_count != 0) {
    options.on_warning(fmt::format("omitting {} blocks of an unfinished upload, because no store has block {}",
                                   detached_block_count, height + 1));
  }
  const auto lock = DataDirectoryLock::acquire(options.output_directory);
  PROOFLEDGER_RETURN_IF_ERROR(lock);
  // Another download may have ended meanwhile.
  PROOFLEDGER_RETURN_IF_ERROR(check_output());
  prepare_output_directory(options.output_directory);
  const auto last_header = Download(stores, chain, options, later_blocks).write_data_directory(*branch);
  PROOFLEDGER_RETURN_IF_ERROR(last_header);
  BackupReport report;
  for (const fs::directory_entry& entry :
       fs::recursive_directory_iterator(options.output_directory / backup_data_name)) {
    if (entry.is_regular_file())
      report.manifest[entry.path().lexically_relative(options.output_directory)] = hash_backup_file(entry.path());
  }
  report.inventory = read_backup_inventory(options.output_directory, report.manifest);
  write_backup_manifest(get_native_file_system(), options.output_directory, report.manifest);
  fs::remove(marker_path);
  const uint64_t timestamp_ms = later_blocks.empty() ? last_header->timestamp_ms : later_blocks.back().timestamp_ms;
  return DownloadReport{std::move(report), std::move(*branch), *last_header, last_header->height + later_blocks.size(),
                        timestamp_ms};
}

}  // namespace proofledger
