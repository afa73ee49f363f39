#include "producer/member_table.hpp"

#include <gtest/gtest.h>

#include "producer/member_format.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

constexpr NodeId validator = make_validator_id(1);

class MemberTableTest : public testing::Test {
 protected:
  /// Samples a chain with one ballot a second.
  void run_for(Duration duration, bool has_voted, bool is_finalizing = true) {
    status.absent_members.assign(has_voted ? 0 : 1, {validator, 1});
    for (const TimePoint end = time + duration; time < end;) {
      time += 1s;
      ++status.numbers["ballots_total"];
      status.numbers["finalized_height"] += is_finalizing ? 1 : 0;
      table.add_sample(chain, status, time, time.time_since_epoch() / 1ms);
    }
  }

  const MemberRecord& get_record() const { return table.get_record(chain.get_identity_key(validator)); }

  MemberReport make_report(uint64_t time_ms) const {
    MemberReport report{validator, time_ms, "0.3.1", {{0, 4}}};
    sign_member_report(chain.chain_id, test_chain.get_signing_key(validator), report);
    return report;
  }

  const TestChain test_chain{{.governance_key_count = 1}};
  const ChainContext& chain = test_chain.get_context();
  MemberTable table{{}};
  NodeStatus status{.is_ready = true};
  TimePoint time;
};

TEST_F(MemberTableTest, AbsenceCountsOnlyWhileTheProducerSeesFinality) {
  run_for(10s, true);
  run_for(5s, false);
  EXPECT_EQ(get_record().last_vote_time_ms, 10'000);
  EXPECT_EQ(get_record().absent_ms, 5000);
  run_for(100s, false, /*is_finalizing=*/false);
  run_for(2s, false);
  EXPECT_EQ(get_record().absent_ms, 6000);

  table = MemberTable(table.get_records());
  time += 24h;
  status.numbers["starting"] = 1;
  run_for(10s, false);
  EXPECT_EQ(get_record().absent_ms, 6000);
  run_for(1s, true);
  EXPECT_EQ(get_record().absent_ms, 0);
}

TEST_F(MemberTableTest, ParticipationDecaysWithinDays) {
  run_for(5 * 24h, true);
  EXPECT_EQ(get_record().voted_us, get_record().observed_us);
  run_for(24h, false);
  EXPECT_NEAR(static_cast<double>(get_record().voted_us) / static_cast<double>(get_record().observed_us), 0.367, 0.005);
  EXPECT_EQ(sum_member_stakes(chain, table).at("stake_absent_for_a_day"), 1);
}

TEST_F(MemberTableTest, NewMemberInheritsNothingFromItsSlot) {
  run_for(10s, false);
  const TestChain next = test_chain.make_next_chain(
      test_chain.make_handover(chain.genesis_header, {.validators = {{validator.index, make_test_validator(9)}}}));
  status.numbers["epoch"] = 1;
  ++status.numbers["finalized_height"];
  table.add_sample(next.get_context(), status, time + 1s, 1);
  EXPECT_EQ(table.get_record(next.get_context().get_identity_key(validator)).absent_ms, 1000);
  EXPECT_FALSE(table.get_records().contains(chain.get_identity_key(validator)));
}

TEST_F(MemberTableTest, OnlyALaterReportReplacesOne) {
  table.set_report(chain, make_report(2000));
  EXPECT_EQ(sum_member_stakes(chain, table).at("stake_ready_for_0.4"), 1);
  EXPECT_FALSE(table.is_report_new(chain, make_report(1000)));
  EXPECT_FALSE(table.is_report_new(chain, make_report(2000)));
  EXPECT_TRUE(table.is_report_new(chain, make_report(2001)));
}

TEST_F(MemberTableTest, OfflineStakeIsNotReadyEvenInAHalt) {
  table.set_report(chain, make_report(1));
  EXPECT_EQ(table.is_online(chain.get_identity_key(validator)), std::nullopt);
  run_for(2s, true);
  EXPECT_EQ(sum_member_stakes(chain, table).at("stake_ready_for_0.4"), 1);
  run_for(2s, false, /*is_finalizing=*/false);
  EXPECT_EQ(table.is_online(chain.get_identity_key(validator)), false);
  EXPECT_FALSE(sum_member_stakes(chain, table).contains("stake_ready_for_0.4"));
}

TEST_F(MemberTableTest, RelayCannotAlterAReport) {
  MemberReport report = make_report(1);
  EXPECT_TRUE(is_member_report_authentic(chain, report));
  for (const uint32_t index : {0U, 1000U}) {
    report.node.index = index;
    EXPECT_FALSE(is_member_report_authentic(chain, report));
  }
  report = make_report(1);
  report.ready_releases.push_back({0, 5});
  EXPECT_FALSE(is_member_report_authentic(chain, report));
}

TEST_F(MemberTableTest, MalformedReportsAreRefused) {
  const auto decode_reports = [](const std::vector<MemberReport>& reports, NodeId sender = validator) {
    return get_error_code(decode_report_message(sender, *encode_report_message(reports)));
  };
  const MemberReport report = make_report(1);
  EXPECT_EQ(decode_reports({report}), "ok");
  EXPECT_EQ(decode_reports({report}, {NodeRole::client, 0}), "message_not_allowed");
  EXPECT_EQ(decode_reports(std::vector(relayed_report_count_max + 1, report)), "malformed");
  EXPECT_EQ(decode_reports({{.node = validator, .version = "<b>"}}), "malformed");
  EXPECT_EQ(decode_reports({{.node = validator, .ready_releases = {{0, 4}, {0, 4}}}}), "malformed");
}

}  // namespace
}  // namespace proofledger
