#include "recovery/snapshot_downloader.hpp"

#include "history/snapshot_quarantine.hpp"
#include "ledger/state_hash.hpp"
#include "recovery/message_limits.hpp"

namespace proofledger {
namespace {

/// A repeated request reveals lost chunks, and keeps the source from ending the transfer as idle.
constexpr Duration request_interval = 100ms;
/// The idle timeout of a source.
constexpr Duration outage_duration_max = 60s;
constexpr Duration rate_sample_duration = 5s;
/// Ids come first, and a byte of them takes about this many times as long as a byte of accounts.
constexpr uint64_t id_cost_factor = 4;
constexpr Duration forecast_duration_max = std::chrono::hours(24 * 365);
/// Leaves space for a chunk and for the blocks that arrive meanwhile.
constexpr uint64_t available_size_min = uint64_t{128} << 20;
/// A node halts with less free space.
constexpr uint64_t halt_size = uint64_t{16} << 20;
/// Covers an account without signers. Signers, like nonce data, count against the allowance, so that a lying
/// holder cannot claim their maximum for every account in a file that is loaded before it is verified.
constexpr uint64_t account_base_size = 256;
constexpr uint64_t initial_allowance = uint64_t{64} << 20;
/// No disk holds more, and their size cannot overflow.
constexpr uint64_t id_entry_count_max = uint64_t{1} << 48;
constexpr uint32_t allowance_increase_count_max = 10;
static_assert(initial_allowance << (3 * allowance_increase_count_max) >= account_size_max * UINT32_MAX);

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
  download_ = std::make_shared<Download>(Download{.request = std::move(request),
                                                  .transfer_id = context_.holder.runtime.random.draw_uint64(),
                                                  .start_time = context_.holder.get_time()});
  request_chunks();
}

void SnapshotDownloader::request_chunks() const {
  download_->request_time = context_.holder.get_time();
  // The window starts at one chunk, because the chunks of an abandoned download still occupy the link.
  const uint64_t window_size = std::min(download_->written_chunk_count + 1, transfer_window_chunk_count);
  context_.send(download_->request.peer_index,
                SnapshotRequest{.transfer_id = download_->transfer_id,
                                .height = download_->request.header.height,
                                .chunk_index_limit = download_->written_chunk_count + window_size,
                                .received_chunk_count = download_->received_chunk_count,
                                .resend_count = download_->resend_count});
}

void SnapshotDownloader::update() {
  if (!download_) return;
  const Request& request = download_->request;
  const bool is_writing = download_->written_chunk_count < download_->received_chunk_count;
  if (context_.pipeline.has_state() && context_.pipeline.get_executed_height() >= request.header.height) {
    finish_download(make_error("snapshot_obsolete", "replay has reached height {}", request.header.height));
  } else if (!is_writing && !context_.holder.peers.is_connected(request.peer_index) && has_waited(0s)) {
    finish_download(make_error("disconnected", "the link closed after {} bytes", download_->received_size));
  } else if (!is_writing && has_waited(request.chunk_timeout + 2 * context_.host.get_round_trip())) {
    // The round trips allow for the congestion of the own link, which a new download would only add to.
    finish_download(make_error("timeout", "no chunk has arrived for {} ms after {} bytes",
                               (context_.holder.get_time() - download_->progress_time) / 1ms,
                               download_->received_size));
  } else if (context_.holder.get_time() >= download_->request_time + request_interval) {
    request_chunks();
  }
}

// Waiting for as long as a new download would need to get this far at most doubles the cost of a failed source.
bool SnapshotDownloader::has_waited(Duration duration_min) const {
  const Duration run_duration = std::min(download_->progress_time - download_->start_time, outage_duration_max);
  return context_.holder.get_time() >= download_->progress_time + std::max(duration_min, run_duration);
}

void SnapshotDownloader::update_forecast(uint64_t missing_size) const {
  const TimePoint now = context_.holder.get_time();
  if (download_->rate_sample) {
    const auto [sample_time, sample_size] = *download_->rate_sample;
    if (now < sample_time + rate_sample_duration) return;
    const double ratio = static_cast<double>(missing_size) / static_cast<double>(sample_size - missing_size);
    const auto duration = std::chrono::duration_cast<Duration>(
        std::min<std::chrono::duration<double>>(ratio * (now - sample_time), forecast_duration_max));
    download_->forecast = Forecast{duration, now + duration - download_->start_time};
  }
  download_->rate_sample = {now, missing_size};
}

bool SnapshotDownloader::is_current(uint32_t sender_index, uint64_t transfer_id) const {
  return download_ && download_->request.peer_index == sender_index && download_->transfer_id == transfer_id;
}

void SnapshotDownloader::handle_progress(uint32_t sender_index, const SnapshotProgress& progress) {
  if (!is_current(sender_index, progress.transfer_id) || progress.resend_count != download_->resend_count ||
      progress.sent_chunk_count <= download_->received_chunk_count) {
    return;
  }
  ++download_->resend_count;
  request_chunks();
}

void SnapshotDownloader::handle_unavailable(uint32_t sender_index, const SnapshotUnavailable& message) {
  if (!is_current(sender_index, message.transfer_id)) return;
  finish_download(make_error("snapshot_unavailable", "the holder no longer has the snapshot"));
}

Status SnapshotDownloader::check_chunk(const SnapshotChunk& chunk) const {
  const SnapshotInfo& info = chunk.info;
  PROOFLEDGER_RETURN_IF_ERROR(check_snapshot_info(info, download_->request.header, context_.holder.chain->genesis));
  if (chunk.chunk_index >= download_->written_chunk_count + transfer_window_chunk_count) {
    return make_error("snapshot_invalid", "chunk {} was not requested", chunk.chunk_index);
  }
  // IdDownload accepts no more ids than the first chunk declares, and open_writer() requires the space for them.
  if (info.id_entry_count > (info.height == 0 ? 0 : id_entry_count_max))
    return make_error("snapshot_invalid", "height {} cannot have {} ids", info.height, info.id_entry_count);
  const uint64_t size_max = download_->request.get_size_max(info.account_count);
  if (download_->received_account_size + chunk.accounts.size() > size_max) {
    return make_error("snapshot_too_large", "the {} accounts of the snapshot exceed {} bytes", info.account_count,
                      size_max);
  }
  return {};
}

void SnapshotDownloader::handle_chunk(uint32_t sender_index, SnapshotChunk chunk) {
  // A chunk that follows a lost one is sent again.
  if (!is_current(sender_index, chunk.transfer_id) || chunk.chunk_index != download_->received_chunk_count) return;
  if (Status status = check_chunk(chunk); !status) return finish_download(std::move(status));
  ++download_->received_chunk_count;
  download_->received_size += chunk.get_size();
  download_->received_account_size += chunk.accounts.size();
  received_size_total_ += chunk.get_size();
  run_job(
      queue_,
      [this, download = download_, chunk = std::move(chunk)]() -> Result<uint64_t> {
        if (download->has_failed) return make_error("snapshot_invalid", "an earlier chunk has failed");
        auto missing_size = write_chunk(*download, chunk);
        download->has_failed = !missing_size;
        return missing_size;
      },
      [this, download = download_](const Result<uint64_t>& missing_size) {
        if (download != download_) return;
        if (!missing_size || *missing_size == 0) return finish_download(missing_size.map([](uint64_t) {}));
        ++download_->written_chunk_count;
        download_->progress_time = context_.holder.get_time();
        update_forecast(*missing_size);
        request_chunks();
      });
}

Status SnapshotDownloader::open_writer(Download& download, const SnapshotInfo& info) const {
  FileSystem& file_system = context_.holder.runtime.file_system;
  const std::filesystem::path& directory = context_.snapshot_directory;
  // The pages, and about a tenth for the buckets.
  const uint64_t id_size = info.id_entry_count * (sizeof(IdEntry) + 4);
  PROOFLEDGER_RETURN_IF_ERROR(check_snapshot_space(file_system, directory, info.account_count, id_size));
  download.is_large = download.request.oversized_download_count != 0 || id_size > initial_allowance;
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
  // A lying holder can raise the limit, or declare any ids. Its file must not be loaded into memory.
  if (download.is_large) {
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

uint64_t SnapshotDownloader::Download::get_missing_size() const {
  static const uint64_t account_size_min = encode(Account()).size();
  return (missing_account_count * account_size_min) +
         (ids ? ids->get_missing_entry_count() * sizeof(IdEntry) * id_cost_factor : 0);
}

Result<uint64_t> SnapshotDownloader::write_chunk(Download& download, const SnapshotChunk& chunk) const try {
  if (!download.writer) PROOFLEDGER_RETURN_IF_ERROR(open_writer(download, chunk.info));
  // Neither the blocks that arrive meanwhile nor a lying holder, which can raise the limit, may fill the disk. A small
  // snapshot keeps half of the reserve of check_snapshot_space().
  const uint64_t reserved_size =
      download.is_large
          ? available_size_min
          : std::min<uint64_t>(available_size_min, halt_size + (download.account_count * encode(Account()).size() / 4));
  if (context_.holder.runtime.file_system.get_available_size(context_.snapshot_directory) < reserved_size) {
    return make_error("disk_space_low", "{} has less than {} bytes available", context_.snapshot_directory.string(),
                      reserved_size);
  }
  if (!chunk.id_buckets.empty()) {
    if (!download.ids) return make_error("snapshot_invalid", "chunk {} has undeclared ids", chunk.chunk_index);
    if (const Status status = download.ids->append_chunk(chunk.id_buckets, *download.writer); !status) {
      return make_error("snapshot_invalid", "chunk {}: {}", chunk.chunk_index, status.error().message);
    }
    if (chunk.accounts.empty()) return download.get_missing_size();
  }
  PROOFLEDGER_RETURN_IF_ERROR(write_accounts(download, chunk));
  if (download.missing_account_count != 0) return download.get_missing_size();
  // The download is not verified yet, so it must not overwrite an unreadable snapshot of the same height.
  FileSystem& file_system = context_.holder.runtime.file_system;
  const auto path = get_snapshot_path(context_.snapshot_directory, download.request.header.height);
  if (file_system.exists(path)) quarantine_snapshot(file_system, path);
  download.writer->commit();
  return 0;
} catch (const IoError& error) {
  return make_error("io_error", "{}", error.what());
}

void SnapshotDownloader::finish_download(Status status) {
  const auto download = std::exchange(download_, nullptr);
  context_.send(download->request.peer_index, SnapshotRequest{download->transfer_id, download->request.header.height});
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
