#include "base/hex.hpp"
#include "chain/public_key_text.hpp"
#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/key_options.hpp"
#include "cli/submission_report.hpp"
#include "cli/transaction_review.hpp"
#include "client/payment.hpp"
#include "files/directory_lock.hpp"
#include "governance/signed_file.hpp"
#include "ledger/authority.hpp"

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
  KeyOptions key;
  std::string expected_kind;
  bool omits_key = false;
  bool is_offline = false;
};

/// Replaces each signer's public key that is provably not that of its wallet, which removes signatures.
Status remove_foreign_signatures(TransactionDraft& draft, const WalletConnection& connection) {
  for (const auto& [account_id, key] : draft.list_signer_keys()) {
    const Result<std::optional<FinalAccount>> readable = connection.find_readable_account(account_id);
    PROOFLEDGER_RETURN_IF_ERROR(readable);
    if (!*readable || (*readable)->account.accepts_key(key)) continue;
    const Result<FinalAccount> state = connection.make_wallet(account_id).prove_current_account();
    PROOFLEDGER_RETURN_IF_ERROR(state);
    if (state->account.accepts_key(key)) continue;
    print_progress(fmt::format("ignoring a signature by {}, which is not the key of wallet {}", format_public_key(key),
                               account_id));
    draft.set_public_key(account_id, state->account.key);
  }
  return {};
}

/// A counterparty must not pass off a change of signers, a recovery, a cancellation or a mode change as a payment.
bool needs_kind_option(const Transaction& transaction) {
  return find_controlled_account(transaction) || find_kind<CancelId>(transaction.operation) != nullptr ||
         find_kind<CancelNonces>(transaction.operation) != nullptr || find_mode_change_attempt(transaction.operation) ||
         find_kind<EnableEntryCount>(transaction.operation) != nullptr;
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
  if (const Operation& operation = draft->transaction.operation;
      !find_reference(operation) && !find_resolution(operation) && !needs_kind_option(draft->transaction)) {
    return make_error("draft_invalid", "no command drafts the kind {}", operation_kind_names.at(operation.index()));
  }
  const std::string digest = format_hex(draft->compute_digest());
  if (!options.expected_digest.empty() && options.expected_digest != digest) {
    return make_error("draft_mismatch", "the digest is {}, expected --digest {}", digest, options.expected_digest);
  }
  if (options.expected_nonce && draft->transaction.payment)
    return make_error("draft_mismatch", "the draft has an idempotency key, expected --nonce {}",
                      *options.expected_nonce);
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

/// A counterparty can draft one deal twice, with different keys or nonces. Only a signer's own key prevents that.
Status check_signer_identity(const DraftOptions& options, const TransactionDraft& draft) {
  const Transaction& transaction = draft.transaction;
  const std::optional<std::string>& key = options.key.idempotency_key;
  const bool is_sender = options.signer.account_id == transaction.sender;
  if (key && (is_sender ? key != draft.idempotency_key : transaction.format == TransactionFormat::version_1)) {
    return make_error("draft_mismatch",
                      "the draft does not have this --idempotency-key for wallet {}; draft it again with that key",
                      options.signer.account_id);
  }
  const bool has_counterparty = !get_cosignatures(transaction.operation).empty();
  if (key || options.expected_nonce || (options.omits_key && !is_sender) ||
      (!has_counterparty && (transaction.payment || !is_deal(transaction.sender, transaction.operation)))) {
    if (!options.omits_key || !is_sender || !transaction.payment) return {};
    return make_error("draft_mismatch", "--without-idempotency-key: the draft has a key of wallet {}",
                      transaction.sender);
  }
  return make_error(
      "possible_duplicate",
      "another draft of this operation could execute too; give the --idempotency-key that wallet {} has for it. If no "
      "other draft of it that you signed can execute, {} confirms that instead",
      options.signer.account_id,
      !transaction.payment ? fmt::format("--nonce {}", transaction.nonce)
      : is_sender          ? "the key that \"transaction review\" shows"
                           : "--without-idempotency-key");
}

/// Returns the attempt that the signer's key has open. `connection` is null for an offline signer, who states with
/// --replace-attempt that the predecessor has failed.
Result<PaymentAttempt> choose_signer_attempt(const DraftOptions& options, const WalletConnection* connection,
                                             const TransactionDraft& draft, const KeyOptions& key) {
  const AccountId account_id = options.signer.account_id;
  const KeyedPayment payment = key.make_payment(draft.chain_id, account_id, draft.transaction.operation);
  if (connection == nullptr)
    return PaymentAttempt{payment.id, static_cast<uint16_t>(key.replaced_attempt ? *key.replaced_attempt + 1 : 0)};
  const Result<AttemptPlan> attempt =
      plan_attempt(*connection->client, account_id, payment, account_id != draft.transaction.sender);
  PROOFLEDGER_RETURN_IF_ERROR(attempt);
  if (attempt->result) return tl::unexpected(describe_used_key(account_id, *attempt->result));
  return attempt->payment;
}

/// Fails if `payment` would replace an attempt of the cosigner that approvals cover.
Status check_approvals_kept(const TransactionDraft& draft, AccountId account_id,
                            const std::optional<PaymentAttempt>& payment) {
  if (get_approvals(draft.transaction).empty() || draft.find_cosignature(account_id)->payment == payment) return {};
  return make_error(
      "draft_mismatch",
      "the draft's approvals cover another idempotency key or attempt of wallet {0}, and would become "
      "invalid. Draft it again, with --cosigner {0}:KEY or with wallet {0} as the first to approve or sign",
      account_id);
}

/// Derives a cosigner's attempt from its own key, and checks that of the sender.
Status apply_signer_key(const DraftOptions& options, const WalletConnection* connection, TransactionDraft& draft) {
  const AccountId account_id = options.signer.account_id;
  const bool is_sender = account_id == draft.transaction.sender;
  KeyOptions key = options.key;
  if (is_sender) key.idempotency_key = draft.idempotency_key;
  std::optional<PaymentAttempt> payment = find_mode_change_attempt(draft.transaction.operation);
  if (key.idempotency_key) {
    const Result<PaymentAttempt> attempt = choose_signer_attempt(options, connection, draft, key);
    PROOFLEDGER_RETURN_IF_ERROR(attempt);
    payment = *attempt;
  }
  if (!is_sender) {
    PROOFLEDGER_RETURN_IF_ERROR(check_approvals_kept(draft, account_id, payment));
    draft.set_cosigner_payment(account_id, payment);
  }
  if (!is_sender || payment == draft.transaction.payment) return {};
  return make_error(
      "attempt_not_open",
      "the draft has attempt {} of its key, expected {}; sign with the --retry-failed or --replace-attempt "
      "with which it was drafted, and offline with --replace-attempt",
      draft.transaction.payment.value().attempt, payment.value().attempt);
}

Status check_kind(const DraftOptions& options, const Transaction& transaction) {
  const std::string_view kind = operation_kind_names.at(transaction.operation.index());
  if (options.expected_kind == kind || (options.expected_kind.empty() && !needs_kind_option(transaction))) return {};
  if (!options.expected_kind.empty())
    return make_error("draft_mismatch", "the kind is {}, expected --kind {}", kind, options.expected_kind);
  return make_error("draft_mismatch", "the draft is no payment; review it, and confirm with --kind {}", kind);
}

/// Fails unless the consent of `key` has an effect for the signer's wallet, which is `account`.
Status check_consent(const DraftOptions& options, const Transaction& transaction, const PublicKey& key,
                     const Account& account, bool is_approval) {
  const AccountId account_id = options.signer.account_id;
  const SignerState* signers = find_signers(account.controls);
  if (is_approval) {
    if (signers != nullptr && std::ranges::binary_search(signers->policy.keys, key)) return {};
    return make_error("wrong_key", "{} is neither a signer of wallet {} nor a governance key", format_public_key(key),
                      account_id);
  }
  if (signers == nullptr) return {};
  Transaction candidate = transaction;
  candidate.public_key = key;
  if (account_id == transaction.sender ? is_sender_authorized(candidate, account.key, account.controls)
                                       : is_signer_authorized(transaction, account_id, key, account)) {
    return {};
  }
  return make_error("signature_missing",
                    "wallet {} needs {} signers: all but the last run \"transaction approve\" before this command",
                    account_id, signers->policy.threshold);
}

/// Adds an approval if `is_approval`, and otherwise the wallet's signature.
Result<CommandOutput> add_consent(const DraftOptions& options, bool is_approval) {
  const AccountId account_id = options.signer.account_id;
  const Result<KeySeed> seed = load_wallet_key(options.signer);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  const SigningKey key(*seed);
  std::optional<Account> account;
  if (!options.is_offline) {
    const Result<WalletSession> session =
        is_approval ? open_wallet(options.signer) : open_signing_wallet(options.signer);
    PROOFLEDGER_RETURN_IF_ERROR(session);
    if (options.key.idempotency_key && session->state.account.mode != AccountMode::ids)
      return tl::unexpected(make_import_error(account_id));
    // Governance approves while payments are suspended, for any wallet.
    const std::shared_ptr<const ChainContext> chain = session->client->get_epochs().get_chain();
    if (!is_approval || std::ranges::count(chain->membership.governance_keys, key.get_public_key()) == 0)
      account = session->state.account;
  }
  const auto connection = connect_unless_offline(options);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const fs::path path = fs::canonical(options.draft_files.front());
  const DirectoryLock lock(path.parent_path());
  Result<TransactionDraft> draft = load_draft(options, connection->get());
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  PROOFLEDGER_RETURN_IF_ERROR(check_kind(options, draft->transaction));
  const auto previous_keys = draft->list_signer_keys();
  if (account_id == draft->transaction.sender || draft->find_cosignature(account_id) != nullptr) {
    PROOFLEDGER_RETURN_IF_ERROR(check_signer_identity(options, *draft));
    PROOFLEDGER_RETURN_IF_ERROR(apply_signer_key(options, connection->get(), *draft));
    if (account)
      PROOFLEDGER_RETURN_IF_ERROR(
          check_consent(options, draft->transaction, key.get_public_key(), *account, is_approval));
  }
  PROOFLEDGER_RETURN_IF_ERROR(is_approval ? draft->add_approval(account_id, key)
                                          : draft->add_signature(account_id, key));
  Result<CommandOutput> review = review_transaction(*draft, connection->get());
  PROOFLEDGER_RETURN_IF_ERROR(review);
  replace_text_file(path, format_draft_file(*draft), Durability::synced);
  if (const std::vector<AccountId> undeclared = draft->list_undeclared_signers(); !is_approval && !undeclared.empty()) {
    print_progress(
        fmt::format("not signed yet: a signature covers every signer's public key, so repeat this command "
                    "after these wallets have run it: {}",
                    fmt::join(undeclared, ", ")));
  } else if (!std::ranges::includes(draft->list_signer_keys(), previous_keys)) {
    print_progress(
        "the earlier signatures covered another key or other approvals of this wallet, so their wallets must sign "
        "again");
  }
  return review;
}

Status check_complete(const TransactionDraft& draft) {
  const std::vector<AccountId> missing = draft.list_missing_signers();
  if (missing.empty()) return {};
  return make_error("signature_missing", "these wallets have yet to run \"transaction sign\": {}",
                    fmt::join(missing, ", "));
}

Result<CommandOutput> submit_draft(const SubmissionRequest& request, Client& client, const Transaction& transaction) {
  PaymentResult payment;
  if (transaction.payment) {
    payment = Payer(client, transaction.sender).submit_transaction(transaction, request.idempotency_key.value_or(""));
    if (payment.error && !request.idempotency_key) return tl::unexpected(*payment.error);
    if (!payment.error || payment.error->code == "possible_duplicate") return report_payment(request, client, payment);
  } else {
    const Result<SubmissionResult> result =
        client.submit_and_wait(transaction).and_then(std::bind_front(resolve_given_nonce, std::cref(transaction)));
    PROOFLEDGER_RETURN_IF_ERROR(result);
    if (result->proof) return report_submission(request, client, *result);
    PROOFLEDGER_RETURN_IF_ERROR(client.check_chain());
    payment.error = describe_missing_receipt(*result);
  }
  return make_error(
      payment.error->code, "{}; to retry without paying twice, submit this file again, or draft it again with {}",
      payment.error->message, transaction.payment ? "its --idempotency-key" : format_nonce_options(transaction));
}

Result<CommandOutput> run_submit(const DraftOptions& options) {
  const Result<TransactionDraft> draft = load_draft(options, nullptr);
  PROOFLEDGER_RETURN_IF_ERROR(draft.and_then(check_complete));
  const Transaction& transaction = draft->transaction;
  if (!options.receipt_file.empty())
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file, {options.draft_files.front()}));
  const Result<WalletConnection> connection = connect_wallets(options.signer);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const SubmissionRequest request{.sender = transaction.sender,
                                  .nonce = transaction.nonce,
                                  .idempotency_key = draft->idempotency_key,
                                  .makes_new_attempt = transaction.payment && transaction.payment->attempt > 0,
                                  .is_cancellation = find_kind<CancelId>(transaction.operation) != nullptr,
                                  .receipt_file = options.receipt_file};
  Status status;
  if (transaction.format == TransactionFormat::version_1 && !options.expected_nonce &&
      is_deal(transaction.sender, transaction.operation)) {
    status = make_error("possible_duplicate",
                        "an earlier version drafted this deal, and no search for another execution of it remains; "
                        "draft it again with --idempotency-key, or check the statement and confirm with --nonce {}",
                        transaction.nonce);
  } else if (!get_cosignatures(transaction.operation).empty()) {
    // A cosignature by a foreign key would use the nonce or attempt.
    TransactionDraft checked = *draft;
    status = remove_foreign_signatures(checked, *connection).and_then([&] { return check_complete(checked); });
  }
  if (status) return submit_draft(request, *connection->client, transaction);
  return report_earlier_result(request, *connection, transaction, status.error());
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

  CLI::App& approve =
      add_command("approve", "Add the approval of a wallet's signer or of governance, before any wallet signs",
                  [](const DraftOptions& given) { return add_consent(given, /*is_approval=*/true); });
  CLI::App& sign = add_command("sign", "Add one wallet's signature",
                               [](const DraftOptions& given) { return add_consent(given, /*is_approval=*/false); });
  for (CLI::App* command : {&approve, &sign}) {
    add_wallet_options(*command, options->signer);
    add_signing_options(*command, options->signer);
    add_key_options(*command, options->key, "The signer's own key for this operation, which then executes once for it");
    command->add_flag("--without-idempotency-key", options->omits_key, "Cosign without a key, as a legacy wallet must")
        ->excludes("--idempotency-key");
    command->add_option("--kind", options->expected_kind, "Accept only this kind; required for one that is no payment")
        ->type_name("NAME");
    command->add_flag("--offline", options->is_offline, offline_description);
  }

  CLI::App& submit =
      add_command("submit", "Send a fully signed draft, and wait for its receipt; a repeat has no effect", run_submit);
  submit.get_option("FILE")->description("The draft")->expected(1);
  add_connection_options(submit, options->signer.connection);
  add_timeout_option(submit, options->signer);
  for (CLI::App* command : {&approve, &sign, &submit}) {
    command
        ->add_option("--nonce", options->expected_nonce, "Accept only this nonce, and confirm it if an error asks to")
        ->transform(make_decimal_range(0, nonce_max))
        ->type_name("N");
  }
  submit.add_option("--receipt", options->receipt_file, "Write the receipt to this file")->type_name("FILE");
}

}  // namespace proofledger
