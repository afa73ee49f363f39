#include "simulator/simulated_host.hpp"

#include <spdlog/sinks/base_sink.h>

#include <cstdlib>

#include "simulator/signature_cost.hpp"
#include "simulator/simulated_job_queue.hpp"
#include "simulator/simulated_transport.hpp"
#include "simulator/simulator.hpp"

namespace proofledger {
namespace {

constexpr uint64_t initial_wall_time_ms = 1'800'000'000'000;

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const EventQueue& events) : events_(events) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::chrono::duration<double> time = events_.get_time().time_since_epoch();
    fmt::print(stderr, "{:11.6f} {:12} {:7} {}\n", time.count(), message.logger_name,
               spdlog::level::to_string_view(message.level), message.payload);
  }
  void flush_() override {}

  const EventQueue& events_;
};

spdlog::level::level_enum get_log_level(const std::string& node_name) {
  const char* variable = std::getenv("PROOFLEDGER_SIMULATOR_LOG");  // NOLINT(concurrency-mt-unsafe): never modified.
  if (variable == nullptr) return spdlog::level::off;
  const std::string value = variable;
  const size_t colon_index = value.find(':');
  const bool is_selected = colon_index == std::string::npos ||
                           (value.substr(colon_index + 1) + ",").find(node_name + ",") != std::string::npos;
  return is_selected ? spdlog::level::from_str(value.substr(0, colon_index)) : spdlog::level::off;
}

}  // namespace

SimulatedHost::SimulatedHost(Simulator& simulator, NodeId id, size_t index, HostSettings host_settings)
    : settings(std::move(host_settings)),
      simulator_(simulator),
      id_(id),
      index_(index),
      random_(simulator.get_random().draw_uint64()),
      file_system_(random_.draw_uint64()),
      logger_(format_node_id(id), std::make_shared<VirtualTimeSink>(simulator)) {
  logger_.set_level(get_log_level(logger_.name()));
}

SimulatedHost::~SimulatedHost() = default;

void SimulatedHost::start(NodeFactory factory) {
  factory_ = std::move(factory);
  Runtime& runtime = start_runtime();
  run_in_process([&] {
    node_ = factory_(runtime);
    runtime.transport.start(*node_);
  });
}

Runtime& SimulatedHost::start_runtime() {
  PROOFLEDGER_ASSERT(!is_running(), "{} is already running", logger_.name());
  logger_.info("simulator: process starts");
  ++start_count_;
  start_time_ = simulator_.get_time();
  io_error_.reset();
  monotonic_clock_offset_ = random_.draw_duration({1h, 1000h});
  transport_ = std::make_unique<SimulatedTransport>(simulator_.get_network(), *this, static_cast<Scheduler&>(*this));
  const auto add_runtime = [&](Transport& transport) {
    runtimes_.push_back({*this, transport, file_system_, random_, *this, logger_});
  };
  add_runtime(*transport_);
  if (settings.decorate_transport) {
    decorated_transport_ = settings.decorate_transport(runtimes_.back());
    add_runtime(*decorated_transport_);
  }
  return runtimes_.back();
}

void SimulatedHost::restart() {
  crash();
  start(factory_);
}

void SimulatedHost::crash() {
  if (!is_running()) return;
  logger_.info("simulator: process crashes");
  end_process(true);
  file_system_.crash_process();
}

void SimulatedHost::lose_power(PowerLossMode mode) {
  logger_.info("simulator: power loss");
  if (is_running()) end_process(false);
  file_system_.lose_power(mode);
}

void SimulatedHost::pause() {
  logger_.info("simulator: process pauses");
  is_paused_ = is_running();
}

void SimulatedHost::resume() {
  if (is_paused_) logger_.info("simulator: process resumes");
  is_paused_ = false;
  for (const uint64_t callback_id : std::exchange(deferred_callback_ids_, {})) schedule_callback_id({}, callback_id);
}

Runtime& SimulatedHost::get_runtime() {
  PROOFLEDGER_ASSERT(is_running(), "{} is not running", logger_.name());
  return runtimes_.back();
}

TimePoint SimulatedHost::get_time() const {
  return simulator_.get_time() + monotonic_clock_offset_;
}

uint64_t SimulatedHost::get_wall_time_ms() const {
  const Duration elapsed = simulator_.get_time().time_since_epoch() + settings.wall_clock_offset;
  return initial_wall_time_ms + std::chrono::floor<std::chrono::milliseconds>(elapsed).count();
}

void SimulatedHost::schedule(Duration delay, Callback callback) {
  callbacks_.emplace(next_callback_id_, std::move(callback));
  schedule_callback_id(delay, next_callback_id_++);
}

JobQueue& SimulatedHost::create_job_queue(std::string_view name, unsigned thread_count) {
  PROOFLEDGER_ASSERT(thread_count > 0, "thread_count of job queue {} is 0", name);
  return *job_queues_.emplace_back(std::make_unique<SimulatedJobQueue>(*this, name, thread_count));
}

void SimulatedHost::schedule_callback_id(Duration delay, uint64_t callback_id) {
  simulator_.schedule(delay, [this, callback_id] { run_callback(callback_id); });
}

void SimulatedHost::run_callback(uint64_t callback_id) {
  if (is_paused_) {
    deferred_callback_ids_.push_back(callback_id);
    return;
  }
  // The callback is destroyed inside run_in_process(), before an IoError destroys the node.
  run_in_process([&] {
    if (const auto entry = callbacks_.extract(callback_id)) entry.mapped()();
  });
}

void SimulatedHost::run_in_process(const Callback& callback) {
  is_in_callback_ = true;
  try {
    const auto initial_signature_time = signature_cpu_time;
    callback();
    signature_cpu_time_ += signature_cpu_time - initial_signature_time;
    is_in_callback_ = false;
  } catch (const IoError& error) {
    is_in_callback_ = false;
    logger_.error("simulator: fatal IoError: {}", error.what());
    io_error_ = error.what();
    crash();
  } catch (...) {
    is_in_callback_ = false;
    throw;
  }
}

Duration SimulatedHost::run_job_work(const Callback& work) {
  const Duration initial_cpu_time = cpu_time_;
  const uint64_t initial_sync_count = file_system_.get_sync_count();
  const auto initial_signature_time = signature_cpu_time;
  const uint64_t initial_used_size = settings.disk_bytes_per_second == 0 ? 0 : file_system_.get_used_size();
  work();
  auto duration = std::chrono::ceil<Duration>((cpu_time_ - initial_cpu_time) * settings.cpu_slowdown);
  if (settings.charges_signatures) duration += std::chrono::ceil<Duration>(signature_cpu_time - initial_signature_time);
  for (uint64_t count = initial_sync_count; count < file_system_.get_sync_count(); ++count) {
    duration += random_.draw_duration(settings.sync_duration);
  }
  if (settings.disk_bytes_per_second != 0) {
    const uint64_t added_size = std::max(file_system_.get_used_size(), initial_used_size) - initial_used_size;
    duration += Duration(added_size * Duration::period::den / settings.disk_bytes_per_second);
  }
  return duration;
}

void SimulatedHost::end_process(bool closes_links) {
  PROOFLEDGER_ASSERT(!is_in_callback_, "{} cannot end inside its own callback; use Simulator::schedule()",
                     logger_.name());
  transport_->stop(closes_links);
  const auto discard_callbacks = [&] {
    for (const auto& queue : job_queues_) queue->discard_jobs();
    std::exchange(callbacks_, {});
  };
  discard_callbacks();
  node_.reset();
  decorated_transport_.reset();
  discard_callbacks();  // Destructors may have scheduled more.
  runtimes_.clear();
  transport_.reset();
  job_queues_.clear();
  deferred_callback_ids_.clear();
  is_paused_ = false;
}

}  // namespace proofledger
