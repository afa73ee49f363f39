#include "consensus/pacemaker.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

// An archive leads no view, so an unbounded search for the next live leader would not terminate.
TEST(PacemakerTest, ArchiveWithoutLiveProducerEntersHigherView) {
  constexpr uint32_t producer_count = 4;
  const TestChain chain({.producer_count = producer_count, .archive_count = 1});
  const NodeId archive = make_producer_id(producer_count);
  const SigningKey identity_key = chain.get_signing_key(archive);
  Simulator simulator(1);
  ConsensusContext context(
      simulator.add_host(archive).start_runtime(),
      {.chain = {std::shared_ptr<void>(), &chain.get_context()}, .layout = GroupLayout(chain.get_context().membership)},
      {}, archive);
  Pacemaker pacemaker(context, identity_key);
  for (uint32_t index = 0; index < producer_count; ++index) pacemaker.handle_disconnection(index);

  // Only leaving a view that has no certificate starts the search.
  pacemaker.raise_view(1, {});
  pacemaker.raise_view(7, {});

  EXPECT_EQ(pacemaker.get_view(), 7);
  EXPECT_FALSE(pacemaker.get_own_request());
}

}  // namespace
}  // namespace proofledger
