#include <boost/json/value_from.hpp>

#include "cli/commands.hpp"
#include "cli/time_text.hpp"
#include "cli/url_options.hpp"
#include "deployment/cluster.hpp"
#include "governance/member_overview.hpp"

namespace proofledger {
namespace {

/// A holder that is cut off sees no new ballot, and so keeps every validator online. absent_ms is then decisive.
constexpr uint64_t online_absent_ms_max = 10'000;

struct ListOptions {
  ConnectionOptions connection;
  std::vector<std::string> urls;
};

template <typename Value>
boost::json::value write_nullable(const std::optional<Value>& value) {
  return value ? boost::json::value(*value) : nullptr;
}

Result<MemberOverview> fetch_overview(const ListOptions& options) {
  const auto urls = prepare_node_urls(options.connection, "--urls", options.urls);
  PROOFLEDGER_RETURN_IF_ERROR(urls);
  if (!urls->empty()) return fetch_member_overview(*urls, "");
  if (options.connection.cluster_directory.empty()) {
    return make_error(usage_error_code, "either --cluster or --urls is required");
  }
  return load_cluster(options.connection.cluster_directory).and_then([](const Cluster& cluster) {
    return fetch_member_overview(cluster.list_reachable_urls(NodeRole::producer), cluster.chain_id);
  });
}

std::string format_row(std::string_view name, std::string_view stake, std::string_view version,
                       std::string_view ready_releases, std::string_view last_vote, std::string_view participation) {
  return fmt::format("{:<16} {:>10}  {:<8} {:<8} {:<21} {}\n", name, stake, version, ready_releases, last_vote,
                     participation);
}

CommandOutput describe_overview(const MemberOverview& overview) {
  CommandOutput output{
      .json = {{"chain_id", overview.chain_id}, {"epoch", overview.epoch}, {"release", overview.release}},
      .text = format_row("NAME", "STAKE", "VERSION", "READY", "LAST VOTE", "PARTICIPATION")};
  boost::json::array validators;
  std::map<std::string, uint64_t> ready_stakes;
  uint64_t total_stake = 0;
  uint64_t offline_stake = 0;
  for (const MemberStatus& validator : overview.validators) {
    const bool is_online = validator.is_online.value_or(true) && validator.absent_ms <= online_absent_ms_max;
    validators.push_back({{"name", validator.name},
                          {"stake", validator.stake},
                          {"version", write_nullable(validator.version)},
                          {"ready_releases", boost::json::value_from(validator.ready_releases)},
                          {"is_online", is_online},
                          {"last_vote_time_ms", write_nullable(validator.last_vote_time_ms)},
                          {"absent_ms", validator.absent_ms},
                          {"participation", write_nullable(validator.participation)}});
    output.text +=
        format_row(validator.name, std::to_string(validator.stake), validator.version.value_or("-"),
                   validator.ready_releases.empty() ? "-" : fmt::to_string(fmt::join(validator.ready_releases, ",")),
                   validator.last_vote_time_ms ? format_utc_time(*validator.last_vote_time_ms) : "-",
                   validator.participation ? fmt::format("{:.1f}%", 100 * *validator.participation) : "-");
    total_stake += validator.stake;
    if (!is_online) offline_stake += validator.stake;
    for (const std::string& release : validator.ready_releases)
      ready_stakes[release] += is_online ? validator.stake : 0;
  }
  const auto compute_percent = [&](uint64_t stake) {
    return 100 * static_cast<double>(stake) / static_cast<double>(std::max<uint64_t>(total_stake, 1));
  };
  output.json["validators"] = std::move(validators);
  output.text += fmt::format("Epoch {} runs release {}.\n", overview.epoch, overview.release);
  boost::json::object& percents = output.json["ready_stake_percent"].emplace_object();
  for (const auto& [release, stake] : ready_stakes) {
    percents[release] = compute_percent(stake);
    output.text += fmt::format("Release {} is ready on {:.1f}% of the stake.\n", release, compute_percent(stake));
  }
  if (offline_stake > 0) {
    output.text += fmt::format("{:.1f}% of the stake is offline, and counts as ready for no release.\n",
                               compute_percent(offline_stake));
  }
  return output;
}

}  // namespace

void add_validator_commands(CommandLine& command_line) {
  const auto options = std::make_shared<ListOptions>();
  CLI::App& group = command_line.add_group("validators", "Observe the validators");
  CLI::App& list = command_line.add_command(group, "list", "Show each validator's stake, version and last vote",
                                            [options] { return fetch_overview(*options).map(describe_overview); });
  list.add_option("--cluster", options->connection.cluster_directory, "Cluster directory")->type_name("DIR");
  list.add_option("--urls", options->urls, "Comma-separated URLs of holders")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("URL");
  add_ca_file_option(list, options->connection);
}

}  // namespace proofledger
