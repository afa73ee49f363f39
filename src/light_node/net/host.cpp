#include "net/host.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/signal_set.hpp>
#include <list>

#include "net/http_server.hpp"
#include "net/log_format.hpp"
#include "net/log_sink.hpp"
#include "net/native_cpu_burner.hpp"
#include "net/nonblocking_sink.hpp"
#include "net/thread_job_queue.hpp"
#include "net/tls_transport.hpp"

namespace proofledger {
namespace {

/// For holders, provers and the validators that later epochs add.
constexpr size_t other_member_link_count = 512;

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

/// Handshakes, clients and members each get at most a quarter, and HTTP connections get the rest.
size_t fit_to_descriptor_limit(size_t connection_count) {
  return std::min(connection_count, get_inbound_descriptor_limit() / 4);
}

class NativeHost final : public Host, private Scheduler {
 public:
  explicit NativeHost(const HostOptions& options)
      : logger_(format_node_id(options.self), options.log_file.empty() && options.self.role != NodeRole::client
                                                  ? create_nonblocking_sink(STDERR_FILENO)
                                                  : create_log_sink(options.log_file)),
        network_loops_(options.network_thread_count) {
    cancel_jobs_ = options.cancel_jobs;
    if (options.self.role == NodeRole::client) {
      logger_.set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
      logger_.set_level(spdlog::level::warn);
    } else {
      logger_.set_formatter(create_json_log_formatter());
    }
  }
  ~NativeHost() override { shut_down(); }

  Status open_transport(const ChainContext& chain, HostOptions options) {
    options.handshake_count_max = fit_to_descriptor_limit(options.handshake_count_max);
    options.client_count_max = fit_to_descriptor_limit(options.client_count_max);
    link_count_max_ = options.handshake_count_max + options.client_count_max +
                      fit_to_descriptor_limit(chain.membership.validators.size() + other_member_link_count);
    auto listener = options.listen_address.empty() ? nullptr : Listener::open(protocol_loop_, options.listen_address);
    PROOFLEDGER_RETURN_IF_ERROR(listener);
    const auto select_loop = std::bind_front(&NativeHost::select_network_loop, this);
    transport_.emplace(
        TlsTransport::Dependencies{chain, options, protocol_loop_, client_dispatcher_, select_loop, *this, logger_},
        std::move(*listener));
    return {};
  }

  Runtime get_runtime() override {
    return {*this, *transport_, get_native_file_system(), get_native_random_source(), cpu_burner_, logger_};
  }

  Status serve_http(const std::string& address, const HttpLimits& limits, HttpHandler handler,
                    const HttpSecurity& security) override {
    HttpServer::Options options{address, limits, security, 2 * static_cast<unsigned>(network_loops_.size())};
    options.limits.connection_count_max =
        std::min(limits.connection_count_max, get_inbound_descriptor_limit() - link_count_max_);
    if (options.limits.connection_count_max < limits.connection_count_max) {
      logger_.warn("the descriptor limit (RLIMIT_NOFILE) allows only {} HTTP connections instead of {}",
                   options.limits.connection_count_max, limits.connection_count_max);
    }
    return HttpServer::start(protocol_loop_, client_dispatcher_, options, std::move(handler)).map([&](auto server) {
      http_servers_.push_back(std::move(server));
    });
  }

  void add_status(NodeStatus& status) const override {
    transport_->add_status(status);
    timespec cpu_time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
    status.numbers["protocol_thread_cpu_microseconds_total"] = (cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns) / 1us;
  }

  void handle_stop_signals(Callback on_signal) override {
    signals_.emplace(protocol_loop_.get_context(), SIGINT, SIGTERM);
    signals_->async_wait([this, on_signal = std::move(on_signal)](SystemErrorCode, int signal_number) {
      logger_.info("stopping on signal {}", signal_number);
      signals_->async_wait([this](SystemErrorCode, int) { stop(); });
      on_signal();
    });
  }

  void run() override {
    try {
      is_running_ = true;
      for (ThreadJobQueue& queue : job_queues_) queue.start_threads();
      for (EventLoop& loop : network_loops_) network_threads_.emplace_back([this, &loop] { run_network_loop(loop); });
      protocol_loop_.run();
    } catch (...) {
      shut_down();
      throw;
    }
    shut_down();
  }

  void stop() override { protocol_loop_.stop(); }
  void post(Callback callback) override { protocol_loop_.post(std::move(callback)); }

 private:
  TimePoint get_time() const override {
    return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
  }

  uint64_t get_wall_time_ms() const override { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

  void schedule(Duration delay, Callback callback) override { protocol_loop_.schedule(delay, std::move(callback)); }

  JobQueue& create_job_queue(std::string_view name, unsigned thread_count) override {
    auto& queue = job_queues_.emplace_back(std::string(name), thread_count, std::bind_front(&NativeHost::post, this));
    if (is_running_) queue.start_threads();
    return queue;
  }

  EventLoop& select_network_loop() {
    return network_loops_.empty() ? protocol_loop_ : network_loops_[selected_loop_count_++ % network_loops_.size()];
  }

  void run_network_loop(EventLoop& loop) {
    set_thread_name("network");
    try {
      loop.run();
    } catch (...) {
      post([exception = std::current_exception()] { std::rethrow_exception(exception); });
    }
  }

  /// Closes the sockets before it waits for jobs, so that peers fail over at once.
  void shut_down() {
    for (ThreadJobQueue& queue : job_queues_) queue.request_stop();
    cpu_burner_.cancel_burning();
    // The destructor also calls shut_down(), when the node is gone or was never created.
    if (const Callback cancel_jobs = std::exchange(cancel_jobs_, nullptr); cancel_jobs && is_running_) cancel_jobs();
    for (EventLoop& loop : network_loops_) loop.stop();
    for (std::thread& thread : std::exchange(network_threads_, {})) thread.join();
    for (EventLoop& loop : network_loops_) loop.shut_down();
    if (transport_) transport_->shut_down();
    for (const auto& server : http_servers_) server->shut_down();
    for (ThreadJobQueue& queue : job_queues_) queue.join_threads();
    protocol_loop_.shut_down();
    http_servers_.clear();
  }

  spdlog::logger logger_;
  NativeCpuBurner cpu_burner_;
  Callback cancel_jobs_;
  EventLoop protocol_loop_;
  ClientDispatcher client_dispatcher_{protocol_loop_};
  std::vector<EventLoop> network_loops_;
  size_t selected_loop_count_ = 0;
  size_t link_count_max_ = 0;
  std::vector<std::thread> network_threads_;
  std::list<ThreadJobQueue> job_queues_;
  bool is_running_ = false;
  std::optional<asio::signal_set> signals_;
  std::vector<std::unique_ptr<HttpServer>> http_servers_;
  std::optional<TlsTransport> transport_;
};

}  // namespace

Result<std::unique_ptr<Host>> Host::create(const ChainContext& chain, const HostOptions& options) {
  raise_descriptor_limit();
  auto host = std::make_unique<NativeHost>(options);
  PROOFLEDGER_RETURN_IF_ERROR(host->open_transport(chain, options));
  return host;
}

}  // namespace proofledger
