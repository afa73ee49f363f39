#include <gmock/gmock.h>

#include "ledger/generation_rules.hpp"
#include "ledger/state_hash.hpp"
#include "registry_fixture.hpp"
#include "support/reference_model.hpp"

namespace proofledger {
namespace {

/// The fixture has six accounts.
class GenerationTest : public RegistryFixture {
 protected:
  Transaction sign_start(uint64_t number, uint32_t placeholder_count, uint32_t signer_count = 2) const {
    return sign_start({{number, 1, make_test_hash(1)}, placeholder_count}, signer_count);
  }

  Transaction sign_start(const GenerationStart& start, uint32_t signer_count = 2) const {
    StartGeneration operation{.start = start};
    for (uint32_t index = 0; index < signer_count; ++index) {
      const Hash claim = hash_governance_claim(chain.chain_id, operation.start);
      operation.signatures.push_back({index, make_test_governance_key(index).sign(claim.bytes)});
    }
    return make_generation_transaction(operation, chain.chain_id, make_test_wallet_key(99));
  }

  uint64_t get_generation() const { return ledger.executor->get_executed_registry().get_generation(); }
};

TEST_F(GenerationTest, StartAppendsPlaceholdersAndHasNoOutcome) {
  execute(sign_start(7, 100));
  EXPECT_EQ(get_header().outcome_count, 0U);
  EXPECT_THAT(ledger.executor->get_executed_registry().generations,
              testing::ElementsAre(Generation{7, 1, make_test_hash(1)}));
  ASSERT_EQ(execute(0, OpenAccount{make_test_wallet_key(106).get_public_key(), test_currency}), "applied");
  EXPECT_EQ(execute(1, Transfer{106, 5}), "applied");
  EXPECT_EQ(get_balance(106), 5U);
}

TEST_F(GenerationTest, GroupWithAStartProvesItsAccountsAtEachFinalizedHeight) {
  execute(sign_start(7, 100));
  ASSERT_EQ(execute(0, OpenAccount{make_test_wallet_key(106).get_public_key(), test_currency}), "applied");
  ASSERT_EQ(execute(1, Transfer{106, 5}), "applied");
  for (Height finalized_height = 1; finalized_height <= ledger.executor->get_executed_height(); ++finalized_height) {
    const TestLedger replayed(chain, accounts);
    std::vector<BlockHeader> headers;
    for (Height height = 1; height <= ledger.executor->get_executed_height(); ++height) {
      const CommittedBlockPtr block = ledger.committer->commit_block(height);
      replayed.committer->append_block(block->executed);
      headers.push_back(block->header);
    }
    EXPECT_EQ(replayed.committer->commit_final_blocks(headers).back()->header, headers.back());
    for (const Height height : {finalized_height, headers.back().height}) {
      replayed.committer->finalize(height);
      const AccountId last_id = replayed.committer->prove_finalized_account(0, 0).account_count - 1;
      for (const AccountId account_id : {0U, last_id / 2, last_id}) {
        EXPECT_TRUE(verify_account_proof(replayed.committer->prove_finalized_account(account_id, 0),
                                         headers[height - 1].state_root));
      }
    }
  }
}

TEST_F(GenerationTest, PlaceholderIsNeitherPaidNorFound) {
  execute(sign_start(7, 100));
  for (const AccountId account_id : {6U, 50U, 105U}) {
    EXPECT_EQ(execute(1, Transfer{account_id, 5}), "unknown_recipient");
    EXPECT_EQ(execute(0, Issue{.recipient = account_id, .amount = 5}), "unknown_recipient");
    EXPECT_EQ(execute(account_id, Transfer{1, 5}), "unknown_sender");
    EXPECT_EQ(execute(3, SetFrozen{account_id, true}), "unknown_account");
    ledger.finalize(ledger.executor->get_executed_height());
    EXPECT_FALSE(ledger.executor->find_executed_account(account_id));
    EXPECT_FALSE(ledger.executor->find_finalized_account(account_id));
    EXPECT_FALSE(ledger.executor->find_finalized_key(account_id));
    ledger.append_block({});
  }
}

TEST_F(GenerationTest, RetiredAccountPaysAndIsNeverPaid) {
  ASSERT_EQ(execute(0, Issue{.recipient = 5, .amount = 9}), "applied");
  ledger.certified_account_count = 5;
  execute(sign_start({.generation = {.number = 7, .first_retired_account = 5, .retired_account_count = UINT32_MAX}}));
  ledger.certified_account_count = UINT32_MAX;
  EXPECT_EQ(ledger.executor->get_executed_registry().generations.back().retired_account_count, 1U);
  execute(sign_start(8, 0));
  EXPECT_EQ(execute(5, Transfer{4, 3}), "applied");
  EXPECT_EQ(execute(4, Transfer{5, 1}), "unknown_recipient");
  EXPECT_EQ(execute(4, AtomicTransfer{.legs = {{4, 5, 1}}}), "unknown_recipient");
  EXPECT_EQ(execute(0, Issue{.recipient = 5, .amount = 1}), "unknown_recipient");
  EXPECT_EQ(execute(1, sign_delta({.sequence = 3, .grants = {{Role::registrar, 5}}})), "unknown_account");
  EXPECT_EQ(get_balance(5), 6U);
  ASSERT_EQ(execute(0, OpenAccount{make_test_wallet_key(6).get_public_key(), peso}), "applied");
  EXPECT_EQ(execute(5, Transfer{6, 6}), "applied");
}

TEST_F(GenerationTest, StartRetiresNoCertifiedAccount) {
  ledger.certified_account_count = 5;
  execute(sign_start({.generation = {.number = 7, .first_retired_account = 4, .retired_account_count = UINT32_MAX}}));
  ledger.certified_account_count = UINT32_MAX;
  EXPECT_EQ(execute(0, Issue{.recipient = 4, .amount = 1}), "applied");
  EXPECT_EQ(execute(0, Issue{.recipient = 5, .amount = 1}), "unknown_recipient");
}

TEST_F(GenerationTest, ExtendedStartNeedsRulesVersion4) {
  const GenerationStart start{.generation = {.number = 7}, .holder_process_ids = {make_test_hash(1)}};
  struct UnextendedStart {
    Generation generation;
    uint32_t placeholder_count = 0;
    BlockKey kept_tip;
    Height trusted_height = 0;
  };
  const Transaction transaction = sign_start(start);
  EXPECT_EQ(decode<GenerationStart>(encode(start)), start);
  EXPECT_EQ(encode(GenerationStart{.generation = start.generation}), encode(UnextendedStart{start.generation}));
  const TransitionContext context{.account_count = 6, .chain_id = chain.chain_id, .membership = &chain.membership};
  for (const RulesVersion version : {RulesVersion::version_3, RulesVersion::version_4}) {
    const BlockDescriptor descriptor{.transaction_count = 1, .rules_version = version};
    EXPECT_EQ(evaluate_generation_start(descriptor, {&transaction, 1}, context, {}) != nullptr,
              version == RulesVersion::version_4);
  }
}

TEST_F(GenerationTest, StartRetiresNoAccountThatIsOpenedAfterIt) {
  execute(sign_start({.generation = {.number = 7, .first_retired_account = 7, .retired_account_count = UINT32_MAX},
                      .placeholder_count = 1}));
  ASSERT_EQ(execute(0, OpenAccount{make_test_wallet_key(7).get_public_key(), test_currency}), "applied");
  EXPECT_EQ(execute(1, Transfer{7, 5}), "applied");
}

TEST_F(GenerationTest, OpeningsStaySuspendedUntilALaterGeneration) {
  const OpenAccount opening{make_test_wallet_key(16).get_public_key(), test_currency};
  execute(sign_start({.generation = {.number = 7, .suspends_openings = true}}));
  EXPECT_EQ(execute(0, opening), "account_limit_reached");
  EXPECT_EQ(execute(1, Transfer{2, 5}), "applied");
  execute(sign_start(8, 10));
  EXPECT_EQ(execute(0, opening), "applied");
  EXPECT_EQ(execute(1, Transfer{16, 5}), "applied");
}

TEST_F(GenerationTest, StartNeedsGovernanceAHigherNumberAndABlockOfItsOwn) {
  execute(sign_start(7, 1, /*signer_count=*/1));
  execute(sign_start(7, placeholder_count_max + 1));
  ledger.append_block({sign_start(7, 1), sign_operation(1, Transfer{2, 5})});
  EXPECT_EQ(get_generation(), 0U);
  for (const uint64_t number : {7U, 7U, 6U}) execute(sign_start(number, 1));
  EXPECT_EQ(get_generation(), 7U);
  EXPECT_EQ(ledger.executor->get_account_count(), 7U);
  execute(sign_start(8, 0));
  EXPECT_EQ(get_generation(), 8U);
}

TEST_F(GenerationTest, StartFromAnExistingSenderUsesNoNonce) {
  Transaction transaction = sign_start(7, 9);
  transaction.sender = 1;
  transaction.nonce = next_nonces[1];
  transaction.expiry_height = 1000;
  sign_transaction(transaction, chain.chain_id, make_test_wallet_key(1));
  EXPECT_EQ(execute(transaction), "invalid_fields");
  EXPECT_EQ(get_generation(), 7U);
  EXPECT_EQ(execute(1, Transfer{2, 5}), "applied");
}

TEST_F(GenerationTest, OnlyFormat2IsBoundToItsGeneration) {
  Transaction transaction{.sender = 2, .nonce = 50, .expiry_height = 1000, .operation = Transfer{1, 5}};
  execute(sign_start(7, 1));
  EXPECT_EQ(execute(sign_test_format_2(chain.chain_id, transaction)), "wrong_generation");
  transaction.generation = 7;
  EXPECT_EQ(execute(sign_test_format_2(chain.chain_id, transaction)), "applied");
  EXPECT_EQ(execute(2, Transfer{1, 5}), "applied");
}

TEST_F(GenerationTest, RollbackRemovesTheGenerationAndItsPlaceholders) {
  const BlockHeader parent = get_header();
  execute(sign_start(7, 5000));
  ASSERT_EQ(execute(0, OpenAccount{make_test_wallet_key(9).get_public_key(), test_currency}), "applied");
  EXPECT_EQ(ledger.executor->get_finalized_registry().get_generation(), 0U);
  ledger.roll_back(parent.height);
  EXPECT_EQ(get_generation(), 0U);
  EXPECT_EQ(ledger.executor->get_account_count(), 6U);
  ledger.append_block({});
  EXPECT_EQ(get_header().state_root, parent.state_root);
}

TEST_F(GenerationTest, FinalizedAccountsAndSnapshotsLeadToTheStateRoot) {
  execute(sign_start(7, 5000));
  ledger.append_block({});
  const Hash state_root = get_header().state_root;
  ledger.finalize(ledger.executor->get_executed_height());
  EXPECT_TRUE(verify_account_proof(ledger.committer->prove_finalized_account(5, 0), state_root));
  const std::vector<Account> snapshot = ledger.executor->read_snapshot_accounts(ledger.executor->begin_snapshot());
  ASSERT_EQ(snapshot.size(), 5006U);
  EXPECT_EQ(hash_state_root(5006, ReferenceModel(snapshot, chain).compute_tree_root(),
                            hash_registry(ledger.executor->get_finalized_registry())),
            state_root);
}

TEST_F(GenerationTest, WitnessDoesNotGrowWithThePlaceholderCount) {
  const auto measure_witness = [&](uint32_t placeholder_count) {
    const Height height = ledger.executor->get_executed_height() + 1;
    execute(sign_start(7, placeholder_count));
    const size_t size = encode(ledger.committer->build_witness({height, 0, 1})).size();
    ledger.roll_back(height - 1);
    return size;
  };
  EXPECT_EQ(measure_witness(1), measure_witness(1 << 18));
}

TEST(PlaceholderRootTest, EqualsTheRootOfTheWholeTree) {
  const AccountRecord record = make_placeholder_record();
  const Hash placeholder = hash_account_records({&placeholder_key, 1}, {&record, 1}, NonceTable()).front();
  std::vector<Hash> leaves;
  for (uint32_t leaf_count = 1; leaf_count <= 18; ++leaf_count) {
    leaves.push_back(make_test_hash(leaf_count));
    const std::vector<uint32_t> indexes =
        leaf_count == 1 ? std::vector{0U} : std::vector{leaf_count / 3, leaf_count - 1};
    std::vector<Hash> known_leaves;
    known_leaves.reserve(indexes.size());
    for (const uint32_t index : indexes) known_leaves.push_back(leaves[index]);
    const std::vector<Hash> siblings = MerkleTree(leaves).create_multiproof(indexes);
    std::vector<Hash> all_leaves = leaves;
    for (uint32_t placeholder_count = 1; placeholder_count <= 70; ++placeholder_count) {
      all_leaves.push_back(placeholder);
      ASSERT_EQ(compute_root_with_placeholders({leaf_count, indexes, known_leaves, siblings}, placeholder_count),
                MerkleTree(all_leaves).get_root());
    }
  }
}

}  // namespace
}  // namespace proofledger
