#include <gtest/gtest.h>

#include "base/hex.hpp"
#include "ledger/transition.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

class MembershipChangeTest : public testing::Test {
 protected:
  Transaction sign_change(Nonce nonce, MembershipChange change) const {
    return sign_test_transaction(
        chain.chain_id, {.sender = 1,
                         .nonce = nonce,
                         .expiry_height = 100,
                         .operation = ChangeMembership{std::make_shared<const MembershipChange>(std::move(change))}});
  }

  Transaction sign_delta(Nonce nonce, const MembershipDelta& delta) const {
    return sign_change(nonce, test_chain.make_membership_change(delta));
  }

  Transaction make_transfer(Nonce nonce) const { return make_test_transfer(chain.chain_id, {.nonce = nonce}); }

  /// Executes and commits a block, and checks that provers derive the same header from one segment per transaction.
  CommittedBlockPtr prove_block(const ChainContext& context, const std::vector<Transaction>& transactions) {
    const Height height = ledger.append_block(transactions)->block->descriptor.height;
    Checkpoint reached = ledger.committer->compute_checkpoint(height, 0);
    for (uint32_t index = 0; index < transactions.size(); ++index) {
      const Statement statement =
          replay_segment(context, ledger.committer->build_witness({height, index, index + 1})).value();
      EXPECT_EQ(std::exchange(reached, statement.end), statement.begin) << index;
    }
    CommittedBlockPtr committed = ledger.committer->commit_block(height);
    EXPECT_EQ(reached, make_boundary_checkpoint(committed->header));
    return committed;
  }

  const std::vector<Account> accounts = make_test_accounts(4);
  const TestChain test_chain{make_test_chain_options(accounts, {.governance_key_count = 3})};
  const ChainContext& chain = test_chain.get_context();
  TestLedger ledger{chain, accounts};
  const MembershipDelta revocation{.provers = {{0, {}}}};
  const Hash next_hash = hash_membership(apply_membership_delta(chain.membership, revocation).value());
};

TEST_F(MembershipChangeTest, FirstChangeOfABlockAppliesAndTheProofBindsIt) {
  const auto block =
      prove_block(chain, {make_transfer(0), sign_delta(0, revocation), sign_delta(1, {}), make_transfer(1)});
  const std::vector<ExecutionResult> expected{Outcome::applied, Outcome::applied, SkipReason::not_authorized,
                                              Outcome::applied};
  EXPECT_EQ(block->executed->results.results, expected);
  EXPECT_EQ(block->executed->change_index, 1);
  EXPECT_EQ(block->header.epoch, 0);
  EXPECT_EQ(block->header.next_membership_hash, next_hash);
  EXPECT_EQ(block->outcomes.records.at(1).transaction_hash, hash_transaction(sign_delta(0, revocation)));
}

TEST_F(MembershipChangeTest, ChangeWithoutGovernanceOrWithInvalidDeltaIsSkipped) {
  MembershipChange by_producers{.delta = revocation};
  for (const uint32_t index : {0, 1, 2}) {
    const Hash claim = hash_governance_claim(chain.chain_id, revocation);
    by_producers.signatures.push_back({index, test_chain.get_signing_key(make_producer_id(index)).sign(claim.bytes)});
  }
  const auto block = prove_block(
      chain, {sign_change(0, by_producers), sign_change(0, test_chain.make_membership_change(revocation, {{0}})),
              sign_delta(0, {.epoch = 1}), sign_delta(0, {.provers = {{9, {}}}})});
  using enum SkipReason;
  const std::vector<ExecutionResult> expected{not_authorized, not_authorized, not_authorized, invalid_fields};
  EXPECT_EQ(block->executed->results.results, expected);
  EXPECT_EQ(block->header.next_membership_hash, chain.membership_hash);
}

TEST_F(MembershipChangeTest, ChangeThatLowersTheCopyGuaranteeAppliesOnlyUnderVersion1) {
  Membership membership = chain.membership;
  membership.custody_policy.signer_count_min = 4;
  const Transaction transaction = sign_delta(0, {.custody_policy = chain.membership.custody_policy});
  const AccountRecord sender;
  const NonceTable nonce_table;
  const ReservationTable reservations;
  const ControlTable controls;
  const StateReader state{[&](AccountId) { return &sender; },
                          [&](AccountId) -> const PublicKey& { return transaction.public_key; },
                          nonce_table,
                          ledger.executor->get_executed_registry(),
                          reservations,
                          controls};
  TransitionContext context{.chain_id = chain.chain_id, .membership = &membership};
  EXPECT_EQ(evaluate_transaction(transaction, context, state), ExecutionResult(SkipReason::invalid_fields));
  context.rules_version = RulesVersion::version_1;
  EXPECT_EQ(evaluate_transaction(transaction, context, state), ExecutionResult(Outcome::applied));
}

TEST_F(MembershipChangeTest, Over64NewVotingKeysApplyOnlyFromRulesVersion3) {
  MembershipDelta delta{.validators = {{0, make_test_validator(0, 1000)}}};
  const auto first_index = static_cast<uint32_t>(chain.membership.validators.size());
  for (uint32_t index = first_index; index < first_index + 65; ++index) {
    delta.validators.push_back({index, make_test_validator(index)});
  }
  const auto is_applied = [&](RulesVersion version) {
    ledger.executor->roll_back(0);
    return ledger.executor->execute_block(make_test_block(ledger.block_keys[0], {sign_delta(0, delta)}, 0, version))
        ->change_index.has_value();
  };
  EXPECT_FALSE(is_applied(RulesVersion::version_2));
  EXPECT_TRUE(is_applied(RulesVersion::version_3));
  delta.validators.pop_back();
  EXPECT_TRUE(is_applied(RulesVersion::version_2));
}

TEST_F(MembershipChangeTest, CertifiedHeaderDecidesOnlyAMixedOrderKeyUnderRulesVersion1) {
  const auto is_applied = [&](const PublicKey& key, RulesVersion version, const std::optional<Hash>& certified_hash) {
    const Transaction change = sign_delta(0, {.governance = GovernanceUpdate{{key}, 1}});
    ledger.executor->roll_back(0);
    return ledger.executor->replay_block(make_test_block(ledger.block_keys[0], {change}, 0, version), certified_hash)
        ->change_index.has_value();
  };
  // 7 B, and 7 B plus the point of order 2.
  const auto prime_key =
      parse_fixed_hex<PublicKey>("b862409fb5c4c4123df2abf7462b88f041ad36dd6864ce872fd5472be363c5b1").value();
  const auto mixed_key =
      parse_fixed_hex<PublicKey>("359dbf604a3b3bedc20d5408b9d4770fbe52c922979b3178d02ab8d41c9c3a4e").value();
  using enum RulesVersion;
  EXPECT_FALSE(is_applied(mixed_key, version_1, chain.membership_hash));
  EXPECT_TRUE(is_applied(mixed_key, version_1, next_hash));
  EXPECT_TRUE(is_applied(mixed_key, version_1, std::nullopt));
  EXPECT_TRUE(is_applied(mixed_key, version_2, chain.membership_hash));
  EXPECT_TRUE(is_applied(prime_key, version_1, chain.membership_hash));
}

TEST_F(MembershipChangeTest, NextBlockBelongsToTheNextEpoch) {
  const BlockHeader last = prove_block(chain, {sign_delta(0, revocation)})->header;
  ledger.finalize(1);
  const TestChain next = test_chain.make_next_chain({revocation, test_chain.make_finality_proof({last})});
  const auto block = prove_block(next.get_context(),
                                 {sign_delta(0, revocation), sign_delta(1, revocation), sign_delta(1, {.epoch = 1})});
  const std::vector<ExecutionResult> expected{SkipReason::nonce_used, SkipReason::not_authorized, Outcome::applied};
  EXPECT_EQ(block->executed->results.results, expected);
  EXPECT_EQ(block->header.epoch, 1);
  EXPECT_EQ(get_error_code(replay_segment(chain, ledger.committer->build_witness({2, 0, 1}))), "witness_invalid");
}

TEST_F(MembershipChangeTest, RollbackRestoresTheMembership) {
  prove_block(chain, {sign_delta(0, {})});
  EXPECT_EQ(ledger.executor->find_skip_reason(sign_delta(1, revocation)), SkipReason::not_authorized);
  ledger.roll_back(0);
  EXPECT_EQ(prove_block(chain, {sign_delta(1, revocation)})->header.next_membership_hash, next_hash);
}

TEST_F(MembershipChangeTest, WitnessCannotClaimAChange) {
  prove_block(chain, {make_transfer(0), make_transfer(1)});
  SegmentWitness first = ledger.committer->build_witness({1, 0, 1});
  const Checkpoint middle = replay_segment(chain, first).value().end;
  first.next_membership_hash = next_hash;
  EXPECT_EQ(get_error_code(replay_segment(chain, first)), "witness_invalid");
  SegmentWitness second = ledger.committer->build_witness({1, 1, 2});
  second.next_membership_hash = next_hash;
  EXPECT_NE(replay_segment(chain, second).value().begin, middle);
}

TEST_F(MembershipChangeTest, HashAndSignatureCoverTheChange) {
  const Transaction original = sign_delta(0, revocation);
  EXPECT_EQ(decode<Transaction>(encode(original)).value(), original);
  Transaction changed = original;
  changed.operation = sign_delta(0, {}).operation;
  EXPECT_NE(hash_transaction(changed), hash_transaction(original));
  EXPECT_EQ(find_invalid_signatures(std::array{original, changed}, chain.chain_id), std::vector<uint32_t>{1});
}

TEST_F(MembershipChangeTest, DecoderRejectsAnOversizedChange) {
  const MembershipChange change{.signatures = std::vector<GovernanceSignature>(1100)};
  ASSERT_GT(encode(change).size(), membership_change_size_max);
  EXPECT_EQ(get_error_code(decode<Transaction>(encode(sign_change(0, change)))), "malformed");
}

}  // namespace
}  // namespace proofledger
