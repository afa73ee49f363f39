#include "recovery/scrub_schedule.hpp"

#include "history/snapshot.hpp"

namespace proofledger {
namespace {

/// Scrubbing reads 100,000 transactions, or 11 MB, each second, and one more for each that becomes final.
constexpr Duration time_per_transaction = 10us;
/// Unused rate expires after this time, which is worth more than the largest block.
constexpr Duration burst_duration = 1s;
constexpr Duration checkpoint_interval_min = 100ms;
constexpr Duration checkpoint_interval_max = 10s;
constexpr size_t suspect_range_count_max = 4096;

}  // namespace

ScrubSchedule::ScrubSchedule(const Runtime& runtime, JobQueue& queue, const Options& options)
    : runtime_(runtime),
      queue_(queue),
      file_(options.file),
      cursor_(runtime, options.pass_interval),
      checkpoint_cost_(std::clamp(options.pass_interval, checkpoint_interval_min, checkpoint_interval_max) /
                       time_per_transaction),
      next_read_time_(runtime.scheduler.get_time()),
      is_caught_up_(!options.has_indexed_blocks) {
  const std::optional<ScrubProgress> progress = read_scrub_progress(runtime.file_system, file_);
  if (!progress) return;
  saved_suspect_heights_.emplace();
  for (const auto& [begin, end] : progress->suspect_ranges) *saved_suspect_heights_ += HeightInterval(begin, end);
  const uint64_t wall_time_ms = runtime.scheduler.get_wall_time_ms();
  if (is_caught_up_ || wall_time_ms < progress->wall_time_ms) return;
  cursor_.resume_pass(progress->pass);
  unread_suspect_heights_ = *saved_suspect_heights_;
  overdue_cost_ = checkpoint_cost_ + ((wall_time_ms - progress->wall_time_ms) * (1ms / time_per_transaction));
}

void ScrubSchedule::update(const HeightSet& pending_heights, const HeightSet& missing_heights) {
  const bool is_idle = pending_heights.empty() && unread_suspect_heights_.empty();
  may_start_pass_ = is_idle && cursor_.get_remaining_count() == 0;
  is_caught_up_ |= (is_idle && overdue_cost_ == 0) || (may_start_pass_ && has_started_pass_);
  if (!is_caught_up_ || is_saving_) return;
  // The listing of a segment still has a corrupt block, so only this file tells the next process about it.
  const bool has_unsaved_damage = saved_suspect_heights_ && !(missing_heights - *saved_suspect_heights_).empty();
  if (unsaved_cost_ >= checkpoint_cost_ || has_unsaved_damage) save_progress(missing_heights + pending_heights);
}

void ScrubSchedule::save_progress(HeightSet suspect_heights) {
  if (suspect_heights.iterative_size() > suspect_range_count_max) suspect_heights += boost::icl::hull(suspect_heights);
  ScrubProgress progress{runtime_.scheduler.get_wall_time_ms(), cursor_.get_pass()};
  for (const HeightInterval& interval : suspect_heights)
    progress.suspect_ranges.push_back({interval.lower(), interval.upper()});
  saved_suspect_heights_ = std::move(suspect_heights);
  unsaved_cost_ = 0;
  is_saving_ = true;
  queue_.submit([this, progress = std::move(progress)] { write_scrub_progress(runtime_.file_system, file_, progress); },
                [this] { is_saving_ = false; });
}

std::optional<Height> ScrubSchedule::take_height(Height pruned_height, Height last_height) {
  if (!unread_suspect_heights_.empty())
    unread_suspect_heights_ &= HeightInterval(pruned_height + 1, std::max(pruned_height, last_height) + 1);
  if (!unread_suspect_heights_.empty()) {
    const Height height = boost::icl::first(unread_suspect_heights_);
    unread_suspect_heights_ -= HeightInterval(height, height + 1);
    return height;
  }
  if (is_caught_up_ ? runtime_.scheduler.get_time() < next_read_time_ : overdue_cost_ == 0) return std::nullopt;
  if (cursor_.get_remaining_count() == 0) {
    if (!std::exchange(may_start_pass_, false)) return std::nullopt;
    has_started_pass_ = true;
    unsaved_cost_ = 0;
  }
  return cursor_.take_height(pruned_height, last_height);
}

void ScrubSchedule::handle_read(const BlockHeader& header, bool is_hashed) {
  const uint64_t cost = estimate_replay_cost(header);
  unsaved_cost_ += cost;
  if (is_caught_up_) {
    const auto charge_cost = [&](TimePoint& next_time) {
      next_time = std::max(next_time, runtime_.scheduler.get_time() - burst_duration) +
                  time_per_transaction * static_cast<int64_t>(cost);
    };
    charge_cost(next_read_time_);
    if (is_hashed) charge_cost(next_hash_time_);
  } else {
    overdue_cost_ -= std::min(overdue_cost_, cost);
  }
}

void ScrubSchedule::handle_finalized(const BlockHeader& header) {
  next_read_time_ =
      std::max(next_read_time_ - time_per_transaction * static_cast<int64_t>(estimate_replay_cost(header)),
               runtime_.scheduler.get_time() - burst_duration);
}

uint64_t ScrubSchedule::count_remaining_heights(Height last_height) const {
  return boost::icl::length(unread_suspect_heights_) + cursor_.get_remaining_count() +
         (has_started_pass_ ? 0 : last_height);
}

}  // namespace proofledger
