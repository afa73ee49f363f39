#include "simulation/simulated_replica.hpp"

#include <fmt/ranges.h>

#include "replica/replica_node.hpp"

namespace proofledger {
namespace {

const std::filesystem::path data_directory = "/data";
constexpr Duration check_interval = 20ms;

}  // namespace

SimulatedReplica::SimulatedReplica(SimulatedCluster& cluster, uint32_t index)
    : host(cluster.get_simulator().add_host({NodeRole::replica, index})), cluster_(cluster) {
  restore_disk({});
  schedule_check();
}

SimulatedReplica::~SimulatedReplica() {
  *is_alive_ = false;
  host.crash();
}

void SimulatedReplica::start_if_stopped() {
  if (host.is_running()) return;
  host.start([this](Runtime& runtime) {
    const NodeSettings& settings = cluster_.get_settings();
    const ChainDirectory directory = find_chain_directory(runtime.file_system, data_directory);
    runtime.file_system.create_directories(directory.path);
    MemoryOutcomeIndex& outcome_index = outcome_indexes_[directory.number];
    if (runtime.random.draw_uint64() % 2 == 0) outcome_index.discard_unflushed();
    const ProducerOptions ledger{.genesis_accounts_path = simulated_genesis_accounts_path,
                                 .producer = settings.producer,
                                 .consensus = settings.consensus,
                                 .ingress = settings.ingress};
    auto node = ReplicaNode::create(runtime, cluster_.get_chain(), {directory, "", ledger}, outcome_index);
    PROOFLEDGER_CHECK(node, "{} does not start: {}", format_node_id(host.get_id()), node.error().message);
    return std::move(*node);
  });
}

DiskBackup SimulatedReplica::back_up_disk() const {
  return {host.get_file_system().copy_image(), outcome_indexes_.at(0).get_indexed_height()};
}

void SimulatedReplica::restore_disk(const DiskBackup& backup) {
  host.crash();
  host.get_file_system().restore_image(backup.image);
  outcome_indexes_[0].discard_above(backup.indexed_height);
  write_genesis_accounts(host.get_file_system(), cluster_.get_deployment());
  start_if_stopped();
}

void SimulatedReplica::flip_disk_bit() {
  host.crash();
  host.get_file_system().flip_random_bit();
  write_genesis_accounts(host.get_file_system(), cluster_.get_deployment());
  start_if_stopped();
}

void SimulatedReplica::inject_fault(SeededRandom& random) {
  stop_faults();
  const std::array<Callback, 8> faults{[this] { host.crash(); },
                                       [this] { host.restart(); },
                                       [this] { host.lose_power(); },
                                       [this] { host.pause(); },
                                       [this] { earlier_disk_ = back_up_disk(); },
                                       [this] { restore_disk(std::exchange(earlier_disk_, {})); },
                                       [this] { flip_disk_bit(); },
                                       [&] {
                                         SimulatedHost& peer = cluster_.get_members()[random.draw_index(4)].host;
                                         cluster_.get_network().break_link(host, peer);
                                       }};
  faults.at(random.draw_index(faults.size()))();
}

void SimulatedReplica::stop_faults() {
  if (host.is_paused()) host.resume();
  start_if_stopped();
}

void SimulatedReplica::schedule_check() {
  cluster_.get_simulator().schedule(check_interval, [this, is_alive = is_alive_] {
    if (!*is_alive) return;
    if (host.is_running() && !host.is_paused() && host.get_node<Node>().is_slot_outdated()) host.restart();
    if (host.is_running() && !has_foreign_disk) check_last_header();
    schedule_check();
  });
}

void SimulatedReplica::check_last_header() {
  const BlockHeader header = get_header_store().get_last_header();
  const LedgerChecker& ledger = cluster_.get_checker().get_ledger();
  PROOFLEDGER_CHECK(header.height > ledger.get_height() || header == ledger.get_header(header.height),
                    "{} has a wrong header at height {}", format_node_id(host.get_id()), header.height);
}

void SimulatedReplica::wait_until_current(Duration timeout) {
  const Height height = cluster_.get_finalized_height();
  const TimePoint deadline = cluster_.get_simulator().get_time() + timeout;
  for (NodeStatus status = get_status(); !status.is_ready || status.numbers["finalized_height"] < height;
       status = get_status()) {
    PROOFLEDGER_CHECK(cluster_.get_simulator().get_time() < deadline, "{} is not ready at height {}: {}\n{}",
                      format_node_id(host.get_id()), height, status.numbers, cluster_.format_status());
    cluster_.run_for(10ms);
  }
  check_last_header();
}

}  // namespace proofledger
