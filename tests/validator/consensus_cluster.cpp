#include "validator/consensus_cluster.hpp"

#include <gtest/gtest.h>

#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

class FilteredTransport final : public ForwardingTransport {
 public:
  FilteredTransport(Transport& transport, const MessageFilter& filter)
      : ForwardingTransport(transport), filter_(filter) {}

  bool send(NodeId peer, Channel channel, SharedBytes bytes) override {
    if (!filter_ || channel != Channel::consensus) return ForwardingTransport::send(peer, channel, std::move(bytes));
    ConsensusMessage message = decode<ConsensusMessage>(*bytes).value();
    return filter_(peer, message) && ForwardingTransport::send(peer, channel, encode_consensus_message(message));
  }

 private:
  const MessageFilter& filter_;
};

}  // namespace

ConsensusCluster::ConsensusCluster(const TestChainOptions& options, uint64_t seed, ConsensusSettings settings)
    : chain(options), ledger(chain), simulator(seed) {
  const ChainContext& context = chain.get_context();
  for (uint32_t index = 0; index < context.membership.producers.size(); ++index) {
    add_host(make_producer_id(index)).start([this, settings, index](Runtime& runtime) {
      return std::make_unique<FakeProducer>(runtime, chain, settings, index, ledger);
    });
  }
  for (uint32_t index = 0; index < context.membership.validators.size(); ++index) {
    SimulatedHost& host = add_host(make_validator_id(index));
    host.settings.accepts_connections = !context.membership.validators[index].address.empty();
    const ValidatorOptions validator_options{index, chain.get_key_seed(host.get_id()), "/data", settings};
    EXPECT_TRUE(Validator::initialize(host.get_file_system(), context, validator_options));
    host.start([&context, validator_options](Runtime& runtime) {
      return Validator::create(runtime, context, validator_options).value();
    });
  }
}

ConsensusCluster::~ConsensusCluster() {
  for (const SimulatedHost* host : simulator.get_hosts()) {
    if (host->get_id().role != NodeRole::validator || !host->is_running()) continue;
    const BlockHeader header = host->get_node<Validator>().get_header_store().get_last_header();
    EXPECT_TRUE(header.height <= ledger.get_height() && header == ledger.get_headers()[header.height]);
  }
}

SimulatedHost& ConsensusCluster::add_host(NodeId node) {
  return simulator.add_host(node, {.decorate_transport = [&filter = filters[node]](Runtime& runtime) {
                              return std::make_unique<FilteredTransport>(runtime.transport, filter);
                            }});
}

NodeStatus ConsensusCluster::get_status(NodeId node) const {
  const SimulatedHost& host = simulator.get_host(node);
  return node.role == NodeRole::producer ? host.get_node<FakeProducer>().get_status()
                                         : host.get_node<Validator>().get_status();
}

uint64_t ConsensusCluster::get_number(NodeId node, const std::string& name) const {
  return get_status(node).numbers[name];
}

uint64_t ConsensusCluster::sum_validator_numbers(const std::string& name) const {
  uint64_t sum = 0;
  for (const SimulatedHost* host : simulator.get_hosts()) {
    if (host->get_id().role == NodeRole::validator && host->is_running()) sum += get_number(host->get_id(), name);
  }
  return sum;
}

void ConsensusCluster::add_blocks(size_t count) {
  ledger.add_blocks(count);
  for (const SimulatedHost* host : simulator.get_hosts()) {
    if (host->get_id().role == NodeRole::producer && host->is_running()) {
      host->get_node<FakeProducer>().execute_blocks();
    }
  }
}

void ConsensusCluster::run_load(Duration duration, Duration interval) {
  for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
    add_blocks(1);
    simulator.run_for(interval);
  }
}

bool ConsensusCluster::wait_until_final(Duration timeout) {
  const auto is_final = [&](const SimulatedHost* host) {
    if (!host->is_running() || ignored_nodes.contains(host->get_id())) return true;
    const NodeStatus status = get_status(host->get_id());
    return status.is_ready && status.numbers.at("last_header_height") == ledger.get_height();
  };
  for (const TimePoint deadline = simulator.get_time() + timeout; simulator.get_time() < deadline;) {
    simulator.run_for(10ms);
    if (std::ranges::all_of(simulator.get_hosts(), is_final)) return true;
  }
  return false;
}

Height ConsensusCluster::get_highest_final_height() const {
  Height height = 0;
  for (const SimulatedHost* host : simulator.get_hosts()) {
    if (host->is_running()) height = std::max(height, get_number(host->get_id(), "last_header_height"));
  }
  return height;
}

}  // namespace proofledger
