#include "overlay/sum_collector.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

TEST(SumCollectorTest, FollowerAcceptsUnverifiedSumsAnHourAfterAnInvalidOne) {
  const TestChain chain(TestChainOptions{.validator_count = 1, .aggregator_count = 1});
  Simulator simulator(1);
  Runtime& runtime = simulator.add_host(make_producer_id(1)).start_runtime();
  SumCollector collector({.runtime = runtime,
                          .chain = chain.get_context(),
                          .crypto_queue = runtime.scheduler.create_job_queue("crypto", 1),
                          .on_quorum = [](const Hash& /*digest*/, const AggregateSignature& /*quorum*/) {}});
  const auto collect_unverified_sum = [&](const Hash& digest, const Hash& signed_digest) {
    collector.open_ballot(digest, false);
    const BlsUncompressedSignature signature = chain.get_voting_key(0).sign_uncompressed(signed_digest.bytes);
    EXPECT_EQ(get_error_code(collector.add_sum(0, {.digest = digest, .signers = {0}, .signature = signature})), "ok");
    simulator.run_for(1s);
    collector.close_ballot(digest);
  };

  collect_unverified_sum(make_test_hash(1), make_test_hash(0));
  simulator.run_for(59min);
  collect_unverified_sum(make_test_hash(2), make_test_hash(2));
  EXPECT_EQ(collector.get_quorum_count(), 0);

  simulator.run_for(1min);
  collect_unverified_sum(make_test_hash(3), make_test_hash(3));
  EXPECT_EQ(collector.get_quorum_count(), 1);
}

}  // namespace
}  // namespace proofledger
