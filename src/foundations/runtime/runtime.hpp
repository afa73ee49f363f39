#pragma once

// Everything that protocol logic may use of the outside world. The daemons implement it with Asio and the simulator
// with a virtual clock, network and disk. Protocol logic runs on one thread and uses no other clock, thread or
// randomness. When a node stops, its runtime finishes running jobs and discards all pending callbacks before the node
// is destroyed.

#include <spdlog/logger.h>

#include <string_view>

#include "base/time.hpp"
#include "runtime/file_system.hpp"
#include "runtime/job_queue.hpp"
#include "runtime/transport.hpp"

namespace proofledger {

class Scheduler {
 public:
  virtual ~Scheduler() = default;

  virtual TimePoint get_time() const = 0;
  /// Returns milliseconds since the Unix epoch. It can jump, so no rule or timeout may depend on it.
  virtual uint64_t get_wall_time_ms() const = 0;
  /// Runs `callback` once on the protocol thread, after at least `delay` and never from inside this call.
  virtual void schedule(Duration delay, Callback callback) = 0;
  /// Returns a queue that lives as long as the runtime. `name` labels its threads.
  virtual JobQueue& create_job_queue(std::string_view name, unsigned thread_count) = 0;

  /// Runs `callback` after every `interval` until the node stops.
  void schedule_periodic(Duration interval, Callback callback) {
    schedule(interval, [this, interval, callback = std::move(callback)]() mutable {
      callback();
      schedule_periodic(interval, std::move(callback));
    });
  }
};

class RandomSource {
 public:
  virtual ~RandomSource() = default;

  /// Cryptographically secure outside the simulator.
  virtual void fill_bytes(std::span<uint8_t> output) = 0;

  uint64_t draw_uint64() {
    uint64_t value = 0;
    fill_bytes({reinterpret_cast<uint8_t*>(&value), sizeof(value)});
    return value;
  }
};

/// Spends the CPU time that a proof profile prescribes. The simulator lengthens the current job instead.
class CpuBurner {
 public:
  virtual ~CpuBurner() = default;

  virtual Duration get_thread_cpu_time() const = 0;
  /// Computes, without sleeping, until get_thread_cpu_time() reaches `cpu_time`.
  virtual void burn_until(Duration cpu_time) = 0;
};

struct Runtime {
  Scheduler& scheduler;
  Transport& transport;
  FileSystem& file_system;
  RandomSource& random;
  CpuBurner& cpu_burner;
  spdlog::logger& logger;
};

}  // namespace proofledger
