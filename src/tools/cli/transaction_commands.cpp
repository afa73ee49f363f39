#include "base/hex.hpp"
#include "cli/commands.hpp"
#include "cli/submission_report.hpp"
#include "cli/transaction_review.hpp"
#include "files/directory_lock.hpp"
#include "governance/signed_file.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

/// The options of all transaction commands, of which one runs.
struct DraftOptions {
  WalletOptions signer;
  std::vector<fs::path> draft_files;
  fs::path receipt_file;
  std::string expected_digest;
  bool is_offline = false;
};

Result<TransactionDraft> load_draft(const DraftOptions& options) {
  const auto chain = load_client_chain(options.signer.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  auto draft = load_signed_files<TransactionDraft>("draft", options.draft_files, [&](const std::string& text) {
    return parse_draft_file(text, (*chain)->chain_id);
  });
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  // A counterparty must not pass off a key rotation as a payment.
  if (const Operation& operation = draft->transaction.operation; !find_reference(operation)) {
    return make_error("draft_invalid", "no command drafts the kind {}", operation_kind_names.at(operation.index()));
  }
  const std::string digest = format_hex(compute_cosigned_digest(draft->transaction, draft->chain_id));
  if (!options.expected_digest.empty() && options.expected_digest != digest) {
    return make_error("draft_mismatch", "the digest is {}, expected --digest {}", digest, options.expected_digest);
  }
  return draft;
}

Result<CommandOutput> review_draft(const DraftOptions& options, const TransactionDraft& draft) {
  if (options.is_offline) return review_transaction(draft, nullptr);
  return connect_wallets(options.signer).and_then([&](const WalletConnection& connection) {
    return review_transaction(draft, &connection);
  });
}

Result<CommandOutput> run_review(const DraftOptions& options) {
  return load_draft(options).and_then(std::bind_front(review_draft, std::cref(options)));
}

Result<CommandOutput> run_sign(const DraftOptions& options) {
  const Result<KeySeed> seed = load_wallet_key(options.signer);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  if (!options.is_offline) PROOFLEDGER_RETURN_IF_ERROR(open_signing_wallet(options.signer));
  const fs::path path = fs::canonical(options.draft_files.front());
  const DirectoryLock lock(path.parent_path());
  Result<TransactionDraft> draft = load_draft(options);
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  PROOFLEDGER_RETURN_IF_ERROR(draft->add_signature(options.signer.account_id, SigningKey(*seed)));
  Result<CommandOutput> review = review_draft(options, *draft);
  if (review) replace_text_file(path, format_draft_file(*draft), Durability::synced);
  return review;
}

Result<CommandOutput> run_submit(const DraftOptions& options) {
  const Result<TransactionDraft> draft = load_draft(options);
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  if (const std::vector<AccountId> missing = draft->list_missing_signers(); !missing.empty()) {
    return make_error("signature_missing", "these wallets have yet to run \"transaction sign\": {}",
                      fmt::join(missing, ", "));
  }
  if (!options.receipt_file.empty())
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file, {options.draft_files.front()}));
  const Result<WalletConnection> connection = connect_wallets(options.signer);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const Result<SubmissionResult> result = connection->client->submit_and_wait(draft->transaction);
  PROOFLEDGER_RETURN_IF_ERROR(result);
  if (result->proof)
    return report_submission({draft->transaction.nonce, options.receipt_file}, *connection->client, *result);
  const Error error = describe_missing_receipt(*result);
  return make_error(error.code,
                    "{}; to retry without paying twice, submit this file again, or draft it again with --nonce {}",
                    error.message, draft->transaction.nonce);
}

}  // namespace

void add_transaction_commands(CommandLine& command_line) {
  const auto options = std::make_shared<DraftOptions>();
  CLI::App& group = command_line.add_group("transaction", "Sign a file from --draft on separate machines, and send it");
  const auto add_command = [&](const char* name, const char* description, const auto& run) -> CLI::App& {
    CLI::App& command = command_line.add_command(group, name, description, [options, run] { return run(*options); });
    command.add_option("FILE", options->draft_files, "The draft, and any copies whose signatures to add to it")
        ->required();
    command.add_option("--digest", options->expected_digest, "Accept only the draft with this digest")
        ->type_name("HEX");
    return command;
  };
  constexpr const char* offline_description = "Ask no producer, and show amounts in minor units";

  CLI::App& review = add_command("review", "Describe what the signers agree to", run_review);
  add_connection_options(review, options->signer.connection);
  review.add_flag("--offline", options->is_offline, offline_description);

  CLI::App& sign = add_command("sign", "Add one wallet's signature; the sender signs last", run_sign);
  add_wallet_options(sign, options->signer);
  add_signing_options(sign, options->signer);
  sign.add_flag("--offline", options->is_offline, offline_description);

  CLI::App& submit =
      add_command("submit", "Send a fully signed draft, and wait for its receipt; a repeat has no effect", run_submit);
  submit.get_option("FILE")->description("The draft")->expected(1);
  add_connection_options(submit, options->signer.connection);
  add_timeout_option(submit, options->signer);
  submit.add_option("--receipt", options->receipt_file, "Write the receipt to this file")->type_name("FILE");
}

}  // namespace proofledger
