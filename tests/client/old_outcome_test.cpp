// Outcomes that the client's producers have pruned, or that precede its checkpoint.

#include "client/simulated_client.hpp"

namespace proofledger {
namespace {

/// Producer 3 is an archive, and the client is configured with producers 0 and 1.
class PrunedOutcomeTest : public testing::Test {
 protected:
  PrunedOutcomeTest() {
    for (const uint32_t index : {0, 1}) {
      client.behaviors.at(index).find_refusal = make_constant_refusal(RefusalReason::pruned);
      client.behaviors.at(index).modify_response = make_response_modifier<QueryResponse>([](QueryResponse& response) {
        if (response.request_id != status_poll_request_id) response.answer = QueryError{"pruned", "pruned", true};
      });
    }
  }

  SimulatedClient client{{.producer_indexes = {0, 1}}, 1, {.producer_count = 3, .archive_count = 1}};
};

TEST_F(PrunedOutcomeTest, QueryGoesToAnArchiveOfTheMembership) {
  EXPECT_EQ(get_error_code(client.run_query(HeadersQuery{1})), "ok");
  EXPECT_EQ(get_error_code(client.run_query(HeadersQuery{1}, 0)), "pruned");
}

TEST_F(PrunedOutcomeTest, ResubmissionGoesToAnArchiveOfTheMembership) {
  EXPECT_EQ(client.submit_and_wait(client.make_transfer({})).status, SubmissionStatus::finalized);
  EXPECT_TRUE(client.behaviors[2].received.empty());
}

TEST_F(PrunedOutcomeTest, UnreachableArchiveLeavesTheError) {
  client.get_producer_host(3).crash();
  EXPECT_EQ(get_error_code(client.run_query(HeadersQuery{1})), "pruned");
}

TEST(PinnedClientTest, ResubmissionEndsOnceTwoProducersShowAnEarlierReceipt) {
  SimulatedClient client({.checkpoint = PinnedCheckpoint{1, make_test_hash(1)}});
  const SubmissionResult result = client.submit_and_wait(client.make_transfer({}));
  EXPECT_EQ(result.status, SubmissionStatus::before_checkpoint);
  EXPECT_EQ(result.proof, nullptr);
  EXPECT_EQ(std::ranges::count_if(client.behaviors, [](const auto& behavior) { return !behavior.received.empty(); }),
            2);
}

/// Only attempt number `refused_attempt`, counted from 1, is refused. The others get an untrusted receipt.
SubmissionStatus submit_with_one_refusal(std::vector<uint32_t> producer_indexes, size_t refused_attempt) {
  size_t attempt_count = 0;
  ClientSettings settings{.producer_indexes = std::move(producer_indexes), .submission_timeout = 5s};
  settings.checkpoint = PinnedCheckpoint{1, make_test_hash(1)};
  SimulatedClient client(settings);
  for (ProducerBehavior& behavior : client.behaviors) {
    behavior.find_refusal = [&](const auto&...) -> std::optional<RefusalReason> {
      if (++attempt_count != refused_attempt) return std::nullopt;
      return RefusalReason::unauthenticated;
    };
  }
  return client.submit_and_wait(client.make_transfer({})).status;
}

TEST(MixedClaimTest, ThirdProducerDecides) {
  EXPECT_EQ(submit_with_one_refusal({0, 1, 2}, 1), SubmissionStatus::before_checkpoint);
  EXPECT_EQ(submit_with_one_refusal({0, 1, 2}, 2), SubmissionStatus::before_checkpoint);
}

TEST(MixedClaimTest, RefusalAndUntrustedReceiptDoNotConfirmEachOther) {
  EXPECT_EQ(submit_with_one_refusal({0, 1}, 1), SubmissionStatus::timed_out);
  EXPECT_EQ(submit_with_one_refusal({0, 1}, 2), SubmissionStatus::timed_out);
}

}  // namespace
}  // namespace proofledger
