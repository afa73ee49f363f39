#include "simulation/simulated_cluster.hpp"

namespace proofledger {
namespace {

std::vector<Account> make_genesis_accounts(const ClusterOptions& options) {
  std::vector<Account> accounts =
      make_test_accounts(options.account_count + options.keyed_account_count + (options.has_importer ? 1 : 0));
  for (Account& account : std::span(accounts).subspan(options.account_count, options.keyed_account_count))
    account.mode = AccountMode::ids;
  return accounts;
}

}  // namespace

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : genesis_accounts_(make_genesis_accounts(options)),
      chain_(make_test_chain_options(genesis_accounts_, options.chain)),
      deployment_{chain_.get_context(), genesis_accounts_, options.settings},
      simulator_(options.seed),
      checker_(simulator_, deployment_, members_),
      workload_(simulator_, deployment_.plan, options.client_count,
                {options.account_count, options.keyed_account_count, options.has_importer},
                [this] { return checker_.get_ledger().get_model().get_registry().get_generation(); }) {
  get_network().default_link_settings = options.links;
  get_network().wide_area.settings = options.wide_area;
  get_network().add_observer([this](const SentMessage& message) {
    std::erase_if(message_triggers_, [&](const auto& trigger) {
      if (!trigger.first(message)) return false;
      simulator_.schedule({}, trigger.second);
      return true;
    });
  });
  for (const NodeId node : list_members(get_chain()))
    members_.emplace_back(simulator_.add_host(node), deployment_).restart();
}

// A producer must be destroyed before its member's outcome index.
SimulatedCluster::~SimulatedCluster() {
  simulator_.stop_all_hosts();
}

void SimulatedCluster::wait_until(std::string_view description, const std::function<bool()>& predicate,
                                  Duration timeout) {
  const TimePoint deadline = simulator_.get_time() + timeout;
  while (!predicate()) {
    PROOFLEDGER_CHECK(simulator_.get_time() < deadline, "timeout after {} s while waiting until {}\n{}", timeout / 1s,
                      description, format_status());
    run_for(10ms);
  }
}

void SimulatedCluster::wait_until_ready(Duration timeout) {
  const auto is_ready = [](const ClusterMember& member) { return member.get_status().is_ready; };
  wait_until("every running node is ready", [&] { return is_true_for_running_members(is_ready); }, timeout);
}

void SimulatedCluster::schedule_after_message(MessageFilter filter, Callback callback) {
  message_triggers_.emplace_back(std::move(filter), std::move(callback));
}

void SimulatedCluster::finish(Duration timeout) {
  stop_load();
  wait_until("every submission has a receipt", [&] { return workload_.count_unresolved() == 0; }, timeout);
  checker_.check_members();
  for (const Submission* submission : workload_.get_submissions()) checker_.get_ledger().check_submission(*submission);

  const Height height = get_finalized_height() + 1;
  const auto has_height = [&](const ClusterMember& member) {
    const NodeRole role = member.get_id().role;
    return role == NodeRole::prover || role == NodeRole::aggregator || member.get_number("finalized_height") >= height;
  };
  wait_until(
      fmt::format("every running node has finalized height {}", height),
      [&] { return is_true_for_running_members(has_height); }, timeout);
  wait_for_last_epoch(timeout);
  checker_.check_members();
}

const Submission& SimulatedCluster::change_membership(MembershipDelta delta) {
  EpochPlan& plan = deployment_.plan;
  PROOFLEDGER_ASSERT(get_final_epoch() == plan.get_last_epoch(), "the change of epoch {} is not final",
                     get_final_epoch());
  auto change = plan.add_change(std::move(delta));
  PROOFLEDGER_ASSERT(change, "the delta is invalid: {}", change.error().message);
  checker_.add_planned_epochs();
  for (const NodeId node : list_members(plan.get_last_chain())) {
    const PublicKey& key = plan.get_last_chain().get_identity_key(node);
    if (std::ranges::count(members_, key, &ClusterMember::get_identity_key) != 0) continue;
    members_.emplace_back(simulator_.add_host(node), deployment_).restart();
  }
  if (plan.get_last_epoch() == 1) schedule_slot_check();
  return workload_.submit_membership_change(std::move(*change));
}

void SimulatedCluster::schedule_slot_check() {
  simulator_.schedule(100ms, [this] {
    for (ClusterMember& member : members_) member.replace_outdated_node();
    schedule_slot_check();
  });
}

void SimulatedCluster::wait_for_last_epoch(Duration timeout) {
  const ChainContext& chain = deployment_.plan.get_last_chain();
  const auto is_current = [&](const ClusterMember& member) {
    return !member.host.is_running() ||
           (member.get_number("epoch") == chain.membership.epoch && member.is_admitted() == member.is_member_of(chain));
  };
  wait_until(
      "every running node knows the last epoch", [&] { return std::ranges::all_of(members_, is_current); }, timeout);
  wait_until_ready(timeout);
}

Epoch SimulatedCluster::get_final_epoch() const {
  const BlockHeader& header = checker_.get_ledger().get_header(get_finalized_height());
  return header.epoch + (is_last_of_epoch(deployment_.plan.get_chain(header.epoch), header) ? 1 : 0);
}

ClusterMember& SimulatedCluster::get_member(NodeId id) {
  return get_member(id, deployment_.plan.get_last_epoch());
}

ClusterMember& SimulatedCluster::get_member(NodeId id, Epoch epoch) {
  for (; !deployment_.plan.get_chain(epoch).is_member(id); --epoch) {
    PROOFLEDGER_ASSERT(epoch != 0, "{} has never been a member", format_node_id(id));
  }
  return *std::ranges::find(members_, deployment_.plan.get_chain(epoch).get_identity_key(id),
                            &ClusterMember::get_identity_key);
}

ClusterMember& SimulatedCluster::add_twin(ClusterMember& original) {
  ClusterMember& twin =
      members_.emplace_back(simulator_.add_host(original.get_id()), deployment_, original.get_identity_key());
  twin.restore_disk(original.back_up_disk());
  twin.data_loss_count = original.data_loss_count;
  checker_.copy_skippable_height(original.host, twin.host);
  twin.is_byzantine = original.is_byzantine = true;
  twin.restart();
  return twin;
}

View SimulatedCluster::get_view() const {
  View view = 0;
  for (const ClusterMember& member : members_) {
    if (member.get_id().role != NodeRole::producer || !member.host.is_running()) continue;
    NodeStatus status = member.get_status();
    if (status.labels.contains("leader") && status.numbers["epoch"] == get_final_epoch())
      view = std::max(view, status.numbers["view"]);
  }
  return view;
}

ClusterMember& SimulatedCluster::get_leader() {
  const Epoch epoch = get_final_epoch();
  return get_member(make_producer_id(deployment_.plan.get_chain(epoch).get_leader(std::max<View>(get_view(), 1))),
                    epoch);
}

std::string SimulatedCluster::format_status() const {
  std::string text = fmt::format("time {} ms, finalized height {}, {} of {} submissions unresolved\n",
                                 simulator_.get_time().time_since_epoch() / 1ms, get_finalized_height(),
                                 workload_.count_unresolved(), workload_.get_submissions().size());
  for (const ClusterMember& member : members_) {
    text += format_node_id(member.get_id()) + ":";
    if (!member.host.is_running()) {
      text += fmt::format(" stopped {}\n", member.host.get_io_error().value_or(""));
      continue;
    }
    const NodeStatus status = member.get_status();
    text += fmt::format(" {}{}", status.is_ready ? "ready" : "not ready", member.host.is_paused() ? ", paused" : "");
    for (const auto& [name, value] : status.labels) text += fmt::format(" {}={}", name, value);
    for (const auto& [name, value] : status.numbers) {
      if (value != 0) text += fmt::format(" {}={}", name, value);
    }
    text += '\n';
  }
  return text;
}

bool SimulatedCluster::is_true_for_running_members(const std::function<bool(const ClusterMember&)>& predicate) const {
  return std::ranges::all_of(members_, [&](const ClusterMember& member) {
    return !member.host.is_running() || !member.is_member_of(deployment_.plan.get_last_chain()) || predicate(member);
  });
}

}  // namespace proofledger
