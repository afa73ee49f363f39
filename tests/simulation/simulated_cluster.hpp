#pragma once

// The shipped producers, provers and validators in one Simulator, with clients and checkers. Any violated property
// throws CheckFailure out of the call that advances the clock.
//
//   SimulatedCluster cluster({.seed = 1});
//   cluster.wait_until_ready();
//   cluster.start_load({.transactions_per_second = 200});
//   cluster.run_for(2s);
//   cluster.get_leader().host.crash();
//   cluster.run_for(2s);
//   cluster.finish();

#include "faults/forwarding_transport.hpp"
#include "simulation/check.hpp"
#include "simulation/cluster_checker.hpp"
#include "simulation/workload.hpp"

namespace proofledger {

struct ClusterOptions {
  uint64_t seed = 1;
  /// The cluster sets the fields that describe the genesis state.
  TestChainOptions chain;
  NodeSettings settings;
  LinkSettings links;
  WideAreaSettings wide_area;
  uint32_t account_count = 64;
  uint32_t client_count = 3;
  /// Further accounts in mode `ids`. If there are any, they send half of the workload, with idempotency keys.
  uint32_t keyed_account_count = 0;
  /// One more account, which imports keys and then joins the keyed ones.
  bool has_importer = false;
};

using MessageFilter = std::function<bool(const SentMessage&)>;

template <typename Message>
bool is_consensus_message(const SentMessage& message) {
  return message.channel == Channel::consensus && has_alternative_tag<ConsensusMessage, Message>(*message.bytes);
}

class SimulatedCluster {
 public:
  /// Starts all nodes.
  explicit SimulatedCluster(const ClusterOptions& options = {});
  ~SimulatedCluster();

  void run_for(Duration duration) { simulator_.run_for(duration); }
  /// Evaluates `predicate` every 10 ms. After `timeout`, fails with `description` and the status of every node.
  void wait_until(std::string_view description, const std::function<bool()>& predicate, Duration timeout = 60s);
  /// Waits until every running member of the last planned epoch is ready.
  void wait_until_ready(Duration timeout = 60s);
  /// Runs `callback` once, directly after the event that sends the next message that `filter` accepts.
  void schedule_after_message(MessageFilter filter, Callback callback);
  void start_load(const WorkloadOptions& options = {}) { workload_.set_options(options); }
  void stop_load() { start_load({.transactions_per_second = 0}); }
  /// Stops the load. Then every submission must get the receipt that the replay predicts, a new block must finalize,
  /// and every running node must reach it, each within `timeout`.
  void finish(Duration timeout = 60s);

  /// Signs and submits `delta`, which must be valid, and starts a node for each new key. The previous change must be
  /// final.
  const Submission& change_membership(MembershipDelta delta);
  /// Waits until every running node knows the last planned epoch, and is ready if it is a member.
  void wait_for_last_epoch(Duration timeout = 60s);
  EpochPlan& get_plan() { return deployment_.plan; }
  /// Returns the epoch of the block after the highest final one.
  Epoch get_final_epoch() const;

  /// Returns the member that has `id` in the last planned epoch, or had it last.
  ClusterMember& get_member(NodeId id);
  /// Includes twins and stopped nodes.
  std::deque<ClusterMember>& get_members() { return members_; }
  /// Starts a second node with the key of `original` and a copy of its disk.
  ClusterMember& add_twin(ClusterMember& original);
  /// Returns the highest view of get_final_epoch() that a running producer reports as active, or 0.
  View get_view() const;
  /// Returns the leader of get_view(), or of view 1 if that is 0.
  ClusterMember& get_leader();
  /// Returns the highest height that any node has reported as final.
  Height get_finalized_height() const { return checker_.get_ledger().get_height(); }
  /// Returns one line for each node.
  std::string format_status() const;

  Simulator& get_simulator() { return simulator_; }
  SimulatedNetwork& get_network() { return simulator_.get_network(); }
  const ChainContext& get_chain() const { return chain_.get_context(); }
  const Deployment& get_deployment() const { return deployment_; }
  const NodeSettings& get_settings() const { return deployment_.settings; }
  Workload& get_workload() { return workload_; }
  const ClusterChecker& get_checker() const { return checker_; }
  void set_detached_blocks(std::vector<OrderedBlockPtr> blocks) { checker_.set_detached_blocks(std::move(blocks)); }

 private:
  ClusterMember& get_member(NodeId id, Epoch epoch);
  void schedule_slot_check();
  bool is_true_for_running_members(const std::function<bool(const ClusterMember&)>& predicate) const;

  std::vector<Account> genesis_accounts_;
  TestChain chain_;
  Deployment deployment_;
  Simulator simulator_;
  std::deque<ClusterMember> members_;
  ClusterChecker checker_;
  Workload workload_;
  std::vector<std::pair<MessageFilter, Callback>> message_triggers_;
};

}  // namespace proofledger
