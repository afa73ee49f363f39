#include "cli/control_options.hpp"

#include "chain/public_key_text.hpp"
#include "cli/integer_option.hpp"
#include "cli/time_text.hpp"
#include "ledger/control_rules.hpp"

namespace proofledger {
namespace {

/// The longest interval between the blocks of an idle ledger. The block count, which only rules before version 4
/// need, therefore never outlasts the time.
constexpr uint32_t idle_block_seconds_max = 5;

std::vector<std::string> describe_signer_change(AccountId account_id, const SetSigners& change) {
  const SignerPolicy& policy = change.policy;
  const std::string key = format_public_key(change.new_key);
  if (policy.keys.empty()) return {fmt::format("the key {} alone controls wallet {}", key, account_id)};
  std::vector<std::string> lines{
      fmt::format("{} of {} signers control wallet {}", policy.threshold, policy.keys.size(), account_id)};
  for (const PublicKey& signer : policy.keys) lines.push_back(fmt::format("{} is a signer", format_public_key(signer)));
  if (policy.hot_key_limit != 0) {
    lines.push_back(fmt::format("the hot key {} may pay {} minor units every {} ms", key, policy.hot_key_limit,
                                policy.hot_key_period_ms));
  }
  return lines;
}

/// Returns the request's timestamp plus the delay. Unlike due_time_ms, that includes the pauses before the request.
uint64_t estimate_due_time_from_headers(const WalletSession& session, const RecoveryPolicy& policy,
                                        const RecoveryRequest& request) {
  const Result<BlockHeader> requested = session.client->fetch_header(request.due_height - policy.delay_block_count);
  const Result<BlockHeader> latest = session.client->fetch_header(session.state.height);
  // After a correction of the clocks, the request's timestamp would give a date that is too late.
  if (!requested || !latest || latest->timestamp_ms < requested->timestamp_ms) return request.due_time_ms;
  return requested->timestamp_ms + policy.delay_ms;
}

/// Returns the earliest date of the completion. The margin and the pauses after the request count only if the token may
/// read the session's block.
uint64_t estimate_due_time_ms(const WalletSession& session, const RecoveryPolicy& policy,
                              const RecoveryRequest& request) {
  const Result<BlockData> block = session.client->fetch_block(session.state.height);
  if (!block) return estimate_due_time_from_headers(session, policy, request);
  const uint64_t lag_max_ms = compute_lag_max_ms(session.client->get_chain().genesis.proof_profile);
  return request.due_time_ms + get_recovery_time_offset_ms(block->descriptor, lag_max_ms);
}

}  // namespace

std::optional<RecoveryPolicy> RecoveryOptions::make_policy() const {
  if (!recovery_account) return std::nullopt;
  return RecoveryPolicy{*recovery_account, uint64_t{delay_seconds} * 1000,
                        std::max(delay_seconds / idle_block_seconds_max, 1U)};
}

CLI::Option* add_recovery_options(CLI::App& command, RecoveryOptions& options) {
  CLI::Option* account =
      command.add_option("--recovery-wallet", options.recovery_account, "The wallet that may replace the key")
          ->transform(make_address_parser())
          ->type_name("ID");
  CLI::Option* delay =
      command.add_option("--recovery-delay", options.delay_seconds, "The owner's time to cancel a request")
          ->transform(make_decimal_range(1, control_duration_ms_max / 1000))
          ->needs(account)
          ->type_name("SECONDS");
  return account->needs(delay);
}

Result<PublicKey> parse_key_option(std::string_view option_name, const std::string& text) {
  Result<PublicKey> key = parse_public_key(text);
  if (key && is_valid_public_key(*key)) return key;
  return make_error(usage_error_code, "{}: {}", option_name, key ? "it is no valid Ed25519 key" : key.error().message);
}

Status add_recovery_members(const WalletSession& session, boost::json::object& summary) {
  const RecoveryState* recovery = find_recovery(session.state.account.controls);
  if (recovery == nullptr) return {};
  summary["recovery_wallet"] = recovery->policy.recovery_account;
  summary["recovery_delay_ms"] = recovery->policy.delay_ms;
  summary["recovery_delay_blocks"] = recovery->policy.delay_block_count;
  const std::optional<RecoveryRequest>& request = recovery->request;
  if (!request) return {};
  return session.client->prove_registry().map([&](const RegistryAnswer& answer) {
    if (request->generation < answer.proof.registry.get_generation()) return;
    summary["recovery_request"] = {
        {"public_key", format_public_key(request->new_key)},
        {"due_time", format_utc_time(estimate_due_time_ms(session, recovery->policy, *request))},
        {"due_height", request->due_height}};
  });
}

std::vector<std::string> describe_control_change(AccountId sender, const Operation& operation) {
  if (const auto* change = find_kind<SetSigners>(operation)) return describe_signer_change(sender, *change);
  if (const RecoveryPolicy* policy = find_recovery_policy(operation)) {
    return {fmt::format("wallet {} may replace the key and remove the signers, {} ms and {} blocks after a request",
                        policy->recovery_account, policy->delay_ms, policy->delay_block_count)};
  }
  if (const auto* request = find_kind<RequestRecovery>(operation)) {
    return {fmt::format("wallet {} may get the key {} after its delay", request->account_id,
                        format_public_key(request->new_key))};
  }
  if (const auto* completion = find_kind<CompleteRecovery>(operation)) {
    return {fmt::format("the key {} alone controls wallet {}", format_public_key(completion->new_key),
                        completion->account_id)};
  }
  return {};
}

}  // namespace proofledger
