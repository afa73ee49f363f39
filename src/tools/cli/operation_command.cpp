#include "cli/operation_command.hpp"

#include "base/hex.hpp"
#include "cli/integer_option.hpp"
#include "cli/membership_options.hpp"
#include "cli/signed_redemptions.hpp"
#include "cli/submission_report.hpp"
#include "cli/transaction_review.hpp"
#include "client/payment.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "ledger/amount.hpp"
#include "ledger/effects.hpp"
#include "wallet/deal_search.hpp"
#include "wallet/draft_planning.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

template <typename Value>
Result<Value> require_valid_option(std::string_view option_name, Result<Value> result) {
  if (result) return result;
  return make_error(usage_error_code, "{}: {}", option_name, result.error().message);
}

Result<CommandOutput> write_draft(const OperationOptions& options, const WalletConnection& connection,
                                  OperationRequest request) {
  Wallet wallet = connection.make_wallet(request.sender);
  request.validity = options.validity_seconds * 1s;
  const Result<Transaction> transaction = plan_draft(wallet, request);
  PROOFLEDGER_RETURN_IF_ERROR(transaction);
  const TransactionDraft draft{connection.client->get_chain().chain_id, *transaction};
  Result<CommandOutput> review = review_transaction(draft, &connection);
  if (review)
    replace_text_file(std::filesystem::absolute(options.draft_file), format_draft_file(draft), Durability::synced);
  return review;
}

/// Returns the one of options.key_files that is the key of `account_id`, or else its development key if that is.
Result<KeySeed> find_signer_key(const WalletConnection& connection, const OperationOptions& options,
                                AccountId account_id) {
  const Result<FinalAccount> state = connection.prove_account(account_id);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  const auto is_account_key = [&](const KeySeed& seed) {
    return SigningKey(seed).get_public_key() == state->account.key;
  };
  for (const std::filesystem::path& path : options.key_files) {
    Result<KeySeed> seed = read_key_file(path);
    if (!seed || is_account_key(*seed)) return seed;
  }
  Result<KeySeed> seed = load_wallet_key({.connection = options.wallet.connection, .account_id = account_id});
  if (seed && is_account_key(*seed)) return seed;
  return make_error("wrong_key",
                    "no --key-file has the public key {} of wallet {}; to sign on separate machines, use --draft",
                    format_hex(state->account.key), account_id);
}

/// Tests every key of the command, because the one that signed `transaction` may have been rotated since.
bool is_own_retry(const WalletConnection& connection, const OperationOptions& options, const Transaction& transaction) {
  const auto is_signer = [&](const Result<KeySeed>& seed) {
    return seed && options.attempt_id &&
           is_signed_retry(transaction, connection.client->get_chain().chain_id, SigningKey(*seed),
                           *options.attempt_id);
  };
  return std::ranges::any_of(options.key_files, is_signer, read_key_file) ||
         is_signer(load_wallet_key({.connection = options.wallet.connection, .account_id = transaction.sender}));
}

Result<SubmissionResult> sign_and_send(const OperationOptions& options, const WalletConnection& connection,
                                       OperationRequest request) {
  const auto find_original = [&](const Error& refusal) {
    Wallet sender = connection.make_wallet(request.sender);
    return find_earlier_result(sender, {request.sender, request.nonce.value(), 0, request.operation}, refusal)
        .and_then([&](const SubmissionResult& result) {
          return is_own_retry(connection, options, result.transaction) ? result
                                                                       : check_attempt_id(request.attempt_id, result);
        });
  };
  std::vector<AccountId> signers = list_cosigners(request.sender, request.operation);
  signers.insert(signers.begin(), request.sender);
  std::map<AccountId, SigningKey> keys;
  for (const AccountId account_id : signers) {
    const Result<KeySeed> seed = find_signer_key(connection, options, account_id);
    if (!seed && seed.error().code == "wrong_key" && request.nonce) return find_original(seed.error());
    PROOFLEDGER_RETURN_IF_ERROR(seed);
    keys.emplace(account_id, *seed);
  }
  request.add_cosignatures = [&](Transaction& transaction) {
    const Hash& chain_id = connection.client->get_chain().chain_id;
    for (const AccountId account_id : std::span(signers).subspan(1))
      cosign_transaction(transaction, chain_id, account_id, keys.at(account_id));
    return record_signed_redemption(options.wallet.connection, &connection, chain_id, transaction);
  };
  Result<SubmissionResult> result = send_operation_once(*connection.client, keys.at(request.sender), request);
  if (!result && result.error().code == "possible_duplicate" && request.nonce) return find_original(result.error());
  return result;
}

/// Refuses options with which two commands for one operation would not share a sender and a nonce.
Status check_operation_identity(const OperationOptions& options, const Transaction& transaction, bool is_sender_given) {
  if (is_deal(transaction)) {
    if (options.nonce ? find_deal_attempt(transaction).has_value() : transaction.sender == get_deal_sender(transaction))
      return {};
    if (find_kind<AtomicTransfer>(transaction.operation) != nullptr &&
        list_cosigners(get_deal_sender(transaction), transaction.operation).empty()) {
      return make_error(usage_error_code,
                        "the rows debit only wallet {}, which must be the sender if they have a --reference; its "
                        "--nonce is then the only idempotency key, so first check its statement for an earlier attempt",
                        get_deal_sender(transaction));
    }
    return make_error(usage_error_code,
                      "an operation with this --reference executes once only with the nonce that it determines, of "
                      "wallet {}, so omit {}. If an earlier version has sent or signed it and it has not expired, "
                      "first cancel that nonce with \"wallet cancel-nonces\"",
                      get_deal_sender(transaction),
                      find_kind<Redeem>(transaction.operation) != nullptr ? "--nonce" : "--from and --nonce");
  }
  if (list_cosigners(transaction.sender, transaction.operation).empty()) return {};
  if (!options.nonce && !options.draft_file.empty()) {
    return make_error(usage_error_code,
                      "a draft with a cosigner needs a --reference of its own, or else each draft of it can execute");
  }
  if (options.nonce && !is_sender_given && find_kind<AtomicTransfer>(transaction.operation) != nullptr) {
    return make_error(usage_error_code,
                      "--nonce needs --from, the wallet that the nonce belongs to, because the rows debit several; a "
                      "retry must name the sender of its first attempt, by default that of the first row at that time");
  }
  return {};
}

/// Returns the outcome of an earlier command with the same options, such as one of an earlier version, or `refusal`.
Result<SubmissionResult> find_repeated_result(const WalletConnection& connection, const Transaction& transaction,
                                              const Error& refusal) {
  Wallet sender = connection.make_wallet(transaction.sender);
  PROOFLEDGER_RETURN_IF_ERROR(sender.wait_for_executed_transactions());
  Result<SubmissionResult> result = find_earlier_result(sender, transaction, refusal);
  if (result && result->status == SubmissionStatus::conflict) return tl::unexpected(refusal);
  return result;
}

}  // namespace

void add_operation_options(CLI::App& command, OperationOptions& options) {
  add_list_option(command, "--key-file", options.key_files, "FILE", "A signer's key, instead of a development key");
  add_wallet_seed_option(command, options.wallet.connection);
  command
      .add_option("--nonce", options.nonce, "Idempotency key: a repeat returns the original outcome (default: unused)")
      ->transform(make_decimal_range(0, nonce_max))
      ->type_name("N");
  const auto parse_attempt_id = [&options](const std::string& text) {
    const Result<AttemptId> attempt_id = parse_fixed_hex<AttemptId>(text);
    if (!attempt_id) throw CLI::ValidationError("--attempt", attempt_id.error().message);
    options.attempt_id = *attempt_id;
  };
  command
      .add_option_function<std::string>("--attempt", parse_attempt_id, "For a retry: the id that the command printed")
      ->needs("--nonce")
      ->type_name("HEX");
  command
      .add_option("--reference", options.reference,
                  "Shown on the statements: text, a UUID or 32 hexadecimal digits. It is an idempotency key only for a "
                  "redemption, and for --legs with a cosigner.")
      ->type_name("TEXT");
  command.add_option("--receipt", options.receipt_file, "Write the receipt to this file")->type_name("FILE");
  command.add_option("--draft", options.draft_file, "Send nothing, and write a file for \"transaction sign\"")
      ->excludes("--receipt", "--attempt")
      ->type_name("FILE");
  command.add_option("--valid-for", options.validity_seconds, "Least time until the draft expires (default: 3600)")
      ->transform(make_decimal_range(1, 604'800))
      ->needs("--draft")
      ->type_name("SECONDS");
}

Result<ClientReference> parse_reference_option(const OperationOptions& options) {
  return options.reference ? require_valid_option("--reference", encode_reference(*options.reference))
                           : ClientReference();
}

Result<Amount> parse_amount_option(const std::string& text, uint8_t decimal_count) {
  Result<Amount> amount = require_valid_option("--amount", parse_amount(text, decimal_count));
  if (amount && *amount == 0) return make_error(usage_error_code, "--amount must be positive, got \"{}\"", text);
  return amount;
}

void record_attempt(const OperationOptions& options, SubmissionRequest& submission, const Transaction& transaction) {
  // A given nonce, a generated reference and a deal's reference each identify the operation already.
  const bool needs_new_id = !options.nonce && options.reference && !is_deal(transaction);
  submission.attempt_id = needs_new_id ? get_attempt_id(transaction) : options.attempt_id;
  print_retry_options(submission, transaction);
}

Result<CommandOutput> run_operation(const OperationOptions& options, const WalletConnection& connection,
                                    AccountId sender, const Operation& operation, const std::string& sender_option) {
  const bool is_draft = !options.draft_file.empty();
  if (is_draft) PROOFLEDGER_RETURN_IF_ERROR(check_new_draft_file(options.draft_file));
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file));
  const Transaction transaction{.sender = sender, .nonce = options.nonce.value_or(0), .operation = operation};
  const Status identity = check_operation_identity(options, transaction, sender_option.empty());
  if (!identity && (is_draft || !options.nonce)) return tl::unexpected(identity.error());
  SubmissionRequest submission{
      .nonce = options.nonce, .receipt_file = options.receipt_file, .sender_option = sender_option};
  OperationRequest request{.sender = sender,
                           .operation = operation,
                           .nonce = options.nonce,
                           .generates_reference = !options.reference,
                           .on_signed = std::bind_front(record_attempt, std::cref(options), std::ref(submission)),
                           .attempt_id = options.attempt_id};
  if (options.nonce && can_repeat_deal(transaction)) {
    PROOFLEDGER_RETURN_IF_ERROR(check_deal(*connection.client, transaction, connection.timeout, /*is_confirmed=*/true));
  } else if (is_deal(transaction)) {
    request.choose_nonce = [&] { return choose_deal_nonce(*connection.client, transaction, connection.timeout); };
  } else if (can_repeat_deal(transaction)) {
    PROOFLEDGER_RETURN_IF_ERROR(check_no_equal_deal(*connection.client, transaction, connection.timeout));
  }
  if (is_draft) return write_draft(options, connection, request);
  const Result<SubmissionResult> result = identity ? sign_and_send(options, connection, request)
                                                   : find_repeated_result(connection, transaction, identity.error());
  PROOFLEDGER_RETURN_IF_ERROR(result);
  return report_submission(submission, *connection.client, *result);
}

}  // namespace proofledger
