#include "runtime/event_trace.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <ctime>
#include <deque>
#include <mutex>

namespace proofledger {
namespace {

struct Trace {
  std::atomic<bool> is_recording = false;
  std::mutex mutex;
  /// On CLOCK_MONOTONIC.
  Duration end_time{};
  uint64_t first_index = 0;
  std::deque<TraceEvent> events;
};

/// It is never destroyed, because threads may still record while the process exits.
Trace& get_trace() {
  static auto* const trace = new Trace;
  return *trace;
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::floor<Duration>((time.tv_sec * 1s) + (time.tv_nsec * 1ns));
}

/// Returns the second field of a schedstat file, or zero if the kernel has none.
Duration read_run_queue_time(int descriptor) {
  std::array<char, 96> text{};
  const char* begin = text.data();
  const char* end = begin + std::max<ssize_t>(pread(descriptor, text.data(), text.size(), 0), 0);
  const char* separator = std::find(begin, end, ' ');
  int64_t nanoseconds = 0;
  if (separator != end) std::from_chars(separator + 1, end, nanoseconds);
  return std::chrono::floor<Duration>(nanoseconds * 1ns);
}

void append_event(std::string_view name, TraceEvent event) {
  name.copy(event.name.data(), event.name.size() - 1);
  event.time = read_clock(CLOCK_REALTIME);
  Trace& trace = get_trace();
  const std::lock_guard lock(trace.mutex);
  if (read_clock(CLOCK_MONOTONIC) >= trace.end_time) {
    trace.is_recording = false;
    trace.first_index += trace.events.size();
    trace.events.clear();
    return;
  }
  if (trace.events.size() == trace_event_count_max) {
    trace.events.pop_front();
    ++trace.first_index;
  }
  trace.events.push_back(event);
}

}  // namespace

bool is_tracing() {
  return get_trace().is_recording.load(std::memory_order_relaxed);
}

void record_trace_event(std::string_view name, uint64_t key, uint64_t value) {
  if (is_tracing()) append_event(name, {.key = key, .value = value});
}

TracePage read_trace_events(uint64_t first_index, size_t count_max, Duration recording_time) {
  Trace& trace = get_trace();
  const std::lock_guard lock(trace.mutex);
  trace.end_time = read_clock(CLOCK_MONOTONIC) + recording_time;
  trace.is_recording = true;
  const uint64_t end_index = trace.first_index + trace.events.size();
  first_index = std::clamp(first_index, trace.first_index, end_index);
  const auto begin = trace.events.begin() + static_cast<ptrdiff_t>(first_index - trace.first_index);
  const auto count = static_cast<ptrdiff_t>(std::min<uint64_t>(count_max, end_index - first_index));
  return {first_index, read_clock(CLOCK_REALTIME), {begin, begin + count}};
}

uint64_t get_trace_key(ByteSpan digest) {
  uint64_t key = 0;
  for (const uint8_t byte : digest.first(4)) key = (key << 8) | byte;
  return key;
}

TraceSpan::TraceSpan(std::string_view name) : name_(name), is_recording_(is_tracing()) {
  if (!is_recording_) return;
  descriptor_ = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
  start_time_ = read_clock(CLOCK_MONOTONIC);
  start_cpu_time_ = read_clock(CLOCK_THREAD_CPUTIME_ID);
  start_run_queue_time_ = read_run_queue_time(descriptor_);
}

TraceSpan::~TraceSpan() {
  if (!is_recording_) return;
  TraceEvent event{.cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time_,
                   .run_queue_time = read_run_queue_time(descriptor_) - start_run_queue_time_};
  event.duration = read_clock(CLOCK_MONOTONIC) - start_time_;
  append_event(name_, event);
  if (descriptor_ >= 0) close(descriptor_);
}

}  // namespace proofledger
