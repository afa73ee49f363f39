#include "recovery/snapshot_sync.hpp"

#include <ranges>

#include "history/snapshot_quarantine.hpp"
#include "ids/id_page_file.hpp"

namespace proofledger {
namespace {

constexpr Duration listing_interval = 250ms;
constexpr Duration retry_delay = 250ms;
constexpr Duration cancellation_poll_interval = 10ms;
/// After a failure of the local disk, which another holder would not cure.
constexpr Duration disk_retry_delay = 10s;
/// After this time without progress, replay is taken to need a block that no holder delivers.
constexpr Duration replay_stall_timeout = 3s;
/// Bounds the snapshots that a lying holder can cause. One is enough for an honest holder.
constexpr Duration demand_interval_min = 10min;
constexpr uint64_t derived_transaction_count_min = 1'000'000;
/// What a download takes besides the time for its bytes.
constexpr Duration download_overhead = 500ms;
/// The timeout of a chunk doubles with each failure of a holder, up to 12 s.
constexpr Duration first_chunk_timeout = 3s;
constexpr uint32_t peer_doubling_count_max = 2;
/// If more holders miss a timeout than can be faulty, the own link is slow. The timeout then rises fourfold, until the
/// largest chunk may arrive at 1 KiB/s.
constexpr uint32_t link_doubling_step = 2;
constexpr uint32_t link_doubling_count_max = 11;
/// What a download from an untried holder is assumed to take.
constexpr Duration assumed_download_duration = 60s;

}  // namespace

SnapshotSync::SnapshotSync(RecoveryContext& context, uint64_t transaction_count_min)
    : context_(context),
      transaction_count_min_(transaction_count_min),
      queue_(context.holder.runtime.scheduler.create_job_queue("snapshot-sync", 1)),
      downloader_(context),
      local_heights_(list_snapshots(context.holder.runtime.file_system, context.snapshot_directory)),
      failure_counts_(producer_count_max) {
  for (const Height height : local_heights_) {
    if (height > context.pipeline.get_finalized_height()) unverified_heights_.insert(height);
  }
  context.holder.runtime.scheduler.schedule_periodic(listing_interval, [this] { refresh_local_heights(); });
}

void SnapshotSync::refresh_local_heights() {
  if (std::exchange(is_listing_, true)) return;
  run_job(
      queue_, [this] { return list_local_heights(); },
      [this](std::vector<Height> heights) {
        is_listing_ = false;
        local_heights_ = std::move(heights);
      });
}

void SnapshotSync::mark_unreadable(Height height) {
  if (std::ranges::count(local_heights_, height) == 0) return;
  unreadable_heights_[height] = context_.holder.get_time() + disk_retry_delay;
}

std::optional<Height> SnapshotSync::find_height_to_check() const {
  for (const Height height : unverified_heights_) {
    if (height <= context_.pipeline.get_finalized_height() && !unreadable_heights_.contains(height)) return height;
  }
  for (const auto& [height, retry_time] : unreadable_heights_) {
    if (height > get_served_height() && context_.holder.get_time() >= retry_time) return height;
  }
  return std::nullopt;
}

void SnapshotSync::start_snapshot_check(Height height) {
  is_active_ = true;
  const bool is_verifying = unverified_heights_.contains(height) && height <= context_.pipeline.get_finalized_height();
  run_job(
      queue_,
      [this, height, is_verifying, chain = context_.holder.chain] {
        Status status = check_snapshot(height, chain->genesis);
        if (is_verifying && !status && status.error().code != "io_error") {
          FileSystem& file_system = context_.holder.runtime.file_system;
          const auto path = get_snapshot_path(context_.snapshot_directory, height);
          if (!file_system.exists(path)) return status;
          if (status.error().code == "corrupt") {
            quarantine_snapshot(file_system, path);
          } else {
            file_system.remove_file(path);
          }
        }
        return status;
      },
      [this, height, is_verifying](const Status& status) {
        unreadable_heights_.erase(height);
        if (!status && status.error().code == "io_error") {
          context_.holder.runtime.logger.warn("the snapshot of height {} is unreadable: {}", height,
                                              status.error().message);
          unreadable_heights_[height] = context_.holder.get_time() + disk_retry_delay;
        } else if (is_verifying) {
          if (!status) std::erase(local_heights_, height);
          unverified_heights_.erase(height);
        }
        finish_attempt(0s);
      });
}

Status SnapshotSync::check_snapshot(Height height, const Genesis& genesis) const try {
  const auto info = read_snapshot(context_.holder.runtime.file_system,
                                  get_snapshot_path(context_.snapshot_directory, height), [](auto /*accounts*/) {});
  PROOFLEDGER_RETURN_IF_ERROR(info);
  const auto header = context_.header_store.read_header(height);
  PROOFLEDGER_RETURN_IF_ERROR(header);
  return check_snapshot_info(*info, *header, genesis);
} catch (const IoError& error) {
  return make_error("io_error", "{}", error.what());
}

std::vector<Height> SnapshotSync::list_local_heights() const {
  FileSystem& file_system = context_.holder.runtime.file_system;
  const std::filesystem::path& directory = context_.snapshot_directory;
  try {
    if (!file_system.exists(directory) && file_system.exists(directory.parent_path()))
      file_system.create_directories(directory);
    return list_snapshots(file_system, directory);
  } catch (const IoError&) {
    if (file_system.exists(directory)) throw;
    return {};
  }
}

void SnapshotSync::request_required_snapshot() {
  const Height served_height = get_served_height();
  const Height finalized_height = context_.pipeline.get_finalized_height();
  required_height_ = std::max(required_height_, served_height);
  for (uint32_t index = 0; index < context_.holder.peers.get_count(); ++index) {
    const HolderStatus& status = context_.holder.peers.get_status(index);
    if (status.history.finalized_height < status.pruned_height && required_height_ <= status.pruned_height &&
        status.pruned_height < finalized_height && context_.is_source(index) &&
        context_.holder.get_time() >= next_demand_times_[index]) {
      required_height_ = status.pruned_height + 1;
      next_demand_times_[index] = context_.holder.get_time() + demand_interval_min;
    }
  }
  // With full buffers, admission refuses the transactions that would lead to the next periodic snapshot.
  if ((served_height < required_height_ && required_height_ <= finalized_height) ||
      context_.pipeline.get_id_store()->is_buffer_full()) {
    context_.host.request_snapshot();
  }
}

Height SnapshotSync::get_served_height() const {
  Height height = find_local_height(context_.pipeline.get_finalized_height());
  while (height != 0 && unreadable_heights_.contains(height)) height = find_local_height(height - 1);
  return height;
}

Height SnapshotSync::find_local_height(Height height_max) const {
  const auto height = std::ranges::find_if(local_heights_, [&](Height candidate) {
    return candidate <= height_max && !unverified_heights_.contains(candidate);
  });
  return height == local_heights_.end() ? 0 : *height;
}

void SnapshotSync::update() {
  const auto final_height = context_.host.find_final_height();
  const Height executed_height = context_.pipeline.get_executed_height();
  const bool is_replaying = final_height && *final_height > executed_height;
  if (!is_replaying || !context_.pipeline.has_state()) replay_meter_.reset();
  if (is_replaying && context_.pipeline.has_state())
    replay_meter_.record_height(context_.holder.get_time(), executed_height);
  if (std::exchange(observed_height_, executed_height) != executed_height || !is_replaying) {
    progress_time_ = context_.holder.get_time();
  }
  downloader_.update();
  check_download();
  id_repair_.update();
  // The state need not be current: that takes a new final block, which may need the holder that awaits the snapshot.
  const bool has_failed_state = context_.pipeline.get_id_store()->has_failed();
  if (!is_active_ && context_.pipeline.has_state() && !has_failed_state) request_required_snapshot();
  if (is_active_ || context_.holder.get_time() < next_attempt_time_) return;
  const bool is_writing = context_.host.is_writing_snapshot();
  // A snapshot that has to empty full buffers is never cancelled.
  if (is_writing && (has_failed_state || context_.pipeline.get_id_store()->is_buffer_full())) return;
  if (has_failed_state) return replace_failed_state();
  if (!context_.pipeline.has_state()) return download_genesis_accounts();
  if (const auto height = find_height_to_check(); height && !is_writing) return start_snapshot_check(*height);
  if (!is_replaying) {
    link_doubling_count_ = 0;
    slow_indexes_.clear();
    download_durations_.clear();
    return;
  }
  if (is_replay_stalled()) replayed_height_ = 0;
  // A holder that offers a snapshot may never deliver it, so a candidate does not defer the repair for ever.
  const auto candidate = find_candidate(*final_height);
  const bool has_untried_candidate =
      candidate && (!candidate->peer_index || failure_counts_[*candidate->peer_index] == 0);
  if (is_replay_stalled() && !has_untried_candidate && !is_writing && context_.holder.get_time() >= next_repair_time_)
    return repair_snapshots();
  if (candidate) evaluate_candidate(*candidate);
}

// The first download is taken to last twice as long as a load, because it reads and writes the same bytes. Replay
// continues meanwhile, and check_download() corrects a wrong guess.
Duration SnapshotSync::estimate_download_duration() const {
  if (download_durations_.empty()) return 2 * context_.host.get_load_duration();
  const Duration duration = std::ranges::min(std::views::values(download_durations_));
  return has_measured_link() ? duration : std::min(duration, assumed_download_duration);
}

bool SnapshotSync::is_replay_slower(Height height) const {
  return replay_meter_.estimate_duration(height) >
         estimate_download_duration() + context_.host.get_load_duration() + download_overhead;
}

bool SnapshotSync::is_replay_faster(Height height, Duration download_duration) const {
  const auto duration = replay_meter_.estimate_duration(height);
  return duration && !is_replay_stalled() && *duration < download_duration + context_.host.get_load_duration();
}

void SnapshotSync::check_download() {
  const SnapshotDownloader::Request* request = downloader_.get_request();
  if (request == nullptr) return;
  const Height height = request->header.height;
  if (skip_cause_ == SkipCause::slow_replay && is_replay_faster(height, 0s)) {
    return downloader_.cancel_download(
        make_error("snapshot_obsolete", "replay reaches height {} sooner than a load", height));
  }
  const auto forecast = downloader_.get_forecast();
  if (!forecast) return;
  const bool is_replaced = has_faster_source(*request, *forecast);
  if (!is_replaced && !is_replay_faster(height, forecast->remaining_duration)) return;
  download_durations_[request->peer_index] = forecast->total_duration;
  const std::string message = fmt::format("it would take {} s more", forecast->remaining_duration / 1s);
  downloader_.cancel_download(is_replaced ? make_error("source_too_slow", "{}", message)
                                          : make_error("snapshot_obsolete", "{}", message));
}

bool SnapshotSync::has_faster_source(const SnapshotDownloader::Request& request,
                                     const SnapshotDownloader::Forecast& forecast) const {
  return std::ranges::any_of(context_.list_sources(), [&](uint32_t index) {
    const auto known = download_durations_.find(index);
    const Height offered_height = context_.holder.peers.get_status(index).snapshot_height;
    if (index == request.peer_index || (known == download_durations_.end() && has_measured_link()) ||
        (request.header.height != 0 && !can_skip_to(offered_height, context_.host.get_certified_height()))) {
      return false;
    }
    const Duration other_duration = known == download_durations_.end() ? assumed_download_duration : known->second;
    return forecast.total_duration > 2 * other_duration && forecast.remaining_duration > other_duration / 4;
  });
}

bool SnapshotSync::needs_bandwidth() const {
  const auto forecast = downloader_.get_forecast();
  if (const SnapshotDownloader::Request* request = downloader_.get_request();
      request != nullptr && !forecast && is_replay_faster(request->header.height, assumed_download_duration)) {
    return false;
  }
  // check_download() has ended a download whose forecast is later than that of the replay.
  return is_active_ && (link_doubling_count_ != 0 || !slow_indexes_.empty() ||
                        (forecast && forecast->total_duration > assumed_download_duration));
}

void SnapshotSync::repair_snapshots() {
  is_active_ = true;
  id_repair_.start_repair(context_.pipeline.get_executed_height(), [this](std::optional<Height> height) {
    if (height) {
      add_local_height(*height);
      unverified_heights_.insert(*height);
      unreadable_heights_.erase(*height);
      rejected_heights_.erase(*height);
    }
    next_repair_time_ = context_.holder.get_time() + disk_retry_delay;
    finish_attempt(0s);
  });
}

void SnapshotSync::add_local_height(Height height) {
  if (std::ranges::count(local_heights_, height) != 0) return;
  local_heights_.insert(std::ranges::lower_bound(local_heights_, height, std::greater()), height);
}

void SnapshotSync::replace_failed_state() {
  is_active_ = true;
  context_.holder.runtime.logger.warn("replacing the ledger state, because {}",
                                      context_.pipeline.get_id_store()->get_page_directory()->get_failure_message());
  const auto on_done = [this] {
    ++replaced_state_count_;
    // The newer snapshots are corrupt and quarantined, or unreadable.
    for (const Height height : local_heights_) {
      if (height > context_.pipeline.get_finalized_height()) mark_unreadable(height);
    }
    replayed_height_ = short_replay_height_ = 0;
    finish_attempt(0s);
  };
  // The producer's update, which has called this, continues with the old state.
  context_.holder.runtime.scheduler.schedule(0s, [this, on_done] { context_.host.reload_state(on_done); });
}

bool SnapshotSync::is_replay_stalled() const {
  return context_.holder.get_time() >= progress_time_ + replay_stall_timeout + 2 * context_.host.get_round_trip();
}

void SnapshotSync::download_genesis_accounts() {
  const std::set<uint32_t> sources = context_.list_sources();
  if (sources.empty()) return;
  is_active_ = true;
  skip_cause_ = SkipCause::missing_blocks;
  download_snapshot(std::ranges::min(sources, {}, [&](uint32_t index) { return failure_counts_[index]; }),
                    context_.holder.chain->genesis_header);
}

bool SnapshotSync::can_skip_to(Height height, Height final_height) const {
  return height > context_.pipeline.get_executed_height() && height <= final_height &&
         height > context_.header_store.get_pruned_height();
}

std::optional<SnapshotSync::Candidate> SnapshotSync::find_candidate(Height final_height) const {
  for (const Height height : local_heights_) {
    if (unreadable_heights_.contains(height)) continue;
    if (!rejected_heights_.contains(height) && can_skip_to(height, final_height)) return Candidate{height};
  }
  const std::optional<Candidate> best = find_remote_candidate(final_height, /*is_domain_only=*/false);
  if (!best || !context_.holder.is_member()) return best;
  // A download inside the failure domain is faster, which is worth twice the replay after it.
  const std::optional<Candidate> local = find_remote_candidate(final_height, /*is_domain_only=*/true);
  const bool is_local_better = local && failure_counts_[*local->peer_index] == failure_counts_[*best->peer_index] &&
                               final_height - local->height <= 2 * (final_height - best->height);
  return is_local_better ? local : best;
}

std::optional<SnapshotSync::Candidate> SnapshotSync::find_remote_candidate(Height final_height,
                                                                           bool is_domain_only) const {
  const auto get_domain = [&](uint32_t index) { return context_.get_holder(index).failure_domain; };
  std::optional<Candidate> best;
  for (uint32_t index = 0; index < context_.holder.peers.get_count(); ++index) {
    const Height height = context_.holder.peers.get_status(index).snapshot_height;
    if (!context_.is_source(index) || !can_skip_to(height, final_height)) continue;
    if (is_domain_only && get_domain(index) != get_domain(context_.holder.self_index)) continue;
    // Once a download has been measured, the number of missing blocks no longer justifies another.
    if (!download_durations_.empty() && !is_replay_stalled() && !is_replay_slower(height)) continue;
    const auto known = download_durations_.find(index);
    if (known != download_durations_.end() && is_replay_faster(height, known->second)) continue;
    if (height <= replayed_height_ && (height <= short_replay_height_ || !is_replay_slower(height))) continue;
    // The fewest failures, and then the highest snapshot.
    if (!best ||
        std::pair(failure_counts_[index], best->height) < std::pair(failure_counts_[*best->peer_index], height)) {
      best = {height, index};
    }
  }
  return best;
}

void SnapshotSync::evaluate_candidate(const Candidate& candidate) {
  is_active_ = true;
  const uint64_t account_count = context_.pipeline.get_executor().get_account_count();
  const std::shared_ptr<IdPageDirectory>& pages = context_.pipeline.get_id_store()->get_page_directory();
  const uint64_t record_count = account_count + (pages ? pages->get_file_size_total() / sizeof(IdEntry) : 0);
  const uint64_t cost_min = transaction_count_min_ != 0 ? transaction_count_min_ : derived_transaction_count_min;
  SkipLimits limits{transaction_count_min_ != 0 ? cost_min : std::max(cost_min, record_count / 4)};
  if (is_replay_stalled() || !candidate.peer_index) limits.missing_cost_min = 0;
  const bool is_slow = is_replay_slower(candidate.height);
  if (is_slow) limits.total_cost_min = cost_min;
  run_job(
      queue_,
      [this, candidate, limits, executed_height = context_.pipeline.get_executed_height()] {
        const SkipCause cause = find_skip_cause(executed_height, candidate.height, limits);
        return std::pair(
            cause, cause == SkipCause::none ? BlockHeader() : context_.header_store.read_header(candidate.height));
      },
      [this, candidate, is_slow](const std::pair<SkipCause, Result<BlockHeader>>& decision) {
        const auto& [cause, header] = decision;
        // A damaged header is being repaired.
        if (!header) return finish_attempt(retry_delay);
        if (cause == SkipCause::none) {
          replayed_height_ = std::max(replayed_height_, candidate.height);
          if (is_slow) short_replay_height_ = std::max(short_replay_height_, candidate.height);
          return finish_attempt(0s);
        }
        skip_cause_ = cause;
        skip_to_snapshot(candidate, *header);
      });
}

void SnapshotSync::skip_to_snapshot(const Candidate& candidate, const BlockHeader& header) {
  if (candidate.height <= context_.pipeline.get_executed_height()) {
    finish_attempt(0s);
  } else if (context_.host.is_writing_snapshot()) {
    context_.host.cancel_snapshot();
    context_.holder.runtime.scheduler.schedule(cancellation_poll_interval,
                                               [this, candidate, header] { skip_to_snapshot(candidate, header); });
  } else if (candidate.peer_index) {
    download_snapshot(*candidate.peer_index, header);
  } else {
    load_snapshot(candidate, header);
  }
}

SnapshotSync::SkipCause SnapshotSync::find_skip_cause(Height first_height, Height last_height,
                                                      const SkipLimits& limits) const {
  uint64_t missing_cost = 0;
  uint64_t total_cost = 0;
  for (Height height = last_height; height > first_height && missing_cost < limits.missing_cost_min; --height) {
    const auto header = context_.header_store.read_header(height);
    if (!header) return SkipCause::missing_blocks;
    if (!context_.block_store.has_block({height, header->ordering_id})) missing_cost += estimate_replay_cost(*header);
    total_cost += estimate_replay_cost(*header);
  }
  if (missing_cost >= limits.missing_cost_min) return SkipCause::missing_blocks;
  return total_cost >= limits.total_cost_min ? SkipCause::slow_replay : SkipCause::none;
}

void SnapshotSync::download_snapshot(uint32_t peer_index, const BlockHeader& header) {
  const std::string peer_name = format_node_id(make_producer_id(peer_index));
  context_.holder.runtime.logger.info("downloading the snapshot of height {} from {}", header.height, peer_name);
  const auto on_done = [this, peer_index, header, peer_name,
                        start_time = context_.holder.get_time()](const Status& status) {
    if (status) {
      download_durations_[peer_index] = context_.holder.get_time() - start_time;
      return load_snapshot({header.height, peer_index}, header);
    }
    const auto& [code, message] = status.error();
    if (code == "snapshot_obsolete") {
      context_.holder.runtime.logger.info("replaying instead of the download from {}: {}", peer_name, message);
      return finish_attempt(0s);
    }
    context_.holder.runtime.logger.warn("the download of a snapshot from {} ended: {}", peer_name, message);
    ++failed_count_;
    if (code == "timeout") record_timeout(peer_index);
    const bool is_disk_failure = code == "io_error" || code == "disk_space_low";
    // The genesis accounts have no nonce data.
    if (code == "snapshot_too_large" && header.height != 0) {
      ++oversized_download_count_;
    } else if (code == "snapshot_invalid" || code == "snapshot_too_large") {
      context_.ban_peer(peer_index, message);
    }
    // A source can declare any count of ids, so another holder's file may need less space.
    if (code != "io_error" || oversized_download_count_ != 0) ++failure_counts_[peer_index];
    finish_attempt(is_disk_failure ? disk_retry_delay : retry_delay);
  };
  const uint32_t doubling_count =
      std::max(std::min(failure_counts_[peer_index], peer_doubling_count_max), link_doubling_count_);
  downloader_.start_download({.peer_index = peer_index,
                              .header = header,
                              .chunk_timeout = first_chunk_timeout * (1 << doubling_count),
                              .oversized_download_count = oversized_download_count_,
                              .on_done = on_done});
}

void SnapshotSync::record_timeout(uint32_t peer_index) {
  slow_indexes_.insert(peer_index);
  if (slow_indexes_.size() <= (context_.holder.peers.get_count() - 1) / 3) return;
  slow_indexes_.clear();
  link_doubling_count_ = std::min(link_doubling_count_ + link_doubling_step, link_doubling_count_max);
}

void SnapshotSync::load_snapshot(const Candidate& candidate, const BlockHeader& header) {
  context_.holder.runtime.logger.info("loading the snapshot of height {}", header.height);
  context_.host.load_snapshot(header, [this, candidate](const Status& status) {
    // A disk that cannot read a new file would fail every further download too.
    if (!status && candidate.peer_index && status.error().code == "io_error") throw IoError(status.error().message);
    ++(status ? loaded_count_ : failed_count_);
    if (status) {
      // Pruning must know of the snapshot before the backfill begins, which is sooner than the next listing.
      add_local_height(candidate.height);
      unverified_heights_.erase(candidate.height);
      unreadable_heights_.erase(candidate.height);
    } else if (status.error().code == "io_error") {
      mark_unreadable(candidate.height);
    } else {
      rejected_heights_.insert(candidate.height);
    }
    if (!status && candidate.peer_index && status.error().code == "state_root_mismatch") {
      context_.ban_peer(*candidate.peer_index, status.error().message);
    }
    replayed_height_ = short_replay_height_ = 0;
    // The loaded height was not replayed.
    replay_meter_.reset();
    progress_time_ = context_.holder.get_time();
    finish_attempt(0s);
  });
}

void SnapshotSync::finish_attempt(Duration delay) {
  is_active_ = false;
  next_attempt_time_ = context_.holder.get_time() + delay;
}

void SnapshotSync::add_status(NodeStatus& status) const {
  status.numbers["snapshot_height"] = get_served_height();
  status.numbers["id_buffer_full"] = context_.pipeline.get_id_store()->is_buffer_full() ? 1 : 0;
  status.numbers["id_store_failures_total"] = replaced_state_count_;
  status.numbers["snapshot_syncs_total"] = loaded_count_;
  status.numbers["snapshot_sync_failures_total"] = failed_count_;
  status.numbers["snapshot_downloaded_bytes_total"] = downloader_.get_received_size_total();
}

}  // namespace proofledger
