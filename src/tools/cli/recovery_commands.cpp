#include <boost/json/value_from.hpp>

#include "base/hex.hpp"
#include "cli/commands.hpp"
#include "cli/connection_options.hpp"
#include "cli/integer_option.hpp"
#include "cli/membership_options.hpp"
#include "cli/receipt_file.hpp"
#include "cli/url_options.hpp"
#include "deployment/launcher.hpp"
#include "diagnosis/report_fields.hpp"
#include "files/directory_lock.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "governance/recovery_session.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

/// The options of all recovery commands, of which one runs.
struct RecoveryOptions {
  ConnectionOptions connection;
  fs::path recovery_file;
  std::vector<fs::path> recovery_files;
  fs::path key_file;
  std::vector<fs::path> governance_key_files;
  std::vector<fs::path> receipt_files;
  std::vector<std::string> accepted_warnings;
  std::vector<std::string> status_urls;
  std::vector<uint32_t> excluded_validator_indexes;
  std::string expected_digest;
  std::optional<View> view_floor;
  std::optional<uint32_t> placeholder_count;
  std::optional<uint32_t> highest_wallet_id;
  std::string kept_ordering_id;
  bool declares_loss = false;
  bool allows_payments = false;
  uint32_t survey_seconds = 20;
  uint32_t timeout_seconds = 120;
};

uint64_t get_wall_time_ms() {
  return static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1ms);
}

Result<RecoverySession> open_session(const RecoveryOptions& options) {
  return load_client_chain(options.connection).map([&](std::shared_ptr<const ChainContext> genesis) {
    return RecoverySession{std::move(genesis), load_endpoint_options(options.connection)};
  });
}

Result<std::vector<QuorumCertificate>> load_certificates(const RecoveryOptions& options,
                                                         const RecoverySession& session) {
  std::vector<QuorumCertificate> certificates;
  for (const fs::path& path : options.receipt_files) {
    const auto receipt = load_verified_receipt(path, session.genesis, std::nullopt);
    PROOFLEDGER_RETURN_IF_ERROR(receipt);
    certificates.push_back(receipt->proof.finality.certificate);
  }
  return certificates;
}

/// A survey reaches only the members of the holders' epoch. Any other node can be asked only over HTTP.
Result<std::vector<StoredTip>> fetch_stored_tips(const RecoveryOptions& options, const Hash& chain_id) {
  auto urls = prepare_node_urls(options.connection, "--status-urls", options.status_urls);
  PROOFLEDGER_RETURN_IF_ERROR(urls);
  if (const fs::path& directory = options.connection.cluster_directory; urls->empty() && !directory.empty()) {
    const Cluster cluster = load_cluster(directory).value_or(Cluster());
    for (const NodeRole role : member_roles) {
      std::ranges::move(cluster.list_reachable_urls(role), std::back_inserter(*urls));
    }
    std::ranges::move(cluster.list_reachable_urls(NodeRole::replica), std::back_inserter(*urls));
  }
  std::vector<StoredTip> tips;
  const std::vector<NodeReport> reports = fetch_node_reports(*urls);
  for (size_t url_index = 0; url_index < reports.size(); ++url_index) {
    const NodeReport& report = reports[url_index];
    if (get_string_member(report.status, "chain_id") != format_hex(chain_id)) {
      if (options.status_urls.empty()) continue;
      return make_error("cluster_unreachable", "--status-urls has {}, where no node of this chain answers",
                        (*urls)[url_index]);
    }
    const std::string name = get_node_name(report);
    const auto has_name = [&](uint32_t index) { return format_node_id(make_validator_id(index)) == name; };
    if (std::ranges::any_of(options.excluded_validator_indexes, has_name)) continue;
    const std::string role_name(get_string_member(report.status, "role"));
    const bool stores_headers = role_name != "prover" && role_name != "aggregator";
    if (!report.status.contains(stores_headers ? "stored_final_height" : "epoch")) {
      return make_error("not_ready",
                        "{} at {} does not report the final height and epoch on its disk, which the lock must cover. "
                        "Run diagnose: a node with disk_full needs free space, and one with data_deleted a restart",
                        name, (*urls)[url_index]);
    }
    tips.push_back({fmt::format("{} at {}", name, (*urls)[url_index]), get_stored_epoch(report),
                    get_number(report, "stored_final_height"), role_name == "replica",
                    get_number(report, "stored_header_height")});
  }
  return tips;
}

Result<RecoveryDraft> collect_draft(const RecoveryOptions& options, const RecoverySession& session,
                                    const fs::path& key_file) {
  const auto seed = read_key_file(key_file);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  const auto certificates = load_certificates(options, session);
  PROOFLEDGER_RETURN_IF_ERROR(certificates);
  const auto tips = fetch_stored_tips(options, session.genesis->chain_id);
  PROOFLEDGER_RETURN_IF_ERROR(tips);
  GenerationChoices choices{.placeholder_count = options.placeholder_count,
                            .declares_loss = options.declares_loss,
                            .highest_account_id = options.highest_wallet_id,
                            .allows_payments = options.allows_payments};
  if (!options.kept_ordering_id.empty()) {
    const auto ordering_id = parse_fixed_hex<Hash>(options.kept_ordering_id);
    if (!ordering_id) return make_error("usage_invalid", "--keep-block: {}", ordering_id.error().message);
    choices.kept_ordering_id = *ordering_id;
  }
  print_progress(fmt::format("collecting the nodes' reports for up to {} s", options.survey_seconds));
  return session.collect_draft({*seed, *certificates, options.accepted_warnings, options.survey_seconds * 1s,
                                options.view_floor, options.excluded_validator_indexes, *tips, choices});
}

Result<RecoveryDraft> load_draft(const RecoveryOptions& options, const RecoverySession& session,
                                 const std::vector<fs::path>& paths) {
  auto draft = load_recovery_files(paths, session.genesis);
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  const auto certificates = load_certificates(options, session);
  PROOFLEDGER_RETURN_IF_ERROR(certificates);
  PROOFLEDGER_RETURN_IF_ERROR(draft->check_certificates(*certificates));
  return draft;
}

Status sign_draft(const RecoveryOptions& options, const fs::path& key_file, RecoveryDraft& draft) {
  const auto seed = read_key_file(key_file);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  PROOFLEDGER_RETURN_IF_ERROR(
      check_warnings_accepted(review_recovery(draft, get_wall_time_ms()).warnings, options.accepted_warnings));
  return draft.add_signature(SigningKey(*seed));
}

boost::json::object describe_chain(const StoredChain& chain) {
  boost::json::array holders;
  for (const NodeId holder : chain.holders) holders.emplace_back(format_node_id(holder));
  return {{"ordering_id", format_hex(chain.tip.ordering_id)},
          {"first_height", chain.first_height},
          {"height", chain.tip.height},
          {"transaction_count", chain.transaction_count},
          {"governance_heights", boost::json::value_from(chain.governance_heights)},
          {"holders", std::move(holders)}};
}

void append_generation(CommandOutput& output, const GenerationStart& start, const RecoveryReview& review) {
  const StoredChain& kept = *review.kept_chain;
  const Generation& generation = start.generation;
  output.text += fmt::format(
      "It starts generation {}: blocks above height {} may have been lost, and {} account ids are skipped.\n",
      generation.number, generation.lock_height, start.placeholder_count);
  output.text +=
      start.suspends_payments
          ? "It suspends payments. Repeat the freezes and revocations of lost blocks, and their key changes and "
            "captures with governance's \"transaction approve\". Then sign and submit \"registry draft "
            "--resume-payments\".\n"
          : "It does not suspend payments, so the freezes and revocations of any lost block are void.\n";
  if (generation.suspends_openings) {
    output.text +=
        "No wallet can be opened until a recovery has --highest-wallet-id, the highest id that any registrar has ever "
        "received. That recovery can follow on the running chain.\n";
  }
  boost::json::value first_retired_id;
  if (generation.retired_account_count != 0) {
    first_retired_id = generation.first_retired_account;
    output.text += fmt::format("If the kept blocks open wallets, from id {} on, those can pay but never be paid.\n",
                               generation.first_retired_account);
  }
  if (!kept.holders.empty()) {
    output.text += fmt::format("It keeps {} transactions in the stored blocks {} to {}, which have no certificate.\n",
                               kept.transaction_count, kept.first_height, kept.tip.height);
  }
  if (!kept.governance_heights.empty()) {
    output.text += fmt::format("The kept blocks {} have governance changes, which execute before the generation.\n",
                               fmt::join(kept.governance_heights, ", "));
  }
  boost::json::array dropped_chains;
  std::ranges::transform(review.dropped_chains, std::back_inserter(dropped_chains), describe_chain);
  output.json["generation"] = {{"number", generation.number},
                               {"lock_height", generation.lock_height},
                               {"placeholder_count", start.placeholder_count},
                               {"suspends_openings", generation.suspends_openings},
                               {"suspends_payments", start.suspends_payments},
                               {"first_retired_wallet_id", std::move(first_retired_id)},
                               {"kept_chain", describe_chain(kept)},
                               {"dropped_chains", std::move(dropped_chains)}};
}

CommandOutput describe_draft(const RecoveryDraft& draft) {
  const ChainContext& chain = *draft.chain;
  const HaltRecovery& recovery = draft.get_recovery();
  const RecoveryReview review = review_recovery(draft, get_wall_time_ms());
  CommandOutput output{.json = {{"chain_id", format_hex(chain.chain_id)},
                                {"epoch", chain.membership.epoch},
                                {"digest", format_hex(draft.compute_digest())},
                                {"lock_height", draft.get_kept_height()},
                                {"locked_ordering_id", format_hex(recovery.locked_block.key.ordering_id)},
                                {"view_floor", recovery.view_floor},
                                {"report_count", draft.reports.size()},
                                {"process_count", recovery.process_ids.size()},
                                {"total_stake", std::to_string(chain.total_stake)},
                                {"voting_stake", std::to_string(review.voting_stake)},
                                {"named_stake", std::to_string(review.named_stake)},
                                {"witness_stake", std::to_string(review.witness_stake)}}};
  output.text = format_members(output.json) +
                fmt::format("This recovery lets {} abstaining validators vote, on the chain up to height {}.\n",
                            recovery.process_ids.size(), draft.get_kept_height());
  if (draft.generation) append_generation(output, draft.generation->start, review);
  output.json["missing_nodes"] = boost::json::value_from(review.missing_nodes);
  output.json["lock_reporters"] = boost::json::value_from(review.lock_reporters);
  append_warnings(output, review.warnings);
  append_signers(output, chain.membership, draft.signed_recovery.signatures);
  return output;
}

Result<CommandOutput> apply_draft(const RecoveryOptions& options, const RecoverySession& session,
                                  const RecoveryDraft& draft) {
  return session.apply_draft(draft, options.timeout_seconds * 1s).map([&](Height height) {
    CommandOutput output = describe_draft(draft);
    output.json["finalized_height"] = height;
    output.text += fmt::format("The chain has resumed: height {} is final.\n", height);
    return output;
  });
}

Result<CommandOutput> run_draft(const RecoveryOptions& options, const RecoverySession& session) {
  if (fs::exists(options.recovery_file)) {
    return make_error("file_exists", "{} exists, and may hold signatures or a key", options.recovery_file.string());
  }
  const auto draft = collect_draft(options, session, options.key_file);
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  replace_text_file(fs::absolute(options.recovery_file), format_recovery_file(*draft), Durability::synced);
  return describe_draft(*draft);
}

Result<CommandOutput> run_review(const RecoveryOptions& options, const RecoverySession& session) {
  return load_draft(options, session, options.recovery_files).map(describe_draft);
}

Result<CommandOutput> run_sign(const RecoveryOptions& options, const RecoverySession& session) {
  const fs::path path = fs::canonical(options.recovery_file);
  const DirectoryLock lock(path.parent_path());
  auto draft = load_draft(options, session, {path});
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  if (const std::string digest = format_hex(draft->compute_digest());
      !options.expected_digest.empty() && options.expected_digest != digest) {
    return make_error("recovery_mismatch", "the digest is {}, expected --digest {}", digest, options.expected_digest);
  }
  PROOFLEDGER_RETURN_IF_ERROR(sign_draft(options, options.key_file, *draft));
  replace_text_file(path, format_recovery_file(*draft), Durability::synced);
  return describe_draft(*draft);
}

Result<CommandOutput> run_apply(const RecoveryOptions& options, const RecoverySession& session) {
  return load_draft(options, session, options.recovery_files).and_then([&](const RecoveryDraft& draft) {
    return apply_draft(options, session, draft);
  });
}

Result<CommandOutput> run_cluster_recovery(const RecoveryOptions& options, const RecoverySession& session) {
  const auto cluster = load_cluster(options.connection.cluster_directory);
  PROOFLEDGER_RETURN_IF_ERROR(cluster);
  if (cluster->hosts.size() == 1) {
    PROOFLEDGER_RETURN_IF_ERROR(
        start_host(*cluster, {.is_replacement = true, .waits_for_finality = false}, print_progress));
  }
  std::vector<fs::path> key_files = options.governance_key_files;
  if (key_files.empty()) key_files = {cluster->layout.get_governance_key_file()};
  // A node on another host may not answer over HTTP, so it gets the whole survey period to deliver a hand-over.
  RecoveryOptions survey_options = options;
  if (cluster->hosts.size() != 1) std::erase(survey_options.accepted_warnings, "witnesses_missing");
  auto draft = collect_draft(survey_options, session, key_files.front());
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  for (const fs::path& key_file : key_files) PROOFLEDGER_RETURN_IF_ERROR(sign_draft(options, key_file, *draft));
  return apply_draft(options, session, *draft);
}

using RecoveryAction = Result<CommandOutput> (*)(const RecoveryOptions&, const RecoverySession&);

/// Adds commands that share one RecoveryOptions, and the options that several of them have.
struct CommandBuilder {
  CommandLine& command_line;
  CLI::App& group;
  std::shared_ptr<RecoveryOptions> options = std::make_shared<RecoveryOptions>();

  CLI::App& add_command(const char* name, const char* description, RecoveryAction run) const {
    CLI::App& command = command_line.add_command(group, name, description, [parsed = options, run] {
      return open_session(*parsed).and_then([&](const RecoverySession& session) { return run(*parsed, session); });
    });
    add_genesis_options(command, options->connection);
    add_list_option(command, "--receipt", options->receipt_files, "FILE", "A receipt whose block must stay final");
    return command;
  }

  void add_survey_options(CLI::App& command) const {
    command
        .add_option("--survey-seconds", options->survey_seconds, "How long to repeat the survey while it has warnings")
        ->transform(make_decimal_range(1, 86400))
        ->capture_default_str();
    add_list_option(command, "--exclude-validator", options->excluded_validator_indexes, "INDEX",
                    "Treat this validator as offline")
        ->transform(make_decimal_range(0, member_count_max - 1));
    command.add_option("--view-floor", options->view_floor, "Above all views used so far (default: from the clock)")
        ->transform(make_decimal_range(1, view_floor_max))
        ->type_name("N");
    command
        .add_option("--placeholder-count", options->placeholder_count,
                    "Account ids to skip if blocks may be lost; they must reach the highest id ever issued")
        ->transform(make_decimal_range(0, placeholder_count_max))
        ->type_name("N");
    command
        .add_option("--highest-wallet-id", options->highest_wallet_id,
                    "At least the highest id ever issued; after a loss, no wallet is opened without it")
        ->transform(make_decimal_range(0, UINT32_MAX - 1))
        ->type_name("ID");
    command
        .add_option("--keep-block", options->kept_ordering_id,
                    "Ordering id of the last stored block to keep (default: the newest)")
        ->type_name("HEX");
    command.add_flag("--declare-loss", options->declares_loss,
                     "Start a generation in any case, as after a rollback of every disk");
    command.add_flag("--allow-payments", options->allows_payments,
                     "Do not suspend payments, because no lost block has frozen a wallet or revoked a key or role");
    add_list_option(command, "--status-urls", options->status_urls, "URL",
                    "URLs of nodes whose final blocks the recovery must keep (default: the cluster's)")
        ->delimiter(',');
    add_ca_file_option(command, options->connection);
  }

  void add_application_options(CLI::App& command) const {
    add_endpoints_option(command, options->connection);
    command.add_option("--timeout", options->timeout_seconds, "Seconds to wait for a new final block")
        ->transform(make_decimal_range(1, 86400))
        ->capture_default_str();
  }
};

}  // namespace

void add_recovery_commands(CommandLine& command_line) {
  const CommandBuilder builder{
      command_line, command_line.add_group("recovery", "Resume a chain that has halted for lack of voting records")};
  RecoveryOptions& options = *builder.options;
  constexpr const char* copies_description = "Recovery file, or several copies with different signatures";

  CLI::App& draft = builder.add_command("draft", "Survey the nodes, and write an unsigned recovery", run_draft);
  draft.add_option("FILE", options.recovery_file, "The new recovery file")->required();
  draft.add_option("--key-file", options.key_file, "A holder's or a governance key; it signs only the survey")
      ->required()
      ->type_name("FILE");
  add_endpoints_option(draft, options.connection);
  builder.add_survey_options(draft);

  builder.add_command("review", "Verify a recovery and its reports offline, and describe its risks", run_review)
      .add_option("FILE", options.recovery_files, copies_description)
      ->required();

  CLI::App& sign = builder.add_command("sign", "Add one governance key's signature to a recovery, offline", run_sign);
  sign.add_option("FILE", options.recovery_file, "Recovery file")->required();
  sign.add_option("--key-file", options.key_file, "A governance key")->required()->type_name("FILE");
  sign.add_option("--digest", options.expected_digest, "Sign only the recovery with this digest")->type_name("HEX");
  add_accept_option(sign, options.accepted_warnings);

  CLI::App& apply = builder.add_command("apply", "Send a signed recovery, and wait for a new final block", run_apply);
  apply.add_option("FILE", options.recovery_files, copies_description)->required();
  builder.add_application_options(apply);
}

void add_cluster_recovery_command(CommandLine& command_line, CLI::App& cluster_group) {
  const CommandBuilder builder{command_line, cluster_group};
  CLI::App& command = builder.add_command(
      "recover", "Resume a cluster whose validators were erased, restored or copied", run_cluster_recovery);
  command.get_option("--cluster")->required();
  add_list_option(command, "--governance-key-file", builder.options->governance_key_files, "FILE",
                  "Signs the recovery (default: the cluster's key)");
  builder.add_survey_options(command);
  add_accept_option(command, builder.options->accepted_warnings);
  builder.add_application_options(command);
}

}  // namespace proofledger
