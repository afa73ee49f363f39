#pragma once

#include "proving/proving_context.hpp"

namespace proofledger {

/// Finds out whether any prover works, by having one transaction proven and discarding the proof. A producer without a
/// lease could not otherwise tell paused provers from a leader that does not use them.
class ProverProbe {
 public:
  explicit ProverProbe(const ProvingContext& context) : context_(context) {}

  /// Does nothing if a probe has started since the last reset(). The block at `height` must be provable.
  void start(Height height);
  void reset();
  /// Returns the time at which a prover answered the current probe.
  std::optional<TimePoint> get_answer_time() const { return answer_time_; }
  TimePoint get_start_time() const { return start_time_; }

 private:
  const ProvingContext& context_;
  std::optional<TaskId> task_;
  TimePoint start_time_;
  std::optional<TimePoint> answer_time_;
};

}  // namespace proofledger
