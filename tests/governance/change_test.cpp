#include <gmock/gmock.h>

#include "base/hex.hpp"
#include "chain/epoch_history.hpp"
#include "governance/change_review.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

MemberFile make_member_file(const MemberRequest& request, uint32_t key_number = 0) {
  return create_member_file(request, KeySeed{make_test_hash(key_number).bytes}).value();
}

std::vector<std::string> list_warning_codes(ChangeDraft draft, const std::vector<std::string>& offline_members) {
  draft.file.offline_members = offline_members;
  std::vector<std::string> codes;
  for (const ReviewWarning& warning : review_change(draft).warnings) codes.push_back(warning.code);
  return codes;
}

class ChangeTest : public testing::Test {
 protected:
  Result<ChangeDraft> draft_edit(const MembershipEdit& edit) const { return draft_change(epochs, edit); }
  Result<ChangeDraft> parse_copy(const ChangeFile& file) const {
    return parse_change_file(format_change_file(file), chain.get_shared_context());
  }

  TestChain chain{{.producer_count = 5, .validator_count = 10, .governance_key_count = 3}};
  EpochHistory epochs{chain.get_shared_context()};
};

TEST_F(ChangeTest, AdditionsFillVacantSlotsBeforeTheyAppend) {
  const MemberFile second = make_member_file({.role = "validator"}, 1);
  const ChangeDraft draft = draft_edit({.removals = {"validator-4"},
                                        .additions = {make_member_file({.role = "validator"}), second},
                                        .stake_assignments = {format_hex(second.identity_key) + "=3"}})
                                .value();
  const auto& updates = draft.file.change.delta.validators;
  ASSERT_EQ(updates.size(), 2U);
  EXPECT_EQ(updates[0].index, 4U);
  EXPECT_EQ(updates[1].index, 10U);
  EXPECT_EQ(draft.next_membership.validators[10].stake, 3U);
  EXPECT_DOUBLE_EQ(review_change(draft).changed_stake_percent, 100.0 * 4 / 13);
}

TEST_F(ChangeTest, ActivationNeeds85PercentOfTheStakeReadyAndOnline) {
  const TestChain weighted{
      {.producer_count = 5, .validator_count = 5, .stakes = {30, 30, 25, 14, 1}, .governance_key_count = 3}};
  const EpochHistory weighted_epochs(weighted.get_shared_context());
  ChangeDraft draft = draft_change(weighted_epochs, {.release = ReleaseNumber{9, 0}}).value();
  EXPECT_THAT(list_warning_codes(draft, {}), Contains("upgrade_unready"));
  draft.file.unready_members = std::vector<std::string>{"validator-3"};
  EXPECT_THAT(list_warning_codes(draft, {"validator-4"}), Not(Contains("upgrade_unready")));
  draft.file.unready_members = std::vector<std::string>{"validator-2"};
  EXPECT_THAT(list_warning_codes(draft, {}), Contains("upgrade_unready"));
  draft.file.unready_members.emplace();
  EXPECT_THAT(list_warning_codes(draft, {"validator-2"}), Contains("upgrade_unready"));
  draft.file.unready_members = std::vector<std::string>{"producer-0", "producer-1"};
  EXPECT_THAT(list_warning_codes(draft, {}), testing::IsSupersetOf({"custody_lost", "servers_unready"}));
}

TEST_F(ChangeTest, AddressThatNobodyCanDialIsRefused) {
  for (const char* address : {"0.0.0.0:7000", "[::]:7000", "[::ffff:0.0.0.0]:7000", "224.0.0.1:7000"}) {
    EXPECT_THAT(create_member_file({.role = "validator", .address = address}, {}).error().message,
                HasSubstr("which no member can dial"));
    MemberFile file = make_member_file({.role = "validator"});
    file.member.address = address;
    EXPECT_THAT(draft_edit({.additions = {file}}).error().message, HasSubstr("which no member can dial"));
  }
}

TEST_F(ChangeTest, LocalRelayAddressIsReportedUnlessAProducerHasOneToo) {
  Membership membership = chain.get_context().membership;
  const auto is_reported = [&](const std::string& address) {
    for (ValidatorMember& validator : membership.validators) validator.address = "";
    membership.validators[2].address = address;
    return std::ranges::count(list_membership_warnings(membership), "relay_address_local", &ReviewWarning::code) == 1;
  };
  EXPECT_FALSE(is_reported("192.168.1.20:7000"));
  for (ProducerMember& producer : membership.producers) producer.address = "producer.example:7000";
  for (const char* address : {"192.168.1.20:7000", "172.31.0.1:1", "100.64.0.1:1", "[fd00::1]:1", "localhost:1"})
    EXPECT_TRUE(is_reported(address)) << address;
  for (const char* address : {"192.0.2.1:7000", "172.32.0.1:1", "[2001:db8::1]:1", "home.example:1"})
    EXPECT_FALSE(is_reported(address)) << address;
}

TEST_F(ChangeTest, ProverOfRemovedProducerMovesToTheProducerWithFewestProvers) {
  EXPECT_EQ(draft_edit({.removals = {"producer-1"}}).value().next_membership.provers[1].home_producer, 4U);
}

TEST(FourHolderChangeTest, FifthHolderRaisesTheSignerCountOfAProductionChain) {
  const TestChain chain({.governance_key_count = 1});
  const EpochHistory epochs(chain.get_shared_context());
  MembershipEdit edit{
      .additions = {make_member_file({.role = "producer", .address = "127.0.0.1:7000", .failure_domain = 4})}};
  EXPECT_EQ(draft_change(epochs, edit).value().next_membership.custody_policy.signer_count_min, 4U);
  edit.custody_signer_count = 3;
  EXPECT_EQ(draft_change(epochs, edit).error().code, ErrorCode("custody_too_weak"));
  edit.is_development_cluster = true;
  EXPECT_EQ(draft_change(epochs, edit).value().next_membership.custody_policy.signer_count_min, 3U);
}

TEST_F(ChangeTest, HoldersThatStayMustFormTheReleaseAndReadQuorums) {
  MembershipEdit edit;
  const auto add_holder = [&](uint32_t index) {
    edit.additions.push_back(make_member_file(
        {.role = "producer", .address = fmt::format("127.0.0.1:{}", 7000 + index), .failure_domain = index}, index));
  };
  add_holder(0);
  EXPECT_THAT(list_warning_codes(draft_edit(edit).value(), {}), Not(Contains("restart_marginal")));
  add_holder(1);
  EXPECT_THAT(list_warning_codes(draft_edit(edit).value(), {}), Contains("restart_marginal"));
  EXPECT_THAT(list_warning_codes(draft_edit(edit).value(), {}), Contains("release_marginal"));
  add_holder(2);
  EXPECT_EQ(get_error_code(draft_edit(edit)), "membership_change_unsafe");
}

TEST(SixteenHolderChangeTest, RemovalThatLeavesCustodyButNoReleaseQuorumIsNotSigned) {
  const TestChain chain({.producer_count = 16, .governance_key_count = 3});
  ChangeDraft draft = draft_change(EpochHistory(chain.get_shared_context()), {.removals = {"producer-15"}}).value();
  EXPECT_EQ(get_error_code(check_halt_warnings_accepted(draft, {})), "offline_members_unknown");
  draft.file.offline_members.emplace();
  EXPECT_EQ(get_error_code(check_halt_warnings_accepted(draft, {})), "ok");
  for (uint32_t index = 0; index < 6; ++index) draft.file.offline_members->push_back(fmt::format("producer-{}", index));
  EXPECT_EQ(get_error_code(check_halt_warnings_accepted(draft, {})), "release_lost");
  EXPECT_EQ(get_error_code(check_halt_warnings_accepted(draft, std::vector<std::string>{"release_lost"})), "ok");
}

TEST_F(ChangeTest, MembersWithANewAddressCountAsOffline) {
  const auto list_codes = [&](const char* role, int member_count) {
    MembershipEdit edit;
    for (int index = 0; index < member_count; ++index) {
      edit.address_assignments.push_back(fmt::format("{}-{}=192.0.2.1:{}", role, index, 7000 + index));
    }
    return list_warning_codes(draft_edit(edit).value(), {});
  };
  EXPECT_THAT(list_codes("prover", 3), IsEmpty());
  EXPECT_THAT(list_codes("prover", 4), Contains("proving_lost"));
  EXPECT_THAT(list_codes("producer", 2), Contains("custody_lost"));
}

TEST_F(ChangeTest, BadEditsAreRefused) {
  EXPECT_EQ(draft_edit({}).error().code, ErrorCode("change_empty"));
  EXPECT_EQ(draft_edit({.custody_signer_count = 3}).error().code, ErrorCode("custody_too_weak"));
  EXPECT_EQ(draft_edit({.removals = {"validator-10"}}).error().code, ErrorCode("member_unknown"));
  EXPECT_EQ(draft_edit({.stake_assignments = {"prover-0=2"}}).error().code, ErrorCode("edit_invalid"));
  EXPECT_EQ(draft_edit({.stake_assignments = {"validator-0"}}).error().code, ErrorCode("edit_invalid"));
  EXPECT_EQ(draft_edit({.address_assignments = {"prover-0=a\n:1"}}).error().code, ErrorCode("member_invalid"));
  EXPECT_EQ(draft_edit({.additions = {make_member_file({.role = "validator"})}, .default_stake = 5}).error().code,
            ErrorCode("membership_change_unsafe"));
}

TEST_F(ChangeTest, FileOfLaterEpochVerifiesFromTheGenesisAlone) {
  const MembershipDelta first_delta = draft_edit({.removals = {"validator-0"}}).value().file.change.delta;
  const Handover handover = chain.make_handover(chain.get_context().genesis_header, first_delta);
  ASSERT_TRUE(epochs.add_handovers({&handover, 1}));
  ChangeFile file = draft_edit({.removals = {"validator-1"}}).value().file;
  EXPECT_EQ(parse_copy(file).value().chain->total_stake, 9U);

  EXPECT_EQ(parse_change_file(format_change_file(file), TestChain({.salt = 1}).get_shared_context()).error().code,
            ErrorCode("chain_mismatch"));
  file.handovers = encode(std::vector<Handover>());
  EXPECT_EQ(parse_copy(file).error().code, ErrorCode("epoch_mismatch"));
}

TEST_F(ChangeTest, SignaturesMergeInAnyOrderAndCoverTheDelta) {
  ChangeDraft draft = draft_edit({.stake_assignments = {"validator-0=2"}}).value();
  ChangeDraft copy = draft;
  ASSERT_TRUE(draft.add_signature(make_test_governance_key(2)));
  ASSERT_TRUE(copy.add_signature(make_test_governance_key(2)));
  ASSERT_TRUE(copy.add_signature(make_test_governance_key(0)));
  ASSERT_TRUE(draft.merge_signatures(copy));
  EXPECT_TRUE(draft.verify_signatures());
  EXPECT_EQ(draft.merge_signatures(draft_edit({.removals = {"prover-0"}}).value()).error().code,
            ErrorCode("change_mismatch"));

  draft.file.change.delta.validators[0].member = make_test_validator(0, 3);
  EXPECT_EQ(parse_copy(draft.file).error().code, ErrorCode("governance_unauthorized"));
}

TEST_F(ChangeTest, ArchivesInOneFailureDomainAreMarginal) {
  const TestChain archived{{.producer_count = 6, .archive_count = 2, .validator_count = 10, .governance_key_count = 3}};
  const EpochHistory archived_epochs(archived.get_shared_context());
  ChangeDraft draft = draft_change(archived_epochs, {.removals = {"validator-0"}}).value();
  EXPECT_THAT(list_warning_codes(draft, {}), Not(Contains("custody_marginal")));
  draft.next_membership.producers[7].failure_domain = draft.next_membership.producers[6].failure_domain;
  EXPECT_THAT(list_warning_codes(draft, {}), Contains("custody_marginal"));
}

TEST_F(ChangeTest, WarningsCountOfflineAndNewMembers) {
  const ChangeDraft draft =
      draft_edit({.additions = {make_member_file({.role = "validator"})}, .default_stake = 2}).value();
  EXPECT_THAT(list_warning_codes(draft, {}), IsEmpty());
  EXPECT_THAT(list_warning_codes(draft, {"validator-0"}), Contains("quorum_marginal"));
  EXPECT_THAT(list_warning_codes(draft, {"validator-0", "validator-1"}), Contains("quorum_lost"));
  EXPECT_THAT(list_warning_codes(draft, {"producer-1"}), Contains("custody_marginal"));
  EXPECT_THAT(list_warning_codes(draft, {"producer-1", "producer-2"}), Contains("custody_lost"));
  EXPECT_THAT(list_warning_codes(draft, {"prover-0", "prover-1", "prover-2", "prover-3"}), Contains("proving_lost"));
  EXPECT_THAT(list_warning_codes(draft_edit({.stake_assignments = {"validator-0=5"}}).value(), {}),
              Contains("stake_concentrated"));
  EXPECT_THAT(list_warning_codes(draft_edit({.governance_threshold = 3}).value(), {}),
              Contains("governance_no_spare_key"));
}

TEST_F(ChangeTest, ReviewEscapesControlCharacters) {
  const std::string text = describe_member(ValidatorMember{.address = "a\x1b[2K\n:1"});
  EXPECT_THAT(text, HasSubstr(R"(a\x1b[2K\x0a:1)"));
  EXPECT_THAT(text, Not(HasSubstr("\n")));
}

}  // namespace
}  // namespace proofledger
