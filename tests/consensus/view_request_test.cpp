#include <gtest/gtest.h>

#include "leadership/pacemaker.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

TEST(JoinRequestTest, NeedsTheLeaderAndEnoughDistinctCandidates) {
  const TestChain chain({.archive_count = 1});
  const ChainContext& context = chain.get_context();
  const auto make_request = [&](uint32_t index, View view) {
    return sign_view_request(context, index, chain.get_signing_key(make_producer_id(index)), view);
  };
  const auto verify = [&](uint32_t signer, std::vector<ViewRequest> view_requests,
                          std::vector<JoinEndorsement> endorsements = {}) {
    JoinRequest request{.join = {.view = 2, .base_tip = make_reference(context.genesis_header)},
                        .base = make_genesis_certificate(context),
                        .view_requests = std::move(view_requests),
                        .endorsements = std::move(endorsements)};
    request.signature =
        chain.get_signing_key(make_producer_id(signer)).sign(hash_join_request(context.chain_id, request).bytes);
    return get_error_code(verify_join_request(context, request));
  };
  EXPECT_EQ(verify(1, {make_request(0, 2), make_request(3, 7)}), "ok");
  EXPECT_EQ(verify(1, {make_request(0, 2), make_request(3, 7)}, {JoinEndorsement{}}), "join_invalid");
  EXPECT_EQ(verify(0, {make_request(0, 2), make_request(3, 2)}), "leader_signature_invalid");
  EXPECT_EQ(verify(1, {make_request(1, 2)}), "view_requests_invalid");
  EXPECT_EQ(verify(1, {make_request(1, 2), make_request(1, 3)}), "view_requests_invalid");
  EXPECT_EQ(verify(1, {make_request(0, 1), make_request(1, 2)}), "view_requests_invalid");
  EXPECT_EQ(verify(1, {make_request(1, 2), make_request(4, 2)}), "view_request_invalid");
}

TEST(ViewLimiterTest, CeilingRisesByOneStepEachSecond) {
  ViewLimiter limiter;
  const TimePoint start;
  constexpr View huge_view = ~View{0};
  EXPECT_EQ(limiter.limit_view(7, start), 7);
  EXPECT_EQ(limiter.limit_view(huge_view, start), 2 * view_jump_max);
  EXPECT_EQ(limiter.limit_view(huge_view, start + 999ms), 2 * view_jump_max);
  EXPECT_EQ(limiter.limit_view(huge_view, start + 1s), 3 * view_jump_max);
  limiter.trust_view(1'000'000);
  EXPECT_EQ(limiter.limit_view(1'000'001, start + 1s), 1'000'001);
}

TEST(AdaptiveTimeoutTest, DoublesUpToALimitAndDecays) {
  AdaptiveTimeout timeout(1s);
  const TimePoint start;
  timeout.back_off(start);
  EXPECT_EQ(timeout.get_duration(start + 7s), 2s);
  EXPECT_EQ(timeout.get_duration(start + 8s), 1s);
  for (int count = 0; count < 10; ++count) timeout.back_off(start);
  EXPECT_EQ(timeout.get_duration(start), 64s);
}

}  // namespace
}  // namespace proofledger
