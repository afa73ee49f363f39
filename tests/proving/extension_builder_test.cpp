#include "proving/extension_builder.hpp"

#include "proving/proving_fixture.hpp"

namespace proofledger {
namespace {

constexpr Height block_count = 6;

class ExtensionBuilderTest : public ProvingFixture {
 protected:
  ExtensionBuilderTest() {
    for (Height height = 1; height <= block_count; ++height) {
      tree.add_data(append_block(1));
      proofs.publish_proof(make_proof(get_boundary(height - 1), get_boundary(height)));
    }
    tree.select_tip(pipeline.get_key(block_count));
  }

  void certify_block(Height height) {
    const CustodyCertificate certificate = chain.make_custody_certificate(pipeline.get_key(height));
    for (const auto& [index, signature] : certificate.attestations) {
      peers.set_status(index, {});
      ASSERT_TRUE(custody.handle_attestations(index, {{{certificate.block, signature}}}));
    }
  }

  /// Returns the number of blocks in the verified extension of the genesis, or 0 if there is none.
  size_t count_extension_blocks(Height proven_height) {
    const auto extension = builder.find_extension(make_reference(genesis_header), proven_height);
    if (!extension) return 0;
    EXPECT_EQ(get_error_code(verify_extension(chain.get_context(), *verifier, genesis_header, *extension)), "ok");
    return extension->headers.size();
  }

  BlockTree tree{pipeline.get_key(0)};
  CustodyTracker custody{context, tree};
  ExtensionBuilder builder{proving, custody};
};

TEST_F(ExtensionBuilderTest, EndsAtTheLastBlockThatIsBothProvenAndCertified) {
  EXPECT_EQ(count_extension_blocks(block_count), 0U);
  certify_block(1);
  certify_block(3);
  EXPECT_EQ(count_extension_blocks(block_count), 3U);
  EXPECT_EQ(count_extension_blocks(2), 1U);
}

TEST_F(ExtensionBuilderTest, DoesNotUseACertificateThatAnotherHolderFormed) {
  ASSERT_TRUE(custody.handle_certificate(chain.make_custody_certificate(pipeline.get_key(1))));
  EXPECT_EQ(count_extension_blocks(block_count), 0U);
}

TEST_F(ExtensionBuilderTest, StopsAtTheLimitOfProofsInAProposal) {
  for (Height height = 1; height <= block_count; ++height) certify_block(height);
  EXPECT_EQ(count_extension_blocks(block_count), extension_proof_count_max);
}

TEST_F(ExtensionBuilderTest, DoesNotExtendAParentOfAnotherChain) {
  certify_block(2);
  EXPECT_FALSE(builder.find_extension(make_reference(make_test_headers(genesis_header, 1).front()), block_count));
}

}  // namespace
}  // namespace proofledger
