#include "base/hex.hpp"
#include "chain/json_codec.hpp"
#include "cli/commands.hpp"
#include "cli/connection_options.hpp"
#include "cli/integer_option.hpp"
#include "deployment/token_administration.hpp"
#include "deployment/token_publication.hpp"
#include "files/directory_lock.hpp"
#include "files/path_resolution.hpp"
#include "governance/change_submission.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t lifetime_seconds_max = uint64_t{100} * 365 * 24 * 3600;

struct TokenOptions {
  ConnectionOptions connection;
  fs::path registry_file;
  fs::path output_file;
  std::string name;
  std::vector<std::string> accounts;
  std::optional<AccountId> registrar;
  uint64_t registrar_first_height = 1;
  bool is_auditor = false;
  AccessGrant grant;
  std::optional<uint64_t> lifetime_seconds;
  std::string token_id;
};

Result<fs::path> resolve_registry_file(const TokenOptions& options) {
  auto path = resolve_cluster_file(options.connection, options.registry_file, "tokens.json", "--registry");
  PROOFLEDGER_RETURN_IF_ERROR(path);
  // A registry in a mistyped directory would reach no producer.
  if (options.registry_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(load_client_chain(options.connection));
  return resolve_path(*path);
}

Result<AccountRange> parse_account_range(std::string_view text) {
  if (text == "all") return AccountRange();
  const size_t separator = text.find('-');
  const auto first = parse_decimal(text.substr(0, separator));
  const auto last = separator == std::string_view::npos ? first : parse_decimal(text.substr(separator + 1));
  if (!first || !last || *first > *last || *last > AccountRange().last) {
    return make_error(usage_error_code, "--accounts has \"{:.40}\", expected an account id, FIRST-LAST or all", text);
  }
  return AccountRange{static_cast<AccountId>(*first), static_cast<AccountId>(*last)};
}

Result<AccessGrant> make_grant(const TokenOptions& options) {
  if (!options.is_auditor && options.accounts.empty() && !options.registrar) {
    return make_error(usage_error_code, "either --accounts or --auditor is required, or --registrar");
  }
  AccessGrant grant = options.grant;
  if (options.is_auditor) {
    grant.accounts = {AccountRange()};
    grant.is_read_only = true;
  }
  if (options.registrar) {
    grant.registrar = {*options.registrar, options.registrar_first_height};
    grant.accounts.push_back({*options.registrar, *options.registrar});
  }
  for (const std::string& text : options.accounts) {
    const auto range = parse_account_range(text);
    PROOFLEDGER_RETURN_IF_ERROR(range);
    grant.accounts.push_back(*range);
  }
  grant.accounts = normalize_ranges(std::move(grant.accounts)).value();
  if (options.lifetime_seconds) {
    grant.expiry_time_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms + *options.lifetime_seconds * 1000;
  }
  return grant;
}

/// Fails if a holder has another latest version. Returns no success if no holder has stored the registry.
Result<CommandOutput> send_to_holders(const TokenOptions& options, const TokenRegistry& registry) {
  const auto chain = load_client_chain(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const auto client_options = load_client_options(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(client_options);
  const auto client = Client::create(*chain, *client_options);
  PROOFLEDGER_RETURN_IF_ERROR(client);
  // A revocation must not depend on a ready holder or a valid token. The client follows hand-overs without either.
  std::ignore = synchronize_epochs(**client, load_endpoint_options(options.connection));
  std::shared_ptr<const ChainContext> latest_chain;
  Result<PublicationReport> report;
  do {
    latest_chain = (*client)->get_epochs().get_chain();
    report = publish_registry(*latest_chain, client_options->producer_addresses, registry);
    PROOFLEDGER_RETURN_IF_ERROR(report);
  } while ((*client)->get_epochs().get_chain()->membership.epoch > latest_chain->membership.epoch);
  if (!report->diverged_holders.empty()) {
    return make_error("registry_outdated",
                      "the registry was not changed from the latest version, so {} refused it. Replace it with "
                      "latest-tokens.json of their data directory, and make the change again",
                      fmt::join(report->diverged_holders, ", "));
  }
  if (!report->unsealed_holders.empty()) {
    print_progress(
        fmt::format("warning: {} need one copy of the sealed registry", fmt::join(report->unsealed_holders, ", ")));
  }
  if (report->updated_holders.empty())
    print_progress("warning: no holder has stored the registry; run `token publish`");
  return CommandOutput{.json = {{"updated_holders", write_json(report->updated_holders)},
                                {"unsealed_holders", write_json(report->unsealed_holders)}},
                       .is_success = !report->updated_holders.empty()};
}

Result<CommandOutput> describe_change(const TokenOptions& options, const boost::json::object& description,
                                      const fs::path& registry_file) {
  const auto registry = load_registry_document(registry_file);
  PROOFLEDGER_RETURN_IF_ERROR(registry);
  const ConnectionOptions& connection = options.connection;
  if (!registry->seal || (connection.cluster_directory.empty() && connection.genesis_file.empty())) {
    print_progress(fmt::format("changed {}; {}", registry_file.string(),
                               registry->seal ? "send it to the holders with `token publish`"
                                              : "producers on other machines need a copy of it"));
    return CommandOutput{.json = description};
  }
  return send_to_holders(options, *registry).map([&](CommandOutput output) {
    output.json.insert(description.begin(), description.end());
    return output;
  });
}

Result<CommandOutput> run_seal(const TokenOptions& options) {
  const auto registry_file = resolve_registry_file(options);
  PROOFLEDGER_RETURN_IF_ERROR(registry_file);
  const DirectoryLock lock(registry_file->parent_path());
  return seal_registry_file(*registry_file).map([&](const RegistrySeal& seal) {
    print_progress(fmt::format("sealed {}; copy it to each producer and replica a last time", registry_file->string()));
    return CommandOutput{.json = {{"authority_key", format_hex(seal.authority_key)},
                                  {"key_file", get_authority_key_file(*registry_file).string()}}};
  });
}

Result<CommandOutput> run_publish(const TokenOptions& options) {
  const auto registry = resolve_registry_file(options).and_then(load_registry_document);
  PROOFLEDGER_RETURN_IF_ERROR(registry);
  if (!registry->seal) return make_error("token_registry_invalid", "the registry has no seal; run `token seal` first");
  return send_to_holders(options, *registry);
}

Result<CommandOutput> run_issue(const TokenOptions& options) {
  const auto grant = make_grant(options);
  PROOFLEDGER_RETURN_IF_ERROR(grant);
  const auto registry_file = resolve_registry_file(options);
  PROOFLEDGER_RETURN_IF_ERROR(registry_file);
  const fs::path output_file = resolve_path(options.output_file);
  if (output_file == *registry_file || output_file == fs::path(*registry_file).concat(".tmp")) {
    return make_error(usage_error_code, "--output names the registry or its temporary file, expected a new file");
  }
  if (!parse_json(format_indented_json(write_json(options.name)))) {
    return make_error(usage_error_code, "--name is not valid UTF-8");
  }
  const DirectoryLock lock(registry_file->parent_path());
  return issue_token(*registry_file, options.output_file, options.name, *grant)
      .and_then(
          [&](const TokenRecord& record) { return describe_change(options, describe_token(record), *registry_file); });
}

Result<CommandOutput> run_revoke(const TokenOptions& options) {
  const auto token_id = parse_fixed_hex<TokenId>(options.token_id);
  // The argument may be a whole token, so it is not quoted.
  if (!token_id) return make_error(usage_error_code, "the id must be the 16 hexadecimal digits after plt_");
  const auto registry_file = resolve_registry_file(options);
  PROOFLEDGER_RETURN_IF_ERROR(registry_file);
  const DirectoryLock lock(registry_file->parent_path());
  const auto registry = load_registry_document(*registry_file);
  PROOFLEDGER_RETURN_IF_ERROR(registry);
  // An earlier run may have changed the file, and reached no holder.
  if (const auto& seal = registry->seal; seal && std::ranges::binary_search(seal->revoked_ids, *token_id))
    return describe_change(options, {{"token_id", format_hex(*token_id)}}, *registry_file);
  return revoke_token(*registry_file, *token_id).and_then([&](const TokenRecord& record) {
    return describe_change(options, describe_token(record), *registry_file);
  });
}

Result<CommandOutput> run_list(const TokenOptions& options) {
  return resolve_registry_file(options).and_then(load_token_registry).map([](const std::vector<TokenRecord>& records) {
    boost::json::array tokens;
    for (const TokenRecord& record : records) tokens.push_back(describe_token(record));
    return CommandOutput{.json = {{"tokens", tokens}}, .text = format_indented_json(tokens)};
  });
}

void add_issue_options(CLI::App& command, TokenOptions& options) {
  command.add_option("--output", options.output_file, "New file for the token, private to its owner")
      ->required()
      ->type_name("FILE");
  command.add_option("--name", options.name, "Label that token list shows");
  CLI::Option* accounts =
      command.add_option("--accounts", options.accounts, "Comma-separated account ids, ranges such as 100-199, or all")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->type_name("LIST");
  CLI::Option* registrar =
      command.add_option("--registrar", options.registrar, "Also cover this wallet, and every wallet that it opens")
          ->transform(make_decimal_range(0, UINT32_MAX))
          ->type_name("ID");
  command.add_option("--from-height", options.registrar_first_height, "Only those that it opens from this block on")
      ->transform(make_decimal_range(1, INT64_MAX))
      ->type_name("HEIGHT")
      ->needs(registrar);
  command.add_flag("--read-only", options.grant.is_read_only, "Refuse the token's submissions");
  command.add_flag("--auditor", options.is_auditor, "Read everything, and submit nothing")
      ->excludes(accounts, registrar);
  command.add_option("--expires-in", options.lifetime_seconds, "Lifetime (default: until it is revoked)")
      ->transform(make_decimal_range(1, lifetime_seconds_max))
      ->type_name("SECONDS");
  command
      .add_option("--submissions-per-second", options.grant.submissions_per_second,
                  "Quota at each producer (default: a fair share)")
      ->transform(make_decimal_range(1, UINT32_MAX));
  command
      .add_option("--queries-per-second", options.grant.queries_per_second,
                  "Quota at each producer (default: a fair share)")
      ->transform(make_decimal_range(1, UINT32_MAX));
}

}  // namespace

void add_token_commands(CommandLine& command_line) {
  const auto options = std::make_shared<TokenOptions>();
  CLI::App& group = command_line.add_group("token", "Manage API tokens; producers follow changes without a restart");
  const auto add_command = [&](const std::string& name, const std::string& description, auto run,
                               bool connects = true) -> CLI::App& {
    CLI::App& command = command_line.add_command(group, name, description, [options, run] { return run(*options); });
    add_connection_options(command, options->connection);
    // A publication reads no state.
    command.remove_option(command.get_option("--min-height"));
    for (const char* option_name : {"--genesis", "--endpoints", "--token-file", "--checkpoint"}) {
      if (!connects) command.remove_option(command.get_option(option_name));
    }
    command.add_option("--registry", options->registry_file, "The producers' token_registry_file")->type_name("FILE");
    return command;
  };
  add_issue_options(add_command("issue", "Create a token", run_issue), *options);
  add_command("revoke", "Remove a token, and end its sessions", run_revoke)
      .add_option("id", options->token_id, "The token_id that issue and list print")
      ->required();
  add_command("seal", "Sign the registry, so that nodes take its later versions from each other", run_seal,
              /*connects=*/false);
  add_command("publish", "Send a sealed registry to the holders", run_publish);
  add_command("list", "Print the ids, scopes and quotas of the tokens", run_list, /*connects=*/false);
}

}  // namespace proofledger
