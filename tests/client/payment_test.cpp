#include "client/payment.hpp"

#include <gtest/gtest.h>

#include <future>

#include "client/development_keys.hpp"
#include "client/support/loopback_producer.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

class PaymentTest : public testing::Test {
 protected:
  SubmissionResult pay(const Payment& payment) { return send_payment(*client, key, payment).value(); }
  Amount get_paid_amount() { return producer.get_account(1).balance - test_wallet_balance; }

  LoopbackProducer producer{4};
  std::unique_ptr<Client> client = producer.create_client();
  const SigningKey key{derive_development_key(producer.wallet_seed, 0)};
};

TEST_F(PaymentTest, PaysEachOfManyEqualConcurrentPayments) {
  std::vector<std::future<SubmissionResult>> results(24);
  for (size_t index = 0; index < results.size(); ++index) {
    Payment payment{.recipient = 1, .amount = 5};
    if (index % 2 == 0) payment.reference = ClientReference{{1}};
    results[index] = std::async(std::launch::async, [this, payment] { return pay(payment); });
  }
  std::set<Nonce> nonces;
  for (auto& future : results) {
    const SubmissionResult result = future.get();
    EXPECT_EQ(result.status, SubmissionStatus::finalized);
    nonces.insert(result.transaction.nonce);
  }
  EXPECT_EQ(nonces.size(), results.size());
  EXPECT_EQ(get_paid_amount(), 5 * results.size());
}

TEST_F(PaymentTest, OnlyTheSecondPaymentWithAGivenNonceIsARepeat) {
  const Payment payment{.recipient = 1, .amount = 5, .nonce = 7};
  EXPECT_FALSE(pay(payment).is_repeat);
  EXPECT_TRUE(pay(payment).is_repeat);
  EXPECT_EQ(get_paid_amount(), 5);
}

TEST_F(PaymentTest, PaysEachEqualPaymentAlthoughTheProducerReportsAnOldNonce) {
  producer.run_on_producer([](FakeLedger&, ProducerBehavior& behavior) {
    behavior.modify_response = [](ClientResponse& response) {
      auto* query_response = std::get_if<QueryResponse>(&response);
      if (auto* answer = query_response != nullptr ? std::get_if<AccountsAnswer>(&query_response->answer) : nullptr)
        answer->accounts.front()->next_nonce = 0;
    };
  });
  for (Nonce nonce = 0; nonce < 5; ++nonce)
    EXPECT_EQ(pay({.recipient = 1, .amount = 5, .reference = ClientReference{{1}}}).transaction.nonce, nonce);
  EXPECT_EQ(get_paid_amount(), 25);
}

TEST_F(PaymentTest, RecognizesARepeatByItsNonceAlone) {
  const SubmissionResult original = pay({.recipient = 1, .amount = 5});
  const SubmissionResult repeat = pay({.recipient = 1, .amount = 5, .nonce = original.transaction.nonce});
  ASSERT_EQ(repeat.status, SubmissionStatus::finalized);
  EXPECT_FALSE(original.is_repeat);
  EXPECT_TRUE(repeat.is_repeat);
  EXPECT_EQ(repeat.transaction, original.transaction);
  EXPECT_EQ(repeat.get_height(), original.get_height());
  EXPECT_EQ(get_paid_amount(), 5);
  EXPECT_EQ(client->look_up_transaction({0, 0}).value().receipt.value().transaction, original.transaction);
}

TEST_F(PaymentTest, ReportsOtherFieldsWithAUsedNonceAsAConflict) {
  pay({.recipient = 1, .amount = 5, .nonce = 0});
  EXPECT_EQ(pay({.recipient = 1, .amount = 6, .nonce = 0}).status, SubmissionStatus::conflict);
  EXPECT_EQ(pay({.recipient = 2, .amount = 5, .nonce = 0}).status, SubmissionStatus::conflict);
  EXPECT_EQ(pay({.recipient = 1, .amount = 5, .nonce = 0, .reference = ClientReference{{1}}}).status,
            SubmissionStatus::conflict);
  EXPECT_EQ(get_paid_amount(), 5);
}

TEST_F(PaymentTest, PaysOnceIfItsRetryArrivesFirst) {
  for (const auto& reference : {std::optional<ClientReference>(), std::optional(ClientReference{{1}})}) {
    const Amount initial_amount = get_paid_amount();
    Payment retry{.recipient = 1, .amount = 5, .reference = reference};
    Payment original = retry;
    original.on_signed = [&](const Transaction& transaction) {
      if (!std::exchange(retry.nonce, transaction.nonce)) pay(retry);
    };
    // The retry could also be an independent payment.
    EXPECT_EQ(get_error_code(send_payment(*client, key, original)), "possible_duplicate");
    EXPECT_EQ(get_paid_amount(), initial_amount + 5);
  }
}

class AttemptIdTest : public PaymentTest {
 protected:
  OperationRequest make_request() {
    const Transfer transfer{1, 5, ClientReference{{1}}, producer.get_account(0).currency};
    return {.operation = transfer, .attempt_id = generate_attempt_id()};
  }

  /// Sends `other` between the signing and the submission of `request`. As a retry, it is given the same nonce.
  Result<SubmissionResult> send_after_other(OperationRequest request, OperationRequest other, bool is_retry) {
    bool is_sent = false;
    request.on_signed = [&](const Transaction& transaction) {
      if (std::exchange(is_sent, true)) return;
      if (is_retry) other.nonce = transaction.nonce;
      EXPECT_EQ(send_operation_once(*client, key, other).value().transaction.nonce, transaction.nonce);
    };
    return send_operation_once(*client, key, request);
  }
};

TEST_F(AttemptIdTest, TakesAnotherNonceAfterAnEqualPayment) {
  const SubmissionResult result = send_after_other(make_request(), make_request(), /*is_retry=*/false).value();
  EXPECT_EQ(result.transaction.nonce, 1);
  EXPECT_NE(result.transaction.expiry_time_ms, 0);
  EXPECT_EQ(get_paid_amount(), 10);
}

TEST_F(AttemptIdTest, ReturnsTheReceiptOfItsRetry) {
  const OperationRequest request = make_request();
  EXPECT_TRUE(send_after_other(request, request, /*is_retry=*/true).value().is_repeat);
  EXPECT_EQ(get_paid_amount(), 5);
}

TEST_F(AttemptIdTest, PaysOnceAfterARetryWithAnotherId) {
  EXPECT_EQ(get_error_code(send_after_other(make_request(), make_request(), /*is_retry=*/true)), "possible_duplicate");
  EXPECT_EQ(get_paid_amount(), 5);
}

TEST_F(AttemptIdTest, RetryDoesNotAdoptAnEqualPayment) {
  OperationRequest retry = make_request();
  retry.nonce = send_operation_once(*client, key, make_request()).value().transaction.nonce;
  EXPECT_EQ(get_error_code(send_operation_once(*client, key, retry)), "possible_duplicate");
  EXPECT_EQ(get_paid_amount(), 5);
}

TEST_F(PaymentTest, DoesNotAdoptAPaymentThatHasItsCallersReference) {
  pay({.recipient = 1, .amount = 5, .reference = ClientReference{{1}}});
  EXPECT_EQ(get_error_code(send_payment(*client, key, {.recipient = 1, .amount = 5, .nonce = 0})),
            "reference_required");
  EXPECT_EQ(get_paid_amount(), 5);
}

TEST_F(PaymentTest, ReceiptFromBeforeTheCallIsNoRetry) {
  const Payment payment{
      .recipient = 1, .amount = 5, .reference = ClientReference{{1}}, .on_signed = [](const auto&) {}};
  pay(payment);
  producer.run_on_producer([](FakeLedger&, ProducerBehavior& behavior) {
    behavior.find_answer = [](const Query& query) {
      return std::holds_alternative<AccountsQuery>(query)
                 ? std::optional<Answer>(AccountsAnswer{.accounts = {Account()}})
                 : std::nullopt;
    };
  });
  client = producer.create_client();
  EXPECT_EQ(pay(payment).transaction.nonce, 1);
  EXPECT_EQ(get_paid_amount(), 10);
}

TEST_F(PaymentTest, KeepsItsNonceAfterATimeout) {
  producer.run_on_producer([](FakeLedger& ledger, ProducerBehavior&) { ledger.is_halted = true; });
  const auto short_timeout_client = producer.create_client({.submission_timeout = 100ms});
  const SubmissionResult first = send_payment(*short_timeout_client, key, {.recipient = 1, .amount = 5}).value();
  ASSERT_EQ(first.status, SubmissionStatus::timed_out);
  producer.run_on_producer([](FakeLedger& ledger, ProducerBehavior&) { ledger.is_halted = false; });
  const SubmissionResult retry = pay({.recipient = 1,
                                      .amount = 5,
                                      .nonce = first.transaction.nonce,
                                      .reference = std::get<Transfer>(first.transaction.operation).reference});
  EXPECT_EQ(retry.status, SubmissionStatus::finalized);
  EXPECT_EQ(get_paid_amount(), 5);
}

TEST_F(PaymentTest, NamesAnUnknownSender) {
  EXPECT_EQ(get_error_code(send_payment(*client, key, {.sender = 9, .amount = 1})), "unknown_account");
}

TEST(ClientCreation, RefusesAnAddressWithoutAPort) {
  const ClientOptions options{.producer_addresses = {"127.0.0.1"}};
  EXPECT_EQ(get_error_code(Client::create(TestChain().get_shared_context(), options)), "address_invalid");
}

TEST(ClientCreation, RefusesProducersThatNoEpochCanHave) {
  const TestChain chain;
  EXPECT_EQ(get_error_code(
                Client::create(chain.get_shared_context(), {.settings = {.producer_indexes = {producer_count_max}}})),
            "producer_unknown");
  EXPECT_EQ(get_error_code(Client::create(chain.get_shared_context(), {.producer_addresses = {""}})),
            "producer_unknown");
}

}  // namespace
}  // namespace proofledger
