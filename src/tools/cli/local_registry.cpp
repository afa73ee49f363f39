#include "cli/local_registry.hpp"

#include "csv/csv_reader.hpp"
#include "deployment/cluster_layout.hpp"
#include "files/key_file.hpp"
#include "governance/registry_change.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

/// Concurrent commands can take each other's sequence.
constexpr int grant_attempt_count_max = 8;

std::filesystem::path find_governance_key_file(const ConnectionOptions& options) {
  if (options.cluster_directory.empty()) return {};
  const std::filesystem::path path = ClusterLayout{options.cluster_directory}.get_governance_key_file();
  return std::filesystem::exists(path) ? path : "";
}

}  // namespace

std::string describe_role(const RoleAssignment& assignment) {
  const std::string name = get_role_name(assignment.role);
  return assignment.currency ? fmt::format("{} of {}", name, escape_field(get_currency_code({*assignment.currency})))
                             : name;
}

Status change_local_registry(const WalletOptions& options, const RegistryDelta& delta) {
  const std::filesystem::path key_file = find_governance_key_file(options.connection);
  if (key_file.empty())
    return make_error(usage_error_code, "--cluster must have the governance key; otherwise, see \"registry draft\"");
  const Result<KeySeed> seed = read_key_file(key_file);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  Result<WalletSession> session =
      open_signing_wallet({.connection = options.connection, .timeout_seconds = options.timeout_seconds});
  PROOFLEDGER_RETURN_IF_ERROR(session);
  Result<RegistryDraft> draft = draft_registry_change(*session->client, delta);
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  PROOFLEDGER_RETURN_IF_ERROR(draft->add_signature(SigningKey(*seed)));
  PROOFLEDGER_RETURN_IF_ERROR(submit_registry_change(session->wallet, *draft));
  return {};
}

Result<AccountId> find_role_holder(const WalletConnection& connection, const OperationOptions& options, Role role,
                                   const std::optional<CurrencyCode>& currency) {
  const RoleAssignment default_assignment{role, 0, currency};
  const char* sender_option = role == Role::issuer ? "--issuer" : "--authority";
  Status grant_status;
  for (int attempt = 0; attempt < grant_attempt_count_max; ++attempt) {
    Result<RegistryAnswer> answer = connection.client->prove_registry();
    PROOFLEDGER_RETURN_IF_ERROR(answer);
    std::vector<RoleAssignment>& holders = answer->proof.registry.roles;
    std::erase_if(holders, [&](const RoleAssignment& holder) {
      return holder.role != role || holder.currency != currency || holder == payment_suspension;
    });
    // A nonce belongs to one sender, so a repeated command must not pick another. The genesis has no roles, so the
    // second registry change is the first that can revoke one.
    if (options.nonce && answer->proof.registry.sequence > 1) {
      return make_error(usage_error_code,
                        "--nonce needs {}, the wallet that the nonce belongs to, because the role {} may have moved; "
                        "a retry must name the sender of its first attempt",
                        sender_option, describe_role(default_assignment));
    }
    // So does a key. Commands that omit the option share a sender only if it is the same wallet for all time.
    if (options.key.idempotency_key && holders.size() == 1 && holders.front().account_id != 0) {
      return make_error(
          usage_error_code,
          "--idempotency-key needs {0} unless that is wallet 0, because a key belongs to one wallet and "
          "the role {1} may move; it is now {0} {2}, but a retry must name the sender of its first attempt",
          sender_option, describe_role(default_assignment), holders.front().account_id);
    }
    if (holders.size() == 1) return holders.front().account_id;
    if (!holders.empty()) {
      return make_error(usage_error_code, "{} wallets have the role {}; choose one with {}", holders.size(),
                        describe_role(default_assignment), sender_option);
    }
    if (find_governance_key_file(options.wallet.connection).empty() || !options.draft_file.empty()) {
      return make_error("role_vacant", "no wallet has the role {}; see \"registry --help\"",
                        describe_role(default_assignment));
    }
    print_progress(fmt::format("granting the role {} to development wallet 0", describe_role(default_assignment)));
    grant_status = change_local_registry(options.wallet, {.grants = {default_assignment}});
    if (!grant_status && grant_status.error().code != "change_stale" &&
        grant_status.error().code != "registry_delta_invalid")
      break;
  }
  PROOFLEDGER_RETURN_IF_ERROR(grant_status);
  return make_error("not_ready", "the producers do not show the granted role {}", describe_role(default_assignment));
}

}  // namespace proofledger
