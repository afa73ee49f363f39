#include "chain/membership_delta.hpp"

#include <gtest/gtest.h>

#include "chain/membership_json.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class MembershipDeltaTest : public testing::Test {
 protected:
  /// Applies `delta` to `membership` if it is valid, and returns the error code.
  std::string apply_delta(MembershipDelta delta) {
    delta.epoch = membership.epoch;
    auto next = apply_membership_delta(membership, delta);
    if (next) membership = *next;
    return get_error_code(next);
  }

  std::string verify_change(const MembershipChange& change) const {
    return get_error_code(verify_governance_signatures(chain.get_context().chain_id, membership, change, 0));
  }

  const TestChain chain{{.producer_count = 5, .validator_count = 7, .governance_key_count = 3}};
  Membership membership = chain.get_context().membership;
};

TEST_F(MembershipDeltaTest, ChangesEveryPartAndKeepsTheIndexes) {
  const Membership initial = membership;
  const PublicKey key = make_test_governance_key(7).get_public_key();
  ASSERT_EQ(apply_delta({.validators = {{1, {}}, {2, make_test_validator(2, 5, true)}},
                         .producers = {{5, make_test_producer(5, true)}},
                         .provers = {{0, {}}},
                         .custody_policy = CustodyPolicy{5, 4, 0},
                         .governance = GovernanceUpdate{{key}, 1}}),
            "ok");
  EXPECT_EQ(membership.epoch, 1);
  EXPECT_EQ(membership.validators[1], ValidatorMember());
  EXPECT_EQ(membership.validators[2].stake, 5);
  EXPECT_EQ(membership.validators[3], initial.validators[3]);
  EXPECT_TRUE(membership.producers.at(5).is_archive);
  EXPECT_TRUE(membership.provers[0].is_vacant());
  EXPECT_EQ(membership.custody_policy.signer_count_min, 5);
  EXPECT_EQ(membership.governance_keys, std::vector{key});
}

TEST_F(MembershipDeltaTest, AggregatorsHaveSlotsAndUniqueKeys) {
  AggregatorMember impostor = make_test_aggregator(1);
  impostor.identity_key = membership.producers[0].identity_key;
  ASSERT_EQ(apply_delta({.aggregators = {{0, make_test_aggregator(0)}}}), "ok");
  EXPECT_EQ(apply_delta({.aggregators = {{1, impostor}}}), "membership_invalid");
  MembershipDelta oversized;
  for (uint32_t index = 1; index <= aggregator_count_max; ++index)
    oversized.aggregators.push_back({index, make_test_aggregator(index)});
  EXPECT_EQ(apply_delta(oversized), "membership_invalid");
  ASSERT_EQ(apply_delta({.aggregators = {{0, {}}}}), "ok");
  EXPECT_EQ(membership.aggregators, std::vector{AggregatorMember()});
}

TEST_F(MembershipDeltaTest, AggregatorsHaveOneEncoding) {
  Bytes flagged = encode(membership);
  flagged.back() = 0x80;
  flagged.resize(flagged.size() + sizeof(uint32_t));
  EXPECT_EQ(get_error_code(decode<Membership>(flagged)), "malformed");
  membership.aggregators = {make_test_aggregator(0)};
  EXPECT_EQ(decode<Membership>(encode(membership)).value().aggregators, membership.aggregators);

  for (const uint8_t flags : {uint8_t{2}, uint8_t{8}}) {
    flagged = encode(MembershipDelta());
    flagged.back() = flags;
    flagged.resize(flagged.size() + sizeof(uint32_t));
    EXPECT_EQ(get_error_code(decode<MembershipDelta>(flagged)), "malformed");
  }
  const MembershipDelta delta{.governance = GovernanceUpdate(), .aggregators = {{0, make_test_aggregator(0)}}};
  EXPECT_EQ(decode<MembershipDelta>(encode(delta)).value(), delta);
}

TEST_F(MembershipDeltaTest, ReleaseOnlyRises) {
  EXPECT_EQ(apply_delta({.release = initial_release}), "membership_delta_invalid");
  ASSERT_EQ(apply_delta({.release = ReleaseNumber{0, 10}}), "ok");
  ASSERT_EQ(apply_delta({}), "ok");
  EXPECT_EQ(format_release(membership.release), "0.10");
  EXPECT_EQ(apply_delta({.release = ReleaseNumber{0, 9}}), "membership_delta_invalid");
  EXPECT_EQ(apply_delta({.release = ReleaseNumber{1, 0}}), "ok");
}

TEST_F(MembershipDeltaTest, ReleaseHasOneEncoding) {
  const Bytes initial_bytes = encode(membership);
  EXPECT_FALSE(write_json(membership).as_object().contains("release"));
  membership.release = {0, 4};
  Bytes bytes = encode(membership);
  ASSERT_EQ(bytes.size(), initial_bytes.size() + 8);
  EXPECT_EQ(decode<Membership>(bytes).value().release, membership.release);
  EXPECT_EQ(write_json(membership).at("release"), "0.4");
  EXPECT_EQ(read_json<Membership>(write_json(membership), "membership").value().release, membership.release);
  bytes[bytes.size() - 4] = 3;
  EXPECT_EQ(get_error_code(decode<Membership>(bytes)), "malformed");

  const MembershipDelta delta{.aggregators = {{0, make_test_aggregator(0)}}, .release = membership.release};
  EXPECT_EQ(decode<MembershipDelta>(encode(delta)).value(), delta);
  for (const char* text : {"", "4", "0.4.0", "0.04", "-1.0", "0.4294967296", "../0.4"}) {
    EXPECT_EQ(get_error_code(parse_release(text)), "release_invalid") << text;
  }
}

TEST_F(MembershipDeltaTest, ListGrowsOnlyWithoutVacantSlot) {
  ASSERT_EQ(apply_delta({.validators = {{3, {}}}}), "ok");
  EXPECT_EQ(apply_delta({.validators = {{7, make_test_validator(7)}}}), "membership_delta_invalid");
  EXPECT_EQ(apply_delta({.validators = {{3, make_test_validator(8)}, {7, make_test_validator(7)}}}), "ok");
  EXPECT_EQ(membership.validators.size(), 8);
}

TEST_F(MembershipDeltaTest, RejectsMalformedDeltas) {
  ValidatorMember zero_key = make_test_validator(7);
  zero_key.identity_key = {};
  ValidatorMember small_order_key = make_test_validator(7);
  small_order_key.identity_key = {{1}};
  ValidatorMember oversized = make_test_validator(7);
  oversized.address = std::string(membership_delta_size_max, 'a') + ":1";
  ProverMember former_producer = make_test_prover(4, 0);
  former_producer.proving_key = membership.producers[4].identity_key;
  const std::vector<MembershipDelta> deltas{
      {.validators = {{8, make_test_validator(8)}}},
      {.validators = {{2, {}}, {1, {}}}},
      {.validators = {{2, {}}, {2, make_test_validator(9)}}},
      {.validators = {{7, {}}}},
      {.validators = {{7, zero_key}}},
      {.validators = {{7, small_order_key}}},
      {.validators = {{7, oversized}}},
      {.validators = {{1, make_test_validator(2)}, {2, {}}}},
      {.producers = {{4, {}}}, .provers = {{4, former_producer}}},
  };
  for (size_t index = 0; index < deltas.size(); ++index) {
    EXPECT_EQ(apply_delta(deltas[index]), "membership_delta_invalid") << index;
  }
  EXPECT_EQ(get_error_code(apply_membership_delta(membership, {.epoch = 1})), "epoch_mismatch");
}

TEST_F(MembershipDeltaTest, RejectsInvalidResults) {
  const std::vector<MembershipDelta> deltas{
      {.validators = {{7, make_test_validator(0)}}},
      {.validators = {{0, make_test_validator(0, 0)}}},
      {.producers = {{0, {}}}},  // The home of prover 0.
      {.provers = {{0, {}}, {1, {}}, {2, {}}, {3, {}}}},
      {.custody_policy = CustodyPolicy{2, 3, 0}},
      {.custody_policy = CustodyPolicy{6, 3, 0}},
      {.governance = GovernanceUpdate{membership.governance_keys, 4}},
      {.governance = GovernanceUpdate{{membership.producers[0].identity_key}, 1}},
  };
  for (size_t index = 0; index < deltas.size(); ++index) {
    EXPECT_EQ(apply_delta(deltas[index]), "membership_invalid") << index;
  }
}

TEST_F(MembershipDeltaTest, NewVotingKeyNeedsProofOfPossession) {
  ValidatorMember validator = make_test_validator(7);
  validator.proof_of_possession = membership.validators[0].proof_of_possession;
  EXPECT_EQ(apply_delta({.validators = {{7, validator}}}), "voting_key_invalid");
  EXPECT_EQ(apply_delta({.validators = {{0, validator}}}), "voting_key_invalid");
}

TEST_F(MembershipDeltaTest, LimitsTheNewVotingKeys) {
  MembershipDelta delta{.validators = {{0, make_test_validator(0, 1000)}}};
  for (uint32_t index = 7; index <= 7 + new_voting_key_count_max; ++index) {
    delta.validators.push_back({index, make_test_validator(index)});
  }
  EXPECT_EQ(apply_delta(delta), "membership_delta_invalid");
  delta.validators.pop_back();
  EXPECT_EQ(apply_delta(delta), "ok");
}

TEST_F(MembershipDeltaTest, ValidatorsThatStayMustBeAQuorum) {
  EXPECT_EQ(apply_delta({.validators = {{0, make_test_validator(7, 3)}}}), "membership_change_unsafe");
  EXPECT_EQ(apply_delta({.validators = {{0, make_test_validator(7, 2)}}}), "ok");
}

TEST_F(MembershipDeltaTest, HoldersThatStayMustSatisfyThePolicy) {
  const ProducerUpdate addition{5, make_test_producer(5)};
  EXPECT_EQ(apply_delta({.producers = {addition}, .custody_policy = CustodyPolicy{6, 3, 0}}),
            "membership_change_unsafe");
  EXPECT_EQ(apply_delta({.producers = {{3, make_test_producer(7)}, {4, make_test_producer(8)}}}),
            "membership_change_unsafe");
  EXPECT_EQ(apply_delta({.producers = {addition}}), "ok");
  EXPECT_EQ(apply_delta({.custody_policy = CustodyPolicy{6, 3, 0}}), "ok");
}

TEST_F(MembershipDeltaTest, OneSignerOfTheLastCustodyCertificateMustStay) {
  ASSERT_EQ(apply_delta({.producers = {{5, make_test_producer(5)}, {6, make_test_producer(6)}},
                         .provers = {{3, {}}},
                         .custody_policy = CustodyPolicy{3, 3, 0}}),
            "ok");
  EXPECT_EQ(apply_delta({.producers = {{4, {}}, {5, {}}, {6, {}}}}), "membership_change_unsafe");
  EXPECT_EQ(apply_delta({.producers = {{5, {}}, {6, {}}}}), "ok");
}

TEST_F(MembershipDeltaTest, KeepsALeaderAndGovernanceKeys) {
  MembershipDelta delta{.provers = {{0, make_test_prover(0, 5)}, {1, {}}, {2, {}}, {3, {}}}};
  for (uint32_t index = 0; index <= 5; ++index)
    delta.producers.push_back({index, make_test_producer(index, index < 5)});
  EXPECT_EQ(apply_delta(delta), "membership_change_unsafe");
  EXPECT_EQ(apply_delta({.governance = GovernanceUpdate()}), "membership_change_unsafe");
}

TEST_F(MembershipDeltaTest, NeedsThresholdOfDistinctGovernanceKeys) {
  using Indexes = std::vector<uint32_t>;
  for (const Indexes& signers : {Indexes{0, 2}, {0, 1, 2}}) {
    EXPECT_EQ(verify_change(chain.make_membership_change({}, signers)), "ok");
  }
  for (const Indexes& signers : {Indexes{}, {1}, {1, 1}, {2, 1}, {0, 3}}) {
    EXPECT_EQ(verify_change(chain.make_membership_change({}, signers)), "governance_unauthorized");
  }
  membership = TestChain().get_context().membership;
  EXPECT_EQ(verify_change({}), "governance_unauthorized");
}

TEST_F(MembershipDeltaTest, SignaturesBindChainEpochAndDelta) {
  const MembershipChange change = chain.make_membership_change({.validators = {{0, {}}}});
  ASSERT_EQ(verify_change(change), "ok");
  EXPECT_FALSE(verify_governance_signatures(make_test_hash(1), membership, change, 0));
  EXPECT_EQ(verify_change({{.validators = {{1, {}}}}, change.signatures}), "governance_unauthorized");
  ASSERT_EQ(apply_delta({}), "ok");
  EXPECT_EQ(verify_change(change), "epoch_mismatch");
  EXPECT_EQ(verify_change({{.epoch = 1, .validators = {{0, {}}}}, change.signatures}), "governance_unauthorized");
}

}  // namespace
}  // namespace proofledger
