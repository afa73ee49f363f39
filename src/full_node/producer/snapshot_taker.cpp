#include "producer/snapshot_taker.hpp"

#include "history/snapshot_quarantine.hpp"
#include "ordering/resource_weight.hpp"

namespace proofledger {
namespace {

/// Copying a chunk takes about 0.2 ms of the protocol thread.
constexpr uint32_t chunk_account_count = 16384;
/// About the size of a chunk of accounts.
constexpr uint64_t id_chunk_size = uint64_t{1} << 20;
/// Between the starts of two chunks. It limits a snapshot to about 400 MB/s.
constexpr Duration chunk_interval = 2500us;
/// A step has one chunk for each interval since the last step, up to this many. With one chunk for each turn of the
/// protocol thread, a busy holder would write for minutes.
constexpr int64_t step_chunk_count_max = 16;
/// One slow sync of the block log then slows only a small part of a snapshot, and a slow disk soon all of it.
constexpr Duration first_contention_timeout = 500ms;
/// Between the end of a chunk and the next one, while the disk is contended.
constexpr Duration contended_pause_duration = 4ms;
/// While this many executed blocks are not durable, a chunk waits, but no longer than the maximum. A snapshot would
/// otherwise take most of a saturated disk. See journal/decisions/ordering/admission.md.
constexpr Height undurable_block_count_min = 3;
constexpr Duration chunk_wait_max = 2s;
constexpr size_t retained_snapshot_count = 2;
constexpr uint64_t derived_interval_min = 1'000'000;
constexpr int64_t replayed_interval_count = 3;
/// See journal/bugs/storage/slow-snapshots-unbounded-ids.md.
constexpr int64_t overdue_interval_count = 2;
constexpr uint64_t overdue_cost_min = 50'000;
/// A derived interval elapses at no more than 200,000 transactions a second. A higher rate would otherwise make all
/// holders write at the same time, and take disk bandwidth just when the block log needs it.
constexpr Duration transaction_duration_min = 5us;
/// About a quarter of the holders then write at once. With half of them, snapshots raise the p99.
constexpr int pause_to_duration_ratio = 3;
constexpr Duration pause_duration_max = 80s;
/// A write blocks the loading of a newer snapshot, which a replaying producer chooses once it has heard from its peers.
constexpr Duration initial_pause_duration = 1s;
constexpr Duration request_interval_min = 5s;

/// The new snapshot of `height` shares page files with older ones, so it replaces a quarantined one only once all its
/// pages have been read.
void replace_quarantined_snapshots(FileSystem& file_system, const std::filesystem::path& directory, Height height) {
  if (list_quarantined_snapshots(file_system, directory, height).empty()) return;
  if (read_snapshot(file_system, get_snapshot_path(directory, height), [](auto /*accounts*/) {})) {
    remove_quarantined_snapshots(file_system, directory, height);
  }
}

/// A snapshot above `height` may belong to another chain, and must not displace one of this chain.
size_t count_higher_snapshots(FileSystem& file_system, const std::filesystem::path& directory, Height height) {
  return std::ranges::count_if(list_snapshots(file_system, directory), [&](Height other) { return other > height; });
}

}  // namespace

SnapshotTaker::SnapshotTaker(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      queue_(dependencies_.runtime.scheduler.create_job_queue("snapshot", 1)),
      next_start_time_(dependencies_.runtime.scheduler.get_time() + initial_pause_duration) {
  draw_interval();
  // With evenly spread snapshots, half of the holders replay at most half an interval after a power loss.
  if (dependencies_.interval_transactions == 0 && dependencies_.pipeline.get_finalized_height() == 0) {
    remaining_cost_ = remaining_cost_ * (dependencies_.holder_index + 1) / dependencies_.holder_count;
  }
}

void SnapshotTaker::draw_interval() {
  // Snapshots then write about as much as the block log. See journal/decisions/storage/retention.md for the replay that
  // this allows.
  uint64_t interval = dependencies_.interval_transactions;
  const uint64_t account_count = dependencies_.pipeline.get_executor().get_account_count();
  if (interval == 0) interval = std::max(derived_interval_min, account_count * 2 / 5);
  interval = std::min<uint64_t>(interval, INT64_MAX / (2 * replayed_interval_count));
  interval_ = static_cast<int64_t>(interval);
  unsaved_cost_ = 0;
  // The random part keeps the producers from writing their snapshots at the same time.
  remaining_cost_ = static_cast<int64_t>(interval - dependencies_.runtime.random.draw_uint64() % (interval / 4 + 1));
}

void SnapshotTaker::count_block(const Block& block) {
  const uint64_t fixed_cost = estimate_replay_cost(BlockHeader());
  if (dependencies_.interval_transactions == 0 && remaining_cost_ > 0) {
    const int64_t count = std::min(static_cast<int64_t>(block.transactions.size() + fixed_cost), remaining_cost_);
    paced_time_ = std::max(paced_time_, dependencies_.runtime.scheduler.get_time()) + count * transaction_duration_min;
  }
  const auto cost = static_cast<int64_t>(sum_resource_weights(block.transactions) + fixed_cost);
  remaining_cost_ -= cost;
  const bool was_waiting = must_finalization_wait();
  unsaved_cost_ += cost;
  if (!was_waiting && must_finalization_wait()) {
    dependencies_.runtime.logger.warn("finalizing no blocks until the snapshot of height {} is written to {}",
                                      current_->height, dependencies_.directory.string());
  }
}

int64_t SnapshotTaker::get_overdue_cost() const {
  // That of the random keys that fill the id buffer. A small ledger's interval alone would leave no pause.
  const uint64_t buffer_cost = dependencies_.id_flush_limits.buffer_size_max / sizeof(IdEntry) * (1 + id_slot_weight);
  return std::max(overdue_interval_count * interval_, static_cast<int64_t>(std::max(buffer_cost, overdue_cost_min)));
}

void SnapshotTaker::start_due_snapshot(bool is_replaying) {
  if (remaining_cost_ > (is_replaying ? (1 - replayed_interval_count) * interval_ : 0) || current_ ||
      dependencies_.pipeline.is_inside_group() ||
      (dependencies_.runtime.scheduler.get_time() < std::max(next_start_time_, paced_time_) && !is_overdue())) {
    return;
  }
  start_snapshot(dependencies_.pipeline.get_finalized_height());
}

void SnapshotTaker::request_snapshot() {
  if (current_ || dependencies_.runtime.scheduler.get_time() < next_request_time_) return;
  start_snapshot(dependencies_.pipeline.get_finalized_height());
}

void SnapshotTaker::start_snapshot(Height height) {
  start_time_ = dependencies_.runtime.scheduler.get_time();
  draw_interval();
  Executor& executor = dependencies_.pipeline.get_executor();
  if (!executor.find_finalized_account(0) || dependencies_.pipeline.get_id_store()->has_failed()) return;
  current_ = SnapshotInfo{height, executor.begin_snapshot()};
  if (executor.get_finalized_registry().sequence != 0) current_->registry = executor.get_finalized_registry();
  written_count_ = 0;
  is_cancelled_ = false;
  contention_end_time_ = TimePoint::min();
  contention_timeout_ = {};
  status_ = {};
  dependencies_.pipeline.pin_finalized_ids([this](std::optional<PinnedIds> pinned) {
    if (pinned) {
      current_->tree_root = pinned->tree_root;
      pinned_ids_ = std::move(pinned->tries);
    } else {
      status_ = make_error("io_error", "a page of ids cannot be read");
    }
    // A restart can use the snapshot at once only if the index and the headers reach its height.
    dependencies_.clients.flush_index([this] {
      indexed_height_ = dependencies_.get_indexed_height();
      queue_.submit([this] { dependencies_.header_store.sync(); }, [this] { open_writer(); });
    });
  });
}

void SnapshotTaker::open_writer() {
  has_unwritten_ids_ = pinned_ids_.find_next_account(0).has_value();
  const uint64_t file_number = has_unwritten_ids_ ? dependencies_.runtime.random.draw_uint64() : 0;
  run_step(
      [this, info = *current_, id_store = dependencies_.pipeline.get_id_store(), file_number,
       indexed_height = indexed_height_]() mutable -> Status {
        FileSystem& file_system = dependencies_.runtime.file_system;
        std::vector<uint64_t> page_files;
        uint64_t id_size = 0;
        if (has_unwritten_ids_) {
          id_flush_ = std::make_unique<IdFlush>(id_store, std::exchange(pinned_ids_, {}), dependencies_.id_flush_limits,
                                                file_number);
          const IdFlushPlan& plan = id_flush_->get_plan();
          info.id_entry_count = plan.get_entry_count();
          id_size = plan.get_bucket_size_max() + plan.get_page_size_max();
          page_files = id_flush_->list_files();
        }
        const std::filesystem::path& directory = dependencies_.directory;
        if (!check_snapshot_space(file_system, directory, info.account_count, id_size)) {
          // The commit would remove these anyway. Their page files stay, because `page_files` may list them.
          const size_t higher_count = count_higher_snapshots(file_system, directory, info.height);
          remove_old_snapshots(file_system, directory, retained_snapshot_count - 1 + higher_count, indexed_height);
          PROOFLEDGER_RETURN_IF_ERROR(check_snapshot_space(file_system, directory, info.account_count, id_size));
        }
        writer_ = SnapshotWriter::create(file_system, get_snapshot_path(directory, info.height), info, page_files);
        return {};
      },
      [this] {
        step_time_ = dependencies_.runtime.scheduler.get_time();
        write_next_chunk();
      });
}

void SnapshotTaker::write_id_buckets(uint32_t chunk_count) {
  run_chunk_step(chunk_count, [this, chunk_count, syncs_chunk = is_disk_contended()] {
    const std::vector<StoredBucket> buckets = id_flush_->write_buckets(chunk_count * id_chunk_size);
    has_unwritten_ids_ = !buckets.empty();
    for (const StoredBucket& bucket : buckets) writer_->append_id_bucket(bucket);
    if (syncs_chunk) {
      id_flush_->sync();
      writer_->sync();
    }
    return Status();
  });
}

void SnapshotTaker::commit_snapshot() {
  run_step(
      [this, height = current_->height, indexed_height = indexed_height_] {
        std::exchange(writer_, nullptr)->commit();
        if (id_flush_) std::exchange(id_flush_, nullptr)->adopt_pages();
        FileSystem& file_system = dependencies_.runtime.file_system;
        replace_quarantined_snapshots(file_system, dependencies_.directory, height);
        const size_t higher_count = count_higher_snapshots(file_system, dependencies_.directory, height);
        prune_snapshots(file_system, dependencies_.directory, retained_snapshot_count + higher_count, indexed_height);
        return Status();
      },
      [this] { finish_snapshot(); });
}

void SnapshotTaker::write_next_chunk(Duration waited_duration) {
  if (written_count_ == current_->account_count) return commit_snapshot();
  if (is_cancelled_ && status_) {
    return run_chunk_step(1,
                          [] { return Status(make_error("snapshot_obsolete", "a newer snapshot is being loaded")); });
  }
  if (!is_cancelled_ && !is_overdue() && waited_duration < chunk_wait_max &&
      dependencies_.pipeline.get_executed_height() >= dependencies_.get_durable_height() + undurable_block_count_min) {
    record_contention();
    return dependencies_.runtime.scheduler.schedule(
        contended_pause_duration, [=, this] { write_next_chunk(waited_duration + contended_pause_duration); });
  }
  const int64_t due_count = (dependencies_.runtime.scheduler.get_time() - step_time_) / chunk_interval;
  const auto chunk_count =
      static_cast<uint32_t>(is_disk_contended() ? 1 : std::clamp<int64_t>(due_count, 1, step_chunk_count_max));
  if (has_unwritten_ids_) return write_id_buckets(chunk_count);
  write_accounts(chunk_count);
}

void SnapshotTaker::record_contention() {
  const TimePoint now = dependencies_.runtime.scheduler.get_time();
  if (!is_disk_contended()) contention_timeout_ = std::max(first_contention_timeout, 2 * contention_timeout_);
  contention_end_time_ = now + contention_timeout_;
}

// The accounts are copied even after a failure, because only the last copy unpins the state.
void SnapshotTaker::write_accounts(uint32_t chunk_count) {
  std::vector<AccountChunkReader> readers;
  while (readers.size() < chunk_count && written_count_ < current_->account_count) {
    readers.push_back(dependencies_.pipeline.get_executor().copy_snapshot_accounts(chunk_account_count));
    written_count_ += std::min(chunk_account_count, current_->account_count - written_count_);
  }
  run_chunk_step(chunk_count, [this, readers = std::move(readers), syncs_chunk = is_disk_contended()] {
    for (const AccountChunkReader& read_chunk : readers) writer_->append_accounts(read_chunk());
    if (syncs_chunk) writer_->sync();
    return Status();
  });
}

void SnapshotTaker::run_chunk_step(uint32_t chunk_count, std::function<Status()> step) {
  Scheduler& scheduler = dependencies_.runtime.scheduler;
  step_time_ = scheduler.get_time();
  run_step(std::move(step), [this, &scheduler, next_time = step_time_ + (chunk_count * chunk_interval)] {
    const Duration delay = is_disk_contended() ? contended_pause_duration : next_time - scheduler.get_time();
    if (is_cancelled_ || delay <= 0s) return write_next_chunk();
    // The pause earns no chunks, so a step shrinks to one chunk while the writes keep up.
    step_time_ += delay;
    scheduler.schedule(delay, [this] { write_next_chunk(); });
  });
}

void SnapshotTaker::run_step(std::function<Status()> step, Callback on_done) {
  auto work = [this, step = std::move(step)] {
    if (!status_) return;
    try {
      status_ = step();
    } catch (const IoError& error) {
      status_ = make_error("io_error", "{}", error.what());
    }
    if (status_) return;
    if (std::exchange(writer_, nullptr) || status_.error().code == "io_error") {
      remove_temporary_snapshots(dependencies_.runtime.file_system, dependencies_.directory);
    }
    id_flush_.reset();
    has_unwritten_ids_ = false;
  };
  queue_.submit(std::move(work), std::move(on_done));
}

void SnapshotTaker::finish_snapshot() {
  const Height height = std::exchange(current_, std::nullopt)->height;
  if (!status_ && status_.error().code == "snapshot_obsolete") {
    // The snapshot is due again if the load does not happen.
    remaining_cost_ = std::min<int64_t>(remaining_cost_, 0);
    dependencies_.runtime.logger.info("cancelled the snapshot of height {}", height);
    return;
  }
  next_request_time_ = dependencies_.runtime.scheduler.get_time() + request_interval_min;
  if (dependencies_.interval_transactions == 0) {
    const TimePoint now = dependencies_.runtime.scheduler.get_time();
    next_start_time_ = now + std::min<Duration>(pause_to_duration_ratio * (now - start_time_), pause_duration_max);
  }
  if (!status_) {
    ++skipped_count_;
    dependencies_.runtime.logger.warn("skipping the snapshot of height {}: {}", height, status_.error().message);
    return;
  }
  dependencies_.runtime.logger.info("wrote the snapshot of height {}", height);
}

}  // namespace proofledger
