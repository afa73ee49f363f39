#include "deployment/node_state.hpp"

#include <sys/stat.h>

#include <boost/json/serialize.hpp>

#include "base/parallel.hpp"
#include "files/json_file.hpp"
#include "files/text_file.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

namespace json = boost::json;

/// The threads mostly wait, so there are more of them than cores.
constexpr unsigned query_thread_count = 64;

json::value get_member(const json::object& object, std::string_view name) {
  const json::value* member = object.if_contains(name);
  return member != nullptr ? *member : nullptr;
}

/// Returns the device and inode number of the cluster's directory, which a copy does not share.
std::string read_directory_id(const ClusterLayout& layout) {
  struct stat attributes{};
  if (::stat(layout.root.c_str(), &attributes) != 0) {
    throw std::filesystem::filesystem_error("cannot read the attributes", layout.root,
                                            {errno, std::generic_category()});
  }
  return fmt::format("{}/{}", attributes.st_dev, attributes.st_ino);
}

bool has_node_name(const json::object& status, NodeId node) {
  return get_string_member(status, "node") == format_node_id(node);
}

json::object fetch_status(const Cluster& cluster, const NodePlan& node, Duration timeout) {
  json::object status = fetch_json_object(node.get_url() + "/v1/status", timeout);
  const bool is_expected_node =
      get_string_member(status, "chain_id") == cluster.chain_id &&
      (has_node_name(status, node.id) || has_node_name(status, {node.id.role, unadmitted_index}));
  return is_expected_node ? std::move(status) : json::object();
}

NodeObservation observe_node(const Cluster& cluster, const NodePlan& node, Duration timeout) {
  NodeObservation observation{.node = node, .record = load_process_record(cluster.layout, node.id)};
  const bool is_local = cluster.is_local(node.host);
  const ProcessState process_state =
      observation.record ? get_process_state(observation.record->process) : ProcessState::stopped;
  if (!cluster.is_http_reachable(node.host)) {
    observation.state = NodeState::remote;
  } else if (process_state == ProcessState::paused) {
    observation.state = NodeState::paused;
  } else if (observation.status = fetch_status(cluster, node, timeout); !observation.status.empty()) {
    observation.state = get_member(observation.status, "ready") == true ? NodeState::ready : NodeState::syncing;
    if (!has_node_name(observation.status, node.id)) observation.state = NodeState::non_member;
    if (observation.find_number("awaits_release") == 1) observation.state = NodeState::awaiting_release;
  } else if (!is_local || process_state == ProcessState::running) {
    observation.state = NodeState::unresponsive;
  }
  return observation;
}

/// Returns the producer in the highest view that knows its leader, preferring the leader itself.
const NodeObservation* find_best_informed_producer(std::span<const NodeObservation> observations) {
  const auto get_priority = [](const NodeObservation& observation) {
    const std::string leader = get_string_member(observation.status, "leader");
    return std::tuple(!leader.empty(), observation.find_number("view"), leader == format_node_id(observation.node.id),
                      observation.find_number("executed_height"));
  };
  const NodeObservation* best = nullptr;
  for (const NodeObservation& observation : observations) {
    if (observation.node.id.role != NodeRole::producer || observation.status.empty()) continue;
    if (best == nullptr || get_priority(observation) > get_priority(*best)) best = &observation;
  }
  return best;
}

json::object describe_observation(const Cluster& cluster, const NodeObservation& observation) {
  json::object description = describe_node(cluster, observation.node, observation.record);
  description["state"] = get_state_name(observation.state);
  if (!observation.status.empty()) description["version"] = get_member(observation.status, "version");
  if (const auto height = observation.find_number("finalized_height")) description["finalized_height"] = *height;
  if (observation.state != NodeState::stopped && observation.record && !observation.record->fault.empty()) {
    description["fault"] = observation.record->fault;
  }
  return description;
}

}  // namespace

std::optional<ProcessRecord> load_process_record(const ClusterLayout& layout, NodeId node) {
  // Records are replaced atomically but not synced, so only a reboot, which stops every process, can corrupt one.
  const auto document = read_json_file(layout.get_process_file(node));
  if (!document) return std::nullopt;
  // A record of version 0.2.0 or earlier has no directory_id.
  const std::string directory_id = get_string_member(document->as_object(), "directory_id");
  if (!directory_id.empty() && directory_id != read_directory_id(layout)) return std::nullopt;
  return ProcessRecord{{document->at("pid").to_number<pid_t>(), document->at("start_token").as_string().c_str()},
                       document->at("fault").as_string().c_str()};
}

void save_process_record(const ClusterLayout& layout, NodeId node, const ProcessRecord& record) {
  const json::object document{{"pid", record.process.pid},
                              {"start_token", record.process.start_token},
                              {"fault", record.fault},
                              {"directory_id", read_directory_id(layout)}};
  replace_text_file(layout.get_process_file(node), json::serialize(document) + '\n', Durability::unsynced);
}

const char* get_state_name(NodeState state) {
  constexpr std::array names{"ready",   "syncing", "unresponsive", "paused",
                             "stopped", "remote",  "non_member",   "awaiting_release"};
  return names.at(static_cast<size_t>(state));
}

std::optional<uint64_t> NodeObservation::find_number(std::string_view name) const {
  return find_number_member(status, name);
}

std::vector<NodeObservation> observe_nodes(const Cluster& cluster, std::span<const NodePlan> nodes, Duration timeout) {
  std::vector<NodeObservation> observations(nodes.size());
  run_in_parallel(nodes.size(), query_thread_count,
                  [&](size_t index) { observations[index] = observe_node(cluster, nodes[index], timeout); });
  return observations;
}

uint64_t find_maximum(std::span<const NodeObservation> observations, std::string_view name) {
  uint64_t maximum = 0;
  for (const NodeObservation& observation : observations) {
    maximum = std::max(maximum, observation.find_number(name).value_or(0));
  }
  return maximum;
}

json::object describe_node(const Cluster& cluster, const NodePlan& node, const std::optional<ProcessRecord>& record) {
  return {{"name", format_node_id(node.id)},
          {"role", node.is_archive ? "archive" : get_role_name(node.id.role)},
          {"host", node.host.name},
          {"pid", record ? json::value(record->process.pid) : nullptr},
          {"url", node.get_url()},
          {"data_directory", std::filesystem::weakly_canonical(cluster.layout.get_data_directory(node.id)).string()},
          {"config_file", cluster.layout.get_config_file(node.id).string()},
          {"log_file", cluster.layout.get_log_file(node.id).string()}};
}

json::object summarize_cluster(const Cluster& cluster, std::span<const NodeObservation> observations) {
  const NodeObservation* producer = find_best_informed_producer(observations);
  // The leader's tail is the one that can finalize. Nodes answer at different times, so no cursor is reported below a
  // later stage's.
  const auto get_number = [&](std::string_view name) {
    return producer != nullptr ? producer->find_number(name).value_or(0) : 0;
  };
  const uint64_t finalized_height = find_maximum(observations, "finalized_height");
  const uint64_t proven_height = std::max(get_number("proven_height"), finalized_height);
  json::object summary{{"chain_id", cluster.chain_id},
                       {"leader", producer != nullptr ? get_member(producer->status, "leader") : nullptr},
                       {"view", find_maximum(observations, "view")},
                       {"executed_height", std::max(get_number("executed_height"), proven_height)},
                       {"proven_height", proven_height},
                       {"finalized_height", finalized_height},
                       {"unproven_transfers", get_number("unproven_transfers")}};
  json::array& nodes = summary["nodes"].emplace_array();
  for (const NodeObservation& observation : observations) nodes.push_back(describe_observation(cluster, observation));
  return summary;
}

void write_node_list(const Cluster& cluster) {
  std::string text = fmt::format(R"({{"chain_id":"{}","nodes":[)", cluster.chain_id);
  for (const NodePlan& node : cluster.nodes) {
    text += &node == &cluster.nodes.front() ? "\n" : ",\n";
    text += json::serialize(describe_node(cluster, node, load_process_record(cluster.layout, node.id)));
  }
  replace_text_file(cluster.layout.get_node_list_file(), text + "\n]}\n", Durability::unsynced);
}

}  // namespace proofledger
