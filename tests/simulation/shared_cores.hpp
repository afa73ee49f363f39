#pragma once

#include "simulator/simulator.hpp"

namespace proofledger {

/// Alternates between running and stalls of 5 to 30 ms.
class StallTimeline {
 public:
  /// `stall_share` is the share of the time that is stalled, below 1.
  StallTimeline(SeededRandom& random, double stall_share, TimePoint start_time);

  /// Returns the current or the next stall. `time` does not decrease between calls.
  std::pair<TimePoint, TimePoint> find_stall(TimePoint time);
  /// Returns `time`, or the end of the stall that includes it.
  TimePoint find_run_time(TimePoint time);

 private:
  SeededRandom* random_;
  double stall_share_;
  TimePoint stall_begin_;
  TimePoint stall_end_;
};

/// The cores of one virtual machine. Each stalls independently, which the scheduler of its jobs does not see.
class SharedCores {
 public:
  SharedCores(Simulator& simulator, SeededRandom& random, uint32_t core_count, double stall_share);

  /// Runs a job on the least loaded core, which divides its time in proportion to the `weight` of its jobs.
  void add_job(Duration cpu_time, double weight, Callback on_done);

 private:
  struct Job {
    std::chrono::duration<double> remaining_time;
    double weight = 1;
    Callback on_done;
  };
  struct Core {
    StallTimeline stalls;
    std::vector<Job> jobs;

    double sum_weights() const;
  };

  void schedule_time_slice();
  void run_time_slice();

  Simulator& simulator_;
  SeededRandom& random_;
  std::vector<Core> cores_;
  /// Of the latest job, which ran on the first core.
  TimePoint finish_time_;
  bool is_scheduled_ = false;
};

}  // namespace proofledger
