#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.hpp"

namespace proofledger {

/// A rate limiter that holds one second of its rate, and starts full.
class TokenBucket {
 public:
  /// Takes up to `count` units, and returns how many it took.
  size_t take_up_to(size_t count, uint32_t rate_per_second, TimePoint now) {
    refill_balance(rate_per_second, now);
    const size_t taken_count = std::min(count, static_cast<size_t>(std::max<int64_t>(balance_, 0) / unit));
    charge_units(taken_count);
    return taken_count;
  }

  /// Takes all `count` units if at least one is available, so a request that exceeds the bucket is served too. The
  /// deficit delays later requests.
  bool take_all(size_t count, uint32_t rate_per_second, TimePoint now) {
    refill_balance(rate_per_second, now);
    if (balance_ < unit) return false;
    charge_units(count);
    return true;
  }

  /// Takes `count` units, even if that leaves a deficit.
  void charge_units(size_t count) { balance_ -= static_cast<int64_t>(count) * unit; }

 private:
  /// The balance counts millionths, so a microsecond adds a whole number.
  static constexpr int64_t unit = 1s / 1us;
  /// Keeps the product of time and rate within 64 bits.
  static constexpr Duration elapsed_time_max = 30min;

  void refill_balance(uint32_t rate_per_second, TimePoint now) {
    const Duration elapsed_time = refill_time_ ? std::min(now - *refill_time_, elapsed_time_max) : elapsed_time_max;
    balance_ = std::min(balance_ + elapsed_time / 1us * rate_per_second, unit * rate_per_second);
    refill_time_ = now;
  }

  int64_t balance_ = 0;
  std::optional<TimePoint> refill_time_;
};

}  // namespace proofledger
