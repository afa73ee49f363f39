#pragma once

// A bounded, process-wide record of events for bench/report_phases.py. It records only while somebody reads it, and
// protocol logic never does, so the simulator stays deterministic. Any thread may call these functions.

#include <array>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace proofledger {

inline constexpr size_t trace_event_count_max = 32768;

struct TraceEvent {
  /// Null-terminated; a longer name is truncated.
  std::array<char, 24> name{};
  /// Since the Unix epoch. It is the end of a span.
  Duration time{};
  /// A height, or get_trace_key() of a ballot; 0 for a span.
  uint64_t key = 0;
  /// Its meaning depends on `name`.
  uint64_t value = 0;
  /// Only of a span: its length, and the parts of it in which its thread ran and waited for a core.
  Duration duration{};
  Duration cpu_time{};
  Duration run_queue_time{};
};

struct TracePage {
  /// Of events.front(). It is above the requested index if events were overwritten.
  uint64_t first_index = 0;
  /// Since the Unix epoch.
  Duration time{};
  std::vector<TraceEvent> events;
};

bool is_tracing();
void record_trace_event(std::string_view name, uint64_t key, uint64_t value = 0);
/// Returns at most `count_max` events from `first_index` on, and records new ones for `recording_time` from now.
TracePage read_trace_events(uint64_t first_index, size_t count_max, Duration recording_time);

/// Returns the first four bytes of `digest`.
uint64_t get_trace_key(ByteSpan digest);

/// Records its own lifetime, which must begin and end on one thread.
class TraceSpan {
 public:
  /// `name` must outlive the span.
  explicit TraceSpan(std::string_view name);
  ~TraceSpan();
  TraceSpan(const TraceSpan&) = delete;
  TraceSpan& operator=(const TraceSpan&) = delete;

 private:
  std::string_view name_;
  bool is_recording_;
  /// Of the thread's schedstat file, or -1.
  int descriptor_ = -1;
  Duration start_time_{};
  Duration start_cpu_time_{};
  Duration start_run_queue_time_{};
};

}  // namespace proofledger
