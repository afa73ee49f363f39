#include "deployment/topology.hpp"

#include <algorithm>
#include <set>

#include "base/parallel.hpp"
#include "files/text_file.hpp"
#include "net/site_profile.hpp"
#include "node/config_table.hpp"

namespace proofledger {
namespace {

constexpr ErrorCode error_code = "topology_invalid";
constexpr size_t holder_count_min = 3;

/// Lists each host once for each of its `count` nodes, alternating between hosts. Consecutive leaders are then on
/// different hosts, and on uniform hosts a prover's home producer is local.
std::vector<const HostPlan*> interleave_hosts(const std::vector<HostPlan>& hosts, NodeCount count) {
  uint32_t round_count = 0;
  for (const HostPlan& host : hosts) round_count = std::max(round_count, host.*count);
  std::vector<const HostPlan*> node_hosts;
  for (uint32_t round = 0; round < round_count; ++round) {
    for (const HostPlan& host : hosts) {
      if (round < host.*count) node_hosts.push_back(&host);
    }
  }
  return node_hosts;
}

/// Two relays for each started group of 20 validators.
uint32_t count_relays(uint32_t validator_count) {
  return std::min(validator_count, 2 * ((validator_count + 19) / 20));
}

uint32_t get_host_core_count(const HostPlan& host) {
  return host.core_count != 0 ? host.core_count : get_core_count();
}

// On a shared host the thread counts add up to more than the cores, because the proof profile decides whether ingress
// or proving needs more of them, and an idle thread costs nothing.

void append_holders(const std::vector<HostPlan>& hosts, bool is_archive, std::vector<NodePlan>& nodes) {
  const NodeCount count = is_archive ? &HostPlan::archive_count : &HostPlan::producer_count;
  const uint32_t failure_domain_count = count_default_failure_domains(count_nodes(hosts, &HostPlan::producer_count) +
                                                                      count_nodes(hosts, &HostPlan::archive_count));
  for (const HostPlan* host : interleave_hosts(hosts, count)) {
    const auto index = static_cast<uint32_t>(nodes.size());
    const uint32_t core_share = get_host_core_count(*host) / (host->producer_count + host->archive_count);
    nodes.push_back({.id = make_producer_id(index),
                     .host = *host,
                     .is_archive = is_archive,
                     .failure_domain = host->failure_domain < 0 ? index % failure_domain_count
                                                                : static_cast<uint32_t>(host->failure_domain),
                     .network_thread_count = std::clamp(core_share / 4, 1U, 8U),
                     .worker_thread_count = std::max(1U, core_share * (host->prover_count > 0 ? 2 : 3) / 4)});
  }
}

void append_provers(const std::vector<HostPlan>& hosts, std::vector<NodePlan>& nodes) {
  const uint32_t producer_count = count_nodes(hosts, &HostPlan::producer_count);
  uint32_t index = 0;
  for (const HostPlan* host : interleave_hosts(hosts, &HostPlan::prover_count)) {
    const bool is_shared = host->producer_count + host->archive_count + host->validator_count > 0;
    // With fewer prover threads than cores, a shared host stays 15% idle despite a backlog
    // (journal/measurements/one-machine.md).
    const uint32_t thread_count = get_host_core_count(*host) * (is_shared ? 3 : 2) / 2;
    nodes.push_back({.id = make_prover_id(index),
                     .host = *host,
                     .home_producer = index % producer_count,
                     .worker_thread_count = std::max(1U, thread_count / host->prover_count)});
    ++index;
  }
}

void append_validators(const std::vector<HostPlan>& hosts, std::vector<NodePlan>& nodes) {
  uint32_t index = 0;
  for (const HostPlan& host : hosts) {
    for (uint32_t count = 0; count < host.validator_count; ++count) {
      nodes.push_back({.id = make_validator_id(index++), .host = host});
    }
  }
}

uint32_t select_failure_domain(const HostPlan& host, uint32_t index) {
  return host.failure_domain < 0 ? index % site_count : static_cast<uint32_t>(host.failure_domain);
}

void append_aggregators(const std::vector<HostPlan>& hosts, std::vector<NodePlan>& nodes) {
  uint32_t index = 0;
  for (const HostPlan* host : interleave_hosts(hosts, &HostPlan::aggregator_count)) {
    nodes.push_back({.id = make_aggregator_id(index),
                     .host = *host,
                     .failure_domain = select_failure_domain(*host, index),
                     .network_thread_count = aggregator_network_thread_count});
    ++index;
  }
}

void append_replicas(const std::vector<HostPlan>& hosts, std::vector<NodePlan>& nodes) {
  uint32_t index = 0;
  for (const HostPlan* host : interleave_hosts(hosts, &HostPlan::replica_count)) {
    const uint32_t core_share = get_host_core_count(*host) / host->count_ledger_nodes();
    nodes.push_back({.id = {NodeRole::replica, index},
                     .host = *host,
                     .failure_domain = select_failure_domain(*host, index),
                     .network_thread_count = std::clamp(core_share / 4, 1U, 8U),
                     .worker_thread_count = std::max(1U, core_share / 2)});
    ++index;
  }
}

bool is_loopback(const HostPlan& host) {
  return host.address.starts_with("127.") || host.address == "localhost";
}

std::string format_bind_address(const HostPlan& host, uint16_t port) {
  return fmt::format("{}:{}", is_loopback(host) ? host.address : "0.0.0.0", port);
}

bool is_valid_name(std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  return !name.empty() && name.front() != '.' && std::ranges::all_of(name, is_allowed);
}

Result<std::vector<HostPlan>> convert_topology(const toml::table& document) {
  const toml::array* tables = document["hosts"].as_array();
  if (document.size() != 1 || tables == nullptr || !tables->is_array_of_tables()) {
    return make_error(error_code, "expected one or more [[hosts]] tables and no other key");
  }
  std::vector<HostPlan> hosts;
  for (const toml::node& node : *tables) {
    const toml::table& table = *node.as_table();
    const std::string table_name = fmt::format("hosts[{}]", hosts.size());
    for (const char* key : {"name", "address"}) {
      if (!table.contains(key)) return make_error(error_code, "required key {}.{} is missing", table_name, key);
    }
    PROOFLEDGER_RETURN_IF_ERROR(assign_table(SettingsTable(table_name, hosts.emplace_back()), table));
  }
  return hosts;
}

}  // namespace

std::string NodePlan::get_advertised_address() const {
  return peer_port == 0 ? "" : fmt::format("{}:{}", host.address, peer_port);
}

std::string NodePlan::get_listen_address() const {
  return peer_port == 0 ? "" : format_bind_address(host, peer_port);
}

std::string NodePlan::get_http_address() const {
  return host.has_public_http ? format_bind_address(host, http_port) : fmt::format("127.0.0.1:{}", http_port);
}

std::string NodePlan::get_url() const {
  return fmt::format("http://{}:{}", host.has_public_http ? host.address : "127.0.0.1", http_port);
}

Result<std::vector<HostPlan>> read_topology_file(const std::filesystem::path& path) {
  const auto text = read_text_file(path);
  PROOFLEDGER_RETURN_IF_ERROR(text);
  return parse_document(*text).and_then(convert_topology).map_error([&](const Error& error) {
    return Error{error_code, fmt::format("topology {}: {}", path.string(), error.message)};
  });
}

Status validate_topology(const std::vector<HostPlan>& hosts) {
  std::set<std::string> names;
  for (const HostPlan& host : hosts) {
    if (!is_valid_name(host.name) || !is_valid_name(host.address)) {
      return make_error(error_code, R"(host name "{}" and address "{}" may contain only letters, digits and -_.)",
                        host.name, host.address);
    }
    if (!names.insert(host.name).second) return make_error(error_code, R"(two hosts are named "{}")", host.name);
  }
  for (const auto& [role, count] : {std::pair<const char*, NodeCount>{"producer", &HostPlan::producer_count},
                                    {"prover", &HostPlan::prover_count},
                                    {"validator", &HostPlan::validator_count}}) {
    if (count_nodes(hosts, count) == 0) return make_error(error_code, "a cluster needs at least one {}", role);
  }
  if (const uint32_t count = count_nodes(hosts, &HostPlan::replica_count); count > replica_count_max) {
    return make_error(error_code, "the cluster has {} replicas, expected at most {}", count, replica_count_max);
  }
  if (const uint32_t count = count_nodes(hosts, &HostPlan::aggregator_count); count > aggregator_count_max) {
    return make_error(error_code, "the cluster has {} aggregators, expected at most {}", count, aggregator_count_max);
  }
  std::vector<NodePlan> holders;
  append_holders(hosts, false, holders);
  append_holders(hosts, true, holders);
  std::set<uint32_t> failure_domains;
  for (const NodePlan& holder : holders) failure_domains.insert(holder.failure_domain);
  if (failure_domains.size() < holder_count_min) {
    return make_error(error_code,
                      "custody needs at least {0} holders (producers and archives) in {0} failure domains, got {1} "
                      "holders in {2}",
                      holder_count_min, holders.size(), failure_domains.size());
  }
  return {};
}

uint32_t count_nodes(const std::vector<HostPlan>& hosts, NodeCount count) {
  uint32_t total = 0;
  for (const HostPlan& host : hosts) total += host.*count;
  return total;
}

uint32_t count_default_failure_domains(uint32_t holder_count) {
  return holder_count == 5 ? 5 : 4;
}

uint32_t count_default_aggregators(uint32_t validator_count, bool has_distance) {
  constexpr uint32_t aggregated_count_min = 100;
  constexpr uint32_t subscriber_count_max = 500;
  if (validator_count == 0 || (validator_count < aggregated_count_min && !has_distance)) return 0;
  return std::min<uint32_t>(site_count * ((validator_count - 1) / (site_count * subscriber_count_max) + 1),
                            aggregator_count_max);
}

uint32_t count_ports(const std::vector<HostPlan>& hosts) {
  const uint32_t validator_count = count_nodes(hosts, &HostPlan::validator_count);
  const uint32_t server_count =
      count_nodes(hosts, &HostPlan::producer_count) + count_nodes(hosts, &HostPlan::archive_count) +
      count_nodes(hosts, &HostPlan::prover_count) + count_nodes(hosts, &HostPlan::replica_count) +
      count_nodes(hosts, &HostPlan::aggregator_count);
  return 2 * server_count + validator_count + count_relays(validator_count);
}

std::vector<NodePlan> plan_nodes(const std::vector<HostPlan>& hosts, uint16_t base_port) {
  std::vector<NodePlan> nodes;
  append_holders(hosts, false, nodes);
  append_holders(hosts, true, nodes);
  append_provers(hosts, nodes);
  append_validators(hosts, nodes);
  append_replicas(hosts, nodes);
  append_aggregators(hosts, nodes);

  const uint32_t validator_count = count_nodes(hosts, &HostPlan::validator_count);
  const uint64_t relay_count = count_relays(validator_count);
  uint16_t next_port = base_port;
  for (NodePlan& node : nodes) {
    // Spreads the relays evenly over the validator indexes, and so over the hosts.
    const bool is_relay = node.id.index * relay_count % validator_count < relay_count;
    if (node.id.role != NodeRole::validator || is_relay) node.peer_port = next_port++;
    node.http_port = next_port++;
  }
  return nodes;
}

}  // namespace proofledger
