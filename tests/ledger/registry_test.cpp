#include "ledger/registry_fixture.hpp"

namespace proofledger {
namespace {

using RegistryTest = RegistryFixture;

TEST_F(RegistryTest, OnlyAnIssuerChangesTheSupply) {
  EXPECT_EQ(execute(3, Issue{4, 1}), "not_issuer");
  EXPECT_EQ(execute(0, Issue{4, amount_max}), "applied");
  EXPECT_EQ(execute(0, Issue{5, 1}), "supply_limit_reached");
  EXPECT_EQ(execute(4, Redeem{4, 1}), "not_issuer");
  EXPECT_EQ(execute(0, Redeem{5, 1}), "insufficient_funds");
  EXPECT_EQ(execute(0, Redeem{4, amount_max - 7}), "applied");
  EXPECT_EQ(get_supply(peso), 7);
  EXPECT_EQ(get_balance(4), 7);
}

TEST_F(RegistryTest, RedemptionNeedsTheHoldersCosignature) {
  const Transaction transaction{.sender = 0, .nonce = 50, .expiry_height = 1000, .operation = Redeem{1, 5}};
  EXPECT_EQ(execute(sign_test_transaction(chain.chain_id, transaction)), "invalid_fields");
}

TEST_F(RegistryTest, FrozenAccountNeitherPaysNorIsPaid) {
  EXPECT_EQ(execute(0, SetFrozen{1, true}), "not_compliance_authority");
  EXPECT_EQ(execute(3, SetFrozen{1, true}), "applied");
  EXPECT_EQ(execute(3, SetFrozen{1, true}), "unchanged");
  EXPECT_EQ(execute(1, Transfer{2, 1}), "sender_frozen");
  EXPECT_EQ(execute(2, AtomicTransfer{.legs = {{1, 2, 1}}}), "sender_frozen");
  EXPECT_EQ(execute(0, Redeem{1, 1}), "sender_frozen");
  EXPECT_EQ(execute(2, Transfer{1, 1}), "recipient_frozen");
  EXPECT_EQ(execute(0, Issue{1, 1}), "recipient_frozen");
  EXPECT_EQ(execute(3, SetFrozen{1, false}), "applied");
  EXPECT_EQ(execute(1, Transfer{2, 1}), "applied");
}

TEST_F(RegistryTest, ChangeNeedsGovernanceAndAppliesOnce) {
  const RegistryDelta delta{
      .sequence = 1, .grants = {{Role::registrar, 2}}, .revocations = {{Role::issuer, 0, peso}, {Role::registrar, 0}}};
  EXPECT_EQ(execute(1, sign_delta(delta, 1)), "not_authorized");
  EXPECT_EQ(execute(1, sign_delta({.sequence = 1, .currencies = {{peso, 0}}})), "invalid_fields");
  EXPECT_EQ(execute(1, sign_delta({.sequence = 1, .grants = {{Role::registrar, 0}}})), "invalid_fields");
  EXPECT_EQ(execute(1, sign_delta(delta)), "applied");
  EXPECT_EQ(execute(1, sign_delta(delta)), "not_authorized");
  EXPECT_EQ(execute(0, Issue{4, 1}), "not_issuer");
  EXPECT_EQ(execute(0, OpenAccount{make_test_wallet_key(6).get_public_key(), peso}), "not_registrar");
  EXPECT_EQ(execute(2, OpenAccount{make_test_wallet_key(6).get_public_key(), peso}), "applied");
}

TEST_F(RegistryTest, FailedChangeCannotBeReplayedAfterItsAccountOpens) {
  const ChangeRegistry change = sign_delta({.sequence = 1, .grants = {{Role::issuer, 6, peso}, {Role::registrar, 6}}});
  EXPECT_EQ(execute(1, change), "unknown_account");
  ASSERT_EQ(execute(0, OpenAccount{make_test_wallet_key(6).get_public_key(), peso}), "applied");
  EXPECT_EQ(execute(6, change), "not_authorized");
  EXPECT_EQ(execute(6, Issue{6, 1}), "not_issuer");
}

TEST_F(RegistryTest, RollbackRestoresTheGenesisRoot) {
  ASSERT_EQ(execute(0, Issue{1, 9}), "applied");
  ASSERT_EQ(execute(3, SetFrozen{1, true}), "applied");
  ledger.roll_back(0);
  ledger.append_block({});
  EXPECT_EQ(get_header().state_root, chain.genesis.state_root);
  EXPECT_EQ(ledger.executor->get_executed_registry(), make_genesis_registry(chain.genesis));
}

TEST_F(RegistryTest, StateRootBindsEachSupply) {
  ASSERT_EQ(execute(0, Issue{4, 9}), "applied");
  const BlockHeader header = get_header();
  ledger.finalize(header.height);
  const AccountProof account_proof = ledger.committer->prove_finalized_account(4, 0);
  EXPECT_TRUE(verify_account_proof(account_proof, header.state_root));
  RegistryProof proof{ledger.executor->get_finalized_registry(), 6, compute_tree_root(account_proof).value()};
  EXPECT_TRUE(verify_registry_proof(proof, chain.genesis, header.state_root));
  ++proof.registry.currencies.back().supply;
  EXPECT_FALSE(verify_registry_proof(proof, chain.genesis, header.state_root));
  EXPECT_EQ(ledger.executor->read_snapshot_accounts(ledger.executor->begin_snapshot())[4].balance, 9);
}

TEST_F(RegistryTest, OversizedRegistryIsInvalid) {
  Registry registry{.sequence = 1, .currencies = chain.genesis.currencies};
  for (AccountId id = 0; id < registry_role_count_max; ++id)
    registry.roles.push_back({Role::issuer, id, test_currency});
  for (int index = 0; registry.currencies.size() < registry_currency_count_max; ++index) {
    registry.currencies.push_back({{'A', static_cast<char>('A' + index / 26), static_cast<char>('A' + index % 26)}});
  }
  EXPECT_TRUE(validate_registry(registry, chain.genesis));
  registry.roles.push_back({Role::compliance_authority, 0});
  EXPECT_FALSE(validate_registry(registry, chain.genesis));
  registry.roles.pop_back();
  registry.currencies.push_back({peso});
  EXPECT_FALSE(validate_registry(registry, chain.genesis));
}

TEST_F(RegistryTest, WitnessInsideABlockCannotRedeemMoreThanTheSupply) {
  ledger.append_block({sign_operation(0, Issue{4, 9}), sign_operation(0, Redeem{4, 9})});
  SegmentWitness witness = ledger.committer->build_witness({get_header().height, 1, 2});
  --witness.registry->currencies.back().supply;
  witness.registry_hash = hash_registry(*witness.registry);
  EXPECT_EQ(get_error_code(replay_segment(chain, witness)), "witness_invalid");
}

TEST_F(RegistryTest, WitnessCannotInventOrOmitTheRegistry) {
  ASSERT_EQ(execute(2, Issue{4, 9}), "not_issuer");
  SegmentWitness witness = ledger.committer->build_witness({get_header().height, 0, 1});
  witness.registry->roles = {{Role::issuer, 2, peso}};
  EXPECT_EQ(get_error_code(replay_segment(chain, witness)), "witness_invalid");
  const std::optional<Hash> true_hash = std::exchange(witness.registry_hash, hash_registry(*witness.registry));
  EXPECT_EQ(get_error_code(replay_segment(chain, witness)), "witness_invalid");
  witness.registry_hash = true_hash;
  witness.registry.reset();
  EXPECT_EQ(get_error_code(replay_segment(chain, witness)), "witness_invalid");
}

}  // namespace
}  // namespace proofledger
