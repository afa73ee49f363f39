#include "ids/id_view.hpp"
#include "ledger/id_fixture.hpp"
#include "ledger/transition.hpp"

namespace proofledger {
namespace {

/// Wallet 1 has paid 200 unrelated keys. The last block repeats one of them, and retries a failed one.
class IdWitnessTest : public IdFixture {
 protected:
  void SetUp() override {
    IdFixture::SetUp();
    std::vector transactions{sign_attempt(1, make_attempt(1, "retried"), overdraft)};
    for (int index = 0; index < 200; ++index) {
      transactions.push_back(sign_attempt(1, make_attempt(1, fmt::format("{}/fee", index)), payment));
    }
    ledger.append_block(transactions);
    ledger.finalize(ledger.executor->get_executed_height());
    ledger.append_block({transactions.back(), sign_attempt(1, make_attempt(1, "retried", 1), payment)});
    witness = ledger.committer->build_witness({ledger.executor->get_executed_height(), 0, 2});
    ASSERT_EQ(replay_witness(), "ok");
  }

  std::string replay_witness() const { return get_error_code(replay_segment(chain, witness)); }

  Bytes reveal_attempts(const std::vector<PaymentAttempt>& attempts) const {
    std::vector<IdSlot> slots;
    std::ranges::transform(attempts, std::back_inserter(slots), derive_id_slot);
    return encode(IdTrieView(ledger.id_store).extract_finalized_paths(1, slots));
  }

  SegmentWitness witness;
};

TEST_F(IdWitnessTest, MustRevealEachAttemptAndItsPredecessor) {
  const std::vector attempts{make_attempt(1, "199/fee"), make_attempt(1, "retried", 1), make_attempt(1, "retried")};
  EXPECT_EQ(witness.id_tries, std::vector<Bytes>{reveal_attempts(attempts)});
  for (const PaymentAttempt& hidden : attempts) {
    std::vector<PaymentAttempt> revealed = attempts;
    std::erase(revealed, hidden);
    witness.id_tries = {reveal_attempts(revealed)};
    EXPECT_EQ(replay_witness(), "witness_invalid");
    EXPECT_EQ(get_error_code(split_witness(chain, witness, 2)), "witness_invalid");
  }
}

TEST_F(IdWitnessTest, CannotShowAUsedAttemptAsUnused) {
  PartialIdTrie forged;
  witness.id_tries = {encode(forged)};
  EXPECT_EQ(replay_witness(), "witness_invalid");
  forged.set_state(derive_id_slot(make_attempt(1, "retried")), 0, AttemptState::failed);
  witness.id_tries = {encode(forged)};
  EXPECT_EQ(replay_witness(), "witness_invalid");
  witness.accounts.front().sections = make_sections(forged.compute_root());
  EXPECT_EQ(replay_witness(), "witness_invalid");
  witness.id_tries = {encode(PartialIdTrie())};
  witness.accounts.front().sections.clear();
  EXPECT_EQ(replay_witness(), "witness_invalid");
}

TEST_F(IdWitnessTest, HasOneTrieForEachAccountWithIds) {
  witness.id_tries.push_back(witness.id_tries.front());
  EXPECT_EQ(replay_witness(), "witness_invalid");
  witness.id_tries.clear();
  EXPECT_EQ(replay_witness(), "witness_invalid");
}

TEST_F(IdWitnessTest, CannotOmitTheGenerationOrTheSectionOfARecipient) {
  const SegmentWitness honest = witness;
  witness.registry.reset();
  EXPECT_EQ(replay_witness(), "witness_invalid");
  witness = honest;
  witness.accounts.back().sections.clear();
  EXPECT_EQ(replay_witness(), "witness_invalid");
}

// A witness also has any registry with a hash, which hides this rule from a replay.
TEST_F(IdWitnessTest, TransferOfFormat2ReadsTheGenerationFromTheRegistry) {
  EXPECT_TRUE(reads_registry(witness.transactions.front()));
}

TEST_F(IdWitnessTest, NoAlteredTrieByteIsAccepted) {
  for (uint8_t& byte : witness.id_tries.front()) {
    byte ^= 1;
    ASSERT_EQ(replay_witness(), "witness_invalid");
    byte ^= 1;
  }
}

TEST_F(IdWitnessTest, AccountThatTheSegmentOpensPaysWithIds) {
  const OpenAccount opening{make_test_wallet_key(6).get_public_key(), test_currency};
  const Transaction transfer = sign_attempt(6, make_attempt(6, "first"), payment);
  const ExecutedBlockPtr executed =
      ledger.append_block({sign_attempt(0, make_attempt(0, "customer"), opening),
                           sign_attempt(1, make_attempt(1, "funding"), Transfer{6, 50}), transfer, transfer});
  EXPECT_EQ(executed->results.results.back(), ExecutionResult(SkipReason::attempt_used));
  witness = ledger.committer->build_witness({ledger.executor->get_executed_height(), 0, 4});
  EXPECT_EQ(replay_segment(chain, witness).value().end, make_boundary_checkpoint(get_header()));
  EXPECT_EQ(replay_segment(chain, split_witness(chain, witness, 4).value().back()).value().end,
            make_boundary_checkpoint(get_header()));
}

}  // namespace
}  // namespace proofledger
