#pragma once

#include "runtime/runtime.hpp"

namespace proofledger {

/// Logs at one level, at most 30 lines in 10 s, so that peers cannot fill the disk. Used on the protocol thread.
class RateLimitedLog {
 public:
  RateLimitedLog(Scheduler& scheduler, spdlog::logger& logger, spdlog::level::level_enum level)
      : scheduler_(scheduler), logger_(logger), level_(level) {}

  template <typename... Arguments>
  void write_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!logger_.should_log(level_)) return;
    if (line_count_ == 0) scheduler_.schedule(window, [this] { end_window(); });
    if (++line_count_ <= line_count_max) logger_.log(level_, format, std::forward<Arguments>(arguments)...);
  }

 private:
  static constexpr Duration window = 10s;
  static constexpr size_t line_count_max = 30;

  void end_window() {
    if (line_count_ > line_count_max)
      logger_.log(level_, "suppressed {} connection events", line_count_ - line_count_max);
    line_count_ = 0;
  }

  Scheduler& scheduler_;
  spdlog::logger& logger_;
  spdlog::level::level_enum level_;
  size_t line_count_ = 0;
};

}  // namespace proofledger
