#pragma once

#include <chrono>
#include <cstdint>

namespace proofledger {

/// Shows finished rows on standard error: as a bar on a terminal, and otherwise as a line every five seconds.
class ProgressBar {
 public:
  explicit ProgressBar(uint64_t total_count);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  /// Ends the bar's line.
  ~ProgressBar();

  void show_count(uint64_t finished_count);

 private:
  using Clock = std::chrono::steady_clock;

  uint64_t total_count_;
  bool is_terminal_;
  bool has_open_line_ = false;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point shown_time_ = start_time_;
};

}  // namespace proofledger
