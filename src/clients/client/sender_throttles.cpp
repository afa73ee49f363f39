#include "client/sender_throttles.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration growth_interval = 100ms;
/// After a refusal, a window first grows by this fraction of its size. Under a lasting overload, the growth is refused.
constexpr uint32_t initial_growth_divisor = 64;
constexpr Duration throttle_idle_timeout = 2s;

}  // namespace

void SenderThrottles::remove_attempt(AccountId sender, uint32_t producer_index) {
  const auto entry = attempt_counts_.find({sender, producer_index});
  if (--entry->second == 0) attempt_counts_.erase(entry);
}

uint32_t SenderThrottles::get_attempt_count(AccountId sender, uint32_t producer_index) const {
  const auto entry = attempt_counts_.find({sender, producer_index});
  return entry == attempt_counts_.end() ? 0 : entry->second;
}

void SenderThrottles::record_refusal(AccountId sender, uint32_t producer_index, TimePoint now, Duration delay) {
  const uint32_t attempt_count = get_attempt_count(sender, producer_index);
  Throttle& throttle = throttles_[sender];
  Window& window = throttle.windows[producer_index];
  const uint32_t size = std::min(window.size, attempt_count - 1);
  window = {size, now + delay, size / initial_growth_divisor + 1};
  throttle.last_refusal_time = now;
}

bool SenderThrottles::can_send(AccountId sender, uint32_t producer_index) const {
  const auto throttle = throttles_.find(sender);
  if (throttle == throttles_.end()) return true;
  const auto window = throttle->second.windows.find(producer_index);
  return window == throttle->second.windows.end() || get_attempt_count(sender, producer_index) < window->second.size;
}

void SenderThrottles::handle_tick(TimePoint now) {
  for (auto next = throttles_.begin(); next != throttles_.end();) {
    auto& [sender, throttle] = *next;
    for (auto& [producer_index, window] : throttle.windows) {
      if (now < window.growth_time || get_attempt_count(sender, producer_index) < window.size / 2) continue;
      window = {window.size + window.increment, now + growth_interval, 2 * window.increment};
    }
    const bool is_idle =
        throttle.backlog.get_front() == nullptr && now >= throttle.last_refusal_time + throttle_idle_timeout;
    next = is_idle ? throttles_.erase(next) : std::next(next);
  }
}

}  // namespace proofledger
