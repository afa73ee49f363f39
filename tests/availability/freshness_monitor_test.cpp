#include "availability/freshness_monitor.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

TEST(FreshnessMonitorTest, ReadAwaitsTheHeightThatASilentHolderWasGranted) {
  const TestChain chain;
  Simulator simulator{1};
  Runtime& runtime = simulator.add_host(make_producer_id(0)).start_runtime();
  const SigningKey key = chain.get_signing_key(make_producer_id(0));
  PeerTable peers{runtime, 4, 0};
  const HolderContext context{runtime, chain.get_shared_context(), 0, key, peers, [] {}};
  const BlockTree tree{{0, chain.get_context().chain_id}};
  const auto header_store = HeaderStore::open(runtime.file_system, "/headers", chain.get_context()).value();
  const CustodyTracker custody{context, tree};
  ReleaseTracker releases{context, tree, *header_store};
  FreshnessMonitor monitor{context, custody, releases};

  monitor.set_heights({.finalized = 5, .known_final = 5, .finalizable = 5});
  std::optional<bool> confirmation;
  monitor.request_confirmation([&](bool is_confirmed) { confirmation = is_confirmed; });
  simulator.run_for(10ms);
  for (const uint32_t sender_index : {1, 2}) {
    ASSERT_TRUE(monitor.handle_report(sender_index, {.final_height = 5, .granted_heights = {5, 5, 5, 6}}));
  }
  simulator.run_for(10ms);
  EXPECT_EQ(confirmation, std::nullopt);

  monitor.set_heights({.finalized = 6, .known_final = 6, .finalizable = 6});
  simulator.run_for(10ms);
  EXPECT_EQ(confirmation, true);
}

}  // namespace
}  // namespace proofledger
