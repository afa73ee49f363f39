#include "cli/key_options.hpp"

#include "cli/integer_option.hpp"
#include "ledger/attempt.hpp"

namespace proofledger {

KeyedPayment KeyOptions::make_payment(const Hash& chain_id, AccountId account_id, const Operation& operation) const {
  KeyedPayment payment = make_keyed_payment(chain_id, account_id, idempotency_key.value(), operation).value();
  payment.retries_failed = retries_failed;
  payment.replaced_attempt = replaced_attempt;
  return payment;
}

std::string validate_idempotency_key(const std::string& key) {
  const Result<PaymentId> id = derive_payment_id({}, 0, key);
  return id ? "" : id.error().message;
}

CLI::Option* add_idempotency_key_option(CLI::App& command, std::optional<std::string>& key,
                                        const std::string& description) {
  return command.add_option("--idempotency-key", key, description)->check(validate_idempotency_key)->type_name("KEY");
}

void add_key_options(CLI::App& command, KeyOptions& options, const std::string& description) {
  CLI::Option* key = add_idempotency_key_option(command, options.idempotency_key, description);
  command.add_flag("--retry-failed", options.retries_failed, "Make one more attempt if the key's last one has failed")
      ->needs(key);
  command
      .add_option("--replace-attempt", options.replaced_attempt,
                  "Correct this failed or aborted attempt of the key, with other fields")
      ->transform(make_decimal_range(0, attempt_max - 1))
      ->needs(key)
      ->type_name("N");
}

Result<AttemptPlan> plan_attempt(Client& client, AccountId account_id, KeyedPayment payment, bool is_cosigner) {
  const Result<PaymentResult> last = Payer(client, account_id).look_up_key(payment);
  const bool needs_proof = !is_cosigner && (payment.retries_failed || payment.replaced_attempt);
  if (!last && last.error().code == "forbidden" && !needs_proof) return AttemptPlan{{payment.id}};
  PROOFLEDGER_RETURN_IF_ERROR(last);
  if (is_cosigner && last->status == PaymentState::unused) payment.replaced_attempt.reset();
  return choose_next_attempt(payment, *last).map([&](std::optional<uint16_t> attempt) {
    return attempt ? AttemptPlan{{payment.id, *attempt}} : AttemptPlan{.result = compare_operations(payment, *last)};
  });
}

Error make_import_error(AccountId account_id) {
  return {"import_required",
          fmt::format("wallet {} does not accept idempotency keys yet. Run \"wallet import\", or \"wallet enable-ids\" "
                      "if no key, payout or deal that an earlier version paid can be sent again",
                      account_id)};
}

}  // namespace proofledger
