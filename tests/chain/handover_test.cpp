#include <gtest/gtest.h>

#include "chain/epoch_history.hpp"
#include "support/known_failure.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

/// Epoch 1 has no validator 1 and no holder 4. Each later epoch changes a stake.
class HandoverTest : public testing::Test {
 protected:
  static constexpr Epoch last_epoch = 7;

  HandoverTest() {
    append_epoch({.validators = {{1, {}}}, .producers = {{4, {}}}});
    for (Epoch epoch = 1; epoch < last_epoch; ++epoch) {
      append_epoch({.epoch = epoch, .validators = {{0, make_test_validator(0, epoch)}}});
    }
  }

  void append_epoch(const MembershipDelta& delta) {
    handovers.push_back(chains.back().make_handover(chains.back().get_context().base_header, delta));
    chains.push_back(chains.back().make_next_chain(handovers.back()));
  }

  const ChainContext& get_context(Epoch epoch) const { return chains.at(epoch).get_context(); }

  /// Finalizes the block that is `distance` after the base of `epoch`.
  QuorumCertificate make_certificate(Epoch epoch, size_t distance = 1) const {
    return chains.at(epoch)
        .make_finality_proof(make_test_headers(get_context(epoch).base_header, distance))
        .certificate;
  }

  std::vector<TestChain> chains{TestChain({.producer_count = 5})};
  std::vector<Handover> handovers;
  const std::shared_ptr<const ChainContext> genesis = chains.front().get_shared_context();
};

TEST_F(HandoverTest, LeadsToTheNextContext) {
  const ChainContext& next = get_context(1);
  EXPECT_EQ(next.chain_id, genesis->chain_id);
  EXPECT_EQ(next.base_header, handovers[0].finality.headers.front());
  EXPECT_EQ(next.total_stake, 3);
  EXPECT_EQ(next.leader_candidates, (std::vector<uint32_t>{0, 1, 2, 3}));
  EXPECT_FALSE(next.is_member(make_validator_id(1)));
  EXPECT_EQ(next.find_member(next.membership.validators[2].identity_key), make_validator_id(2));
  EXPECT_EQ(next.find_member(PublicKey()), std::nullopt);
}

TEST_F(HandoverTest, EveryByteIsBound) {
  const Bytes bytes = encode(handovers[1]);
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    Bytes changed = bytes;
    changed[offset] ^= 1;
    EXPECT_FALSE(decode<Handover>(changed).and_then([&](const Handover& handover) {
      return verify_handover(get_context(1), handover);
    })) << offset;
  }
}

TEST_F(HandoverTest, NeedsQuorumOfTheEndingEpochForOneNewHeader) {
  Handover handover = handovers[0];
  handover.finality.certificate = chains[0].make_quorum_certificate(handover.finality.certificate.vote, {{0, 2}});
  EXPECT_EQ(get_error_code(verify_handover(*genesis, handover)), "quorum_missing");
  EXPECT_EQ(get_error_code(verify_handover(*genesis, handovers[1])), "epoch_mismatch");
  EXPECT_EQ(get_error_code(verify_handover(get_context(1), handovers[0])), "epoch_mismatch");
  EXPECT_EQ(get_error_code(verify_handover(*genesis, {})), "handover_invalid");
  const Handover at_base = chains[1].make_handover(genesis->genesis_header, handovers[1].delta);
  EXPECT_EQ(get_error_code(verify_handover(get_context(1), at_base)), "handover_invalid");
}

TEST_F(HandoverTest, RemovedMembersSignNothing) {
  const Vote vote = make_certificate(1).vote;
  EXPECT_EQ(get_error_code(verify_quorum_certificate(get_context(1), make_certificate(1))), "ok");
  EXPECT_EQ(get_error_code(verify_quorum_certificate(get_context(1), chains[0].make_quorum_certificate(vote))),
            "signers_malformed");
  EXPECT_EQ(get_error_code(
                verify_custody_certificate(get_context(1), chains[1].make_custody_certificate({}, {{0, 1, 2, 4}}))),
            "custody_signer_invalid");
  EXPECT_EQ(get_error_code(verify_custody_certificate(get_context(2), chains[1].make_custody_certificate({}))),
            "custody_signature_invalid");
}

TEST_F(HandoverTest, HistoryVerifiesEachCertificateInItsOwnEpoch) {
  EpochHistory history(genesis);
  EXPECT_EQ(get_error_code(history.verify_certificate(make_certificate(1))), "epoch_unknown");
  EXPECT_EQ(get_error_code(history.add_handovers(std::span(handovers).subspan(1))), "epoch_mismatch");
  ASSERT_TRUE(history.add_handovers(std::span(handovers).first(3)));
  ASSERT_TRUE(history.add_handovers(handovers));
  for (const Epoch epoch : {7, 2, 0, 5, 1, 4, 3, 6, 2, 7}) {
    EXPECT_EQ(get_error_code(history.verify_certificate(make_certificate(epoch))), "ok") << epoch;
    EXPECT_EQ(history.find_chain(epoch)->base_header, get_context(epoch).base_header);
  }
  EXPECT_EQ(history.get_chain()->membership_hash, get_context(last_epoch).membership_hash);
  EXPECT_EQ(find_chain_after(history, get_context(3).base_header).value()->membership.epoch, 3);
  EXPECT_EQ(history.read_handovers(2, 0).size(), 1);
  EXPECT_EQ(history.read_handovers(2, SIZE_MAX).size(), last_epoch - 2);
  EXPECT_TRUE(history.read_handovers(UINT64_MAX, SIZE_MAX).empty());
}

TEST_F(HandoverTest, RetiredValidatorsFinalizeNothingAfterTheirEpoch) {
  EpochHistory history(genesis);
  ASSERT_TRUE(history.add_handovers(handovers));
  EXPECT_EQ(get_error_code(history.verify_certificate(make_certificate(2, 2))), "epoch_retired");
  EXPECT_EQ(get_error_code(history.verify_certificate(make_certificate(last_epoch, 2))), "ok");
}

TEST_F(HandoverTest, RetiredValidatorsDeceiveNoClientThatLacksTheirHandover) {
  const std::string result = get_error_code(EpochHistory(genesis).verify_certificate(make_certificate(0, 2)));
  expect_known_failure("without a checkpoint, the keys of an ended epoch forge finality",
                       [&] { EXPECT_NE(result, "ok"); });
}

TEST_F(HandoverTest, CheckpointRejectsEarlierEpochsAndForks) {
  EpochHistory history(genesis, make_pinned_checkpoint(get_context(2)));
  ASSERT_TRUE(history.add_handovers(std::span(handovers).first(1)));
  EXPECT_EQ(get_error_code(history.verify_certificate(make_certificate(1))), "epoch_retired");
  const std::array fork{chains[1].make_handover(get_context(1).base_header, {.epoch = 1, .provers = {{0, {}}}})};
  EXPECT_EQ(get_error_code(history.add_handovers(fork)), "checkpoint_mismatch");
  ASSERT_TRUE(history.add_handovers(handovers));
  EXPECT_EQ(get_error_code(history.verify_certificate(make_certificate(2))), "ok");
  EXPECT_EQ(get_error_code(EpochHistory(genesis, PinnedCheckpoint()).verify_certificate(make_certificate(0))),
            "checkpoint_mismatch");
}

TEST_F(HandoverTest, CheckpointTextRoundTrips) {
  const PinnedCheckpoint checkpoint = make_pinned_checkpoint(get_context(2));
  const std::string text = format_pinned_checkpoint(checkpoint);
  EXPECT_EQ(parse_pinned_checkpoint(text).value(), checkpoint);
  for (const std::string& invalid : {std::string(), text.substr(1), text.substr(2), text + "0", "-" + text}) {
    EXPECT_EQ(get_error_code(parse_pinned_checkpoint(invalid)), "checkpoint_invalid") << invalid;
  }
}

}  // namespace
}  // namespace proofledger
