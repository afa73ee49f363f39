// Measures one TLS link between two hosts of this process, on loopback. journal/measurements/earlier-measurements.md
// has results.

#include <fmt/core.h>

#include <ctime>
#include <iostream>
#include <thread>

#include "net/home_round_trip.hpp"
#include "net/host.hpp"
#include "support/loopback.hpp"

namespace proofledger {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration measurement_duration = 2s;

struct Scenario {
  std::string_view name;
  NodeId sender = make_producer_id(1);
  NodeId receiver = make_producer_id(0);
  unsigned network_thread_count = 0;
  size_t message_size = 100;
  /// Messages in flight. The receiver acknowledges each quarter of them, or each one if there are fewer than 8.
  size_t window_size = 1;

  size_t get_acknowledged_count() const { return std::max<size_t>(1, window_size / 4); }
};

/// One end of the link. The sender keeps the window full, and the receiver acknowledges.
class Endpoint final : public TransportHandler {
 public:
  Endpoint(const ChainContext& chain, const Scenario& scenario, NodeId self)
      : scenario_(scenario),
        is_sender_(self == scenario.sender),
        message_(std::make_shared<Bytes>(is_sender_ ? scenario.message_size : 1)),
        host_(Host::create(chain, {.self = self,
                                   .key_seed = make_test_key_seed(self),
                                   .listen_address = chain.get_address(self),
                                   .network_thread_count = scenario.network_thread_count,
                                   .emulates_home_link = self.role == NodeRole::validator})
                  .value()) {
    host_->get_runtime().logger.set_level(spdlog::level::warn);
    transport_.start(*this);
    if (is_sender_) transport_.connect(scenario.receiver);
    thread_ = std::thread([this] { host_->run(); });
  }

  ~Endpoint() override {
    host_->stop();
    thread_.join();
  }

  uint64_t get_received_count() const { return received_count_; }

 private:
  void on_connected(NodeId peer) override { send_messages(peer, is_sender_ ? scenario_.window_size : 0); }
  void on_disconnected(NodeId) override {}

  Status on_message(NodeId peer, Channel, ByteSpan) override {
    const bool is_acknowledgement_due = ++received_count_ % scenario_.get_acknowledged_count() == 0;
    send_messages(peer, is_sender_ ? scenario_.get_acknowledged_count() : size_t{is_acknowledgement_due});
    return {};
  }

  void send_messages(NodeId peer, size_t count) {
    for (size_t index = 0; index < count; ++index) transport_.send(peer, Channel::consensus, message_);
  }

  const Scenario scenario_;
  const bool is_sender_;
  const SharedBytes message_;
  const std::unique_ptr<Host> host_;
  Transport& transport_ = host_->get_runtime().transport;
  std::atomic<uint64_t> received_count_ = 0;
  std::thread thread_;
};

void run_scenario(const ChainContext& chain, const Scenario& scenario) {
  const Endpoint receiver(chain, scenario, scenario.receiver);
  const Endpoint sender(chain, scenario, scenario.sender);
  if (!wait_until([&] { return sender.get_received_count() > 0; }))
    throw std::runtime_error("the link did not come up");
  const auto start_time = std::chrono::steady_clock::now();
  const std::clock_t start_clock = std::clock();
  const uint64_t start_count = receiver.get_received_count();
  std::this_thread::sleep_for(measurement_duration);
  const auto message_count = static_cast<double>(receiver.get_received_count() - start_count);
  const double rate = message_count / Seconds(std::chrono::steady_clock::now() - start_time).count();
  const double cpu_us = 1e6 * static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
  fmt::print("{:<16} {:>7} {:>9} {:>12.1f} {:>9.2f} {:>14.2f}\n", scenario.name, scenario.network_thread_count,
             scenario.message_size, rate, rate * static_cast<double>(scenario.message_size) / 1e6,
             cpu_us / message_count);
}

void run_all_scenarios() {
  const LoopbackChain loopback({.relay_indexes = {0}});
  const ChainContext& chain = loopback.get_context();
  fmt::print("{:<16} {:>7} {:>9} {:>12} {:>9} {:>14}\n", "scenario", "threads", "bytes", "messages/s", "MB/s",
             "CPU us/message");
  for (const unsigned thread_count : {0, 1}) {
    run_scenario(chain, {.name = "round trip", .network_thread_count = thread_count});
    for (const size_t size : {100, 40'000, 1'000'000}) {
      const size_t window_size = std::min<size_t>(8192, 16'000'000 / size);
      run_scenario(
          chain,
          {.name = "stream", .network_thread_count = thread_count, .message_size = size, .window_size = window_size});
    }
  }
  const NodeId validator = make_validator_id(0);
  run_scenario(chain, {.name = "home round trip", .sender = validator});
  run_scenario(chain, {.name = "home upload", .sender = validator, .message_size = 10'000, .window_size = 200});
  run_scenario(chain, {.name = "home download", .receiver = validator, .message_size = 10'000, .window_size = 200});
  fmt::print("The home link's configured round trip is {:.1f} ms.\n",
             1e3 * Seconds(get_home_round_trip(chain.chain_id, validator.index)).count());
}

}  // namespace
}  // namespace proofledger

int main() try { proofledger::run_all_scenarios(); } catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
