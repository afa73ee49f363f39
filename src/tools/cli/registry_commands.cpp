#include <boost/json/value_from.hpp>

#include "api/registry_json.hpp"
#include "cli/commands.hpp"
#include "cli/governance_signing.hpp"
#include "cli/local_registry.hpp"
#include "cli/membership_options.hpp"
#include "cli/stale_option.hpp"
#include "cli/submission_report.hpp"
#include "csv/csv_reader.hpp"
#include "deployment/cluster_creation.hpp"
#include "governance/registry_change.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

/// The values of one option such as --add-issuer.
struct RoleOption {
  const char* name;
  Role role;
  bool is_grant;
  std::vector<std::string> values;
};

/// The options of all registry commands, of which one runs.
struct RegistryOptions {
  WalletOptions sender;
  std::vector<std::string> currencies;
  std::vector<RoleOption> roles{{"--add-issuer", Role::issuer, true},
                                {"--remove-issuer", Role::issuer, false},
                                {"--add-registrar", Role::registrar, true},
                                {"--remove-registrar", Role::registrar, false},
                                {"--add-compliance-authority", Role::compliance_authority, true},
                                {"--remove-compliance-authority", Role::compliance_authority, false}};
  bool resumes_payments = false;
  fs::path new_file;
  std::vector<fs::path> change_files;
  GovernanceSigningOptions signing;
  fs::path receipt_file;
};

Result<RoleAssignment> parse_assignment(const RoleOption& option, std::string_view text) {
  RoleAssignment assignment{.role = option.role};
  if (option.role == Role::issuer) {
    if (text.find(':') != 3)
      return make_error(usage_error_code, "{} is {}, expected CODE:ID", option.name, quote_field(text));
    assignment.currency = {text[0], text[1], text[2]};
    text.remove_prefix(4);
  }
  const Result<AccountId> account_id = parse_address(text);
  if (!account_id) return make_error(usage_error_code, "{}: {}", option.name, account_id.error().message);
  assignment.account_id = *account_id;
  return assignment;
}

Result<RegistryDelta> parse_delta(const RegistryOptions& options) {
  RegistryDelta delta;
  for (const std::string& text : options.currencies) {
    const Result<std::vector<Currency>> parsed = parse_currencies({text});
    if (!parsed)
      return make_error(usage_error_code, "--add-currency is {}, expected a code and 0 to 4 decimals, such as JPY:0",
                        quote_field(text));
    delta.currencies.push_back({parsed->front().code, parsed->front().decimal_count});
  }
  for (const RoleOption& option : options.roles) {
    for (const std::string& text : option.values) {
      const Result<RoleAssignment> assignment = parse_assignment(option, text);
      PROOFLEDGER_RETURN_IF_ERROR(assignment);
      (option.is_grant ? delta.grants : delta.revocations).push_back(*assignment);
    }
  }
  if (options.resumes_payments) delta.revocations.push_back(payment_suspension);
  return delta;
}

CommandOutput describe_registry(const RegistryAnswer& answer) {
  Registry registry = answer.proof.registry;
  CommandOutput output{.json = {{"height", answer.finality.headers.front().height}, {"sequence", registry.sequence}}};
  if (std::erase(registry.roles, payment_suspension) != 0) output.json["payments_suspended"] = true;
  boost::json::object& supplies = output.json["supply"].emplace_object();
  for (const Currency& currency : registry.currencies) {
    supplies[get_currency_code(currency)] = format_amount(currency.supply, currency.decimal_count);
  }
  output.text = format_members(output.json);
  for (const RoleAssignment& assignment : registry.roles) {
    output.text += fmt::format("{}: wallet {}\n", describe_role(assignment), assignment.account_id);
  }
  output.json["roles"] = write_json(registry.roles);
  return output;
}

CommandOutput describe_draft(const RegistryDraft& draft) {
  const RegistryDelta& delta = draft.file.registry_change.delta;
  std::vector<std::string> effects;
  effects.reserve(delta.currencies.size() + delta.grants.size() + delta.revocations.size());
  for (const auto& [code, decimal_count] : delta.currencies) {
    effects.push_back(
        fmt::format("adds the currency {} with {} decimals", escape_field(get_currency_code({code})), decimal_count));
  }
  for (const auto* assignments : {&delta.grants, &delta.revocations}) {
    for (const RoleAssignment& assignment : *assignments) {
      if (assignments == &delta.revocations && assignment == payment_suspension) {
        effects.emplace_back("payments resume");
        continue;
      }
      effects.push_back(fmt::format("wallet {} {} {}", assignment.account_id,
                                    assignments == &delta.grants ? "becomes" : "ceases to be",
                                    describe_role(assignment)));
    }
  }
  CommandOutput output{.json = {{"chain_id", format_hex(draft.file.chain_id)},
                                {"epoch", delta.epoch},
                                {"generation", draft.file.generation},
                                {"sequence", delta.sequence},
                                {"digest", format_hex(draft.compute_digest())}}};
  output.text = fmt::format("{}- {}\n", format_members(output.json), fmt::join(effects, "\n- "));
  output.json["effects"] = boost::json::value_from(effects);
  append_signers(output, draft.chain->membership, draft.file.registry_change.signatures);
  return output;
}

Result<RegistryDraft> load_draft(const RegistryOptions& options, const std::vector<fs::path>& paths) {
  return load_client_chain(options.sender.connection).and_then(std::bind_front(load_registry_change_files, paths));
}

Result<CommandOutput> run_draft(const RegistryOptions& options) {
  PROOFLEDGER_RETURN_IF_ERROR(check_new_draft_file(options.new_file));
  const Result<RegistryDelta> delta = parse_delta(options);
  PROOFLEDGER_RETURN_IF_ERROR(delta);
  const Result<RegistryDraft> draft = connect_wallets(options.sender).and_then([&](const WalletConnection& connection) {
    return draft_registry_change(*connection.client, *delta);
  });
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  publish_text_file(fs::absolute(options.new_file), format_change_file(draft->file));
  return describe_draft(*draft);
}

Result<CommandOutput> run_review(const RegistryOptions& options) {
  return load_draft(options, options.change_files).map(describe_draft);
}

Result<CommandOutput> run_sign(const RegistryOptions& options) {
  return sign_change_file<RegistryDraft>(options.signing,
                                         [&](const fs::path& path) { return load_draft(options, {path}); })
      .map(describe_draft);
}

Result<CommandOutput> run_submit(const RegistryOptions& options) {
  const Result<RegistryDraft> draft = load_draft(options, options.change_files);
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  if (!options.receipt_file.empty())
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file, options.change_files));
  Result<WalletSession> session = open_signing_wallet(options.sender);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  return submit_registry_change(session->wallet, *draft).map([&](const SubmissionResult& result) {
    return report_submission({.receipt_file = options.receipt_file}, *session->client, result);
  });
}

Result<CommandOutput> run_show(const WalletOptions& options) {
  return connect_wallets(options)
      .and_then([](const WalletConnection& connection) { return connection.client->prove_registry(); })
      .map(describe_registry);
}

Result<CommandOutput> run_apply(const RegistryOptions& options) {
  const Result<RegistryDelta> delta = parse_delta(options);
  PROOFLEDGER_RETURN_IF_ERROR(delta);
  PROOFLEDGER_RETURN_IF_ERROR(change_local_registry(options.sender, *delta));
  return run_show(options.sender);
}

void add_delta_options(CLI::App& command, RegistryOptions& options) {
  add_connection_options(command, options.sender.connection);
  add_list_option(command, "--add-currency", options.currencies, "CODE:N", "A currency and its decimals");
  command.add_flag("--resume-payments", options.resumes_payments,
                   "End a recovery's suspension, once the freezes and revocations of its lost blocks are repeated");
  for (RoleOption& option : options.roles) {
    const bool has_currency = option.role == Role::issuer;
    add_list_option(command, option.name, option.values, has_currency ? "CODE:ID" : "ID",
                    has_currency ? "A currency and a wallet" : "A wallet");
  }
}

}  // namespace

void add_registry_show_command(CommandLine& command_line, CLI::App& group) {
  const auto options = std::make_shared<WalletOptions>();
  add_connection_options(
      add_read_command(command_line, group, "show",
                       "Print the supplies, issuers and compliance authorities, from a verified proof",
                       options->connection, [options] { return run_show(*options); }),
      options->connection);
}

void add_registry_commands(CommandLine& command_line) {
  const auto options = std::make_shared<RegistryOptions>();
  CLI::App& group = command_line.add_group(
      "registry", "Show and change the currencies, issuers, registrars and compliance authorities");
  add_registry_show_command(command_line, group);

  CLI::App& draft =
      command_line.add_command(group, "draft", "Write an unsigned change", [options] { return run_draft(*options); });
  draft.add_option("FILE", options->new_file, "The new change file")->required();
  add_delta_options(draft, *options);

  add_change_file_commands(command_line, group, options, run_review, run_sign, run_submit);

  CLI::App& apply =
      command_line.add_command(group, "apply", "Draft, sign and submit at once, with the keys of a development cluster",
                               [options] { return run_apply(*options); });
  add_delta_options(apply, *options);
  add_timeout_option(apply, options->sender);
}

}  // namespace proofledger
