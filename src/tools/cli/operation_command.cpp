#include "cli/operation_command.hpp"

#include "base/hex.hpp"
#include "cli/integer_option.hpp"
#include "cli/membership_options.hpp"
#include "cli/submission_report.hpp"
#include "cli/transaction_review.hpp"
#include "client/payment.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "ledger/amount.hpp"
#include "ledger/effects.hpp"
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
  PROOFLEDGER_RETURN_IF_ERROR(check_new_draft_file(options.draft_file));
  Wallet wallet = connection.make_wallet(request.sender);
  request.validity = options.validity_seconds * 1s;
  const Result<Transaction> transaction = plan_draft(wallet, request);
  PROOFLEDGER_RETURN_IF_ERROR(transaction);
  PROOFLEDGER_RETURN_IF_ERROR(
      check_earlier_deals(*connection.client, *transaction, connection.timeout, request.nonce.has_value()));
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

Result<SubmissionResult> sign_and_send(const OperationOptions& options, const WalletConnection& connection,
                                       OperationRequest request) {
  std::vector<AccountId> signers = list_cosigners(request.sender, request.operation);
  signers.insert(signers.begin(), request.sender);
  std::map<AccountId, SigningKey> keys;
  for (const AccountId account_id : signers) {
    const Result<KeySeed> seed = find_signer_key(connection, options, account_id);
    if (!seed && seed.error().code == "wrong_key" && request.nonce) {
      Wallet sender = connection.make_wallet(request.sender);
      return find_earlier_result(sender, {request.sender, *request.nonce, 0, request.operation}, seed.error());
    }
    PROOFLEDGER_RETURN_IF_ERROR(seed);
    keys.emplace(account_id, *seed);
  }
  request.add_cosignatures = [&](Transaction& transaction) {
    for (const AccountId account_id : std::span(signers).subspan(1))
      cosign_transaction(transaction, connection.client->get_chain().chain_id, account_id, keys.at(account_id));
  };
  return send_operation_once(*connection.client, keys.at(request.sender), request);
}

}  // namespace

void add_operation_options(CLI::App& command, OperationOptions& options) {
  add_list_option(command, "--key-file", options.key_files, "FILE", "A signer's key, instead of a development key");
  add_wallet_seed_option(command, options.wallet.connection);
  command
      .add_option("--nonce", options.nonce, "Idempotency key: a repeat returns the original outcome (default: unused)")
      ->transform(make_decimal_range(0, nonce_max))
      ->type_name("N");
  command
      .add_option("--reference", options.reference,
                  "Shown on the statements: text, a UUID or 32 hexadecimal digits. It is not an idempotency key.")
      ->type_name("TEXT");
  command.add_option("--receipt", options.receipt_file, "Write the receipt to this file")->type_name("FILE");
  command.add_option("--draft", options.draft_file, "Send nothing, and write a file for \"transaction sign\"")
      ->excludes("--receipt")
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

Result<CommandOutput> run_operation(const OperationOptions& options, const WalletConnection& connection,
                                    AccountId sender, const Operation& operation, const std::string& sender_option) {
  const OperationRequest request{.sender = sender,
                                 .operation = operation,
                                 .nonce = options.nonce,
                                 .generates_reference = !options.reference,
                                 .on_signed = std::bind_front(print_retry_options, sender_option)};
  if (!options.draft_file.empty()) return write_draft(options, connection, request);
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file));
  const Result<SubmissionResult> result = sign_and_send(options, connection, request);
  PROOFLEDGER_RETURN_IF_ERROR(result);
  return report_submission(
      {.nonce = options.nonce, .receipt_file = options.receipt_file, .sender_option = sender_option},
      *connection.client, *result);
}

}  // namespace proofledger
