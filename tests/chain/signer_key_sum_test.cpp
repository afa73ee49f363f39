#include "chain/signer_key_sum.hpp"

#include <gtest/gtest.h>

#include "support/test_chain.hpp"

namespace proofledger {
namespace {

TEST(SignerKeySumTest, AcceptsExactlyTheTrueSignersAfterAnyEarlierCall) {
  constexpr uint32_t validator_count = 4;
  const TestChain chain({.validator_count = validator_count});
  const Hash digest{{1}};
  // The last aggregate lacks no validator.
  std::vector<AggregateSignature> aggregates;
  for (uint32_t absent_index = 0; absent_index <= validator_count; ++absent_index) {
    SignerSet signers = SignerSet::create_empty(validator_count);
    BlsSignatureSum sum;
    for (uint32_t index = 0; index < validator_count; ++index) {
      if (index == absent_index) continue;
      signers.insert(index);
      sum.add(BlsSignatureSum::decompress(chain.get_voting_key(index).sign(digest.bytes)).value());
    }
    aggregates.emplace_back().signers = signers;
    aggregates.back().signature = sum.compress();
  }
  SignerKeySum key_sum;
  for (const AggregateSignature& first : aggregates) {
    for (const AggregateSignature& second : aggregates) {
      EXPECT_TRUE(verify_quorum_signature(chain.get_context(), digest, first, key_sum));
      AggregateSignature mixed = first;
      mixed.signers = second.signers;
      EXPECT_EQ(verify_quorum_signature(chain.get_context(), digest, mixed, key_sum).has_value(), &first == &second);
      EXPECT_TRUE(verify_quorum_signature(chain.get_context(), digest, second, key_sum));
    }
  }
}

}  // namespace
}  // namespace proofledger
