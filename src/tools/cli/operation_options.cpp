#include "base/hex.hpp"
#include "cli/integer_option.hpp"
#include "cli/membership_options.hpp"
#include "cli/operation_command.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

template <typename Value>
Result<Value> require_valid_option(std::string_view option_name, Result<Value> result) {
  if (result) return result;
  return make_error(usage_error_code, "{}: {}", option_name, result.error().message);
}

void add_cosigner_key(std::map<AccountId, std::string>& keys, const std::string& text) {
  const size_t colon_offset = text.find(':');
  const Result<AccountId> account_id = parse_address(text.substr(0, colon_offset));
  if (!account_id || colon_offset == std::string::npos)
    throw CLI::ValidationError("--cosigner", "expected a wallet, a colon and a key, such as 7:order-1042");
  const std::string key = text.substr(colon_offset + 1);
  if (const std::string reason = validate_idempotency_key(key); !reason.empty())
    throw CLI::ValidationError("--cosigner", reason);
  if (!keys.emplace(*account_id, key).second)
    throw CLI::ValidationError("--cosigner", fmt::format("wallet {} has two keys", *account_id));
}

}  // namespace

void add_identity_options(CLI::App& command, OperationOptions& options) {
  add_key_options(command, options.key,
                  "Executes once: a repeat returns the original outcome (default: a new key, which is printed)");
  command
      .add_option("--nonce", options.nonce, "Use this nonce instead of a key: a repeat returns the original outcome")
      ->transform(make_decimal_range(0, nonce_max))
      ->excludes("--idempotency-key")
      ->type_name("N");
  const auto parse_attempt_id = [&options](const std::string& text) {
    const Result<AttemptId> attempt_id = parse_fixed_hex<AttemptId>(text);
    if (!attempt_id) throw CLI::ValidationError("--attempt", attempt_id.error().message);
    options.attempt_id = *attempt_id;
  };
  command
      .add_option_function<std::string>("--attempt", parse_attempt_id,
                                        "For a retry with --nonce: the id that the command printed")
      ->needs("--nonce")
      ->type_name("HEX");
}

void add_operation_options(CLI::App& command, OperationOptions& options) {
  add_list_option(command, "--key-file", options.key_files, "FILE", "A signer's key, instead of a development key");
  add_wallet_seed_option(command, options.wallet.connection);
  add_identity_options(command, options);
  command
      .add_option_function<std::string>(
          "--cosigner", [&options](const std::string& text) { add_cosigner_key(options.cosigner_keys, text); },
          "A cosigner's own idempotency key (default: that of the sender); the wallet need not be debited")
      ->trigger_on_parse()
      ->needs("--idempotency-key")
      ->type_name("ID:KEY");
  command
      .add_option("--reference", options.reference,
                  "Shown on the statements: text, a UUID or 32 hexadecimal digits. It is no idempotency key.")
      ->type_name("TEXT");
  command.add_option("--receipt", options.receipt_file, "Write the receipt to this file")->type_name("FILE");
  command.add_option("--draft", options.draft_file, "Send nothing, and write a file for \"transaction sign\"")
      ->excludes("--receipt")
      ->type_name("FILE");
  command
      .add_option("--valid-for", options.validity_seconds, "Time after which it expires (default for a draft: 3600)")
      ->transform(make_decimal_range(1, 604'800))
      ->type_name("SECONDS");
}

void add_control_operation_options(CLI::App& command, OperationOptions& options) {
  add_operation_options(command, options);
  for (const char* name : {"--reference", "--cosigner"}) command.remove_option(command.get_option(name));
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

}  // namespace proofledger
