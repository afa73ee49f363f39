#include "net/test_host.hpp"

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>

namespace proofledger {

HostOptions make_host_options(const ChainContext& chain, NodeId self) {
  HostOptions options{.self = self, .keepalive_interval = 1h};
  if (self.role == NodeRole::client) return options;
  options.key_seed = make_test_key_seed(self);
  options.listen_address = chain.get_address(self);
  options.network_thread_count = self.role == NodeRole::producer ? 2 : 0;
  return options;
}

SharedBytes make_test_message(size_t size, size_t seed) {
  Bytes bytes(size);
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<uint8_t>((index + seed) % 251);
  return std::make_shared<const Bytes>(std::move(bytes));
}

TestHost::TestHost(const ChainContext& chain, const HostOptions& options)
    : host_(Host::create(chain, options).value()) {
  const Runtime runtime = host_->get_runtime();
  runtime.logger.sinks() = {std::make_shared<spdlog::sinks::ostream_sink_st>(log_)};
  runtime.logger.set_level(spdlog::level::info);
  runtime.transport.start(*this);
  thread_ = std::thread([this] { host_->run(); });
}

TestHost::~TestHost() {
  host_->stop();
  thread_.join();
  if (testing::Test::HasFailure()) std::cerr << log_.str();
}

void TestHost::connect(NodeId peer) {
  call([&](Host& host) { host.get_runtime().transport.connect(peer); });
}

void TestHost::disconnect(NodeId peer) {
  call([&](Host& host) { host.get_runtime().transport.disconnect(peer); });
}

bool TestHost::send(NodeId peer, Channel channel, const SharedBytes& message) {
  return call([&](Host& host) { return host.get_runtime().transport.send(peer, channel, message); });
}

std::promise<void> TestHost::block_protocol_thread() {
  std::promise<void> blocker;
  host_->post([future = blocker.get_future().share()] { future.wait(); });
  return blocker;
}

size_t TestHost::get_link_event_count(NodeId peer) const {
  const std::lock_guard lock(mutex_);
  return link_event_counts_[peer];
}

bool TestHost::wait_for_link_events(NodeId peer, size_t count) const {
  return wait_until([&] { return get_link_event_count(peer) >= count; });
}

std::vector<TestHost::Message> TestHost::wait_for_messages(size_t count) const {
  EXPECT_TRUE(wait_until([&] {
    const std::lock_guard lock(mutex_);
    return messages_.size() >= count;
  }));
  const std::lock_guard lock(mutex_);
  return messages_;
}

std::string TestHost::get_log() {
  return call([this](Host&) { return log_.str(); });
}

bool TestHost::wait_for_log(std::string_view text) {
  return wait_until([&] { return get_log().find(text) != std::string::npos; });
}

void TestHost::on_connected(NodeId peer) {
  const std::lock_guard lock(mutex_);
  EXPECT_EQ(++link_event_counts_[peer] % 2, 1) << "the link was already up";
}

void TestHost::on_disconnected(NodeId peer) {
  const std::lock_guard lock(mutex_);
  EXPECT_EQ(++link_event_counts_[peer] % 2, 0) << "the link was already down";
}

Status TestHost::on_message(NodeId peer, Channel channel, ByteSpan message) {
  if (as_string_view(message) == slow_message) std::this_thread::sleep_for(1ms);
  const std::lock_guard lock(mutex_);
  EXPECT_EQ(link_event_counts_[peer] % 2, 1) << "a message arrived while the link was down";
  if (as_string_view(message) == refused_message)
    return make_error(ErrorCode::from_name("test_refused"), "the test refuses this message");
  messages_.push_back({peer, channel, {message.begin(), message.end()}});
  return {};
}

}  // namespace proofledger
