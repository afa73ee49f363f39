#include "client/sender_throttles.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration growth_interval = 100ms;
/// After a refusal, a window first grows by this fraction of its size. Under a lasting overload, the growth is refused.
constexpr uint32_t initial_growth_divisor = 64;
constexpr Duration throttle_idle_timeout = 2s;

/// A producer refuses only after a transaction has waited there for about three growth intervals. A window that doubled
/// in each would by then have sent it many times its capacity.
constexpr uint32_t compute_increment_max(uint32_t window_size) {
  return window_size / 8 + 8;
}

}  // namespace

void SenderThrottles::add_attempt(AccountId sender, uint32_t producer_index) {
  uint32_t size = ++attempt_counts_[{sender, producer_index}];
  const auto throttle = throttles_.find(sender);
  if (throttle == throttles_.end() || throttle->second.windows.contains(producer_index)) return;
  // A producer that has refused nothing yet must not get the whole backlog at once.
  for (const auto& [index, window] : throttle->second.windows) size = std::max(size, window.size);
  throttle->second.windows[producer_index] = {.size = size, .increment = compute_increment_max(size)};
}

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
      window = {window.size + window.increment, now + growth_interval,
                std::min(2 * window.increment, compute_increment_max(window.size))};
    }
    const bool is_idle =
        throttle.backlog.get_front() == nullptr && now >= throttle.last_refusal_time + throttle_idle_timeout;
    next = is_idle ? throttles_.erase(next) : std::next(next);
  }
}

}  // namespace proofledger
