#include "client/receipt_verification.hpp"
#include "support/known_failure.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

TEST(ReceiptSizeTest, ReceiptFileHasNoHandoverBeforeTheCheckpoint) {
  TestChain chain;
  const std::shared_ptr<const ChainContext> genesis = chain.get_shared_context();
  std::vector<Handover> handovers;
  for (Epoch epoch = 0; epoch < 8; ++epoch) {
    const MembershipDelta delta{.epoch = epoch,
                                .validators = {{0, make_test_validator(0, /*stake=*/epoch % 2 == 0 ? 2 : 1)}}};
    chain = chain.make_next_chain(handovers.emplace_back(chain.make_handover(chain.get_context().base_header, delta)));
  }
  EpochHistory epochs(genesis, make_pinned_checkpoint(chain.get_context()));
  ASSERT_TRUE(epochs.add_handovers(handovers));
  Receipt receipt;
  receipt.proof.finality = chain.make_finality_proof(make_test_headers(chain.get_context().base_header, 1));

  const size_t handover_count = list_receipt_handovers(epochs, receipt).size();
  expect_known_failure("a receipt file has every hand-over since the genesis", [&] { EXPECT_LE(handover_count, 1); });
}

}  // namespace
}  // namespace proofledger
