#include <gmock/gmock.h>

#include "chain/epoch_history.hpp"
#include "governance/recovery_review.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t wall_time_ms = 1'800'000'000'000;

/// Of six validators, the first four have lost their records, and the others are witnesses.
class RecoveryDraftTest : public testing::Test {
 protected:
  RecoveryDraftTest() {
    for (uint32_t index = 0; index < 4; ++index) {
      states[make_producer_id(index)] = {.highest_certificate = make_certificate(3), .durable_height = 20};
      states[make_validator_id(index)] = {.highest_certificate = make_certificate(3), .is_abstaining = true};
      subject.process_ids.push_back(make_test_hash(index));
    }
    std::ranges::sort(subject.process_ids);
    for (const uint32_t index : {4U, 5U}) {
      states[make_validator_id(index)] = {
          .highest_certificate = make_certificate(index), .has_record = true, .view = 2, .last_vote_view = 1};
    }
  }

  QuorumCertificate make_certificate(Height height) const {
    return chain.make_finality_proof(make_test_headers(chain.get_context().genesis_header, height)).certificate;
  }

  Result<RecoveryDraft> create_draft(const std::vector<QuorumCertificate>& certificates = {}) const {
    std::vector<SignedReport> reports;
    reports.reserve(states.size());
    for (const auto& [node, state] : states) {
      reports.push_back(sign_report(chain.get_context(), chain.get_signing_key(node),
                                    {subject.compute_nonce(), node, make_test_hash(node.index), state}));
    }
    return draft_recovery(EpochHistory(chain.get_shared_context()), subject, reports, certificates,
                          derive_view_floor(wall_time_ms));
  }

  std::vector<std::string> list_warnings(uint64_t review_time_ms = wall_time_ms) const {
    std::vector<std::string> codes;
    std::ranges::transform(review_recovery(create_draft().value(), review_time_ms).warnings, std::back_inserter(codes),
                           &ReviewWarning::code);
    return codes;
  }

  /// Returns the error code that a signer gets for a file that `edit_draft` has changed.
  std::string parse_edited_draft(const std::function<void(RecoveryDraft&, HaltRecovery&)>& edit_draft) const {
    RecoveryDraft draft = create_draft().value();
    edit_draft(draft, draft.signed_recovery.recovery);
    return get_error_code(parse_recovery_file(format_recovery_file(draft), chain.get_shared_context()));
  }

  TestChain chain{{.validator_count = 6, .governance_key_count = 3}};
  std::map<NodeId, ConsensusState> states;
  SurveySubject subject{.salt = make_test_hash(99)};
};

TEST_F(RecoveryDraftTest, LockIsTheHighestValidCertificateOfReportsAndReceipts) {
  EXPECT_EQ(create_draft()->get_recovery().lock, make_certificate(5));
  states[make_producer_id(1)].highest_certificate.vote.rank.view = 9;
  EXPECT_EQ(create_draft({make_certificate(2)})->get_recovery().lock, make_certificate(5));
  EXPECT_EQ(create_draft({make_certificate(8)})->get_recovery().lock, make_certificate(8));
}

TEST_F(RecoveryDraftTest, ReceiptAboveTheLockOrOfALaterEpochIsAnError) {
  EXPECT_EQ(get_error_code(create_draft()->check_certificates(std::array{make_certificate(6)})), "recovery_outdated");
  QuorumCertificate certificate = make_certificate(1);
  certificate.vote.epoch = 1;
  EXPECT_EQ(get_error_code(create_draft({certificate})), "recovery_outdated");
}

TEST_F(RecoveryDraftTest, ReportedHeightAboveTheLockOrLaterEpochIsAnError) {
  for (const NodeId node : {make_producer_id(2), make_validator_id(1)}) {
    ConsensusState& state = states[node];
    state.final_height = create_draft()->get_recovery().locked_block.key.height;
    EXPECT_EQ(get_error_code(create_draft()), "ok");
    ++state.final_height;
    EXPECT_EQ(get_error_code(create_draft()), "recovery_outdated");
    state.final_height = 0;
    state.stored_epoch = 1;
    EXPECT_EQ(get_error_code(create_draft()), "recovery_outdated");
    state.stored_epoch = 0;
  }
}

TEST_F(RecoveryDraftTest, SignerDetectsADraftThatContradictsItsReports) {
  EXPECT_EQ(parse_edited_draft([](auto&, auto&) {}), "ok");
  EXPECT_EQ(parse_edited_draft([&](auto&, auto& recovery) { recovery.lock = make_certificate(4); }),
            "recovery_outdated");
  EXPECT_EQ(parse_edited_draft([](auto&, auto& recovery) { ++recovery.lock.vote.rank.round; }),
            "quorum_signature_invalid");
  EXPECT_EQ(parse_edited_draft([](auto&, auto& recovery) { recovery.process_ids = {make_test_hash(50)}; }),
            "report_invalid");
  EXPECT_EQ(parse_edited_draft([](auto&, auto& recovery) { recovery.view_floor = 1; }), "recovery_invalid");
  EXPECT_EQ(parse_edited_draft([](auto&, auto& recovery) { recovery.view_floor = view_floor_max + 1; }),
            "recovery_invalid");
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { draft.reports.push_back(draft.reports.back()); }),
            "report_invalid");
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { draft.reports[4].report.state.has_record = true; }),
            "report_invalid");
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { draft.signed_recovery.signatures.emplace_back(); }),
            "governance_unauthorized");
}

/// The highest certificate commits height 10 and orders up to 15, and the one before orders up to 13.
class ReportedLockTest : public RecoveryDraftTest {
 protected:
  ReportedLockTest() { states[make_producer_id(0)].highest_certificate = make_order_certificate(21, 15); }

  QuorumCertificate make_order_certificate(uint64_t round, Height height) const {
    return chain.make_quorum_certificate({.rank = {1, round},
                                          .tip = {height, {}, keys[height - 10].ordering_id},
                                          .justify_rank = {1, round - 2},
                                          .justify_tip = {10, make_test_hash(11), keys[0].ordering_id}});
  }

  ConsensusState& report_lock(uint32_t validator_index, Height height, Height order_height) {
    ConsensusState& state = states[make_validator_id(validator_index)];
    const auto range = std::span(links).subspan(height - 10, order_height - height);
    state.locked_rank = {1, 22};
    state.locked_block = {keys[height - 10], {range.begin(), range.end()}};
    return state;
  }

  BlockKey find_locked_key() const { return create_draft().value().get_recovery().locked_block.key; }

  std::vector<BlockLink> links = std::vector<BlockLink>(5, make_test_hash(12));
  std::vector<BlockKey> keys = list_linked_keys({10, make_test_hash(10)}, links);
};

TEST_F(ReportedLockTest, HighestBlockThatTheCertificateDoesNotReleaseIsLocked) {
  EXPECT_EQ(find_locked_key(), keys[0]);
  report_lock(3, 14, 15).locked_rank = {1, 21};
  report_lock(4, 12, 15);
  report_lock(5, 11, 15);
  EXPECT_EQ(find_locked_key(), keys[2]);
  EXPECT_THAT(review_recovery(create_draft().value(), wall_time_ms).lock_reporters, ElementsAre("validator-4"));
  EXPECT_EQ(parse_edited_draft([&](auto&, auto& recovery) { recovery.locked_block = {keys[1]}; }), "recovery_invalid");
}

TEST_F(ReportedLockTest, PreviousCertificateProvesThatABlockIsOrdered) {
  ConsensusState& state = report_lock(4, 12, 13);
  state.previous_certificate = make_order_certificate(19, 13);
  ++state.previous_certificate->vote.rank.round;
  EXPECT_EQ(find_locked_key(), keys[5]);
  state.previous_certificate = make_order_certificate(20, 13);
  EXPECT_EQ(find_locked_key(), keys[2]);
}

TEST_F(ReportedLockTest, InventedBlockDoesNotReplaceAnOrderedOne) {
  report_lock(4, 12, 15);
  report_lock(5, 14, 15).locked_block.key.ordering_id = make_test_hash(13);
  EXPECT_EQ(find_locked_key(), keys[5]);
}

TEST_F(RecoveryDraftTest, WitnessMustHaveLeftEveryViewInWhichOneOfThemVoted) {
  EXPECT_THAT(list_warnings(), IsEmpty());
  states[make_validator_id(4)].view = 3;
  states[make_validator_id(4)].last_vote_view = 2;
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing"));
}

TEST_F(RecoveryDraftTest, MissingNodesMatterOnlyWithoutWitnesses) {
  states.erase(make_producer_id(0));
  EXPECT_THAT(list_warnings(), IsEmpty());
  states.erase(make_validator_id(4));
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing", "nodes_missing"));
  states.erase(make_validator_id(0));
  EXPECT_THAT(list_warnings(), ElementsAre("quorum_missing", "witnesses_missing", "nodes_missing"));
}

TEST_F(RecoveryDraftTest, RecoveryReplacesNoReleaseQuorum) {
  states.erase(make_producer_id(0));
  states.erase(make_producer_id(1));
  EXPECT_THAT(list_warnings(), ElementsAre("quorum_missing"));
}

TEST_F(RecoveryDraftTest, ViewFloorIsComparedWithTheReportsAndTheSignersClock) {
  constexpr uint64_t day_ms = 86'400'000;
  EXPECT_THAT(list_warnings(wall_time_ms + 6 * day_ms), IsEmpty());
  EXPECT_THAT(list_warnings(wall_time_ms + 8 * day_ms), ElementsAre("view_floor_unexpected"));
  EXPECT_THAT(list_warnings(wall_time_ms - day_ms), ElementsAre("view_floor_unexpected"));
  states[make_validator_id(4)].view = derive_view_floor(wall_time_ms);
  EXPECT_THAT(list_warnings(), ElementsAre("view_floor_unexpected"));
}

TEST_F(RecoveryDraftTest, OnlyHoldersAndGovernanceMaySignASurvey) {
  const auto verify_signer = [&](const SigningKey& key) {
    return get_error_code(verify_survey(chain.get_context(), sign_survey(chain.get_context(), key, 1, {})));
  };
  EXPECT_EQ(verify_signer(make_test_governance_key(2)), "ok");
  EXPECT_EQ(verify_signer(chain.get_signing_key(make_producer_id(3))), "ok");
  EXPECT_EQ(verify_signer(chain.get_signing_key(make_validator_id(0))), "survey_unauthorized");
}

}  // namespace
}  // namespace proofledger
