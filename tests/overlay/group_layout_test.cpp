#include <gtest/gtest.h>

#include <random>
#include <set>

#include "overlay/topology.hpp"

namespace proofledger {
namespace {

class GroupLayoutTest : public testing::Test {
 protected:
  static ValidatorMember make_validator(bool has_address) {
    return {.identity_key = {{1}}, .stake = 1, .address = has_address ? "host:1" : ""};
  }

  void create_layout(uint32_t validator_count) {
    for (uint32_t index = 0; index < validator_count; ++index)
      chain.membership.validators.push_back(make_validator(index % 10 == 0));
    chain.membership.producers.resize(16, {.identity_key = {{1}}});
    layout.emplace(chain.membership);
  }

  /// Returns the number of links that validators who stay have to dial.
  size_t apply_delta(MembershipDelta delta) {
    const std::set<std::pair<uint32_t, NodeId>> before = list_links();
    const Membership previous = chain.membership;
    delta.epoch = previous.epoch;
    EXPECT_TRUE(apply_slot_updates(chain.membership, delta));
    layout->apply_delta(delta);
    return std::ranges::count_if(list_links(), [&](const auto& link) {
      return link.first < previous.validators.size() && !previous.validators[link.first].is_vacant() &&
             !before.contains(link);
    });
  }

  /// Also checks that every member has one group, and two different upstreams that can be dialled.
  std::set<std::pair<uint32_t, NodeId>> list_links() const {
    const Topology topology(chain, *layout);
    std::set<std::pair<uint32_t, NodeId>> links;
    for (const GroupLayout::Group& group : layout->get_groups()) {
      EXPECT_LE(group.members.size(), GroupLayout::group_size_max);
      for (const uint32_t index : group.members) {
        for (const NodeId upstream : topology.get_home_upstreams(index)) {
          EXPECT_TRUE(links.emplace(index, upstream).second && chain.is_member(upstream));
          EXPECT_TRUE(upstream.role == NodeRole::producer || !chain.get_address(upstream).empty());
        }
      }
    }
    const auto& validators = chain.membership.validators;
    EXPECT_EQ(links.size(), 2 * (validators.size() - std::ranges::count_if(validators, &ValidatorMember::is_vacant)));
    return links;
  }

  ChainContext chain;
  std::optional<GroupLayout> layout;
};

TEST_F(GroupLayoutTest, SmallDeltasMoveAtMostOneGroupOf4000Validators) {
  create_layout(4000);
  EXPECT_EQ(apply_delta({.validators = {{4000, make_validator(false)}}}), 0);
  EXPECT_EQ(apply_delta({.validators = {{.index = 7}}}), 0);
  EXPECT_LE(apply_delta({.validators = {{.index = 10}}}), 40);
  EXPECT_LE(apply_delta({.validators = {{7, make_validator(true)}}}), 40);
  EXPECT_LE(apply_delta({.producers = {{.index = 3}}}), 30);
  EXPECT_LE(apply_delta({.producers = {{3, ProducerMember{.identity_key = {{2}}}}}}), 30);
}

TEST_F(GroupLayoutTest, ProducerChangeMovesAboutItsShareOfTheLinks) {
  create_layout(4000);
  // The producer has 25 of the 400 links. The others are moves of the greedy balancing.
  EXPECT_EQ(apply_delta({.producers = {{.index = 3}}}), 26);
  EXPECT_EQ(apply_delta({.producers = {{3, ProducerMember{.identity_key = {{2}}}}}}), 27);
}

TEST_F(GroupLayoutTest, ProducersOfAGroupAreInDifferentFailureDomains) {
  create_layout(4000);
  std::vector<ProducerMember>& producers = chain.membership.producers;
  for (uint32_t index = 0; index < producers.size(); ++index) producers[index].failure_domain = index / 4;
  layout.emplace(chain.membership);
  const auto expect_different_domains = [&](size_t link_count_max) {
    std::map<uint32_t, size_t> link_counts;
    for (const GroupLayout::Group& group : layout->get_groups()) {
      EXPECT_NE(producers[group.producers[0]].failure_domain, producers[group.producers[1]].failure_domain);
      for (const uint32_t index : group.producers) EXPECT_LE(++link_counts[index], link_count_max);
    }
  };
  expect_different_domains(25);
  apply_delta({.producers = {{.index = 3}}});
  expect_different_domains(28);
  apply_delta({.producers = {{4, ProducerMember{.identity_key = {{1}}, .failure_domain = 0}}}});
  expect_different_domains(28);
}

TEST_F(GroupLayoutTest, RandomDeltasKeepEveryMemberInOneValidGroup) {
  create_layout(200);
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): the test is reproducible.
  for (unsigned step = 0; step < 600; ++step) {
    // The phases drive the layout into and out of direct mode.
    const unsigned address_percent = step / 100 % 2 == 0 ? 1 : 30;
    MembershipDelta delta;
    for (uint32_t index = 1; index < 200; ++index) {
      if (random() % 20 != 0) continue;
      const bool is_removal = chain.is_member(make_validator_id(index)) && random() % 2 == 0;
      delta.validators.push_back(
          {index, is_removal ? std::nullopt : std::optional(make_validator(random() % 100 < address_percent))});
    }
    const NodeId producer = make_producer_id(static_cast<uint32_t>(2 + random() % 14));
    delta.producers = {
        {producer.index, chain.is_member(producer) ? std::nullopt : std::optional(chain.membership.producers[0])}};
    apply_delta(delta);
  }
}

}  // namespace
}  // namespace proofledger
