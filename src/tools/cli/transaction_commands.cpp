#include "base/hex.hpp"
#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/signed_redemptions.hpp"
#include "cli/submission_report.hpp"
#include "cli/transaction_review.hpp"
#include "client/payment.hpp"
#include "files/directory_lock.hpp"
#include "governance/signed_file.hpp"
#include "ledger/effects.hpp"
#include "wallet/deal_search.hpp"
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
  std::optional<Nonce> expected_nonce;
  bool is_offline = false;
};

/// Removes each signature whose key is provably not that of its wallet.
Status remove_foreign_signatures(TransactionDraft& draft, const WalletConnection& connection) {
  for (const auto& [account_id, key] : draft.list_signer_keys()) {
    const Result<std::optional<PublicKey>> account_key = find_readable_key(connection, account_id);
    PROOFLEDGER_RETURN_IF_ERROR(account_key);
    if (account_key->value_or(key) == key) continue;
    const Result<FinalAccount> state = connection.make_wallet(account_id).prove_current_account();
    PROOFLEDGER_RETURN_IF_ERROR(state);
    if (state->account.key == key) continue;
    print_progress(
        fmt::format("ignoring a signature by {}, which is not the key of wallet {}", format_hex(key), account_id));
    draft.remove_signature(account_id);
  }
  return {};
}

/// Checks the signers' keys unless `connection` is null.
Result<TransactionDraft> load_draft(const DraftOptions& options, const WalletConnection* connection) {
  const auto chain = load_client_chain(options.signer.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  auto draft = load_signed_files<TransactionDraft>(
      "draft", options.draft_files, [&](const std::string& text) -> Result<TransactionDraft> {
        Result<TransactionDraft> copy = parse_draft_file(text, (*chain)->chain_id);
        if (copy && connection != nullptr) PROOFLEDGER_RETURN_IF_ERROR(remove_foreign_signatures(*copy, *connection));
        return copy;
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
  if (const Nonce nonce = draft->transaction.nonce; options.expected_nonce.value_or(nonce) != nonce)
    return make_error("draft_mismatch", "the nonce is {}, expected --nonce {}", nonce, *options.expected_nonce);
  return draft;
}

/// Returns null with --offline.
Result<std::unique_ptr<WalletConnection>> connect_unless_offline(const DraftOptions& options) {
  if (options.is_offline) return nullptr;
  Result<WalletConnection> connection = connect_wallets(options.signer);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  return std::make_unique<WalletConnection>(std::move(*connection));
}

Result<CommandOutput> run_review(const DraftOptions& options) {
  const auto connection = connect_unless_offline(options);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  return load_draft(options, connection->get()).and_then([&](const TransactionDraft& draft) {
    return review_transaction(draft, connection->get());
  });
}

/// Needs no connection. Refuses a draft that could execute besides another draft of its operation.
Status check_draft_nonce(const Transaction& transaction, bool is_confirmed) {
  const bool has_deal = is_deal(transaction);
  if (has_deal && !find_deal_attempt(transaction)) {
    return make_error("possible_duplicate",
                      "this operation and reference do not determine nonce {} of wallet {}, so another draft of them "
                      "could execute too; draft them again with version 0.2.1 or later, after cancelling that nonce "
                      "if a copy of this draft has all signatures",
                      transaction.nonce, transaction.sender);
  }
  if (is_confirmed || (has_deal ? find_deal_attempt(transaction) == 0U
                                : list_cosigners(transaction.sender, transaction.operation).empty()))
    return {};
  return make_error(
      "possible_duplicate",
      "{}, so another draft could execute besides nonce {} of wallet {}; confirm it with --nonce only if "
      "each other draft of this deal that you signed has this sender and nonce, has failed or has expired",
      has_deal ? "this is not the first attempt of its operation and reference"
               : "this draft has a cosigner and no --reference",
      transaction.nonce, transaction.sender);
}

/// `connection` is null for an offline signer.
Status check_drafted_deal(const DraftOptions& options, const WalletConnection* connection,
                          const Transaction& transaction) {
  if (connection == nullptr || !can_repeat_deal(transaction)) return {};
  return check_deal(*connection->client, transaction, connection->timeout, options.expected_nonce.has_value());
}

Result<CommandOutput> run_sign(const DraftOptions& options) {
  const Result<KeySeed> seed = load_wallet_key(options.signer);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  if (!options.is_offline) PROOFLEDGER_RETURN_IF_ERROR(open_signing_wallet(options.signer));
  const auto connection = connect_unless_offline(options);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const fs::path path = fs::canonical(options.draft_files.front());
  const DirectoryLock lock(path.parent_path());
  Result<TransactionDraft> draft = load_draft(options, connection->get());
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  PROOFLEDGER_RETURN_IF_ERROR(check_draft_nonce(draft->transaction, options.expected_nonce.has_value()));
  PROOFLEDGER_RETURN_IF_ERROR(check_drafted_deal(options, connection->get(), draft->transaction));
  PROOFLEDGER_RETURN_IF_ERROR(draft->add_signature(options.signer.account_id, SigningKey(*seed)));
  Result<CommandOutput> review = review_transaction(*draft, connection->get());
  PROOFLEDGER_RETURN_IF_ERROR(review);
  if (const auto* redemption = find_kind<Redeem>(draft->transaction.operation);
      redemption != nullptr && redemption->account_id == options.signer.account_id)
    PROOFLEDGER_RETURN_IF_ERROR(
        record_signed_redemption(options.signer.connection, connection->get(), draft->chain_id, draft->transaction));
  replace_text_file(path, format_draft_file(*draft), Durability::synced);
  return review;
}

Status check_complete(const TransactionDraft& draft) {
  const std::vector<AccountId> missing = draft.list_missing_signers();
  if (missing.empty()) return {};
  return make_error("signature_missing", "these wallets have yet to run \"transaction sign\": {}",
                    fmt::join(missing, ", "));
}

/// A cosignature by a foreign key would consume the nonce. The keys of an executed draft may have been rotated since.
Status check_cosigner_keys(TransactionDraft draft, const WalletConnection& connection) {
  const Transaction& transaction = draft.transaction;
  if (get_cosignatures(transaction.operation).empty()) return {};
  const Result<NonceSet> used =
      connection.make_wallet(transaction.sender).prove_used_nonces({transaction.nonce, transaction.nonce});
  if (used ? !used->empty() : used.error().code == "forbidden") return {};
  PROOFLEDGER_RETURN_IF_ERROR(used);
  return remove_foreign_signatures(draft, connection).and_then([&] { return check_complete(draft); });
}

/// Fails if an equal draft that is not a retry of `transaction` used its nonce.
Result<SubmissionResult> submit_draft(Client& client, const Transaction& transaction) {
  Result<SubmissionResult> result =
      client.submit_and_wait(transaction).and_then(std::bind_front(resolve_given_nonce, std::cref(transaction)));
  if (!result || result->status != SubmissionStatus::finalized || result->is_repeat ||
      result->transaction.expiry_height == transaction.expiry_height) {
    return result;
  }
  return make_error("possible_duplicate",
                    "another draft of this operation and reference used nonce {} of wallet {} at height {}, with the "
                    "outcome {}; this draft had no effect",
                    transaction.nonce, transaction.sender, result->get_height(),
                    get_outcome_name(result->get_record().outcome));
}

Result<CommandOutput> run_submit(const DraftOptions& options) {
  const Result<TransactionDraft> draft = load_draft(options, nullptr);
  PROOFLEDGER_RETURN_IF_ERROR(draft.and_then(check_complete));
  if (!options.receipt_file.empty())
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file, {options.draft_files.front()}));
  const Result<WalletConnection> connection = connect_wallets(options.signer);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  PROOFLEDGER_RETURN_IF_ERROR(check_cosigner_keys(*draft, *connection));
  PROOFLEDGER_RETURN_IF_ERROR(check_drafted_deal(options, &*connection, draft->transaction));
  const Result<SubmissionResult> result = submit_draft(*connection->client, draft->transaction);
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
  for (CLI::App* command : {&sign, &submit}) {
    command
        ->add_option("--nonce", options->expected_nonce, "Accept only this nonce, and confirm it if an error asks to")
        ->transform(make_decimal_range(0, nonce_max))
        ->type_name("N");
  }
  submit.add_option("--receipt", options->receipt_file, "Write the receipt to this file")->type_name("FILE");
}

}  // namespace proofledger
