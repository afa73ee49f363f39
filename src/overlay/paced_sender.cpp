#include "overlay/paced_sender.hpp"

namespace proofledger {
namespace {

/// Keeps the uplink busy although timers are late.
constexpr Duration send_lead = 1ms;

}  // namespace

void PacedSender::send_message(NodeId peer, const SharedBytes& message) {
  if (queue_.empty()) idle_time_ = std::max(idle_time_, runtime_.scheduler.get_time());
  queue_.emplace_back(peer, message);
  send_due_messages();
}

void PacedSender::flush_queue() {
  for (const auto& [peer, message] : queue_) runtime_.transport.send(peer, Channel::consensus, message);
  queue_.clear();
}

void PacedSender::send_due_messages() {
  if (kbit_per_second_ == 0) return flush_queue();
  const TimePoint now = runtime_.scheduler.get_time();
  for (; !queue_.empty() && idle_time_ <= now + send_lead; queue_.pop_front()) {
    const auto& [peer, message] = queue_.front();
    runtime_.transport.send(peer, Channel::consensus, message);
    idle_time_ += std::chrono::microseconds(8000 * message->size() / kbit_per_second_);
  }
  if (queue_.empty() || std::exchange(is_timer_running_, true)) return;
  runtime_.scheduler.schedule(idle_time_ - send_lead - now, [this] {
    is_timer_running_ = false;
    send_due_messages();
  });
}

}  // namespace proofledger
