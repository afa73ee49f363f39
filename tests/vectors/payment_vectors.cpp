// The vectors of idempotency keys and of transaction format 2.

#include "chain/json_codec.hpp"
#include "vectors/vector_chain.hpp"

namespace proofledger {
namespace {

constexpr AccountId sender = 1;
constexpr CurrencyCode yen{'J', 'P', 'Y'};

SigningKey make_wallet_key(AccountId account_id) {
  return SigningKey(make_vector_wallet_seed(account_id));
}

std::vector<Transaction> make_unsigned_transactions(const Hash& chain_id) {
  const auto make_payment = [&](AccountId account_id, std::string_view key, uint16_t attempt = 0) {
    return PaymentAttempt{derive_payment_id(chain_id, account_id, key).value(), attempt};
  };
  const auto make_cosignature = [&](AccountId account_id, const std::optional<PaymentAttempt>& payment) {
    return Cosignature{account_id, make_wallet_key(account_id).get_public_key(), {}, payment};
  };
  std::vector<Transaction> transactions;
  const auto add = [&](const Operation& operation, const std::optional<PaymentAttempt>& payment) {
    transactions.push_back({.sender = sender,
                            .nonce = payment ? no_nonce : 7,
                            .expiry_height = 30,
                            .operation = operation,
                            .public_key = make_wallet_key(sender).get_public_key(),
                            .format = TransactionFormat::version_2,
                            .payment = payment,
                            .generation = transactions.size() % 2 * 449'000'000'000,
                            .expiry_time_ms = transactions.size() % 3 * 900'000'000'000});
  };
  const PaymentAttempt invoice = make_payment(sender, "invoice-1042");
  add(Transfer{2, 1250, {{'I', 'N', 'V'}}, test_currency}, std::nullopt);
  add(Transfer{2, 1250, {}, test_currency}, invoice);
  add(Transfer{2, 1200, {}, test_currency}, make_payment(sender, "invoice-1042", UINT16_MAX));
  add(OpenAccount{make_wallet_key(9).get_public_key(), yen}, make_payment(sender, "customer-9"));
  add(RotateKey{make_wallet_key(9).get_public_key()}, std::nullopt);
  add(CancelNonces{20}, std::nullopt);
  add(AtomicTransfer{.legs = {{1, 2, 100, test_currency}, {4, 3, 15'000, yen}},
                     .cosignatures = {make_cosignature(0, std::nullopt),
                                      make_cosignature(4, make_payment(4, "fx/7", 1))}},
      make_payment(sender, "deal-7"));
  add(Issue{2, 500, {}, {make_cosignature(3, make_payment(3, "deposit-1"))}, test_currency}, invoice);
  add(Redeem{2, 7, {}, {make_cosignature(2, make_payment(2, "withdrawal-1"))}, test_currency}, invoice);
  add(AbortAttempt{}, invoice);
  add(CancelId{}, invoice);
  add(BeginImport{}, PaymentAttempt{begin_import_id});
  add(ImportIds{{{invoice.id, OriginalTransaction{sender, 5}}, {make_payment(sender, "invoice-1043").id}}},
      PaymentAttempt{replace_payment_number(begin_import_id, 2)});
  add(EnableIds{}, PaymentAttempt{enable_ids_id});
  return transactions;
}

}  // namespace

boost::json::array make_key_vectors(const Hash& chain_id) {
  const std::vector<std::string> keys{"invoice-1042",
                                      "invoice-1087",
                                      "invoice-1088",
                                      "Invoice-1042",
                                      "INV-1",
                                      "INV-01",
                                      "INV-",
                                      "0",
                                      "12345678",
                                      " padded ",
                                      "Müller/給与-٣",
                                      "01926f3a-7b2c-7d4e-8f10-1a2b3c4d5e6f",
                                      "Order/01926F3A-7B2C-7D4E-8F10-1A2B3C456789",
                                      "01926f3a-7b2c-7d4e-cf10-1a2b3c4d5e6f",
                                      "F47AC10B-58CC-4372-A567-0E02B2C3D479",
                                      "pay-01J9QKMYSC7ZB4T6W8X0Y2D3EF",
                                      "01j9qkmysc7zb4t6w8x0y2d3ef",
                                      "81J9QKMYSC7ZB4T6W8X0Y2D3EF",
                                      "7ZZZZZZZZZZZZZZZZZZZZZZZZZ",
                                      std::string(254, 'k') + "𝄞",
                                      std::string(256, 'k'),
                                      ""};
  boost::json::array vectors;
  for (const std::string& key : keys) {
    boost::json::object vector{{"account_id", sender}, {"key", key}};
    if (const Result<PaymentId> id = derive_payment_id(chain_id, sender, key)) {
      vector["id"] = write_json(*id);
      vector["slots"] = write_json(std::vector{derive_id_slot({*id, 0}), derive_id_slot({*id, 1})});
    }
    vectors.push_back(std::move(vector));
  }
  return vectors;
}

boost::json::array make_format_2_vectors(const Hash& chain_id) {
  boost::json::array vectors;
  for (Transaction transaction : make_unsigned_transactions(chain_id)) {
    const Operation unsigned_operation = transaction.operation;
    sign_transaction(transaction, chain_id, make_wallet_key(sender));
    boost::json::object seeds{{std::to_string(sender), write_json(make_vector_wallet_seed(sender))}};
    for (const Cosignature& cosignature : get_cosignatures(unsigned_operation)) {
      cosign_transaction(transaction, chain_id, cosignature.account_id, make_wallet_key(cosignature.account_id));
      seeds[std::to_string(cosignature.account_id)] = write_json(make_vector_wallet_seed(cosignature.account_id));
    }
    vectors.push_back({{"seeds", seeds},
                       {"hash", write_json(hash_transaction(transaction))},
                       {"bytes", write_json(encode(transaction))},
                       {"transaction", to_json(transaction)}});
  }
  return vectors;
}

}  // namespace proofledger
