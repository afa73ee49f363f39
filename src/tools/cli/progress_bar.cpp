#include "cli/progress_bar.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "base/time.hpp"

namespace proofledger {

ProgressBar::ProgressBar(uint64_t total_count)
    : total_count_(total_count), is_terminal_(::isatty(STDERR_FILENO) == 1) {}

ProgressBar::~ProgressBar() {
  if (has_open_line_) std::cerr << '\n';
}

void ProgressBar::show_count(uint64_t finished_count) {
  constexpr uint64_t bar_width = 30;
  const Clock::time_point now = Clock::now();
  const bool is_due =
      is_terminal_ ? now - shown_time_ >= 50ms || finished_count == total_count_ : now - shown_time_ >= 5s;
  if (!is_due) return;
  shown_time_ = now;
  const std::string text = fmt::format("{:3}%  {} of {} rows final  {} s", 100 * finished_count / total_count_,
                                       finished_count, total_count_, (now - start_time_) / 1s);
  if (is_terminal_) {
    const std::string bar(bar_width * finished_count / total_count_, '#');
    std::cerr << fmt::format("\r[{:<{}}] {}\x1B[K", bar, bar_width, text);
    has_open_line_ = true;
  } else {
    std::cerr << text + '\n';
  }
}

}  // namespace proofledger
