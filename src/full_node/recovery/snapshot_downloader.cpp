#include "recovery/snapshot_downloader.hpp"

#include "history/snapshot_quarantine.hpp"
#include "ledger/state_hash.hpp"
#include "recovery/message_limits.hpp"

namespace proofledger {
namespace {

/// Chunks in flight or waiting for the disk: 400 MB/s at a round trip of 20 ms.
constexpr uint64_t window_chunk_count = 8;
/// Keeps the source from ending the transfer as idle while a chunk crosses a slow link.
constexpr Duration request_interval = 2s;
/// Leaves space for a chunk and for the blocks that arrive meanwhile.
constexpr uint64_t available_size_min = uint64_t{128} << 20;
/// Covers an account without signers. Signers, like nonce data and ids, count against the allowance, so that a lying
/// holder cannot claim their maximum for every account in a file that is loaded before it is verified.
constexpr uint64_t account_base_size = 256;
constexpr uint64_t initial_allowance = uint64_t{64} << 20;
constexpr uint32_t allowance_increase_count_max = 10;
static_assert(initial_allowance << (3 * allowance_increase_count_max) >= account_size_max * UINT32_MAX);

Duration compute_transfer_time(const SnapshotDownloader::Request& request, uint64_t size) {
  return Duration(1s) * static_cast<int64_t>(size) / static_cast<int64_t>(request.bytes_per_second_min);
}

/// Returns how far a holder may fall behind the minimum rate.
Duration compute_chunk_timeout(const SnapshotDownloader::Request& request) {
  return std::max<Duration>(3s, compute_transfer_time(request, recovery_message_size_max));
}

}  // namespace

Status check_snapshot_info(const SnapshotInfo& info, const BlockHeader& header, const Genesis& genesis) {
  const bool matches_state =
      header.height == 0 ? info.account_count == genesis.account_count && !info.registry
                         : verify_registry_proof({info.get_registry(genesis), info.account_count, info.tree_root},
                                                 genesis, header.state_root)
                               .has_value();
  if (info.height != header.height || !matches_state) {
    return make_error("snapshot_invalid",
                      "height {}, account count {} or the registry does not match the final header of height {}",
                      info.height, info.account_count, header.height);
  }
  return {};
}

uint64_t SnapshotDownloader::Request::get_size_max(uint32_t account_count) const {
  return (account_base_size * account_count) +
         (initial_allowance << (3 * std::min(oversized_download_count, allowance_increase_count_max)));
}

SnapshotDownloader::SnapshotDownloader(const RecoveryContext& context)
    : context_(context), queue_(context.holder.runtime.scheduler.create_job_queue("snapshot-fetch", 1)) {}

void SnapshotDownloader::start_download(Request request) {
  // The time of two windows at the minimum rate: a silent holder costs 0.5 s on the first attempt.
  const Duration first_chunk_timeout = std::min(
      compute_chunk_timeout(request), compute_transfer_time(request, 2 * window_chunk_count * transfer_chunk_size));
  download_ = std::make_shared<Download>(Download{.request = std::move(request),
                                                  .transfer_id = context_.holder.runtime.random.draw_uint64(),
                                                  .deadline = context_.holder.get_time() + first_chunk_timeout});
  request_chunks();
}

void SnapshotDownloader::request_chunks() const {
  download_->request_time = context_.holder.get_time();
  // The window starts at one chunk, because the chunks of an abandoned download still occupy the link.
  const uint64_t window_size = std::min(download_->written_chunk_count + 1, window_chunk_count);
  context_.send(download_->request.peer_index,
                SnapshotRequest{.transfer_id = download_->transfer_id,
                                .height = download_->request.header.height,
                                .chunk_index_limit = download_->written_chunk_count + window_size});
}

void SnapshotDownloader::update() {
  if (!download_) return;
  const Request& request = download_->request;
  const bool is_writing = download_->written_chunk_count < download_->received_chunk_count;
  if (context_.pipeline.has_state() && context_.pipeline.get_executed_height() >= request.header.height) {
    finish_download(make_error("snapshot_obsolete", "replay has reached height {}", request.header.height));
  } else if (!is_writing && !context_.holder.peers.is_connected(request.peer_index)) {
    finish_download(make_error("disconnected", "the link closed after {} bytes", download_->received_size));
  } else if (!is_writing && is_overdue(download_->deadline)) {
    finish_download(make_error("timeout", "the rate fell below {} bytes/s after {} bytes", request.bytes_per_second_min,
                               download_->received_size));
  } else if (context_.holder.get_time() >= download_->request_time + request_interval) {
    request_chunks();
  }
}

bool SnapshotDownloader::is_overdue(TimePoint deadline) const {
  return context_.holder.get_time() >= deadline + 2 * context_.host.get_round_trip();
}

bool SnapshotDownloader::is_current(uint32_t sender_index, uint64_t transfer_id) const {
  return download_ && download_->request.peer_index == sender_index && download_->transfer_id == transfer_id;
}

void SnapshotDownloader::handle_unavailable(uint32_t sender_index, const SnapshotUnavailable& message) {
  if (!is_current(sender_index, message.transfer_id)) return;
  finish_download(make_error("snapshot_unavailable", "the holder no longer has the snapshot"));
}

Status SnapshotDownloader::check_chunk(const SnapshotChunk& chunk) const {
  const SnapshotInfo& info = chunk.info;
  PROOFLEDGER_RETURN_IF_ERROR(check_snapshot_info(info, download_->request.header, context_.holder.chain->genesis));
  if (chunk.chunk_index != download_->received_chunk_count) {
    return make_error("chunk_lost", "chunk has index {}, expected {}", chunk.chunk_index,
                      download_->received_chunk_count);
  }
  if (chunk.chunk_index >= download_->written_chunk_count + window_chunk_count) {
    return make_error("snapshot_invalid", "chunk {} was not requested", chunk.chunk_index);
  }
  const uint64_t size_max = download_->request.get_size_max(info.account_count);
  if (download_->received_size + chunk.get_size() > size_max || info.id_entry_count > size_max / sizeof(IdEntry)) {
    return make_error("snapshot_too_large", "the snapshot of {} accounts exceeds {} bytes", info.account_count,
                      size_max);
  }
  if (is_overdue(download_->deadline + compute_chunk_timeout(download_->request))) {
    return make_error("timeout", "chunk {} is late", chunk.chunk_index);
  }
  return {};
}

void SnapshotDownloader::handle_chunk(uint32_t sender_index, SnapshotChunk chunk) {
  if (!is_current(sender_index, chunk.transfer_id)) return;
  if (Status status = check_chunk(chunk); !status) return finish_download(std::move(status));
  const Duration chunk_timeout = compute_chunk_timeout(download_->request);
  const uint64_t size = chunk.get_size();
  if (download_->received_chunk_count++ == 0) download_->deadline = context_.holder.get_time() + chunk_timeout;
  download_->received_size += size;
  received_size_total_ += size;
  const Duration earned_time = compute_transfer_time(download_->request, size);
  download_->deadline = std::min(download_->deadline + earned_time, context_.holder.get_time() + chunk_timeout);
  run_job(
      queue_,
      [this, download = download_, chunk = std::move(chunk)]() -> Result<bool> {
        if (download->has_failed) return false;
        auto is_complete = write_chunk(*download, chunk);
        download->has_failed = !is_complete;
        return is_complete;
      },
      [this, download = download_](const Result<bool>& is_complete) {
        if (download != download_) return;
        if (!is_complete || *is_complete) return finish_download(is_complete.map([](bool) {}));
        ++download_->written_chunk_count;
        request_chunks();
      });
}

Status SnapshotDownloader::open_writer(Download& download, const SnapshotInfo& info) const {
  FileSystem& file_system = context_.holder.runtime.file_system;
  const std::filesystem::path& directory = context_.snapshot_directory;
  // The pages, and about a tenth for the buckets.
  const uint64_t id_size = info.id_entry_count * (sizeof(IdEntry) + 4);
  PROOFLEDGER_RETURN_IF_ERROR(check_snapshot_space(file_system, directory, info.account_count, id_size));
  std::vector<uint64_t> page_files;
  if (info.id_entry_count != 0) {
    download.ids.emplace(file_system, directory, info, page_files.emplace_back(download.transfer_id));
  }
  download.writer = SnapshotWriter::create(file_system, get_snapshot_path(directory, info.height), info, page_files);
  download.missing_account_count = download.account_count = info.account_count;
  return {};
}

Status SnapshotDownloader::write_accounts(Download& download, const SnapshotChunk& chunk) {
  std::vector<Account> accounts;
  if ((download.ids && !download.ids->is_complete()) ||
      !decode_snapshot_chunk(chunk.accounts, download.missing_account_count, accounts)) {
    return make_error("snapshot_invalid", "chunk {} is not 1 to {} valid accounts after all ids", chunk.chunk_index,
                      download.missing_account_count);
  }
  download.writer->append_accounts(accounts);
  // A lying holder can raise the limit. Its file must not be loaded into memory.
  if (download.request.oversized_download_count != 0) {
    auto account_id = static_cast<AccountId>(download.account_count - download.missing_account_count);
    if (download.ids) {
      for (Account& account : accounts) account.sections = make_sections(download.ids->get_root(account_id++));
    }
    download.account_tree.append(hash_accounts(accounts));
    if (accounts.size() == download.missing_account_count &&
        download.account_tree.compute_root() != chunk.info.tree_root) {
      return make_error("snapshot_invalid", "the accounts do not match the state root of height {}", chunk.info.height);
    }
  }
  download.missing_account_count -= accounts.size();
  return {};
}

Result<bool> SnapshotDownloader::write_chunk(Download& download, const SnapshotChunk& chunk) const try {
  if (!download.writer) PROOFLEDGER_RETURN_IF_ERROR(open_writer(download, chunk.info));
  // A lying holder can raise the limit. Its file must not fill the disk.
  if (download.request.oversized_download_count != 0 &&
      context_.holder.runtime.file_system.get_available_size(context_.snapshot_directory) < available_size_min) {
    return make_error("disk_space_low", "{} has less than {} bytes available", context_.snapshot_directory.string(),
                      available_size_min);
  }
  if (!chunk.id_buckets.empty()) {
    if (!download.ids) return make_error("snapshot_invalid", "chunk {} has undeclared ids", chunk.chunk_index);
    if (const Status status = download.ids->append_chunk(chunk.id_buckets, *download.writer); !status) {
      return make_error("snapshot_invalid", "chunk {}: {}", chunk.chunk_index, status.error().message);
    }
    if (chunk.accounts.empty()) return false;
  }
  PROOFLEDGER_RETURN_IF_ERROR(write_accounts(download, chunk));
  if (download.missing_account_count != 0) return false;
  // The download is not verified yet, so it must not overwrite an unreadable snapshot of the same height.
  FileSystem& file_system = context_.holder.runtime.file_system;
  const auto path = get_snapshot_path(context_.snapshot_directory, download.request.header.height);
  if (file_system.exists(path)) quarantine_snapshot(file_system, path);
  download.writer->commit();
  return true;
} catch (const IoError& error) {
  return make_error("io_error", "{}", error.what());
}

void SnapshotDownloader::finish_download(Status status) {
  const auto download = std::exchange(download_, nullptr);
  const bool is_complete = status.has_value();
  queue_.submit(
      [this, download, is_complete] {
        FileSystem& file_system = context_.holder.runtime.file_system;
        const bool is_committed = download->writer && download->missing_account_count == 0;
        download->writer.reset();
        download->ids.reset();
        // A file that nobody will verify must not be advertised later.
        const auto path = get_snapshot_path(context_.snapshot_directory, download->request.header.height);
        if (is_committed && !is_complete && file_system.exists(path)) file_system.remove_file(path);
        remove_temporary_snapshots(file_system, context_.snapshot_directory);
      },
      [download, status = std::move(status)] { download->request.on_done(status); });
}

}  // namespace proofledger
