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

void DeliveryFrontier::record_delivery(uint32_t failure_domain, TimePoint send_time) {
  if (failure_domain != newest_domain_)
    current_.confirmed_send_time =
        std::max(current_.confirmed_send_time, std::min(send_time, current_.newest_send_time));
  if (send_time <= current_.newest_send_time) return;
  current_.newest_send_time = send_time;
  newest_domain_ = failure_domain;
}

void DeliveryFrontier::handle_tick(TimePoint now) {
  current_.time = now;
  samples_.push_back(current_);
  while (samples_.front().time + receipt_skew_max <= now) {
    settled_ = samples_.front();
    samples_.pop_front();
  }
}

}  // namespace proofledger
