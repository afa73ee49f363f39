#include "client/loss_detector.hpp"

namespace proofledger {
namespace {

constexpr size_t sample_count_max = 16384;
/// Producers send the receipts of one block within this time of each other.
constexpr Duration receipt_skew_max = 100ms;

}  // namespace

void LossDetector::add_sample(TimePoint time, Height executed_height, Height finalized_height) {
  // A rollback lowers the executed height.
  while (!samples_.empty() && samples_.back().executed_height > executed_height) samples_.pop_back();
  const bool has_progress = samples_.empty() || samples_.back().executed_height < executed_height;
  if (has_progress && samples_.size() < sample_count_max) samples_.push_back({time, executed_height});

  while (samples_.size() > sample_count_min && samples_[sample_count_min].executed_height <= finalized_height) {
    cutoff_time_ = samples_.front().time;
    samples_.pop_front();
  }
}

void DeliveryFrontier::handle_tick(TimePoint now) {
  samples_.push_back({now, newest_send_time_});
  while (samples_.front().time + receipt_skew_max <= now) {
    cutoff_time_ = samples_.front().newest_send_time - lane_skew_max;
    samples_.pop_front();
  }
}

}  // namespace proofledger
