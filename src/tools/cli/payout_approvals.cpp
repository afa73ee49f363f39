#include "cli/payout_approvals.hpp"

#include <set>

#include "base/hex.hpp"
#include "chain/public_key_text.hpp"
#include "cli/integer_option.hpp"
#include "cli/membership_options.hpp"
#include "cli/time_text.hpp"
#include "files/output_file.hpp"
#include "files/text_file.hpp"
#include "payout/payout_approval.hpp"

namespace proofledger {
namespace {

Status check_signer(const WalletSession& session, const PublicKey& key) {
  const SignerState* signers = find_signers(session.state.account.controls);
  if (signers != nullptr && std::ranges::binary_search(signers->policy.keys, key)) return {};
  return make_error("wrong_key", "{} is no signer of wallet {}", format_public_key(key), session.wallet.get_id());
}

Result<PayoutApproval> load_approval(const std::filesystem::path& path, const WalletSession& session,
                                     const PayoutFile& file) {
  const Result<SigningContext> context = session.client->get_signing_context();
  PROOFLEDGER_RETURN_IF_ERROR(context);
  Result<PayoutApproval> approval = read_text_file(path).and_then(parse_approval_file);
  const Status status = approval.and_then([&](const PayoutApproval& parsed) {
    return check_signer(session, parsed.public_key)
        .and_then([&] { return verify_payout_approval(parsed, file); })
        .and_then([&] { return check_approval_expiry(parsed, context->generation); });
  });
  if (status) return approval;
  return make_error(status.error().code, "--approval {}: {}", path.string(), status.error().message);
}

Status check_hot_key_limit(const WalletSession& session, const SignerState& signers, Amount due_amount) {
  const Amount remaining_limit = signers.get_remaining_limit(get_unix_time_ms());
  if (due_amount <= remaining_limit) return {};
  return make_error("hot_key_limit_reached",
                    "the hot key may pay {} more in this period, but the unpaid rows need {}; see \"payout approve\"",
                    session.format_amount(remaining_limit), session.format_amount(due_amount));
}

}  // namespace

void add_approval_input_option(CLI::App& command, ApprovalOptions& options) {
  add_list_option(command, "--approval", options.input_files, "FILE", "A signer's file from \"payout approve\"");
}

void add_approval_output_options(CLI::App& command, ApprovalOptions& options) {
  command.add_option("--output", options.output_file, "A new file, for --approval")->required()->type_name("FILE");
  command.add_option("--valid-for", options.validity_seconds, "Time after which it expires (default: 86400)")
      ->transform(make_decimal_range(1, 604'800))
      ->type_name("SECONDS");
}

Status write_approval(const ApprovalOptions& options, const WalletSession& session, const KeySeed& key_seed,
                      const PayoutFile& file, const PayoutPlan& plan, boost::json::object& summary) {
  const std::filesystem::path& path = options.output_file.value();
  PROOFLEDGER_RETURN_IF_ERROR(check_new_draft_file(path));
  PROOFLEDGER_RETURN_IF_ERROR(check_signer(session, SigningKey(key_seed).get_public_key()));
  const Result<SigningContext> context = session.client->get_signing_context();
  PROOFLEDGER_RETURN_IF_ERROR(context);
  const Result<PayoutApproval> approval = approve_payout(
      file, context->generation, choose_expiry_time_ms(*context, options.validity_seconds * 1s), key_seed);
  PROOFLEDGER_RETURN_IF_ERROR(approval);
  PROOFLEDGER_RETURN_IF_ERROR(create_private_file(path, format_approval_file(*approval)));
  summary["previously_paid_row_count"] = plan.previously_paid_row_count;
  summary["approved_row_count"] = plan.due_row_count;
  summary["approved_amount"] = session.format_amount(plan.due_amount);
  summary["digest"] = format_hex(approval->payout_digest);
  summary["public_key"] = format_public_key(approval->public_key);
  summary["expiry_time"] = format_utc_time(approval->expiry_time_ms);
  summary["output"] = path.string();
  return {};
}

Result<ApprovalSource> load_approvals(const ApprovalOptions& options, const WalletSession& session,
                                      const std::optional<KeySeed>& key_seed, const PayoutFile& file,
                                      const PayoutPlan& plan) {
  const SignerState* signers = find_signers(session.state.account.controls);
  if (plan.due_row_count == 0 || ((signers == nullptr || !key_seed) && options.input_files.empty()))
    return ApprovalSource();
  std::set<PublicKey> keys;
  if (key_seed) {
    if (const PublicKey own_key = SigningKey(*key_seed).get_public_key(); check_signer(session, own_key))
      keys.insert(own_key);
  }
  if (keys.empty() && options.input_files.empty())
    return check_hot_key_limit(session, *signers, plan.due_amount).map([] { return ApprovalSource(); });
  std::vector<PayoutApproval> approvals;
  for (const std::filesystem::path& path : options.input_files) {
    Result<PayoutApproval> approval = load_approval(path, session, file);
    PROOFLEDGER_RETURN_IF_ERROR(approval);
    if (keys.insert(approval->public_key).second) approvals.push_back(std::move(*approval));
  }
  const uint32_t threshold = session.state.account.controls->signers.value().policy.threshold;
  if (keys.size() + (key_seed ? 0 : 1) >= threshold) return make_payout_approver(std::move(approvals));
  return make_error(
      "signature_missing",
      "wallet {} needs {} signers, and the key and the --approval files are of {}; see \"payout approve\"",
      session.wallet.get_id(), threshold, keys.size());
}

}  // namespace proofledger
