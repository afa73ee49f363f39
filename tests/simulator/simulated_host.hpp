#pragma once

#include <deque>
#include <unordered_map>

#include "base/assert.hpp"
#include "crypto/ed25519.hpp"
#include "runtime/runtime.hpp"
#include "simulator/simulated_file_system.hpp"

namespace proofledger {

class SimulatedJobQueue;
class SimulatedTransport;
class Simulator;

/// May be changed at any time.
struct HostSettings {
  /// False for a node without a public address.
  bool accepts_connections = true;
  /// Peers refuse the host unless their membership has this key at its id. Nothing matches every key.
  std::optional<PublicKey> identity_key;
  /// Virtual time of a job, excluding CpuBurner time and syncs. It elapses before the job's work takes effect.
  DurationRange job_duration{20us, 300us};
  DurationRange sync_duration{300us, 3ms};
  /// A job also takes the time to write what it adds to the disk, at this rate. 0 is unlimited.
  uint64_t disk_bytes_per_second = 0;
  /// Virtual time that passes per unit of CpuBurner time.
  double cpu_slowdown = 1;
  /// If set, it returns the time of a job of the named queue, in place of `duration`.
  std::function<Duration(std::string_view queue_name, Duration duration)> adjust_job_duration;
  /// If set, it lets the time of each job elapse, and then calls `on_elapsed`. The job may have to share a core.
  std::function<void(std::string_view queue_name, Duration duration, Callback on_elapsed)> occupy_core;
  /// Whether signature_cpu_time lengthens jobs.
  bool charges_signatures = false;
  Duration wall_clock_offset{};
  /// These two take effect through WideAreaSettings. A host in a data centre has no home_round_trip.
  uint32_t site = 0;
  Duration home_round_trip{};
  /// The share of TCP segments that are lost between this host and other sites.
  double site_loss_probability = 0;
  /// If set, a process that starts later uses the returned transport, which wraps that of the given runtime.
  std::function<std::unique_ptr<Transport>(Runtime&)> decorate_transport;
  /// A dial of a producer reaches the replica with its index instead.
  bool dials_replicas = false;
};

/// A machine with a disk that runs at most one process at a time. Hosts with equal NodeId are twins.
///
/// The environment variable PROOFLEDGER_SIMULATOR_LOG enables its logger: "LEVEL" for all hosts, or for example
/// "debug:producer-0,validator-2".
class SimulatedHost final : private Scheduler, private CpuBurner {
 public:
  /// The caller of the factory passes the result to Transport::start().
  using NodeFactory = std::function<std::unique_ptr<TransportHandler>(Runtime&)>;

  SimulatedHost(Simulator& simulator, NodeId id, size_t index, HostSettings host_settings);
  ~SimulatedHost() override;

  /// Starts a process. An IoError from `factory` ends it like a crash.
  void start(NodeFactory factory);
  /// Starts a process without a node, for a test that owns components itself. The test calls Transport::start() if it
  /// needs links, and must not use the runtime after the process has ended.
  Runtime& start_runtime();
  /// Crashes the process if it is running, then calls start() with the last factory.
  void restart();
  /// Discards pending callbacks, then destroys the node. Unsynced writes survive, and peers see their links close.
  /// Has no effect without a process. Must not be called from one of the process's own callbacks.
  void crash();
  /// As crash(), but unsynced writes are dropped or torn, and peers see only a keepalive timeout.
  void lose_power(PowerLossMode mode = PowerLossMode::seeded);
  /// Defers all callbacks until resume(). Links stay open and the clock advances.
  void pause();
  void resume();

  bool is_running() const { return transport_ != nullptr; }
  bool is_paused() const { return is_paused_; }
  /// Returns the message of the IoError that ended the last process, if one did.
  const std::optional<std::string>& get_io_error() const { return io_error_; }
  /// Returns the signature_cpu_time of all callbacks and jobs so far.
  std::chrono::nanoseconds get_signature_cpu_time() const { return signature_cpu_time_; }
  uint64_t get_start_count() const { return start_count_; }
  /// Returns the simulator's time at the start of the last process.
  TimePoint get_start_time() const { return start_time_; }

  NodeId get_id() const { return id_; }
  /// Returns the position in Simulator::get_hosts().
  size_t get_index() const { return index_; }
  const Simulator& get_simulator() const { return simulator_; }
  SimulatedFileSystem& get_file_system() { return file_system_; }
  spdlog::logger& get_logger() { return logger_; }
  /// Requires a running process.
  Runtime& get_runtime();
  /// Returns null without a running process.
  SimulatedTransport* get_transport() const { return transport_.get(); }

  /// Requires a running node of type `Type`. The reference is valid until the process ends.
  template <typename Type>
  Type& get_node() const {
    auto* node = dynamic_cast<Type*>(node_.get());
    PROOFLEDGER_ASSERT(node != nullptr, "{} runs no node of the requested type", format_node_id(id_));
    return *node;
  }

  HostSettings settings;

 private:
  friend class SimulatedJobQueue;

  TimePoint get_time() const override;
  uint64_t get_wall_time_ms() const override;
  void schedule(Duration delay, Callback callback) override;
  JobQueue& create_job_queue(std::string_view name, unsigned thread_count) override;
  Duration get_thread_cpu_time() const override { return cpu_time_; }
  void burn_until(Duration cpu_time) override { cpu_time_ = std::max(cpu_time_, cpu_time); }

  void schedule_callback_id(Duration delay, uint64_t callback_id);
  void run_callback(uint64_t callback_id);
  void run_in_process(const Callback& callback);
  /// Runs `work`, and returns the virtual time of its CpuBurner use, its writes and its syncs.
  Duration run_job_work(const Callback& work);
  void end_process(bool closes_links);

  Simulator& simulator_;
  NodeId id_;
  size_t index_;
  SeededRandom random_;
  SimulatedFileSystem file_system_;
  spdlog::logger logger_;
  /// Differs between processes, so that a comparison of two nodes' monotonic clocks fails in tests.
  Duration monotonic_clock_offset_{};
  Duration cpu_time_{};
  std::chrono::nanoseconds signature_cpu_time_{};
  NodeFactory factory_;
  std::optional<std::string> io_error_;
  uint64_t start_count_ = 0;
  TimePoint start_time_;
  uint64_t next_callback_id_ = 0;
  bool is_paused_ = false;
  bool is_in_callback_ = false;

  std::unordered_map<uint64_t, Callback> callbacks_;
  std::vector<uint64_t> deferred_callback_ids_;
  std::vector<std::unique_ptr<SimulatedJobQueue>> job_queues_;
  std::unique_ptr<SimulatedTransport> transport_;
  std::unique_ptr<Transport> decorated_transport_;
  /// The runtime with `transport_`, then the one with `decorated_transport_` if there is one.
  std::deque<Runtime> runtimes_;
  std::unique_ptr<TransportHandler> node_;
};

}  // namespace proofledger
