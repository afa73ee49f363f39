#include <boost/json/value_from.hpp>

#include "api/json.hpp"
#include "chain/membership_json.hpp"
#include "chain/public_key_text.hpp"
#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/governance_signing.hpp"
#include "cli/membership_options.hpp"
#include "cli/receipt_summary.hpp"
#include "cli/result_file.hpp"
#include "cli/url_options.hpp"
#include "cli/wallet_session.hpp"
#include "client/receipt_verification.hpp"
#include "deployment/cluster.hpp"
#include "files/text_file.hpp"
#include "governance/change_submission.hpp"
#include "governance/member_overview.hpp"
#include "governance/standby_preparation.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

/// The options of all membership commands, of which one runs.
struct MembershipOptions {
  WalletOptions sender;
  MembershipEdit edit;
  std::vector<fs::path> member_paths;
  std::vector<std::string> status_urls;
  uint32_t absence_seconds_min = 0;
  std::vector<std::string> accepted_warnings;
  std::vector<fs::path> change_files;
  fs::path change_file;
  GovernanceSigningOptions signing;
  fs::path receipt_file;
};

/// Returns a client that has verified the hand-overs up to the current epoch.
Result<std::unique_ptr<Client>> connect_client(const ConnectionOptions& connection) {
  const auto chain = load_client_chain(connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  auto client = load_client_options(connection).and_then([&](const ClientOptions& options) {
    return Client::create(*chain, options);
  });
  PROOFLEDGER_RETURN_IF_ERROR(client);
  if (connection.read_height_min != 0) PROOFLEDGER_RETURN_IF_ERROR((*client)->prove_registry());
  PROOFLEDGER_RETURN_IF_ERROR(synchronize_epochs(**client, load_endpoint_options(connection)));
  return client;
}

Result<ChangeDraft> load_draft(const MembershipOptions& options, const std::vector<fs::path>& paths) {
  return load_client_chain(options.sender.connection).and_then([&](const auto& genesis) {
    return load_change_files(paths, genesis);
  });
}

template <typename Member>
std::string format_member_list(NodeRole role, const std::vector<Member>& members) {
  std::string text;
  for (uint32_t index = 0; index < members.size(); ++index) {
    if (members[index].is_vacant()) continue;
    text += fmt::format("{}: {}\n", format_node_id({role, index}), describe_member(members[index]));
  }
  return text;
}

CommandOutput describe_epoch(const ChainContext& chain) {
  const Membership& membership = chain.membership;
  CommandOutput output{.json = {{"chain_id", format_hex(chain.chain_id)},
                                {"epoch", membership.epoch},
                                {"release", format_release(membership.release)},
                                {"checkpoint", format_pinned_checkpoint(make_pinned_checkpoint(chain))},
                                {"total_stake", std::to_string(chain.total_stake)}}};
  output.text = format_members(output.json);
  output.text +=
      fmt::format("custody: {}\ngovernance: {} of {} keys\n", describe_custody_policy(membership.custody_policy),
                  membership.governance_threshold, membership.governance_keys.size());
  for (const PublicKey& key : membership.governance_keys) output.text += fmt::format("  {}\n", format_public_key(key));
  output.text += format_member_list(NodeRole::producer, membership.producers) +
                 format_member_list(NodeRole::prover, membership.provers) +
                 format_member_list(NodeRole::aggregator, membership.aggregators) +
                 format_member_list(NodeRole::validator, membership.validators);
  output.json["membership"] = write_json(membership);
  return output;
}

CommandOutput describe_draft(const ChangeDraft& draft) {
  const Membership& membership = draft.chain->membership;
  const ChangeReview review = review_change(draft);
  CommandOutput output{.json = {{"chain_id", format_hex(draft.file.chain_id)},
                                {"epoch", membership.epoch},
                                {"generation", draft.file.generation},
                                {"digest", format_hex(draft.compute_digest())}}};
  output.text = format_members(output.json) + "This change ends the epoch.\n";
  for (const std::string& effect : review.effects) output.text += fmt::format("- {}\n", effect);
  append_warnings(output, review.warnings);
  output.json["effects"] = boost::json::value_from(review.effects);
  output.json["changed_stake_percent"] = review.changed_stake_percent;
  append_signers(output, membership, draft.file.change.signatures);
  return output;
}

Result<CommandOutput> run_show(const MembershipOptions& options, bool shows_genesis) {
  const ConnectionOptions& connection = options.sender.connection;
  if (shows_genesis) return load_client_chain(connection).map([](const auto& chain) { return describe_epoch(*chain); });
  return connect_client(connection).map([](const std::unique_ptr<Client>& client) {
    return describe_epoch(*client->get_epochs().get_chain());
  });
}

/// Returns --status-urls, or else the URLs of the cluster's holders and replicas, if there is one.
Result<std::vector<std::string>> list_status_urls(const MembershipOptions& options) {
  auto urls = prepare_node_urls(options.sender.connection, "--status-urls", options.status_urls);
  if (const fs::path& directory = options.sender.connection.cluster_directory;
      urls && urls->empty() && !directory.empty()) {
    const Cluster cluster = load_cluster(directory).value_or(Cluster());
    for (const NodeRole role : {NodeRole::producer, NodeRole::replica}) {
      std::ranges::move(cluster.list_reachable_urls(role), std::back_inserter(*urls));
    }
  }
  return urls;
}

/// Only explicit URLs must answer.
Status query_status_urls(const MembershipOptions& options, const std::vector<std::string>& urls, ChangeDraft& draft) {
  if (urls.empty()) return {};
  const auto result = record_offline_members(draft, urls);
  if (!options.status_urls.empty()) PROOFLEDGER_RETURN_IF_ERROR(result);
  return {};
}

Status add_absent_validators(const ChainContext& chain, const std::vector<std::string>& urls, Duration duration,
                             MembershipEdit& edit) {
  if (urls.empty()) return make_error(usage_error_code, "--remove-absent needs --status-urls or --cluster");
  return fetch_member_overview(urls, chain).map([&](const MemberOverview& overview) {
    std::ranges::move(list_absent_validators(overview, duration), std::back_inserter(edit.removals));
  });
}

/// The signatures may be days old, so the readiness is checked again.
Status prepare_activation(const MembershipOptions& options, const EpochSource& epochs, ChangeDraft draft) {
  PROOFLEDGER_RETURN_IF_ERROR(check_epoch_open(epochs, draft.file.change.delta));
  PROOFLEDGER_RETURN_IF_ERROR(draft.verify_signatures());
  const auto urls = list_status_urls(options);
  PROOFLEDGER_RETURN_IF_ERROR(urls);
  if (urls->empty())
    return make_error(usage_error_code, "the activation of a release needs --status-urls or --cluster");
  PROOFLEDGER_RETURN_IF_ERROR(record_offline_members(draft, *urls));
  PROOFLEDGER_RETURN_IF_ERROR(check_halt_warnings_accepted(draft, options.accepted_warnings));
  return check_warnings_accepted(prepare_standbys(draft, *urls, print_progress), options.accepted_warnings);
}

Result<CommandOutput> run_draft(const MembershipOptions& options) {
  PROOFLEDGER_RETURN_IF_ERROR(check_new_draft_file(options.change_file));
  MembershipEdit edit = options.edit;
  auto additions = load_member_files(options.member_paths);
  PROOFLEDGER_RETURN_IF_ERROR(additions);
  edit.additions = std::move(*additions);
  const fs::path& cluster_directory = options.sender.connection.cluster_directory;
  edit.is_development_cluster = !cluster_directory.empty() && load_cluster(cluster_directory).has_value();
  const auto urls = list_status_urls(options);
  PROOFLEDGER_RETURN_IF_ERROR(urls);
  auto draft = connect_client(options.sender.connection).and_then([&](const auto& client) -> Result<ChangeDraft> {
    if (options.absence_seconds_min != 0) {
      PROOFLEDGER_RETURN_IF_ERROR(
          add_absent_validators(*client->get_epochs().get_chain(), *urls, options.absence_seconds_min * 1s, edit));
    }
    return draft_current_change(*client, edit);
  });
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  PROOFLEDGER_RETURN_IF_ERROR(query_status_urls(options, *urls, *draft));
  publish_text_file(fs::absolute(options.change_file), format_change_file(draft->file));
  return describe_draft(*draft);
}

Result<CommandOutput> run_review(const MembershipOptions& options) {
  return load_draft(options, options.change_files).map(describe_draft);
}

Result<CommandOutput> run_sign(const MembershipOptions& options) {
  const auto load_accepted_draft = [&](const fs::path& path) -> Result<ChangeDraft> {
    auto draft = load_draft(options, {path});
    PROOFLEDGER_RETURN_IF_ERROR(draft);
    PROOFLEDGER_RETURN_IF_ERROR(check_halt_warnings_accepted(*draft, options.accepted_warnings));
    return draft;
  };
  return sign_change_file<ChangeDraft>(options.signing, load_accepted_draft).map(describe_draft);
}

Result<CommandOutput> run_submit(const MembershipOptions& options) {
  const auto draft = load_draft(options, options.change_files);
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  if (!options.receipt_file.empty()) {
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file, options.change_files));
  }
  auto session = open_signing_wallet(options.sender);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  PROOFLEDGER_RETURN_IF_ERROR(synchronize_epochs(*session->client, load_endpoint_options(options.sender.connection)));
  if (draft->file.change.delta.release) {
    PROOFLEDGER_RETURN_IF_ERROR(prepare_activation(options, session->client->get_epochs(), *draft));
  }
  const auto receipt = submit_change(session->wallet, *draft);
  PROOFLEDGER_RETURN_IF_ERROR(receipt);

  const EpochSource& epochs = session->client->get_epochs();
  boost::json::object summary = summarize_receipt(*receipt);
  summary["epoch"] = draft->next_membership.epoch;
  summary["checkpoint"] =
      format_pinned_checkpoint(make_pinned_checkpoint(*epochs.find_chain(draft->next_membership.epoch)));
  if (!options.receipt_file.empty()) {
    const Status status = write_result_file(options.receipt_file,
                                            format_receipt_file(*receipt, list_receipt_handovers(epochs, *receipt)));
    if (!status) return make_failure(std::move(summary), status.error());
  }
  return CommandOutput{.json = std::move(summary)};
}

void add_status_urls_option(CLI::App& command, MembershipOptions& options, const std::string& description) {
  add_list_option(command, "--status-urls", options.status_urls, "URL", description + " (default: the cluster's)")
      ->delimiter(',');
  add_ca_file_option(command, options.sender.connection);
}

void add_draft_options(CLI::App& command, MembershipOptions& options) {
  MembershipEdit& edit = options.edit;
  command.add_option("FILE", options.change_file, "The new change file")->required();
  add_connection_options(command, options.sender.connection);
  add_list_option(command, "--add", options.member_paths, "MEMBER_FILE",
                  "Admit a node, or those of a directory of files");
  add_list_option(command, "--remove", edit.removals, "MEMBER", "Remove a member");
  command
      .add_option("--remove-absent", options.absence_seconds_min,
                  "Remove the validators that have not voted for this long, such as 14d")
      ->transform(make_duration_parser())
      ->type_name("DURATION");
  add_attribute_options(command, edit);
  add_list_option(command, "--add-governance-key", edit.added_governance_keys, "KEY", "A public key");
  add_list_option(command, "--remove-governance-key", edit.removed_governance_keys, "KEY", "A public key");
  add_threshold_option(command, edit);
  CLI::Option* activation =
      add_release_option(command, "--activate-release", edit.release, "Switch all nodes to this release");
  command.add_flag("--withdraw", edit.is_withdrawal, "End the epoch, which voids every other change signed for it")
      ->excludes(activation);
  add_status_urls_option(command, options, "URLs of the producers, to ask which members are offline");
}

}  // namespace

void add_membership_commands(CommandLine& command_line) {
  const auto options = std::make_shared<MembershipOptions>();
  CLI::App& group =
      command_line.add_group("membership", "Show and change the validators, holders, provers and governance");
  const auto add_command = [&](const char* name, const char* description, const auto& run) -> CLI::App& {
    return command_line.add_command(group, name, description, [options, run] { return run(*options); });
  };

  const auto shows_genesis = std::make_shared<bool>();
  CLI::App& show = add_command("show", "Print the current membership and a checkpoint to pin",
                               [shows_genesis](const auto& parsed) { return run_show(parsed, *shows_genesis); });
  add_connection_options(show, options->sender.connection);
  show.add_flag("--initial", *shows_genesis, "Print the membership of the genesis, offline");

  add_draft_options(add_command("draft", "Write an unsigned change of the current membership", run_draft), *options);

  add_change_file_commands(command_line, group, options, run_review, run_sign, run_submit);
  add_accept_option(*group.get_subcommand("sign"), options->accepted_warnings);
  CLI::App& submit = *group.get_subcommand("submit");
  add_accept_option(submit, options->accepted_warnings);
  add_status_urls_option(submit, *options, "For an activation: URLs of all holders and replicas");
}

}  // namespace proofledger
