#include "recovery/snapshot_server.hpp"

#include "history/snapshot_quarantine.hpp"

namespace proofledger {
namespace {

/// How often a full queue is checked, unless the protocol thread is busy.
constexpr Duration poll_interval = 1ms;
/// Live batches for the receiver share the connection, and wait behind at most this many bytes and one chunk. They last
/// for 10 ms, a long event of the protocol thread, at 400 MB/s.
constexpr size_t queued_size_max = size_t{4} << 20;
/// Keeps the reading thread busy during such an event. It bounds both the submitted reads and a transfer's unsent
/// chunks.
constexpr uint32_t read_ahead_chunk_count = 8;
/// A download resumes after an outage of up to this duration.
constexpr Duration idle_timeout = 60s;
constexpr Duration expiry_interval = 5s;

}  // namespace

SnapshotServer::SnapshotServer(const RecoveryContext& context, std::function<void(Height)> on_read_error)
    : context_(context),
      on_read_error_(std::move(on_read_error)),
      queue_(context.holder.runtime.scheduler.create_job_queue("snapshot-serve", 1)),
      transfers_(producer_count_max) {}

void SnapshotServer::handle_request(uint32_t sender_index, const SnapshotRequest& request) {
  TransferPtr& transfer = transfers_[sender_index];
  if (!transfer || transfer->request.transfer_id != request.transfer_id) {
    if (transfer) finish_transfer(transfer);
    transfer = std::make_shared<Transfer>(Transfer{.request = {request.transfer_id, request.height}});
  }
  if (request.chunk_index_limit == 0) return finish_transfer(transfer);
  // A restart of this process has dropped the transfer if the receiver has chunks that were not read.
  if (transfer->is_finished || request.received_chunk_count > transfer->get_read_chunk_count()) {
    finish_transfer(transfer);
    context_.send(sender_index, SnapshotUnavailable{request.transfer_id});
    return;
  }
  update_transfer(sender_index, *transfer, request);
  schedule_expiry();
  take_turn();
}

void SnapshotServer::update_transfer(uint32_t peer_index, Transfer& transfer, const SnapshotRequest& request) {
  transfer.deadline = context_.holder.get_time() + idle_timeout;
  SnapshotRequest& current = transfer.request;
  if (request == current && context_.get_queued_size(peer_index) <= queued_size_max) {
    context_.send(peer_index, SnapshotProgress{request.transfer_id, transfer.next_chunk_index, request.resend_count});
  }
  for (; current.received_chunk_count < request.received_chunk_count; ++current.received_chunk_count) {
    transfer.kept_chunks.pop_front();
  }
  if (std::exchange(current.resend_count, request.resend_count) != request.resend_count) transfer.next_chunk_index = 0;
  transfer.next_chunk_index = std::max(transfer.next_chunk_index, current.received_chunk_count);
  current.chunk_index_limit =
      std::min(request.chunk_index_limit, current.received_chunk_count + transfer_window_chunk_count);
}

void SnapshotServer::schedule_expiry() {
  if (std::exchange(is_expiry_scheduled_, true)) return;
  context_.holder.runtime.scheduler.schedule(expiry_interval, [this] {
    is_expiry_scheduled_ = false;
    for (const TransferPtr& transfer : transfers_) {
      if (transfer && context_.holder.get_time() >= transfer->deadline) finish_transfer(transfer);
      if (transfer && !transfer->is_finished) schedule_expiry();
    }
  });
}

void SnapshotServer::take_turn() {
  for (uint32_t peer_index = 0; peer_index < context_.holder.peers.get_count(); ++peer_index) {
    const TransferPtr& transfer = transfers_[peer_index];
    if (!transfer || transfer->is_finished || send_kept_chunks(peer_index, *transfer)) continue;
    if (std::exchange(is_turn_scheduled_, true)) continue;
    context_.holder.runtime.scheduler.schedule(poll_interval, [this] {
      is_turn_scheduled_ = false;
      take_turn();
    });
  }
  while (read_job_count_ < read_ahead_chunk_count && submit_next_read()) continue;
}

bool SnapshotServer::submit_next_read() {
  for (uint32_t step = 1; step <= context_.holder.peers.get_count(); ++step) {
    const uint32_t peer_index = (last_peer_index_ + step) % context_.holder.peers.get_count();
    const TransferPtr& transfer = transfers_[peer_index];
    if (transfer && !transfer->is_finished && !transfer->is_fully_read &&
        transfer->submitted_chunk_count <
            std::min(transfer->request.chunk_index_limit, transfer->next_chunk_index + read_ahead_chunk_count)) {
      read_next_chunk(peer_index, transfer);
      return true;
    }
  }
  return false;
}

bool SnapshotServer::send_kept_chunks(uint32_t peer_index, Transfer& transfer) const {
  const SnapshotRequest& request = transfer.request;
  for (; transfer.next_chunk_index < std::min(request.chunk_index_limit, transfer.get_read_chunk_count());
       ++transfer.next_chunk_index) {
    if (context_.get_queued_size(peer_index) > queued_size_max) return false;
    // The receiver requests a chunk again that a closed link has dropped.
    context_.holder.peers.send(peer_index, Channel::snapshot,
                               transfer.kept_chunks[transfer.next_chunk_index - request.received_chunk_count]);
  }
  return true;
}

void SnapshotServer::read_next_chunk(uint32_t peer_index, const TransferPtr& transfer) {
  ++read_job_count_;
  last_peer_index_ = peer_index;
  const SnapshotChunk chunk{.transfer_id = transfer->request.transfer_id,
                            .chunk_index = transfer->submitted_chunk_count++};
  run_job(
      queue_,
      [this, transfer, chunk, height = transfer->request.height]() -> Result<SharedBytes> {
        if (transfer->has_failed) return nullptr;
        auto message = read_chunk(*transfer, height, chunk);
        transfer->has_failed = !message;
        return message;
      },
      [this, peer_index, transfer](const Result<SharedBytes>& message) {
        --read_job_count_;
        if (!message) {
          report_page_failure(*transfer);
          finish_transfer(transfer);
          context_.holder.runtime.logger.warn("cannot serve a snapshot: {}", message.error().message);
          if (message.error().code == "io_error") on_read_error_(transfer->request.height);
          context_.send(peer_index, SnapshotUnavailable{transfer->request.transfer_id});
        } else if (!*message) {
          transfer->is_fully_read = true;
        } else if (!transfer->is_finished) {
          transfer->kept_chunks.push_back(*message);
        }
        take_turn();
      });
}

Result<SharedBytes> SnapshotServer::read_chunk(Transfer& transfer, Height height, SnapshotChunk chunk) const try {
  FileSystem& file_system = context_.holder.runtime.file_system;
  const auto path = context_.find_snapshot_path(height);
  const auto quarantine_if_corrupt = [&](const Error& error) {
    if (error.code == "corrupt" && path != context_.genesis_accounts_path) quarantine_snapshot(file_system, path);
    return tl::unexpected(error);
  };
  if (!transfer.reader) {
    auto reader = SnapshotReader::open(file_system, path);
    if (!reader) return quarantine_if_corrupt(reader.error());
    transfer.reader = std::move(*reader);
    transfer.page_directory = std::make_shared<IdPageDirectory>(file_system, context_.snapshot_directory, 0);
    auto bucket_reader = SnapshotBucketReader::open(*transfer.reader, transfer.page_directory);
    if (!bucket_reader) return quarantine_if_corrupt(bucket_reader.error());
    transfer.bucket_reader = std::move(*bucket_reader);
  }
  chunk.info = transfer.reader->get_info();
  Writer id_buckets;
  while (id_buckets.get_bytes().size() < transfer_chunk_size && !transfer.bucket_reader->is_at_end()) {
    const auto bucket = transfer.bucket_reader->read_entries();
    if (!bucket) return quarantine_if_corrupt(bucket.error());
    id_buckets.write(*bucket);
  }
  chunk.id_buckets = std::move(id_buckets).take_bytes();
  while (chunk.get_size() < transfer_chunk_size && !transfer.reader->is_at_end()) {
    const auto accounts = transfer.reader->read_chunk();
    if (!accounts) return quarantine_if_corrupt(accounts.error());
    chunk.accounts.insert(chunk.accounts.end(), accounts->begin(), accounts->end());
  }
  return chunk.get_size() == 0 ? nullptr : encode_shared<RecoveryMessage>(std::move(chunk));
} catch (const IoError& error) {
  // Pruning can remove the file at any time.
  return make_error("io_error", "{}", error.what());
}

void SnapshotServer::report_page_failure(const Transfer& transfer) const {
  const std::shared_ptr<IdPageDirectory>& current = context_.pipeline.get_id_store()->get_page_directory();
  if (current && transfer.page_directory && transfer.page_directory->has_failed()) {
    current->report_failure(transfer.page_directory->get_failure_message());
  }
}

void SnapshotServer::finish_transfer(const TransferPtr& transfer) {
  transfer->kept_chunks.clear();
  if (std::exchange(transfer->is_finished, true) || transfer->submitted_chunk_count == 0) return;
  // Closing a pruned file frees its blocks, which takes too long for the protocol thread.
  queue_.submit(
      [transfer] {
        transfer->bucket_reader.reset();
        transfer->reader.reset();
      },
      [] {});
}

}  // namespace proofledger
