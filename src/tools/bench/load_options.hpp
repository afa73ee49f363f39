#pragma once

#include <array>
#include <chrono>
#include <optional>

#include "base/shard.hpp"

namespace proofledger {

/// Additional load during a part of the schedule.
struct Surge {
  uint64_t rate = 0;
  uint64_t start_second = 0;
  uint64_t second_count = UINT32_MAX;
  /// One wallet sends all of it. Otherwise it is more of the reference traffic.
  bool is_bulk = false;
};

/// Which transfers have idempotency keys instead of nonces: none, the hot wallet's as consecutive ones, or all.
enum class KeyForm : uint8_t { none, treasury, consecutive, uuidv7, random };
inline constexpr std::array key_form_names{"none", "treasury", "consecutive", "uuidv7", "random"};

struct LoadOptions {
  /// Transfers per second of all shards together; positive.
  uint64_t rate = 0;
  uint64_t second_count = 0;
  /// Determines senders, recipients, amounts and the order of nonces.
  uint64_t seed = 0;
  /// All shards must have the same other options, including a start time.
  Shard shard;
  /// When the first transfer is due. Without it, the schedule starts as soon as its first seconds are signed.
  std::optional<std::chrono::system_clock::time_point> start_time;
  /// The hot wallet uses each this many nonces in random order. Above 1, the other wallets also send theirs out of
  /// order.
  uint64_t nonce_window_size = 1;
  /// If positive, the hot wallet's transfers are held back until the next multiple of this time.
  uint64_t burst_interval_ms = 0;
  Surge surge;
  /// If positive, one in this many transactions is an exchange.
  uint32_t exchange_interval = 0;
  KeyForm key_form = KeyForm::none;

  uint64_t get_surge_rate(uint64_t second) const {
    return second >= surge.start_second && second - surge.start_second < surge.second_count ? surge.rate : 0;
  }

  uint64_t count_surge_transfers() const {
    return surge.rate * std::min(surge.second_count, second_count - std::min(second_count, surge.start_second));
  }
};

}  // namespace proofledger
