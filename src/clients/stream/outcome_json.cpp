#include "stream/outcome_json.hpp"

#include "api/json.hpp"
#include "base/hex.hpp"
#include "client/operation_reference.hpp"
#include "client/receipt_verification.hpp"
#include "ledger/amount.hpp"
#include "ledger/effects.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

constexpr size_t id_hash_digit_count = 16;

boost::json::object format_posting(Posting posting, const Registry& registry,
                                   const std::optional<WalletEffect>& effect) {
  boost::json::object json(5);
  if (posting.debited_account) json["debited_wallet"] = *posting.debited_account;
  if (posting.credited_account) json["credited_wallet"] = *posting.credited_account;
  json["amount_minor_units"] = std::to_string(posting.amount);
  // Format 1 signs no currency.
  if (effect && (posting.debited_account == effect->account_id || posting.credited_account == effect->account_id))
    posting.currency = effect->currency.code;
  if (posting.currency != CurrencyCode())
    json["currency"] = std::string_view(posting.currency.data(), posting.currency.size());
  if (const Currency* currency = registry.find_currency(posting.currency))
    json["amount"] = format_amount(posting.amount, currency->decimal_count);
  return json;
}

}  // namespace

boost::json::object format_outcome_json(const SubmissionResult& receipt, const Registry& registry,
                                        const std::optional<WalletEffect>& effect) {
  const Transaction& transaction = receipt.transaction;
  const OutcomeRecord& record = receipt.get_record();
  const std::string hash = format_hex(record.transaction_hash);
  boost::json::object json(16);
  json["id"] =
      fmt::format("{}-{}-{}", receipt.get_height(), receipt.get_outcome_index(), hash.substr(0, id_hash_digit_count));
  json["height"] = receipt.get_height();
  json["index"] = receipt.get_outcome_index();
  json["time_ms"] = receipt.proof->finality.headers.front().timestamp_ms;
  json["kind"] = operation_kind_names.at(transaction.operation.index());
  json["outcome"] = get_outcome_name(record.outcome);
  json["transaction_hash"] = hash;
  json["sender"] = record.sender;
  if (transaction.payment) json["payment_id"] = format_hex(transaction.payment->id);
  if (record.first_nonce != no_nonce) json["nonce"] = std::to_string(record.first_nonce);
  std::optional<ClientReference> reference = find_reference(transaction.operation);
  if (const std::optional<Reservation> terms = find_reservation(transaction)) {
    json["reservation_id"] = format_hex(terms->id);
    reference = terms->reference;
  }
  if (reference && *reference != ClientReference()) json["reference"] = format_reference(*reference);
  if (opens_account(transaction, record.outcome)) json["opened_wallet"] = record.opened_account;
  boost::json::array& postings = json["postings"].emplace_array();
  if (record.outcome == Outcome::applied) {
    visit_postings(record.sender, transaction.operation,
                   [&](const Posting& posting) { postings.push_back(format_posting(posting, registry, effect)); });
  }
  if (effect) {
    const uint8_t decimal_count = effect->currency.decimal_count;
    json["change"] = (effect->change < 0 ? "-" : "") + format_amount(std::abs(effect->change), decimal_count);
    json["balance"] = format_amount(effect->balance, decimal_count);
  }
  return json;
}

std::string format_receipt_text(const Client& client, const SubmissionResult& receipt) {
  const Receipt extracted = receipt.extract_receipt();
  return format_receipt_file(extracted, list_receipt_handovers(client.get_epochs(), extracted));
}

}  // namespace proofledger
