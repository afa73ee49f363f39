#include "cli/transaction_review.hpp"

#include <boost/json/value_from.hpp>

#include "api/batch_json.hpp"
#include "base/hex.hpp"
#include "chain/public_key_text.hpp"
#include "cli/control_options.hpp"
#include "cli/time_text.hpp"
#include "client/operation_reference.hpp"
#include "csv/csv_reader.hpp"
#include "ledger/amount.hpp"
#include "ledger/authority.hpp"
#include "ledger/effects.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

/// A posting of format 1 has the currency of its wallets.
Result<std::optional<Currency>> find_posting_currency(const Posting& posting, const WalletConnection& connection) {
  if (posting.currency != CurrencyCode()) {
    return connection.client->prove_registry().map([&](const RegistryAnswer& answer) {
      const Currency* currency = answer.proof.registry.find_currency(posting.currency);
      return currency != nullptr ? std::optional(*currency) : std::nullopt;
    });
  }
  for (const std::optional<AccountId>& account_id : {posting.debited_account, posting.credited_account}) {
    if (!account_id) continue;
    const Result<std::optional<FinalAccount>> state = connection.find_readable_account(*account_id);
    PROOFLEDGER_RETURN_IF_ERROR(state);
    if (*state) return (*state)->currency;
  }
  return std::nullopt;
}

Result<std::string> describe_amount(const Posting& posting, const WalletConnection* connection) {
  const Result<std::optional<Currency>> result =
      connection != nullptr ? find_posting_currency(posting, *connection) : std::nullopt;
  PROOFLEDGER_RETURN_IF_ERROR(result);
  if (const std::optional<Currency>& currency = *result)
    return fmt::format("{} {}", format_amount(posting.amount, currency->decimal_count), get_currency_code(*currency));
  return fmt::format(
      "{} minor units{}", posting.amount,
      posting.currency == CurrencyCode() ? "" : " of " + escape_field(get_currency_code({posting.currency})));
}

/// Returns the terms of the reservation that `transaction` creates or resolves, if any. They are no posting.
Result<std::optional<std::string>> describe_reservation(const Transaction& transaction,
                                                        const WalletConnection* connection) {
  const std::optional<Reservation> terms = find_reservation(transaction);
  if (!terms) return std::nullopt;
  const Result<std::string> amount =
      describe_amount({.amount = terms->amount, .currency = terms->currency}, connection);
  PROOFLEDGER_RETURN_IF_ERROR(amount);
  const std::string text = fmt::format("{} of wallet {} for wallet {}", *amount, terms->payer, terms->recipient);
  const auto* reserve = find_kind<Reserve>(transaction.operation);
  if (reserve == nullptr) return "ends the reservation of " + text;
  return fmt::format("reserves {}, which wallet {} may capture or void for {} ms", text, terms->resolver,
                     reserve->valid_for_ms);
}

/// Escapes `key`, so that it cannot pass for a further line or another key.
std::string format_key(const std::string& key) {
  const std::string quoted = fmt::format("{:?}", key);
  return key.starts_with(' ') || key.ends_with(' ') ? quoted : quoted.substr(1, quoted.size() - 2);
}

/// Gives each amount in the members of an operation its unit.
void label_amounts(boost::json::object& members) {
  for (auto& member : members) {
    boost::json::value& value = member.value();
    if (value.is_object()) label_amounts(value.get_object());
    if (member.key() == "amount") value.as_string().append(" minor units");
  }
}

Result<std::string> describe_posting(const Posting& posting, const WalletConnection* connection) {
  const Result<std::string> amount = describe_amount(posting, connection);
  PROOFLEDGER_RETURN_IF_ERROR(amount);
  const auto format_party = [](const std::optional<AccountId>& account_id) {
    return account_id ? fmt::format("wallet {}", *account_id) : "the issuer";
  };
  return fmt::format("{} from {} to {}", *amount, format_party(posting.debited_account),
                     format_party(posting.credited_account));
}

/// Returns the signers whose keys no proof confirms.
Result<std::vector<AccountId>> list_unverified_signers(const TransactionDraft& draft,
                                                       const WalletConnection* connection) {
  std::vector<AccountId> account_ids;
  for (const auto& [account_id, key] : draft.list_signer_keys()) {
    const Result<std::optional<FinalAccount>> state =
        connection == nullptr ? std::nullopt : connection->find_readable_account(account_id);
    PROOFLEDGER_RETURN_IF_ERROR(state);
    if (!*state || !is_signer_authorized(draft.transaction, account_id, key, (*state)->account))
      account_ids.push_back(account_id);
  }
  return account_ids;
}

}  // namespace

bool is_signer_authorized(const Transaction& transaction, AccountId account_id, const PublicKey& key,
                          const Account& account) {
  return get_authority(transaction, account_id, key, account.key, account.controls) != Authority::none;
}

bool is_deal(AccountId sender, const Operation& operation) {
  return has_caller_reference(operation) &&
         (find_kind<Redeem>(operation) != nullptr || !list_cosigners(sender, operation).empty());
}

Result<CommandOutput> review_transaction(const TransactionDraft& draft, const WalletConnection* connection) {
  const Transaction& transaction = draft.transaction;
  CommandOutput output{.json = {{"digest", format_hex(draft.compute_digest())}, {"sender", transaction.sender}}};
  if (transaction.payment) {
    if (draft.idempotency_key) output.json["idempotency_key"] = *draft.idempotency_key;
    output.json["attempt"] = transaction.payment->attempt;
  } else {
    output.json["nonce"] = std::to_string(transaction.nonce);
  }
  if (transaction.format != TransactionFormat::version_1)
    output.json["generation"] = std::to_string(transaction.generation);
  output.json["expiry_height"] = std::to_string(transaction.expiry_height);
  if (transaction.expiry_time_ms != 0) output.json["expiry_time"] = format_utc_time(transaction.expiry_time_ms);
  output.json["operation"] = to_json(replace_cosignatures(transaction.operation, {}));
  boost::json::object& operation = output.json["operation"].as_object();
  operation.erase("cosignatures");
  operation.erase("legs");
  boost::json::object members = output.json;
  if (draft.idempotency_key) members["idempotency_key"] = format_key(*draft.idempotency_key);
  label_amounts(members);
  output.text = format_members(members);
  const Result<std::optional<std::string>> reservation = describe_reservation(transaction, connection);
  PROOFLEDGER_RETURN_IF_ERROR(reservation);
  if (const std::optional<std::string>& text = *reservation) {
    output.text += fmt::format("- {}\n", *text);
    output.json["reservation"] = *text;
  }

  std::vector<Posting> postings;
  visit_postings(transaction.sender, transaction.operation,
                 [&](const Posting& posting) { postings.push_back(posting); });
  boost::json::array descriptions;
  for (const Posting& posting : postings) {
    const Result<std::string> description = describe_posting(posting, connection);
    PROOFLEDGER_RETURN_IF_ERROR(description);
    output.text += fmt::format("- {}\n", *description);
    descriptions.emplace_back(*description);
  }
  for (const std::string& line : describe_control_change(transaction.sender, transaction.operation))
    output.text += fmt::format("- {}\n", line);
  boost::json::array cosigners;
  for (const Cosignature& cosignature : get_cosignatures(transaction.operation)) {
    boost::json::object cosigner{{"wallet", cosignature.account_id}};
    output.text += fmt::format("Cosigner: wallet {}", cosignature.account_id);
    if (const std::optional<PaymentAttempt>& payment = cosignature.payment) {
      cosigner.insert({{"payment_id", format_hex(payment->id)}, {"attempt", payment->attempt}});
      output.text += fmt::format(", with attempt {} of its payment id {}", payment->attempt, format_hex(payment->id));
    }
    output.text += '\n';
    cosigners.push_back(std::move(cosigner));
  }
  output.json["cosigners"] = std::move(cosigners);
  boost::json::array& approvals = output.json["approvals"].emplace_array();
  for (const Approval& approval : get_approvals(transaction)) {
    const std::string key = format_public_key(approval.public_key);
    output.text += fmt::format("Approved for wallet {} by {}\n", approval.account_id, key);
    approvals.push_back({{"wallet", approval.account_id}, {"public_key", key}});
  }
  const std::vector<AccountId> missing_signers = draft.list_missing_signers();
  output.text += missing_signers.empty()
                     ? "All wallets have signed.\n"
                     : fmt::format("Wallets that have yet to sign: {}\n", fmt::join(missing_signers, ", "));
  const Result<std::vector<AccountId>> unverified_signers = list_unverified_signers(draft, connection);
  PROOFLEDGER_RETURN_IF_ERROR(unverified_signers);
  if (!unverified_signers->empty()) {
    output.text += fmt::format("No proof shows that these wallets signed with their own keys: {}\n",
                               fmt::join(*unverified_signers, ", "));
  }
  output.json["unverified_signers"] = boost::json::value_from(*unverified_signers);
  output.json["postings"] = std::move(descriptions);
  output.json["missing_signers"] = boost::json::value_from(missing_signers);
  return output;
}

}  // namespace proofledger
