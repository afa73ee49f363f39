#pragma once

#include <map>

#include "runtime/node.hpp"

namespace proofledger {

/// Histograms of the durations of named steps.
class StepTimer {
 public:
  explicit StepTimer(const Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Records a step that ends now. `name` is a string literal.
  void record_step(std::string_view name, TimePoint start_time) {
    histograms_[name].add_samples(scheduler_.get_time() - start_time, 1);
  }

  /// Exports each histogram as `PREFIX_NAME_seconds`.
  void add_status(NodeStatus& status, std::string_view prefix) const {
    for (const auto& [name, histogram] : histograms_)
      status.histograms[fmt::format("{}_{}_seconds", prefix, name)] = histogram;
  }

 private:
  const Scheduler& scheduler_;
  std::map<std::string_view, DurationHistogram> histograms_;
};

}  // namespace proofledger
