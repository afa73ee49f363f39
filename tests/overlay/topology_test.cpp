#include "overlay/topology.hpp"

#include <gtest/gtest.h>

#include <map>

namespace proofledger {
namespace {

/// Has only the members' counts and addresses, which is all that a Topology reads.
ChainContext make_context(size_t validator_count, size_t address_interval) {
  ChainContext context;
  context.membership.producers.resize(16);
  context.membership.validators.resize(validator_count);
  for (size_t index = 0; index < validator_count; index += address_interval) {
    context.membership.validators[index].address = "127.0.0.1:1";
  }
  return context;
}

TEST(TopologyTest, ReferenceDeploymentHasDisjointGroupsAndFewProducerLinks) {
  const ChainContext context = make_context(4000, 10);
  const Topology topology(context);
  ASSERT_EQ(topology.get_group_count(), 200);
  std::map<NodeId, int> link_counts;
  for (uint32_t index = 0; index < 4000; ++index) {
    EXPECT_EQ(topology.list_validators(topology.get_group(index), topology.get_member_bit(index)), std::vector{index});
    for (const NodeId upstream : topology.get_home_upstreams(index)) ++link_counts[upstream];
  }
  EXPECT_EQ(link_counts.size(), 16 + 400);
  for (const auto& [node, link_count] : link_counts) {
    EXPECT_EQ(link_count, topology.is_relay(node) ? 19 : 25) << format_node_id(node);
  }
  for (uint32_t group = 0; group < 200; ++group) {
    const std::vector<uint32_t>& members = topology.get_members(group);
    EXPECT_NE(topology.get_home_upstreams(members[0])[0], topology.get_home_upstreams(members[1])[1]);
  }
}

TEST(TopologyTest, TooFewRelaysMeanDirectMode) {
  const ChainContext context = make_context(200, 50);
  const Topology topology(context);
  EXPECT_TRUE(topology.get_relays().empty());
  EXPECT_EQ(topology.get_group_count(), 10);
  EXPECT_EQ(topology.get_home_upstreams(0), (std::vector{make_producer_id(0), make_producer_id(1)}));
}

TEST(TopologyTest, LargestGroupFillsTheMask) {
  const ChainContext context = make_context(64, 32);
  const Topology topology(context);
  EXPECT_EQ(topology.get_relays(), (std::vector<uint32_t>{0, 32}));
  EXPECT_EQ(topology.get_full_mask(0), ~MemberMask{0});
}

}  // namespace
}  // namespace proofledger
