#include "leadership/pacemaker.hpp"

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

/// Returns the leaders of failing certified views until every candidate has led. Domain 0 is the most central.
std::vector<uint32_t> list_failing_leaders(const std::function<void(Pacemaker&, uint32_t leader_index)>& fail_leader) {
  constexpr uint32_t producer_count = 8;
  const TestChain chain({.producer_count = producer_count});
  const NodeId self = make_producer_id(7);
  const SigningKey identity_key = chain.get_signing_key(self);
  Simulator simulator(1);
  ConsensusContext context(
      simulator.add_host(self).start_runtime(),
      {.chain = {std::shared_ptr<void>(), &chain.get_context()}, .layout = GroupLayout(chain.get_context().membership)},
      {}, self);
  Pacemaker pacemaker(context, identity_key);
  LeaderPreference preference;
  for (uint32_t index = 0; index < producer_count; ++index)
    preference.predicted_latencies[index] = 200ms * (1 + index % 4);
  pacemaker.set_preference(preference);

  std::vector<uint32_t> leader_indexes;
  View view = 1;
  while (std::set(leader_indexes.begin(), leader_indexes.end()).size() < producer_count &&
         leader_indexes.size() < size_t{3} * producer_count) {
    pacemaker.raise_view(view, {});
    leader_indexes.push_back(context.chain.get_leader(view));
    simulator.run_for(200ms);
    for (uint32_t index = 0; index < self.index; ++index) EXPECT_TRUE(pacemaker.handle_status(index, {}));
    fail_leader(pacemaker, leader_indexes.back());
    pacemaker.update_view({.is_certified = true});
    view = pacemaker.get_own_request().value().view;
  }
  EXPECT_EQ(std::set(leader_indexes.begin(), leader_indexes.end()).size(), producer_count);
  return leader_indexes;
}

TEST(PacemakerTest, CertifiedViewsThatFailReachEveryCandidateAndTheCentralOnesFirst) {
  EXPECT_EQ(
      list_failing_leaders([](Pacemaker& pacemaker, uint32_t index) { pacemaker.handle_disconnection(index); }).at(1),
      4);
}

TEST(PacemakerTest, SuccessorOfALyingLeaderIsInAnotherFailureDomain) {
  EXPECT_EQ(list_failing_leaders([](Pacemaker& pacemaker, uint32_t) {
              pacemaker.suspect_leader("it is faulty", true);
            }).at(1),
            1);
}

}  // namespace
}  // namespace proofledger
