#include "client/payer.hpp"
#include "api/unmatched_payments.hpp"

#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <fstream>
#include <future>
#include <set>
#include <source_location>

#include "client/development_keys.hpp"
#include "client/idempotency_key.hpp"
#include "client/operation_reference.hpp"
#include "client/receipt_verification.hpp"
#include "client/support/loopback_producer.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

using enum PaymentState;

class PayerTest : public testing::Test {
 protected:
  static constexpr Amount excessive_amount = test_wallet_balance + 1;

  explicit PayerTest(AccountMode mode = AccountMode::ids) : producer(4, 0, mode) {}

  KeySeed get_seed(AccountId account_id) const { return derive_development_key(producer.wallet_seed, account_id); }
  KeyedPayment make_payment(std::string_view key, const Operation& operation, AccountId account_id = 0) const {
    return make_keyed_payment(client->get_chain().chain_id, account_id, key, operation).value();
  }
  KeyedPayment make_transfer(std::string_view key, Amount amount, ClientReference reference = {}) const {
    return make_payment(key, Transfer{1, amount, reference, test_currency});
  }
  void expect_result(const KeyedPayment& payment, PaymentState status, uint16_t attempt,
                     std::source_location location = std::source_location::current()) {
    const PaymentResult result = payer.send_payment(payment);
    EXPECT_EQ(std::pair(result.status, result.attempt), std::pair(status, attempt))
        << "line " << location.line() << ": " << result.error.value_or(Error()).message;
  }
  void fund_sender() {
    const KeyedPayment funding = make_payment("funding", Transfer{0, 1, {}, test_currency}, 2);
    ASSERT_EQ(Payer(*client, 2, {get_seed(2)}).send_payment(funding).status, applied);
  }
  Amount get_paid_amount() { return producer.get_account(1).balance - test_wallet_balance; }
  void set_behavior(const std::function<void(ProducerBehavior&)>& change) {
    producer.run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) { change(behavior); });
  }

  LoopbackProducer producer;
  std::unique_ptr<Client> client = producer.create_client({.submission_timeout = 20s, .query_timeout = 2s});
  Payer payer{*client, 0, {get_seed(0)}};
};

KeyedPayment make_retry(KeyedPayment payment) {
  payment.retries_failed = true;
  return payment;
}

KeyedPayment make_correction(KeyedPayment payment, uint16_t replaced_attempt) {
  payment.replaced_attempt = replaced_attempt;
  return payment;
}

TEST_F(PayerTest, RepeatReturnsTheOriginalReceipt) {
  const PaymentResult original = payer.send_payment(make_transfer("invoice-1", 5));
  const PaymentResult repeat = payer.send_payment(make_transfer("invoice-1", 5));
  ASSERT_EQ(repeat.status, applied);
  EXPECT_FALSE(original.is_repeat);
  EXPECT_TRUE(repeat.is_repeat);
  EXPECT_EQ(repeat.receipt.transaction, original.receipt.transaction);
  EXPECT_TRUE(verify_receipt(client->get_chain(), repeat.receipt.extract_receipt()));
  EXPECT_EQ(get_paid_amount(), 5);
}

// A fixed expiry makes the signed fields of all calls equal, as a clock behind the chain's does.
TEST_F(PayerTest, CallsWithEqualSignedFieldsRecognizeOnlyTheirOwnTransaction) {
  const Payer fixed_payer(*client, 0, {.key_seed = get_seed(0), .expiry_time_ms = get_unix_time_ms() + 3'600'000});
  EXPECT_FALSE(fixed_payer.send_payment(make_transfer("paid", 5)).is_repeat);
  EXPECT_TRUE(fixed_payer.send_payment(make_transfer("paid", 5)).is_repeat);
  EXPECT_EQ(fixed_payer.send_payment(make_transfer("failed", excessive_amount)).attempt, 0);
  EXPECT_EQ(fixed_payer.send_payment(make_retry(make_transfer("failed", excessive_amount))).attempt, 1);
}

TEST_F(PayerTest, OnlyOneOfEqualRowsIsNew) {
  const std::vector<PaymentResult> results = payer.send_payments(std::vector(3, make_transfer("key", 5)));
  EXPECT_EQ(std::ranges::count(results, applied, &PaymentResult::status), 3);
  EXPECT_EQ(std::ranges::count(results, false, &PaymentResult::is_repeat), 1);
  for (const PaymentResult& result :
       payer.send_payments(std::vector(2, make_retry(make_transfer("b", excessive_amount)))))
    EXPECT_EQ(std::pair(result.status, result.attempt), std::pair(failed, uint16_t{0}));
}

TEST_F(PayerTest, DefaultReferenceMatchesInEitherCaseOfAUuid) {
  const std::array<std::string, 2> uuids{"0b9f6f0e-7c1d-4a52-9a3e-5d6c7b8a9f0d",
                                         "0B9F6F0E-7C1D-4A52-9A3E-5D6C7B8A9F0D"};
  for (size_t index = 0; index < uuids.size(); ++index) {
    const std::string prefix = fmt::format("Order{}-", index);
    expect_result(make_transfer(prefix + uuids[index], 5, derive_key_reference(prefix + uuids[index])), applied, 0);
    expect_result(make_transfer(prefix + uuids[1 - index], 5), applied, 0);
  }
  // Without a UUID, the other case is another key.
  expect_result(make_transfer(std::string(36, 'a'), 5, derive_key_reference(std::string(36, 'A'))), applied, 0);
  expect_result(make_transfer(std::string(36, 'a'), 5), conflict, 0);
}

TEST_F(PayerTest, DefaultReferenceOfAMixedCaseUuidMatchesItsLowerCase) {
  const std::string mixed_case_key = "0B9f6F0e-7c1D-4a52-9A3e-5d6C7b8A9f0D";
  expect_result(make_transfer(mixed_case_key, 5, derive_key_reference(mixed_case_key)), applied, 0);
  const PaymentResult repeat = payer.send_payment(make_transfer("0b9f6f0e-7c1d-4a52-9a3e-5d6c7b8a9f0d", 5));
  EXPECT_EQ(get_paid_amount(), 5);
  expect_known_failure("the default reference hashes the key in its original case",
                       [&] { EXPECT_EQ(repeat.status, applied); });
}

TEST_F(PayerTest, FirstPaymentsOfSeveralThreadsWaitForTheirQueriesTogether) {
  constexpr size_t thread_count = 3;
  const auto request_ids = std::make_shared<std::set<uint64_t>>();
  // No account is proven until every thread has asked for it.
  set_behavior([&](ProducerBehavior& behavior) {
    behavior.modify_response = [request_ids](ClientResponse& response) {
      auto* query = std::get_if<QueryResponse>(&response);
      if (query == nullptr || !std::holds_alternative<AccountProofAnswer>(query->answer)) return;
      request_ids->insert(query->request_id);
      if (request_ids->size() < thread_count) query->answer = QueryError{"not_ready", "", true};
    };
  });
  const std::unique_ptr<Client> default_client = producer.create_client();
  const Payer shared_payer(*default_client, 0, {get_seed(0)});
  std::array<std::future<PaymentResult>, thread_count> futures;
  for (auto& future : futures)
    future = std::async(std::launch::async, [&] { return shared_payer.send_payment(make_transfer("key", 5)); });
  for (auto& future : futures) EXPECT_EQ(future.get().status, applied);
}

TEST_F(PayerTest, OtherFieldsAreAConflict) {
  expect_result(make_transfer("paid", 5), applied, 0);
  expect_result(make_transfer("paid", 6), conflict, 0);
  expect_result(make_transfer("paid", 5, ClientReference{{1}}), conflict, 0);
  expect_result(make_correction(make_transfer("paid", 6), 0), conflict, 0);
  expect_result(make_transfer("failed", excessive_amount), failed, 0);
  expect_result(make_retry(make_transfer("failed", 6)), conflict, 0);
  EXPECT_EQ(get_paid_amount(), 5);
}

TEST_F(PayerTest, OmittedReferenceMatchesOnlyThatOfTheKey) {
  expect_result(make_transfer("a", 5, derive_key_reference("a")), applied, 0);
  expect_result(make_transfer("a", 5), applied, 0);
  expect_result(make_transfer("b", 5, derive_key_reference("a")), applied, 0);
  expect_result(make_transfer("b", 5), conflict, 0);
}

TEST_F(PayerTest, ConcurrentBatchesPayEachKeyOnce) {
  // The fixture's query_timeout is too short for 1,024 keys under a sanitizer.
  const std::unique_ptr<Client> default_client = producer.create_client({.submission_timeout = 20s});
  const Payer batch_payer(*default_client, 0, {get_seed(0)});
  std::vector<KeyedPayment> payments;
  payments.reserve(3000);
  for (size_t index = 0; index < 3000; ++index) payments.push_back(make_transfer(fmt::format("row-{}", index / 2), 1));
  std::array<std::future<std::vector<PaymentResult>>, 3> futures;
  for (auto& future : futures)
    future = std::async(std::launch::async, [&] { return batch_payer.send_payments(payments); });
  for (auto& future : futures) EXPECT_EQ(std::ranges::count(future.get(), applied, &PaymentResult::status), 3000);
  EXPECT_EQ(get_paid_amount(), 1500);
  std::vector<PaymentId> ids{make_transfer("row-1500", 1).id};
  std::ranges::transform(payments, std::back_inserter(ids), &KeyedPayment::id);
  const std::vector<PaymentResult> results = batch_payer.look_up_payments(ids).value();
  EXPECT_EQ(results.front().status, unused);
  EXPECT_EQ(std::ranges::count(results, applied, &PaymentResult::status), 3000);
}

TEST_F(PayerTest, RetryMakesOneAttemptAndRepeatsFollowIt) {
  const KeyedPayment payment = make_transfer("key", excessive_amount);
  expect_result(make_retry(payment), failed, 0);
  expect_result(make_retry(payment), failed, 1);
  fund_sender();
  expect_result(payment, failed, 1);
  expect_result(make_retry(payment), applied, 2);
  expect_result(make_retry(payment), applied, 2);
  expect_result(payment, applied, 2);
  EXPECT_EQ(get_paid_amount(), excessive_amount);
}

TEST_F(PayerTest, StaleWorkerDoesNotUndoACorrection) {
  const KeyedPayment original = make_transfer("key", excessive_amount);
  const KeyedPayment correction = make_correction(make_transfer("key", excessive_amount + 1), 0);
  EXPECT_EQ(payer.send_payment(correction).error.value().code.get_name(), "attempt_not_open");
  expect_result(original, failed, 0);
  EXPECT_EQ(payer.send_payment(make_correction(original, 1)).error.value().code.get_name(), "attempt_not_open");
  expect_result(correction, failed, 1);
  expect_result(correction, failed, 1);
  fund_sender();
  expect_result(make_retry(original), conflict, 1);
  expect_result(make_correction(original, 0), conflict, 1);
  EXPECT_EQ(get_paid_amount(), 0);
}

TEST_F(PayerTest, AbortedAttemptIsNotRetriedAndCanBeCorrected) {
  expect_result(make_payment("key", AbortAttempt()), failed, 0);
  expect_result(make_retry(make_payment("key", AbortAttempt())), failed, 0);
  expect_result(make_retry(make_transfer("key", 5)), failed, 0);
  expect_result(make_correction(make_transfer("key", 6), 0), applied, 1);
  expect_result(make_payment("key", AbortAttempt()), applied, 1);
  EXPECT_EQ(get_paid_amount(), 6);
}

TEST_F(PayerTest, CancellationEndsAKeyUnlessItHasPaid) {
  expect_result(make_transfer("failed", excessive_amount), failed, 0);
  expect_result(make_payment("failed", CancelId()), cancelled, 1);
  expect_result(make_correction(make_transfer("failed", 5), 0), cancelled, 1);
  expect_result(make_transfer("paid", 7), applied, 0);
  expect_result(make_payment("paid", CancelId()), applied, 0);
  EXPECT_EQ(get_paid_amount(), 7);
}

TEST_F(PayerTest, CosignerGetsTheReceiptOfAnotherSender) {
  const Leg first{0, 1, 5, test_currency};
  const Leg second{2, 1, 6, test_currency};
  const auto send_deal = [&](AccountId sender, AccountId cosigner, const std::vector<Leg>& legs) {
    const Cosignature cosignature{.account_id = cosigner,
                                  .payment = PaymentAttempt{make_payment("deal", CancelId(), cosigner).id}};
    return Payer(*client, sender, {get_seed(sender), {{cosigner, get_seed(cosigner)}}})
        .send_payment(make_payment("deal", AtomicTransfer{legs, {}, {cosignature}}, sender));
  };
  const PaymentResult original = send_deal(0, 2, {first, second});
  const PaymentResult repeat = send_deal(2, 0, {second, first});
  ASSERT_EQ(repeat.status, applied);
  EXPECT_EQ(repeat.receipt.transaction, original.receipt.transaction);
  EXPECT_EQ(send_deal(2, 0, {first, first, second}).status, conflict);
  EXPECT_EQ(get_paid_amount(), 11);
}

TEST_F(PayerTest, SignsAgainAfterAnExpiryOrANewGeneration) {
  set_behavior([](ProducerBehavior& behavior) {
    behavior.find_refusal = [&behavior](const Transaction&) -> std::optional<RefusalReason> {
      if (behavior.received.size() > 2) return std::nullopt;
      return behavior.received.size() == 1 ? RefusalReason::expired : RefusalReason::wrong_generation;
    };
  });
  expect_result(make_transfer("key", 5), applied, 0);
  EXPECT_EQ(get_paid_amount(), 5);
}

TEST_F(PayerTest, KeepsTheCallersExpiryTime) {
  set_behavior([](ProducerBehavior& behavior) {
    behavior.find_refusal = [](const Transaction&) { return RefusalReason::expired; };
  });
  const Payer expiring(*client, 0, {.key_seed = get_seed(0), .expiry_time_ms = 1});
  EXPECT_EQ(expiring.send_payment(make_transfer("key", 5)).error.value().code.get_name(), "expired");
  set_behavior([](ProducerBehavior& behavior) { EXPECT_EQ(behavior.received.size(), 1); });
}

TEST_F(PayerTest, DoesNotReportAFailureThatTheIdProofContradicts) {
  const KeyedPayment payment = make_transfer("key", excessive_amount);
  expect_result(payment, failed, 0);
  const PaymentsAnswer old_answer = client->prove_payments(0, {&payment.id, 1}).value();
  expect_result(make_correction(make_transfer("key", 5), 0), applied, 1);
  for (const bool has_proof : {true, false}) {
    set_behavior([&](ProducerBehavior& behavior) {
      behavior.modify_response = [old_answer, has_proof](ClientResponse& response) {
        auto* query = std::get_if<QueryResponse>(&response);
        if (auto* answer = query != nullptr ? std::get_if<PaymentsAnswer>(&query->answer) : nullptr) {
          answer->transactions = old_answer.transactions;
          if (!has_proof) answer->id_proof.reset();
        }
      };
    });
    EXPECT_EQ(payer.send_payment(payment).status, unknown);
  }
}

TEST_F(PayerTest, DoesNotAcceptAnIdProofFromBeforeItsReceipt) {
  const KeyedPayment payment = make_transfer("key", excessive_amount);
  const PaymentsAnswer old_answer = client->prove_payments(0, {&payment.id, 1}).value();
  set_behavior([&](ProducerBehavior& behavior) {
    behavior.find_answer = [old_answer, count = 0](const Query& query) mutable {
      const bool replays = std::holds_alternative<PaymentsQuery>(query) && ++count < 3;
      return replays ? std::optional<Answer>(old_answer) : std::nullopt;
    };
  });
  expect_result(payment, failed, 0);
  set_behavior([](ProducerBehavior& behavior) { EXPECT_EQ(behavior.received.size(), 1); });
}

class ImportedKeyTest : public PayerTest {
 protected:
  ImportedKeyTest() : PayerTest(AccountMode::legacy) {}

  OriginalTransaction send_original(AccountId sender, Nonce nonce, const Operation& operation) {
    Transaction original{sender, nonce, UINT64_MAX, operation};
    sign_transaction(original, client->get_chain().chain_id, SigningKey(get_seed(sender)));
    EXPECT_EQ(client->submit_and_wait(original).value().get_record().outcome, Outcome::applied);
    return {sender, nonce};
  }
  void import_ids(AccountId account_id, const std::vector<ImportedId>& ids) {
    const Payer importer(*client, account_id, {get_seed(account_id)});
    for (const KeyedPayment& step : {KeyedPayment{.id = begin_import_id, .operation = BeginImport()},
                                     KeyedPayment{.id = replace_payment_number({}, 2), .operation = ImportIds{ids}},
                                     KeyedPayment{.id = enable_ids_id, .operation = EnableIds()}})
      ASSERT_EQ(importer.send_payment(step).status, applied);
  }
  /// Wallet 0 sends it, and wallet 2 cosigns with `cosigner_key`.
  KeyedPayment make_deal(const std::string& key, const std::string& cosigner_key, Amount amount = 1) const {
    const Cosignature cosignature{.account_id = 2,
                                  .payment = PaymentAttempt{make_payment(cosigner_key, CancelId(), 2).id}};
    return make_payment(key,
                        AtomicTransfer{{{0, 1, amount, test_currency}, {2, 1, 1, test_currency}}, {}, {cosignature}});
  }

  Payer deal_payer{*client, 0, {get_seed(0), {{2, get_seed(2)}}}};
};

TEST_F(ImportedKeyTest, HasTheReceiptOfItsOriginal) {
  Transaction original{0, 7, UINT64_MAX, Transfer{1, 5, ClientReference{{9}}}};
  sign_transaction(original, client->get_chain().chain_id, SigningKey(get_seed(0)));
  ASSERT_TRUE(client->submit_and_wait(original).value().proof);
  const ImportIds import{{{make_transfer("paid", 5).id, OriginalTransaction{0, 7}}, {make_transfer("failed", 5).id}}};
  expect_result({.id = begin_import_id, .operation = BeginImport()}, applied, 0);
  expect_result({.id = replace_payment_number({}, 2), .operation = import}, applied, 0);
  expect_result({.id = enable_ids_id, .operation = EnableIds()}, applied, 0);

  const PaymentResult repeat = payer.send_payment(make_transfer("paid", 5));
  EXPECT_EQ(repeat.status, applied);
  EXPECT_TRUE(repeat.is_imported);
  EXPECT_EQ(repeat.receipt.transaction, original);
  expect_result(make_transfer("paid", 6), conflict, 0);
  expect_result(make_transfer("paid", 5, ClientReference{{8}}), conflict, 0);
  expect_result(make_retry(make_transfer("failed", 5)), cancelled, 0);
  EXPECT_EQ(get_paid_amount(), 5);
}

TEST_F(ImportedKeyTest, OriginalThatTheWalletDidNotSignIsNoPayment) {
  const KeyedPayment payment = make_transfer("key", 5);
  import_ids(0, {{payment.id, send_original(2, 0, Transfer{1, 5})}});
  EXPECT_EQ(payer.send_payment(payment).error.value_or(Error()).code.get_name(), "idempotency_conflict");
  EXPECT_FALSE(payer.look_up_payment(payment.id));
}

TEST_F(ImportedKeyTest, CosignersKeyIsCheckedOrRefused) {
  import_ids(0, {{make_transfer("unrelated", 5).id}});
  const auto send_for_error = [&](const KeyedPayment& payment) {
    return deal_payer.send_payment(payment).error.value_or(Error()).code.get_name();
  };
  EXPECT_EQ(send_for_error(make_deal("new", "new")), "import_required");
  const OriginalTransaction original = send_original(2, 0, Transfer{3, 5, derive_key_reference("old")});
  import_ids(2, {{get_unmatched_marker_id()}, {derive_reference_id(derive_key_reference("old")), original}});
  for (const auto& [key, error_code] : {std::pair("old", "possible_duplicate"), std::pair("new", "")}) {
    KeyedPayment deal = make_deal("deal", key);
    EXPECT_EQ(send_for_error(deal), "possible_duplicate");
    deal.cosigner_keys[2] = key;
    EXPECT_EQ(send_for_error(deal), error_code);
  }
  EXPECT_EQ(deal_payer.send_payment(make_deal("deal", "old")).status, applied);
  EXPECT_EQ(get_paid_amount(), 2);
}

TEST_F(ImportedKeyTest, UnmatchedKeyDoesNotPayAgainWithOtherFields) {
  const Transfer transfer{1, 5, ClientReference{{9}}};
  const OriginalTransaction original = send_original(0, 0, transfer);
  std::vector<ImportedId> ids{{get_unmatched_marker_id()},
                              {derive_tagged_id(transfer, derive_key_tag("old")), original},
                              {derive_tag_id(derive_key_tag("old")), original}};
  std::ranges::sort(ids, {}, &ImportedId::id);
  import_ids(0, ids);
  ASSERT_EQ(payer.send_payment(make_transfer("old", 5, {{9}})).error.value_or(Error()).code.get_name(),
            "possible_duplicate");
  std::ignore = payer.send_payment(make_transfer("old", 6, {{9}}));
  const Amount paid_amount = get_paid_amount();
  expect_known_failure("16 bits of a key recognize only an equal request", [&] { EXPECT_EQ(paid_amount, 5); });
}

TEST_F(ImportedKeyTest, UnusedKeyWithTheTagOfAnUnmatchedPaymentCanBeCancelled) {
  const KeyTag tag = derive_key_tag("old");
  std::string key;
  for (uint32_t index = 0; key.empty() || derive_key_tag(key) != tag; ++index) key = fmt::format("new-{}", index);
  import_ids(0, {{get_unmatched_marker_id()},
                 {derive_tag_id(tag), send_original(0, 0, Transfer{1, 5, ClientReference{{9}}})}});
  const PaymentResult result = payer.send_payment(make_payment(key, CancelId()));
  if (result.error) {
    ASSERT_EQ(result.error->code.get_name(), "possible_duplicate");
  }
  expect_known_failure("one key in 65,536 has the tag of each unmatched payment",
                       [&] { EXPECT_EQ(result.status, cancelled); });
}

/// The parameter is the role in the decisions that the SDK's tests read too.
class UnmatchedKeyTest : public ImportedKeyTest, public testing::WithParamInterface<const char*> {};

TEST_P(UnmatchedKeyTest, FollowsTheSharedDecisions) {
  const bool is_sender = GetParam() == std::string_view("sender");
  const AccountId account_id = is_sender ? 0 : 2;
  const auto make_request = [&](const std::string& key) {
    return is_sender ? make_transfer(key, 1) : make_deal(key, key);
  };
  std::ifstream file(UNMATCHED_KEY_DECISIONS_PATH);
  const boost::json::value decisions = boost::json::parse(file);
  std::vector<ImportedId> ids{{get_unmatched_marker_id()}};
  std::map<std::string, boost::json::object> rows_by_key;
  Nonce nonce = 0;
  for (const boost::json::value& row : decisions.as_array()) {
    if (row.at("role") != GetParam()) continue;
    const std::string key = fmt::format("key-{}", rows_by_key.size());
    rows_by_key[key] = row.as_object();
    const ClientReference reference = derive_key_reference(key);
    const boost::json::value& record = row.at("reference_record");
    if (record == "cancelled") ids.push_back({derive_reference_id(reference)});
    if (record == "equal" || record == "different") {
      const Transfer transfer{1, record == "equal" ? 1U : 2U, reference};
      ids.push_back({derive_reference_id(reference), send_original(account_id, nonce++, transfer)});
    }
    if (row.at("has_tagged_record").as_bool())
      ids.push_back({derive_tagged_id(make_request(key).operation, derive_key_tag(key))});
    if (row.at("is_id_used").as_bool()) ids.push_back({make_payment(key, CancelId(), account_id).id});
  }
  ASSERT_GE(rows_by_key.size(), 16);
  std::ranges::sort(ids, {}, &ImportedId::id);
  import_ids(account_id, ids);
  if (!is_sender) import_ids(0, {{make_transfer("unrelated", 5).id}});

  for (const auto& [key, row] : rows_by_key) {
    set_behavior([](ProducerBehavior& behavior) {
      behavior.received.clear();
      behavior.find_refusal = [](const Transaction&) { return RefusalReason::invalid_fields; };
    });
    const PaymentResult result = deal_payer.send_payment(make_request(key));
    std::string decision = result.status == conflict ? "idempotency_conflict" : "original";
    if (result.error) decision = result.error->code.get_name();
    set_behavior([&](ProducerBehavior& behavior) { decision = behavior.received.empty() ? decision : "send"; });
    EXPECT_EQ(decision, row.at("expected").as_string().c_str()) << row;
  }
}

INSTANTIATE_TEST_SUITE_P(Roles, UnmatchedKeyTest, testing::Values("sender", "cosigner"));

TEST(IdempotencyKey, HasTheTimeVersionAndVariantOfAUuid) {
  std::array<uint8_t, 16> bytes{};
  bytes.fill(0xFF);
  EXPECT_EQ(format_uuid(bytes, 0x0123456789AB), "01234567-89ab-7fff-bfff-ffffffffffff");
  EXPECT_EQ(format_uuid({}, std::nullopt), "00000000-0000-4000-8000-000000000000");
  EXPECT_NE(generate_idempotency_key(), generate_idempotency_key());
}

}  // namespace
}  // namespace proofledger
