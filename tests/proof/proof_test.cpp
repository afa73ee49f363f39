#include "proof/proof.hpp"

#include <gtest/gtest.h>

#include "support/known_failure.hpp"
#include "support/mutation.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class ProofTest : public testing::Test {
 protected:
  Proof sign_statement(const Statement& statement, NodeId signer = make_prover_id(0)) const {
    return sign_stand_in_proof(context, statement, signer.index, chain.get_signing_key(signer));
  }

  std::string verify(const Proof& proof) const { return get_error_code(verifier->verify(proof)); }
  std::string verify(const ChainExtension& candidate) const {
    return get_error_code(verify_extension(context, *verifier, parent, candidate));
  }

  TestChain chain;
  const ChainContext& context = chain.get_context();
  FakeCpuBurner cpu_burner;
  std::unique_ptr<ProofVerifier> verifier = create_proof_verifier(context, cpu_burner);
  BlockHeader parent = make_test_headers(context.genesis_header, 2).back();
  std::vector<BlockHeader> headers = make_test_headers(parent, 5);
  ChainExtension extension = chain.make_extension(parent, headers);
  Statement valid_statement = extension.proofs[0].statement;
};

TEST_F(ProofTest, HasTheSizeAndVerificationCostOfItsProfile) {
  const std::vector<std::tuple<ProofProfile, size_t, Duration>> cases{
      {find_proof_profile("dev").value(), 1024, 0ms},
      {find_proof_profile("reference").value(), 1024, 0ms},
      {find_proof_profile("stark").value(), 256 * 1024, 10ms},
      {{.proof_size = proof_size_min}, proof_size_min, 0ms}};
  for (const auto& [profile, expected_size, expected_cpu_time] : cases) {
    const TestChain profile_chain({.proof_profile = profile});
    const Proof proof = profile_chain.make_proof(parent, headers.back());
    FakeCpuBurner burner;
    burner.burn_until(1s);
    EXPECT_TRUE(create_proof_verifier(profile_chain.get_context(), burner)->verify(proof));
    EXPECT_EQ(encode(proof).size(), expected_size);
    EXPECT_EQ(burner.get_thread_cpu_time(), 1s + expected_cpu_time);
  }
  EXPECT_EQ(get_error_code(find_proof_profile("snark")), "proof_profile_unknown");
}

TEST_F(ProofTest, OneLeakedProvingKeyProvesNoInventedState) {
  headers.back().state_root = make_test_hash(666);
  const std::string result = verify(chain.make_proof(parent, headers.back()));
  expect_known_failure("the stand-in proof is one prover's signature", [&] { EXPECT_NE(result, "ok"); });
}

TEST_F(ProofTest, RejectsAWrongSizePaddingOrKey) {
  Proof proof = sign_statement(valid_statement, make_prover_id(3));
  EXPECT_EQ(verify(proof), "ok");
  proof.argument.back() = 1;
  EXPECT_EQ(verify(proof), "proof_padding_invalid");
  proof.argument.pop_back();
  EXPECT_EQ(verify(proof), "proof_size_invalid");
  proof.argument.resize(proof.argument.size() + 2);
  EXPECT_EQ(verify(proof), "proof_size_invalid");
  EXPECT_EQ(verify(sign_statement(valid_statement, make_prover_id(4))), "proof_prover_unknown");
  EXPECT_EQ(verify(sign_statement(valid_statement, make_producer_id(0))), "proof_signature_invalid");
}

TEST_F(ProofTest, EveryByteOfAnExtensionIsBound) {
  ASSERT_EQ(verify(extension), "ok");
  const size_t mutant_count = visit_mutants(extension, [&](const ChainExtension& mutant, size_t offset) {
    EXPECT_NE(verify(mutant), "ok") << "byte " << offset;
  });
  EXPECT_GE(mutant_count, encode(extension).size() - 4 * sizeof(uint32_t));
}

TEST_F(ProofTest, SignatureCoversEveryFieldOfTheStatement) {
  visit_mutants(valid_statement, [&](const Statement& mutant, size_t offset) {
    EXPECT_NE(verify(Proof{mutant, extension.proofs[0].argument}), "ok") << "byte " << offset;
    // A changed context is refused before the signature is read, so only this direction tests its coverage.
    EXPECT_NE(verify(Proof{valid_statement, sign_statement(mutant).argument}), "ok") << "byte " << offset;
  });
}

TEST_F(ProofTest, ValidProofOfAnyOtherStatementDoesNotProveTheExtension) {
  const size_t mutant_count = visit_mutants(valid_statement, [&](const Statement& mutant, size_t offset) {
    extension.proofs = {sign_statement(mutant)};
    const bool is_context_changed = mutant.context != valid_statement.context;
    EXPECT_EQ(verify(extension), is_context_changed ? "proof_context_mismatch" : "proof_range_mismatch") << offset;
  });
  EXPECT_EQ(mutant_count, encode(valid_statement).size());
}

TEST_F(ProofTest, ProofsMustBeAdjacentAndCoverExactlyTheHeaders) {
  std::vector<BlockHeader> boundaries = make_test_headers(parent, 6);
  boundaries.insert(boundaries.begin(), parent);
  const auto verify_ranges = [&](const std::vector<std::pair<size_t, size_t>>& ranges) {
    extension.proofs.clear();
    for (const auto& [begin, end] : ranges)
      extension.proofs.push_back(chain.make_proof(boundaries[begin], boundaries[end]));
    return verify(extension);
  };
  EXPECT_EQ(verify_ranges({{0, 1}, {1, 2}, {2, 4}, {4, 5}}), "ok");
  EXPECT_EQ(verify_ranges({}), "proof_count_invalid");
  EXPECT_EQ(verify_ranges({{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}}), "proof_count_invalid");
  EXPECT_EQ(verify_ranges({{0, 4}}), "proof_range_mismatch");
  EXPECT_EQ(verify_ranges({{1, 5}}), "proof_range_mismatch");
  EXPECT_EQ(verify_ranges({{0, 6}}), "proof_range_mismatch");
  EXPECT_EQ(verify_ranges({{0, 2}, {3, 5}}), "proof_range_mismatch");
  EXPECT_EQ(verify_ranges({{0, 3}, {2, 5}}), "proof_range_mismatch");
  EXPECT_EQ(verify_ranges({{0, 0}, {0, 5}}), "proof_range_mismatch");
}

TEST_F(ProofTest, CustodyMustCertifyTheLastHeader) {
  extension.custody = chain.make_custody_certificate({headers[3].height, headers[3].ordering_id});
  EXPECT_EQ(verify(extension), "custody_block_mismatch");
  extension.custody = chain.make_custody_certificate({headers[4].height, headers[4].ordering_id}, {{0, 1}});
  EXPECT_EQ(verify(extension), "custody_insufficient");
}

TEST_F(ProofTest, HeadersMustContinueTheParentWithinTheLimit) {
  EXPECT_EQ(verify(ChainExtension{}), "header_count_invalid");
  EXPECT_EQ(verify(chain.make_extension(parent, make_test_headers(parent, extension_header_count_max))), "ok");
  EXPECT_EQ(verify(chain.make_extension(parent, make_test_headers(parent, extension_header_count_max + 1))),
            "header_count_invalid");
  const BlockHeader fork = make_test_headers(context.genesis_header, 2, 1).back();
  EXPECT_EQ(verify(chain.make_extension(fork, make_test_headers(fork, 1))), "header_chain_broken");
}

TEST_F(ProofTest, MembershipCannotFinalizeBlocksAfterItsReplacement) {
  headers.resize(1);
  headers[0].next_membership_hash = make_test_hash(1);
  EXPECT_EQ(verify(chain.make_extension(parent, headers)), "ok");
  headers.push_back(make_test_headers(headers[0], 1).front());
  EXPECT_EQ(verify(chain.make_extension(parent, headers)), "epoch_mismatch");
  headers = make_test_headers(parent, 1);
  headers[0].epoch = 1;
  EXPECT_EQ(verify(chain.make_extension(parent, headers)), "epoch_mismatch");
}

TEST(HandoverCustodyTest, LastBlockOfAnEpochNeedsAReleaseQuorumOfSigners) {
  const TestChain chain({.producer_count = 8});
  const BlockHeader& parent = chain.get_context().genesis_header;
  FakeCpuBurner cpu_burner;
  const auto verifier = create_proof_verifier(chain.get_context(), cpu_burner);
  std::vector<BlockHeader> headers = make_test_headers(parent, 1);
  const auto verify_with_signers = [&](const std::vector<uint32_t>& signers) {
    ChainExtension extension = chain.make_extension(parent, headers);
    extension.custody = chain.make_custody_certificate(extension.custody.block, signers);
    return get_error_code(verify_extension(chain.get_context(), *verifier, parent, extension));
  };
  EXPECT_EQ(verify_with_signers({0, 1, 2, 3, 4}), "ok");
  headers[0].next_membership_hash = make_test_hash(1);
  EXPECT_EQ(verify_with_signers({0, 1, 2, 3, 4}), "custody_insufficient");
  EXPECT_EQ(verify_with_signers({0, 1, 2, 3, 4, 5}), "ok");
}

}  // namespace
}  // namespace proofledger
