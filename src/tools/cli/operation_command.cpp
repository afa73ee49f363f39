#include "cli/operation_command.hpp"

#include "chain/public_key_text.hpp"
#include "cli/transaction_review.hpp"
#include "client/idempotency_key.hpp"
#include "client/payment.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "ledger/effects.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

constexpr uint32_t default_draft_validity_seconds = 3600;
/// No command but a draft takes these nonces. The range occupies at most an eighth of a nonce tree's leaves.
constexpr Nonce first_draft_nonce = Nonce{3} << 62;
constexpr Nonce draft_nonce_count = Nonce{1} << 22;
constexpr int nonce_draw_count_max = 64;

Result<Nonce> draw_unused_nonce(Wallet sender) {
  for (int draw_count = 0; draw_count < nonce_draw_count_max; ++draw_count) {
    const Nonce nonce = first_draft_nonce + (get_native_random_source().draw_uint64() % draft_nonce_count);
    const Result<NonceSet> used = sender.prove_used_nonces({nonce, nonce});
    PROOFLEDGER_RETURN_IF_ERROR(used);
    if (used->empty()) return nonce;
  }
  return make_error("nonces_exhausted", "wallet {} has used most nonces for drafts; give --nonce", sender.get_id());
}

/// Refuses options with which two commands for one operation would not share a key or a nonce.
Status check_operation_identity(const OperationOptions& options, const PlannedOperation& plan) {
  if (!options.nonce && !options.key.idempotency_key && is_deal(plan.sender, plan.operation)) {
    return make_error(usage_error_code,
                      "a --reference no longer keeps a redemption or a cosigned transfer from executing twice; give "
                      "--idempotency-key, or --nonce for a wallet that accepts no keys. Before you repeat what an "
                      "earlier version sent, import it or check the wallet's statement");
  }
  if (options.nonce && !plan.sender_option.empty() && find_kind<AtomicTransfer>(plan.operation) != nullptr &&
      !list_cosigners(plan.sender, plan.operation).empty()) {
    return make_error(usage_error_code,
                      "--nonce needs --from, the wallet that the nonce belongs to, because the rows debit several; a "
                      "retry must name the sender of its first attempt");
  }
  return {};
}

/// One run of a command.
class OperationRun {
 public:
  OperationRun(const OperationOptions& options, const WalletConnection& connection, const PlannedOperation& plan)
      : options_(options),
        connection_(connection),
        client_(*connection.client),
        plan_(plan),
        key_(options.key),
        transaction_{.sender = plan.sender,
                     .nonce = options.nonce.value_or(no_nonce),
                     .operation = plan.operation,
                     .format = TransactionFormat::version_2,
                     .payment = find_mode_change_attempt(plan.operation)},
        submission_{.sender = plan.sender,
                    .makes_new_attempt = key_.retries_failed || key_.replaced_attempt,
                    .receipt_file = options.receipt_file,
                    .failure_message = plan.failure_message,
                    .sender_option = plan.sender_option} {}

  Result<CommandOutput> run() {
    PROOFLEDGER_RETURN_IF_ERROR(choose_key());
    PROOFLEDGER_RETURN_IF_ERROR(add_cosigners());
    choose_attempt_id();
    const bool is_draft = !options_.draft_file.empty();
    if (key_.idempotency_key && (is_draft || !get_cosignatures(transaction_.operation).empty())) {
      PROOFLEDGER_RETURN_IF_ERROR(plan_attempts());
      if (earlier_result_) return is_draft ? refuse_draft() : report_payment(submission_, client_, *earlier_result_);
    }
    if (is_draft) return write_draft();
    const Result<KeySeeds> key_seeds = load_signer_keys();
    if (!key_seeds) return report_earlier_result(submission_, connection_, transaction_, key_seeds.error());
    return key_.idempotency_key ? send_with_key(*key_seeds) : send_with_nonce(*key_seeds);
  }

 private:
  const Hash& get_chain_id() const { return client_.get_chain().chain_id; }

  /// Generates a key if the command has neither a key nor a nonce, and the sender accepts keys.
  Status choose_key() {
    if (options_.nonce || transaction_.payment) return {};
    std::optional<AccountMode> mode = plan_.sender_mode;
    if (!mode) {
      const Result<FinalAccount> state = connection_.prove_account(plan_.sender);
      if (state) mode = state->account.mode;
      if (!state && (state.error().code != "forbidden" || !key_.idempotency_key)) return tl::unexpected(state.error());
    }
    if (key_.idempotency_key && mode.value_or(AccountMode::ids) != AccountMode::ids)
      return tl::unexpected(make_import_error(plan_.sender));
    submission_.is_key_generated = !key_.idempotency_key && mode == AccountMode::ids;
    if (submission_.is_key_generated) key_.idempotency_key = generate_idempotency_key();
    submission_.idempotency_key = key_.idempotency_key;
    return {};
  }

  /// Without a reference of the caller's, the random one identifies the payment, so it needs no attempt id.
  void choose_attempt_id() {
    if (options_.attempt_id) {
      set_attempt_id(transaction_, *options_.attempt_id, NonceOrigin::caller);
    } else if (!key_.idempotency_key && !options_.nonce && options_.reference) {
      set_attempt_id(transaction_, generate_attempt_id(), NonceOrigin::client);
    }
  }

  Status add_cosigners() {
    for (const AccountId account_id : list_cosigners(plan_.sender, plan_.operation))
      set_cosignature(transaction_, {.account_id = account_id});
    for (const auto& [account_id, key] : options_.cosigner_keys) {
      set_cosignature(transaction_, {.account_id = account_id});
      if (account_id == plan_.sender || get_cosignatures(transaction_.operation).empty()) {
        return make_error(usage_error_code,
                          "--cosigner {}: only another wallet than the sender can cosign, and only "
                          "--legs, a capture, an issuance or a redemption",
                          account_id);
      }
    }
    return {};
  }

  std::vector<AccountId> list_signers() const {
    std::vector<AccountId> account_ids{plan_.sender};
    for (const Cosignature& cosignature : get_cosignatures(transaction_.operation))
      account_ids.push_back(cosignature.account_id);
    return account_ids;
  }

  /// By default a cosigner takes the sender's key, so that no other choice of the sender can repeat the operation.
  Result<std::optional<std::string>> find_signer_idempotency_key(AccountId account_id) const {
    if (account_id == plan_.sender) return key_.idempotency_key;
    const Result<std::optional<FinalAccount>> state = connection_.find_readable_account(account_id);
    PROOFLEDGER_RETURN_IF_ERROR(state);
    const bool accepts_keys = *state && (*state)->account.mode == AccountMode::ids;
    const auto own_key = options_.cosigner_keys.find(account_id);
    if (own_key == options_.cosigner_keys.end()) return accepts_keys ? key_.idempotency_key : std::nullopt;
    if (*state && !accepts_keys) return tl::unexpected(make_import_error(account_id));
    return own_key->second;
  }

  /// A cosigner's abort or cancellation is no outcome of the deal, and leaves the sender's key open.
  Status check_cosigner_result(AccountId account_id, const PaymentResult& result) const {
    const bool is_cancelled = result.status == PaymentState::cancelled;
    if (!is_cancelled && find_kind<AbortAttempt>(result.receipt.transaction.operation) == nullptr) return {};
    return make_error("idempotency_key_used",
                      "cosigner {} has {} attempt {} of its idempotency key, so nothing was sent. The key of wallet {} "
                      "can still pay, until \"wallet abort\" or \"wallet cancel\" of that wallet",
                      account_id, is_cancelled ? "cancelled" : "aborted", result.attempt, plan_.sender);
  }

  /// Gives each signer its open attempt, or sets earlier_result_.
  Status plan_attempts() {
    for (const AccountId account_id : list_signers()) {
      const Result<std::optional<std::string>> signer_key = find_signer_idempotency_key(account_id);
      PROOFLEDGER_RETURN_IF_ERROR(signer_key);
      if (!*signer_key) continue;
      KeyOptions key = key_;
      key.idempotency_key = *signer_key;
      const bool is_cosigner = account_id != plan_.sender;
      const Result<AttemptPlan> attempt =
          plan_attempt(client_, account_id, key.make_payment(get_chain_id(), account_id, plan_.operation), is_cosigner);
      PROOFLEDGER_RETURN_IF_ERROR(attempt);
      if (attempt->result) {
        if (is_cosigner) PROOFLEDGER_RETURN_IF_ERROR(check_cosigner_result(account_id, *attempt->result));
        earlier_result_ = attempt->result;
        if (is_cosigner) submission_.cosigner = account_id;
        break;
      }
      if (is_cosigner) {
        set_cosignature(transaction_, {.account_id = account_id, .payment = attempt->payment});
      } else {
        transaction_.payment = attempt->payment;
      }
    }
    return {};
  }

  /// Returns the one of the key files that is the key of `account_id`, or else its development key if that is.
  Result<KeySeed> find_signer_key(AccountId account_id) const {
    if (account_id == plan_.sender && plan_.sender_key) return *plan_.sender_key;
    const Result<FinalAccount> state = connection_.prove_account(account_id);
    PROOFLEDGER_RETURN_IF_ERROR(state);
    const auto is_account_key = [&](const KeySeed& seed) {
      return state->account.accepts_key(SigningKey(seed).get_public_key());
    };
    for (const std::filesystem::path& path : options_.key_files) {
      Result<KeySeed> seed = read_key_file(path);
      if (!seed || is_account_key(*seed)) return seed;
    }
    Result<KeySeed> seed = load_wallet_key({.connection = options_.wallet.connection, .account_id = account_id});
    if (seed && is_account_key(*seed)) return seed;
    if (find_signers(state->account.controls) != nullptr)
      return make_error("wrong_key", "no --key-file is a signer or the hot key of wallet {}", account_id);
    return make_error("wrong_key",
                      "no --key-file has the public key {} of wallet {}; to sign on separate machines, use --draft",
                      format_public_key(state->account.key), account_id);
  }

  Result<KeySeeds> load_signer_keys() const {
    if (plan_.refusal) return tl::unexpected(*plan_.refusal);
    KeySeeds key_seeds;
    for (const AccountId account_id : list_signers()) {
      const Result<KeySeed> seed = find_signer_key(account_id);
      PROOFLEDGER_RETURN_IF_ERROR(seed);
      key_seeds.emplace(account_id, *seed);
    }
    for (const std::filesystem::path& path : options_.key_files) {
      const Result<KeySeed> seed = read_key_file(path);
      PROOFLEDGER_RETURN_IF_ERROR(seed);
      if (std::ranges::count(key_seeds, *seed, &KeySeeds::value_type::second) != 0) continue;
      return make_error(
          "wrong_key",
          "--key-file {} would sign nothing: it is not the key of wallet {}. A wallet signs with one key; "
          "further signers approve a --draft",
          path.string(), fmt::join(list_signers(), " or "));
    }
    return key_seeds;
  }

  /// Returns nothing without `validity_seconds`.
  Result<std::optional<uint64_t>> choose_expiry_time(std::optional<uint32_t> validity_seconds) const {
    if (!validity_seconds) return std::nullopt;
    return client_.get_signing_context().map([&](const SigningContext& context) {
      return std::optional(choose_expiry_time_ms(context, *validity_seconds * 1s));
    });
  }

  Result<CommandOutput> send_with_key(const KeySeeds& key_seeds) const {
    const Result<std::optional<uint64_t>> expiry_time_ms = choose_expiry_time(options_.validity_seconds);
    PROOFLEDGER_RETURN_IF_ERROR(expiry_time_ms);
    if (submission_.is_key_generated) print_retry_options(submission_, transaction_);
    const Payer payer(client_, plan_.sender, {key_seeds.at(plan_.sender), key_seeds, *expiry_time_ms});
    KeyedPayment payment = key_.make_payment(get_chain_id(), plan_.sender, transaction_.operation);
    payment.cosigner_keys = options_.cosigner_keys;
    PaymentResult result = payer.send_payment(payment);
    if (!result.receipt.proof) result.receipt.transaction = transaction_;
    return report_payment(submission_, client_, result);
  }

  Result<CommandOutput> send_with_nonce(const KeySeeds& key_seeds) {
    const Result<std::optional<uint64_t>> expiry_time_ms = choose_expiry_time(options_.validity_seconds);
    PROOFLEDGER_RETURN_IF_ERROR(expiry_time_ms);
    OperationRequest request{.sender = plan_.sender,
                             .operation = transaction_.operation,
                             .nonce = options_.nonce,
                             .generates_reference = !options_.reference,
                             .expiry_time_ms = expiry_time_ms->value_or(0),
                             .cosigner_key_seeds = key_seeds,
                             .attempt_id = find_attempt_id(transaction_)};
    if (options_.validity_seconds) request.validity += *options_.validity_seconds * 1s;
    // Equal openings have no reference that tells them apart, so a printed nonce would not identify one.
    if (find_reference(plan_.operation)) request.on_signed = std::bind_front(print_retry_options, submission_);
    submission_.nonce = options_.nonce;
    return send_operation_once(client_, SigningKey(key_seeds.at(plan_.sender)), request)
        .map([&](const SubmissionResult& result) { return report_submission(submission_, client_, result); });
  }

  Result<CommandOutput> refuse_draft() const {
    return tl::unexpected(describe_used_key(submission_.cosigner.value_or(plan_.sender), earlier_result_.value()));
  }

  Result<CommandOutput> write_draft() {
    if (!transaction_.payment && !options_.nonce) {
      const Result<Nonce> nonce = draw_unused_nonce(connection_.make_wallet(plan_.sender));
      PROOFLEDGER_RETURN_IF_ERROR(nonce);
      transaction_.nonce = *nonce;
      if (!options_.reference) transaction_.operation = replace_reference(transaction_.operation, generate_reference());
    }
    const Result<SigningContext> context = client_.get_signing_context();
    PROOFLEDGER_RETURN_IF_ERROR(context);
    transaction_.generation = context->generation;
    if (!find_attempt_id(transaction_)) transaction_.expiry_height = no_expiry_height;
    transaction_.expiry_time_ms =
        choose_expiry_time_ms(*context, options_.validity_seconds.value_or(default_draft_validity_seconds) * 1s);
    TransactionDraft draft{get_chain_id(), transaction_, key_.idempotency_key};
    for (const AccountId account_id : list_signers()) {
      const Result<std::optional<FinalAccount>> state = connection_.find_readable_account(account_id);
      PROOFLEDGER_RETURN_IF_ERROR(state);
      if (*state) draft.set_public_key(account_id, (*state)->account.key);
    }
    Result<CommandOutput> review = review_transaction(draft, &connection_);
    if (review)
      replace_text_file(std::filesystem::absolute(options_.draft_file), format_draft_file(draft), Durability::synced);
    return review;
  }

  const OperationOptions& options_;
  const WalletConnection& connection_;
  Client& client_;
  const PlannedOperation& plan_;
  /// With the generated key, if any.
  KeyOptions key_;
  /// Unsigned.
  Transaction transaction_;
  SubmissionRequest submission_;
  std::optional<PaymentResult> earlier_result_;
};

}  // namespace

Result<CommandOutput> run_operation(const OperationOptions& options, const WalletConnection& connection,
                                    const PlannedOperation& plan) {
  if (!options.draft_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_new_draft_file(options.draft_file));
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file));
  PROOFLEDGER_RETURN_IF_ERROR(check_operation_identity(options, plan));
  return OperationRun(options, connection, plan).run();
}

Result<CommandOutput> draft_operation(const OperationOptions& options, const Operation& operation) {
  return connect_wallets(options.wallet).and_then([&](const WalletConnection& connection) {
    return run_operation(options, connection, {options.wallet.account_id, operation});
  });
}

CLI::Option* add_draft_option(CLI::App& command, std::filesystem::path& draft_file, const std::string& description) {
  return command.add_option("--draft", draft_file, "Send nothing, and write " + description)->type_name("FILE");
}

}  // namespace proofledger
