#include "client/simulated_client.hpp"

namespace proofledger {
namespace {

size_t count_received(const SimulatedClient& client) {
  size_t count = 0;
  for (const ProducerBehavior& behavior : client.behaviors) count += behavior.received.size();
  return count;
}

class OneRefusingProducer : public testing::TestWithParam<RefusalReason> {};

TEST_P(OneRefusingProducer, CannotPreventAPayment) {
  SimulatedClient client;
  client.behaviors[0].find_refusal = make_constant_refusal(GetParam());
  client.behaviors[0].retry_after_ms = UINT32_MAX;
  client.submit_rounds(3);
  client.expect_all_applied(2s);
  EXPECT_GT(client.get_core().get_statistics().refusal_counts.at(static_cast<size_t>(GetParam())), 0);
}

INSTANTIATE_TEST_SUITE_P(Reasons, OneRefusingProducer,
                         testing::Values(RefusalReason::overloaded, RefusalReason::not_ready,
                                         RefusalReason::nonce_ranges_full, RefusalReason::signature_invalid,
                                         RefusalReason::expired, RefusalReason::pruned, RefusalReason::wrong_key,
                                         RefusalReason::awaiting_finality),
                         [](const auto& parameter) { return get_refusal_name(parameter.param); });

TEST(ClientRefusals, RejectsAfterTwoProducersRefuse) {
  SimulatedClient client;
  for (ProducerBehavior& behavior : client.behaviors)
    behavior.find_refusal = make_constant_refusal(RefusalReason::wrong_key);
  const SubmissionResult result = client.submit_and_wait(client.make_transfer({}));
  EXPECT_EQ(result.status, SubmissionStatus::rejected);
  EXPECT_EQ(result.refusal, RefusalReason::wrong_key);
  EXPECT_EQ(result.proof, nullptr);
  EXPECT_EQ(count_received(client), 2);
  for (const ProducerBehavior& behavior : client.behaviors) EXPECT_LE(behavior.received.size(), 1);
}

TEST(ClientRefusals, ReportsAnUnknownOutcomeIfTheTokenEndsAfterAnAttempt) {
  SimulatedClient client;
  for (ProducerBehavior& behavior : client.behaviors) behavior.drops_transactions = true;
  ASSERT_TRUE(client.submit_transactions(std::array{client.make_transfer({})}));
  ASSERT_TRUE(client.simulator.run_until([&] { return count_received(client) == 1; }, 1s));
  for (uint32_t index = 0; index < SimulatedClient::producer_count; ++index) {
    client.behaviors[index].find_refusal = make_constant_refusal(RefusalReason::unauthenticated);
    client.get_producer_host(index).crash();
    client.get_producer_host(index).restart();
  }
  ASSERT_TRUE(client.wait_for_results(30s));
  EXPECT_EQ(client.results.at(0).status, SubmissionStatus::timed_out);
  EXPECT_THAT(describe_missing_receipt(client.results.at(0)).message,
              testing::AllOf(testing::HasSubstr("unauthenticated"), testing::HasSubstr("may still execute")));
  EXPECT_EQ(client.submit_and_wait(client.make_transfer({.nonce = 1})).status, SubmissionStatus::rejected);
}

// A producer also sends these refusals for a transaction that it has accepted or forwarded.
TEST(ClientRefusals, ReportsAnUnknownOutcomeIfTheTokenEndsAfterARetryableRefusal) {
  using enum RefusalReason;
  for (const RefusalReason reason : {not_ready, overloaded, awaiting_finality, nonce_ranges_full, pruned}) {
    SimulatedClient client;
    for (ProducerBehavior& behavior : client.behaviors) {
      behavior.find_refusal = [reason, &client](const Transaction&) {
        const auto& counts = client.get_core().get_statistics().refusal_counts;
        return std::optional(counts.at(static_cast<size_t>(reason)) == 0 ? reason : unauthenticated);
      };
    }
    const SubmissionResult result = client.submit_and_wait(client.make_transfer({}));
    EXPECT_EQ(result.status, SubmissionStatus::timed_out) << get_refusal_name(reason);
    EXPECT_EQ(result.refusal, unauthenticated);
  }
}

TEST(ClientRefusals, DoesNotLetOneProducerConfirmItsOwnRefusal) {
  SimulatedClient client({.submission_timeout = 5s});
  client.behaviors[0].find_refusal = make_constant_refusal(RefusalReason::expired);
  client.behaviors[0].modify_response = make_response_modifier<RefusalNotice>(
      [](RefusalNotice& notice) { notice.refusals.push_back(notice.refusals.front()); });
  for (uint32_t index = 1; index < SimulatedClient::producer_count; ++index) client.get_producer_host(index).crash();
  const SubmissionResult result = client.submit_and_wait(client.make_transfer({}));
  EXPECT_EQ(result.status, SubmissionStatus::timed_out);
  EXPECT_EQ(result.refusal, RefusalReason::expired);
}

TEST(ClientRefusals, AcceptsTheRefusalOfTheOnlyConfiguredProducer) {
  SimulatedClient client({.producer_indexes = {2}});
  client.behaviors[2].find_refusal = make_constant_refusal(RefusalReason::invalid_fields);
  EXPECT_EQ(client.submit_and_wait(client.make_transfer({})).status, SubmissionStatus::rejected);
}

TEST(ClientRefusals, IgnoresARefusalOfOtherBytes) {
  SimulatedClient client({.producer_indexes = {2}, .submission_timeout = 1s});
  client.behaviors[2].find_refusal = make_constant_refusal(RefusalReason::invalid_fields);
  client.behaviors[2].modify_response = make_response_modifier<RefusalNotice>(
      [](RefusalNotice& notice) { notice.refusals.front().transaction_hash = make_test_hash(1); });
  EXPECT_EQ(client.submit_and_wait(client.make_transfer({})).status, SubmissionStatus::timed_out);
}

TEST(ClientRefusals, HonoursTheRetryDelayOfEachProducer) {
  SimulatedClient client;
  for (ProducerBehavior& behavior : client.behaviors) {
    behavior = {.find_refusal = make_constant_refusal(RefusalReason::overloaded), .retry_after_ms = 800};
  }
  const std::array transactions{client.make_transfer({})};
  ASSERT_TRUE(client.submit_transactions(transactions));
  client.simulator.run_for(790ms);
  for (ProducerBehavior& behavior : client.behaviors) {
    EXPECT_EQ(behavior.received.size(), 1);
    behavior.find_refusal = nullptr;
  }
  client.expect_all_applied(500ms);
}

TEST(ClientRefusals, DoesNotResendItsWholeBacklogUnderOverload) {
  SimulatedClient client;
  // The cluster admits 320 transactions a second, half of the offered load.
  int64_t admitted_count = 0;
  const TimePoint start_time = client.simulator.get_time();
  for (ProducerBehavior& behavior : client.behaviors) {
    behavior.retry_after_ms = 500;
    behavior.find_refusal = [&](const Transaction&) -> std::optional<RefusalReason> {
      if (admitted_count >= 320 * (client.simulator.get_time() - start_time) / 1s) return RefusalReason::overloaded;
      ++admitted_count;
      return std::nullopt;
    };
  }
  client.submit_rounds(150);
  client.expect_all_applied(16s);
  EXPECT_LT(count_received(client), 4 * client.submitted_count);
}

}  // namespace
}  // namespace proofledger
