#include "chain/custody.hpp"

#include <gtest/gtest.h>

#include "support/test_chain.hpp"

namespace proofledger {
namespace {

const BlockKey test_block{7, make_test_hash(7)};

std::string verify_signers(const TestChain& chain, const std::vector<uint32_t>& signers) {
  return get_error_code(
      verify_custody_certificate(chain.get_context(), chain.make_custody_certificate(test_block, signers)));
}

TEST(CustodyTest, DefaultPolicyLeavesThreeHonestCopiesWhereTheHolderCountAllows) {
  for (const auto& [holder_count, expected] : {std::pair{3, 3}, {4, 3}, {5, 4}, {7, 5}, {10, 6}, {16, 8}}) {
    std::vector<ProducerMember> holders(holder_count, make_test_producer(0));
    holders.resize(holder_count + 3);  // Vacant slots do not count.
    EXPECT_EQ(make_default_custody_policy(holders).signer_count_min, expected);
  }
}

TEST(CustodyTest, DefaultPolicyOfFourEqualSitesSurvivesTheLossOfAnyOne) {
  constexpr uint32_t holder_count = 8;
  for (uint32_t archive_mask = 0; archive_mask < 1U << holder_count; ++archive_mask) {
    Membership membership;
    for (uint32_t index = 0; index < holder_count; ++index)
      membership.producers.push_back(make_test_producer(index, (archive_mask >> index & 1U) != 0));
    membership.custody_policy = make_default_custody_policy(membership.producers);
    for (uint32_t lost_domain = 0; lost_domain < 4; ++lost_domain) {
      std::vector<CustodyAttestation> attestations;
      for (uint32_t index = 0; index < holder_count; ++index) {
        if (membership.producers[index].failure_domain != lost_domain)
          attestations.push_back({.producer_index = index});
      }
      EXPECT_TRUE(check_custody_policy(membership, attestations)) << archive_mask << " " << lost_domain;
    }
  }
}

TEST(CustodyTest, RequiresEnoughDistinctSignersInAscendingOrder) {
  const TestChain chain;
  EXPECT_EQ(verify_signers(chain, {0, 2, 3}), "ok");
  EXPECT_EQ(verify_signers(chain, {0, 2}), "custody_insufficient");
  EXPECT_EQ(verify_signers(chain, {0, 2, 2}), "custody_signer_invalid");
  EXPECT_EQ(verify_signers(chain, {0, 3, 2}), "custody_signer_invalid");
  EXPECT_EQ(verify_signers(chain, {0, 2, 4}), "custody_signer_invalid");
}

TEST(CustodyTest, RequiresThreeFailureDomains) {
  const TestChain chain({.producer_count = 16});
  EXPECT_EQ(verify_signers(chain, {0, 1, 4, 5, 8, 9, 12, 13}), "custody_insufficient");
  EXPECT_EQ(verify_signers(chain, {0, 1, 4, 5, 8, 9, 12, 14}), "ok");
}

TEST(CustodyTest, RequiresAnArchiveOnlyIfThereAreTwo) {
  EXPECT_EQ(verify_signers(TestChain({.archive_count = 1}), {0, 1, 2, 3}), "ok");
  const TestChain chain({.archive_count = 2});
  EXPECT_EQ(verify_signers(chain, {0, 1, 2, 3}), "custody_insufficient");
  EXPECT_EQ(verify_signers(chain, {0, 1, 2, 5}), "ok");
}

TEST(CustodyTest, AttestationIsBoundToItsChainBlockAndSigner) {
  const TestChain chain;
  const CustodyAttestation attestation = chain.make_custody_certificate(test_block).attestations[0];
  const ChainContext& context = chain.get_context();
  EXPECT_TRUE(verify_custody_attestation(context, test_block, 0, attestation));
  EXPECT_FALSE(verify_custody_attestation(TestChain({.salt = 1}).get_context(), test_block, 0, attestation));
  EXPECT_FALSE(verify_custody_attestation(context, test_block, 1, attestation));
  EXPECT_FALSE(verify_custody_attestation(context, {8, test_block.ordering_id}, 0, attestation));
  EXPECT_FALSE(verify_custody_attestation(context, {7, make_test_hash(8)}, 0, attestation));
  EXPECT_FALSE(verify_custody_attestation(context, test_block, 0, {1, attestation.signature}));
  EXPECT_FALSE(verify_custody_attestation(context, test_block, 0, {UINT32_MAX, attestation.signature}));
}

}  // namespace
}  // namespace proofledger
