#pragma once

#include <optional>

#include "base/time.hpp"
#include "chain/block_descriptor.hpp"

namespace proofledger {

/// Measures the mean duration of a block since the start of a replay.
class ReplayMeter {
 public:
  /// The next record_height() starts a new measurement.
  void reset() { first_sample_.reset(); }
  void record_height(TimePoint time, Height executed_height) {
    last_sample_ = {time, executed_height};
    if (!first_sample_) first_sample_ = last_sample_;
  }

  /// Returns the time until `height` is executed, or nothing while the measurement is too short.
  std::optional<std::chrono::duration<double>> estimate_duration(Height height) const {
    if (!first_sample_ || last_sample_.height <= first_sample_->height ||
        last_sample_.time < first_sample_->time + measured_duration_min) {
      return std::nullopt;
    }
    const auto block_count = static_cast<double>(height - std::min(height, last_sample_.height));
    return (last_sample_.time - first_sample_->time) * block_count /
           static_cast<double>(last_sample_.height - first_sample_->height);
  }

 private:
  struct Sample {
    TimePoint time;
    Height height = 0;
  };

  static constexpr Duration measured_duration_min = 500ms;

  std::optional<Sample> first_sample_;
  Sample last_sample_;
};

}  // namespace proofledger
