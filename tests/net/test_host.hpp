#pragma once

#include <future>
#include <mutex>
#include <sstream>
#include <thread>

#include "net/host.hpp"
#include "support/loopback.hpp"

namespace proofledger {

inline constexpr NodeId client_id{NodeRole::client, 0};

/// Returns the options of `self`, with a keepalive interval that no test outlasts.
HostOptions make_host_options(const ChainContext& chain, NodeId self);

/// Returns `size` bytes that depend on `seed` and on their position.
SharedBytes make_test_message(size_t size, size_t seed = 0);

/// A running Host that records its transport's events and its log, and checks the order of the events.
class TestHost final : private TransportHandler {
 public:
  struct Message {
    NodeId peer;
    Channel channel = Channel::consensus;
    Bytes bytes;

    bool operator==(const Message&) const = default;
  };

  /// on_message() refuses this message with the error "test_refused".
  static constexpr std::string_view refused_message = "refuse";
  /// on_message() takes at least 1 ms for this message.
  static constexpr std::string_view slow_message = "slow";

  TestHost(const ChainContext& chain, const HostOptions& options);
  TestHost(const ChainContext& chain, NodeId self) : TestHost(chain, make_host_options(chain, self)) {}
  ~TestHost() override;

  /// Runs `function` with the Host on the protocol thread, and returns its result.
  template <typename Function>
  auto call(Function function) {
    auto task = std::make_shared<std::packaged_task<std::invoke_result_t<Function, Host&>(Host&)>>(std::move(function));
    auto result = task->get_future();
    host_->post([this, task] { (*task)(*host_); });
    return result.get();
  }

  void connect(NodeId peer);
  void disconnect(NodeId peer);
  bool send(NodeId peer, Channel channel, const SharedBytes& message);
  /// Blocks the protocol thread until the returned promise is destroyed.
  [[nodiscard]] std::promise<void> block_protocol_thread();

  /// Returns how often on_connected() or on_disconnected() was called: an odd number while the link is up.
  size_t get_link_event_count(NodeId peer) const;
  bool wait_for_link_events(NodeId peer, size_t count) const;
  /// Waits until `count` messages have arrived in total, and returns all.
  std::vector<Message> wait_for_messages(size_t count) const;
  std::string get_log();
  bool wait_for_log(std::string_view text);

 private:
  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;

  /// Used on the protocol thread.
  std::ostringstream log_;
  std::unique_ptr<Host> host_;
  mutable std::mutex mutex_;
  mutable std::map<NodeId, size_t> link_event_counts_;
  std::vector<Message> messages_;
  std::thread thread_;
};

}  // namespace proofledger
