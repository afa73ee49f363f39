#include "deployment/cluster_creation.hpp"

#include <fmt/format.h>

#include "base/hex.hpp"
#include "base/parallel.hpp"
#include "deployment/access_files.hpp"
#include "deployment/node_config.hpp"
#include "deployment/node_files.hpp"
#include "files/directory_lock.hpp"
#include "files/key_file.hpp"
#include "files/permissions.hpp"
#include "files/text_file.hpp"
#include "ledger/committer.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

template <typename Value>
Value draw_random_bytes() {
  Value value;
  get_native_random_source().fill_bytes(value.bytes);
  return value;
}

/// Throws IoError, because nothing in a request can make it fail.
KeySeed create_key_file(const fs::path& path) {
  const auto seed = draw_random_bytes<KeySeed>();
  if (const Status status = write_key_file(path, seed); !status) throw IoError(status.error().message);
  return seed;
}

Result<std::vector<HostPlan>> plan_hosts(const ClusterRequest& request) {
  if (!request.topology_file.empty()) return read_topology_file(request.topology_file);
  const uint32_t validator_count = request.validator_count.value_or(32);
  const bool has_distance = request.site_profile.value_or(SiteProfile::none) != SiteProfile::none;
  return std::vector<HostPlan>{{.producer_count = request.producer_count.value_or(5),
                                .archive_count = request.archive_count.value_or(0),
                                .prover_count = request.prover_count.value_or(4),
                                .validator_count = validator_count,
                                .replica_count = request.replica_count.value_or(0),
                                .aggregator_count = request.aggregator_count.value_or(
                                    count_default_aggregators(validator_count, has_distance))}};
}

Result<OpeningBalances> plan_balances(const ClusterRequest& request, const CurrencyCode& currency) {
  if (!request.balances_file.empty())
    return read_opening_balances(request.balances_file, request.wallet_count, {currency.begin(), currency.end()},
                                 request.balance_errors);
  return OpeningBalances{.wallet_count = request.wallet_count.value_or(default_wallet_count)};
}

Result<PortReservation> plan_ports(const ClusterRequest& request, uint32_t port_count) {
  if (!request.base_port) return reserve_port_range(port_count);
  if (*request.base_port + port_count - 1 > UINT16_MAX) {
    return make_error("topology_invalid", "the cluster needs {} ports, which from --base-port {} on exceed {}",
                      port_count, *request.base_port, UINT16_MAX);
  }
  return PortReservation{.base_port = *request.base_port};
}

Result<OpenedCluster> plan_cluster(const ClusterLayout& layout, const ClusterRequest& request, uint32_t wallet_count) {
  const auto hosts = plan_hosts(request);
  PROOFLEDGER_RETURN_IF_ERROR(hosts.and_then(validate_topology));
  const auto settings = parse_setting_overrides(request.setting_overrides);
  PROOFLEDGER_RETURN_IF_ERROR(settings);
  const auto ports = plan_ports(request, count_ports(*hosts));
  PROOFLEDGER_RETURN_IF_ERROR(ports);
  return OpenedCluster{.cluster = {.layout = layout,
                                   .wallet_count = wallet_count,
                                   .proof_profile = request.proof_profile.value_or("dev"),
                                   .link_profile = request.link_profile.value_or("none"),
                                   .base_port = ports->base_port,
                                   .settings = *settings,
                                   .hosts = *hosts,
                                   .has_topology = !request.topology_file.empty(),
                                   .site_profile = request.site_profile.value_or(SiteProfile::none),
                                   .account_mode = request.account_mode.value_or(default_account_mode),
                                   .nodes = plan_nodes(*hosts, ports->base_port)},
                       .is_new = true,
                       .ports = *ports};
}

void set_member(const NodePlan& node, const KeySeed& seed, Membership& membership) {
  const PublicKey public_key = SigningKey(seed).get_public_key();
  const std::string address = node.get_advertised_address();
  if (node.id.role == NodeRole::producer) {
    membership.producers[node.id.index] = {public_key, node.is_archive, node.failure_domain, address};
  } else if (node.id.role == NodeRole::prover) {
    membership.provers[node.id.index] = {public_key, node.home_producer, address};
  } else if (node.id.role == NodeRole::aggregator) {
    membership.aggregators[node.id.index] = {public_key, node.failure_domain, address};
  } else if (node.id.role == NodeRole::validator) {
    const BlsSigningKey voting_key(seed);
    membership.validators[node.id.index] = {public_key, voting_key.get_public_key(), voting_key.prove_possession(),
                                            node.host.validator_stake, address};
  }
}

Membership create_membership(const Cluster& cluster) {
  const auto count_members = [&](NodeRole role) {
    return std::ranges::count(cluster.nodes, role, [](const NodePlan& node) { return node.id.role; });
  };
  Membership membership{.release = get_own_release()};
  membership.producers.resize(count_members(NodeRole::producer));
  membership.provers.resize(count_members(NodeRole::prover));
  membership.aggregators.resize(count_members(NodeRole::aggregator));
  membership.validators.resize(count_members(NodeRole::validator));
  get_native_file_system().create_directories(cluster.layout.get_host_key_file({}).parent_path());
  std::map<std::string, KeySeed> host_seeds;
  for (const HostPlan& host : cluster.hosts)
    host_seeds[host.name] = create_key_file(cluster.layout.get_host_key_file(host.name));
  run_in_parallel(cluster.nodes.size(), get_core_count(), [&](size_t index) {
    const NodePlan& node = cluster.nodes[index];
    set_member(node, derive_node_key(host_seeds.at(node.host.name), node.id), membership);
  });
  membership.custody_policy = make_default_custody_policy(membership.producers);
  membership.governance_keys = {SigningKey(create_key_file(cluster.layout.get_governance_key_file())).get_public_key()};
  membership.governance_threshold = 1;
  return membership;
}

/// Writes the files of `cluster` into its empty directory, and sets its chain id.
Status write_cluster(Cluster& cluster, const ProofProfile& proof_profile, const OpeningBalances& balances,
                     const std::vector<Currency>& currencies, bool configures_hosts,
                     const ProgressReporter& report_progress) {
  const ClusterLayout& layout = cluster.layout;
  const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
  Genesis genesis{.salt = draw_random_bytes<Hash>(),
                  .timestamp_ms = static_cast<uint64_t>(wall_time / 1ms),
                  .proof_profile = proof_profile,
                  .membership = create_membership(cluster),
                  .currencies = currencies,
                  .account_count = balances.wallet_count};
  genesis.currencies.front().supply = balances.compute_supply();
  PROOFLEDGER_RETURN_IF_ERROR(verify_voting_keys(genesis.membership));
  // An invalid genesis is reported before any account is written.
  PROOFLEDGER_RETURN_IF_ERROR(create_chain_context(genesis));
  const auto committer = Committer::create();
  const KeySeed wallet_seed = create_key_file(layout.get_wallet_seed_file());
  PROOFLEDGER_RETURN_IF_ERROR(write_access_files(cluster));
  const auto append_accounts = [&](std::span<const Account> accounts) { committer->append_accounts(accounts); };
  if (configures_hosts) {
    PROOFLEDGER_RETURN_IF_ERROR(write_missing_node_files(cluster, cluster.nodes));
    write_genesis_accounts(layout.get_genesis_accounts_file(), wallet_seed, balances, report_progress, append_accounts);
  } else {
    derive_genesis_accounts(wallet_seed, balances, report_progress, append_accounts);
  }
  report_progress("genesis: computing the state root");
  genesis.state_root = committer->compute_initial_root();
  const auto chain = create_chain_context(genesis);
  PROOFLEDGER_RETURN_IF_ERROR(chain);

  cluster.chain_id = format_hex((*chain)->chain_id);
  if (balances.listed_balances)
    replace_text_file(layout.get_balances_file(), balances.format_csv(), Durability::synced);
  publish_text_file(layout.get_genesis_file(), format_genesis_json(genesis));
  save_cluster(cluster);
  return {};
}

/// Leaves only the marker of an incomplete creation in the directory.
Status claim_directory(const ClusterLayout& layout) {
  const fs::path marker = layout.get_incomplete_marker();
  if (!fs::exists(marker) && !fs::is_empty(layout.root)) {
    return make_error("directory_not_empty", "{} is not empty and contains no cluster; choose another directory",
                      layout.root.string());
  }
  restrict_to_owner(layout.root);
  get_native_file_system().open_file(marker, OpenMode::read_write_create);
  get_native_file_system().sync_directory(layout.root);
  for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(layout.root), {})) {
    if (entry != marker) fs::remove_all(entry);
  }
  return {};
}

Status check_request_matches(const Cluster& cluster, const ClusterRequest& request) {
  std::vector<std::string> conflicts;
  const auto compare = [&](std::string_view option, const auto& requested, const auto& actual) {
    if (requested && *requested != actual) {
      conflicts.push_back(fmt::format("{} is {}, but the cluster has {}", option, *requested, actual));
    }
  };
  compare("--producers", request.producer_count, count_nodes(cluster.hosts, &HostPlan::producer_count));
  compare("--archives", request.archive_count, count_nodes(cluster.hosts, &HostPlan::archive_count));
  compare("--provers", request.prover_count, count_nodes(cluster.hosts, &HostPlan::prover_count));
  compare("--validators", request.validator_count, count_nodes(cluster.hosts, &HostPlan::validator_count));
  compare("--replicas", request.replica_count, count_nodes(cluster.hosts, &HostPlan::replica_count));
  compare("--aggregators", request.aggregator_count, count_nodes(cluster.hosts, &HostPlan::aggregator_count));
  compare("--wallets", request.wallet_count, cluster.wallet_count);
  compare("--proof-profile", request.proof_profile, cluster.proof_profile);
  compare("--link-profile", request.link_profile, cluster.link_profile);
  if (request.site_profile) {
    compare("--site-profile", std::optional<std::string>(get_site_profile_name(*request.site_profile)),
            get_site_profile_name(cluster.site_profile));
  }
  if (request.account_mode) {
    compare("--account-mode", std::optional<std::string>(get_account_mode_name(*request.account_mode)),
            get_account_mode_name(cluster.account_mode));
  }
  compare("--base-port", request.base_port, cluster.base_port);

  const auto settings = parse_setting_overrides(request.setting_overrides);
  PROOFLEDGER_RETURN_IF_ERROR(settings);
  if (!std::ranges::includes(cluster.settings, *settings)) conflicts.emplace_back("--set differs from its settings");
  if (!request.topology_file.empty()) {
    const auto hosts = read_topology_file(request.topology_file);
    PROOFLEDGER_RETURN_IF_ERROR(hosts);
    if (*hosts != cluster.hosts) conflicts.emplace_back("--topology differs from its hosts");
  }
  if (!request.balances_file.empty()) {
    const auto requested = read_opening_balances(request.balances_file, cluster.wallet_count);
    PROOFLEDGER_RETURN_IF_ERROR(requested);
    const auto actual = cluster.load_opening_balances();
    PROOFLEDGER_RETURN_IF_ERROR(actual);
    if (requested->listed_balances != actual->listed_balances) {
      conflicts.emplace_back("--balances differs from its opening balances");
    }
  }
  if (!request.currencies.empty()) {
    const auto chain = load_genesis_file(cluster.layout.get_genesis_file());
    PROOFLEDGER_RETURN_IF_ERROR(chain);
    const auto format_currency = [](const Currency& currency) {
      return fmt::format("{}:{}", fmt::join(currency.code, ""), currency.decimal_count);
    };
    if (!std::ranges::equal(request.currencies, (*chain)->genesis.currencies, {}, {}, format_currency)) {
      conflicts.emplace_back("--currencies differs from its genesis");
    }
  }
  if (conflicts.empty()) return {};
  return make_error("cluster_mismatch", "the options contradict the existing cluster in {}: {}",
                    cluster.layout.root.string(), fmt::join(conflicts, "; "));
}

Result<OpenedCluster> open_cluster(const ClusterLayout& layout, const ClusterRequest& request) {
  auto cluster = load_cluster(layout.root);
  PROOFLEDGER_RETURN_IF_ERROR(cluster);
  // Left if the creation was interrupted after its last write. It must never license deleting a cluster's data.
  if (fs::remove(layout.get_incomplete_marker())) get_native_file_system().sync_directory(layout.root);
  PROOFLEDGER_RETURN_IF_ERROR(check_request_matches(*cluster, request));
  return OpenedCluster{.cluster = std::move(*cluster)};
}

}  // namespace

Result<std::vector<Currency>> parse_currencies(const std::vector<std::string>& texts) {
  if (texts.empty()) return std::vector<Currency>{{development_currency, development_decimal_count}};
  std::vector<Currency> currencies;
  for (const std::string& text : texts) {
    const bool is_valid = text.size() == 5 && text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ") == 3 &&
                          text[3] == ':' && text[4] >= '0' && text[4] <= '4';
    if (!is_valid)
      return make_error("currency_invalid",
                        "--currencies: expected a code and 0 to 4 decimals, such as JPY:0, got \"{}\"", text);
    const CurrencyCode code{text[0], text[1], text[2]};
    if (std::ranges::count(currencies, code, &Currency::code) != 0)
      return make_error("currency_invalid", "--currencies has {} twice", text.substr(0, 3));
    currencies.push_back({code, static_cast<uint8_t>(text[4] - '0')});
  }
  return currencies;
}

Result<OpenedCluster> open_or_create_cluster(const fs::path& directory, const ClusterRequest& request,
                                             const ProgressReporter& report_progress) {
  const ClusterLayout layout = make_cluster_layout(directory);
  if (fs::exists(layout.get_description_file())) return open_cluster(layout, request);

  // The whole request is checked before the directory is touched.
  const auto currencies = parse_currencies(request.currencies);
  PROOFLEDGER_RETURN_IF_ERROR(currencies);
  auto balances = plan_balances(request, currencies->front().code);
  PROOFLEDGER_RETURN_IF_ERROR(balances);
  balances->currency = currencies->front().code;
  auto opened = plan_cluster(layout, request, balances->wallet_count);
  PROOFLEDGER_RETURN_IF_ERROR(opened);
  balances->account_mode = opened->cluster.account_mode;
  const auto proof_profile = make_proof_profile(opened->cluster);
  PROOFLEDGER_RETURN_IF_ERROR(proof_profile);

  get_native_file_system().create_directories(layout.root);
  const DirectoryLock lock(layout.root);
  if (fs::exists(layout.get_description_file())) return open_cluster(layout, request);
  PROOFLEDGER_RETURN_IF_ERROR(claim_directory(layout));
  PROOFLEDGER_RETURN_IF_ERROR(write_cluster(opened->cluster, *proof_profile, *balances, *currencies,
                                            request.configures_hosts, report_progress));
  fs::remove(layout.get_incomplete_marker());
  get_native_file_system().sync_directory(layout.root);
  return opened;
}

}  // namespace proofledger
