#include "ledger/effects.hpp"
#include "ledger/registry_fixture.hpp"

namespace proofledger {
namespace {

using AtomicTransferTest = RegistryFixture;

TEST_F(AtomicTransferTest, AppliesAllLegsOrNone) {
  const AtomicTransfer exchange{.legs = {{1, 2, 100}, {4, 5, 5600}, {1, 3, 2}}};
  EXPECT_EQ(execute(1, exchange), "insufficient_funds");
  EXPECT_EQ(get_balance(1), test_wallet_balance);
  ASSERT_EQ(execute(0, Issue{4, 5600}), "applied");
  EXPECT_EQ(execute(1, exchange), "applied");
  EXPECT_EQ(get_balance(1), test_wallet_balance - 102);
  EXPECT_EQ(get_balance(5), 5600);
  EXPECT_EQ(execute(1, AtomicTransfer{.legs = {{1, 2, 1}, {1, 5, 1}}}), "currency_mismatch");
}

TEST_F(AtomicTransferTest, EachLegSeesOnlyTheEarlierOnes) {
  ASSERT_EQ(execute(0, Issue{4, 10}), "applied");
  EXPECT_EQ(execute(4, AtomicTransfer{.legs = {{5, 4, 10}, {4, 5, 10}}}), "insufficient_funds");
  EXPECT_EQ(execute(4, AtomicTransfer{.legs = {{4, 5, 10}, {4, 5, 1}}}), "insufficient_funds");
  const BlockHeader header = get_header();
  EXPECT_EQ(execute(4, AtomicTransfer{.legs = {{4, 5, 10}, {5, 4, 7}}}), "applied");
  ledger.roll_back(header.height);
  EXPECT_EQ(get_balance(4), 10);
}

TEST_F(AtomicTransferTest, NeedsTheKeyOfEveryDebitedAccount) {
  Transaction transaction{
      .sender = 1, .nonce = 50, .expiry_height = 1000, .operation = AtomicTransfer{.legs = {{2, 1, 5}}}};
  EXPECT_EQ(execute(sign_test_transaction(chain.chain_id, transaction)), "invalid_fields");
  cosign_transaction(transaction, chain.chain_id, 2, make_test_wallet_key(1));
  EXPECT_EQ(execute(sign_test_transaction(chain.chain_id, transaction)), "wrong_cosigner_key");
  EXPECT_EQ(execute(1, AtomicTransfer{.legs = {{9, 1, 5}}}), "unknown_account");
  EXPECT_EQ(execute(1, AtomicTransfer()), "invalid_fields");
  EXPECT_EQ(get_balance(2), test_wallet_balance);
}

TEST_F(AtomicTransferTest, ValidCosignerSeesTheFailureOfAnotherCosigner) {
  const Transaction transaction = sign_operation(1, AtomicTransfer{.legs = {{2, 1, 5}, {9, 1, 5}}});
  ASSERT_EQ(execute(transaction), "unknown_account");
  std::vector<AccountId> account_ids;
  list_statement_accounts({.sender = 1, .outcome = Outcome::unknown_account}, transaction, account_ids);
  EXPECT_EQ(std::ranges::count(account_ids, 2), 1);
}

TEST_F(AtomicTransferTest, CosignatureIsValidForOneNonceAndOneListOfLegs) {
  const Transaction original = sign_operation(1, AtomicTransfer{.legs = {{2, 1, 5}, {1, 2, 1}}});
  std::vector transactions(5, original);
  ++transactions[1].nonce;
  ++transactions[2].expiry_height;
  transactions[3].sender = 3;
  transactions[4].operation =
      replace_cosignatures(AtomicTransfer{.legs = {{2, 1, 5}}}, get_cosignatures(original.operation));
  for (Transaction& transaction : transactions) transaction = sign_test_transaction(chain.chain_id, transaction);
  EXPECT_EQ(find_invalid_signatures(transactions, chain.chain_id), (std::vector<uint32_t>{1, 2, 3, 4}));
  EXPECT_EQ(execute(original), "applied");
  EXPECT_EQ(execute(original), "nonce_used");
}

TEST_F(AtomicTransferTest, CosignatureDoesNotServeAnotherAccountWithTheSameKey) {
  Transaction transaction = sign_operation(1, AtomicTransfer{.legs = {{2, 1, 5}, {3, 1, 5}}});
  const Cosignature first = get_cosignatures(transaction.operation).front();
  transaction.operation =
      replace_cosignatures(transaction.operation, std::array{first, Cosignature{3, first.public_key, first.signature}});
  transaction = sign_test_transaction(chain.chain_id, transaction);
  EXPECT_EQ(find_invalid_signatures({&transaction, 1}, chain.chain_id).size(), 1);
}

TEST_F(AtomicTransferTest, DecoderRejectsASeventeenthLeg) {
  const auto can_decode = [](size_t leg_count) {
    return decode<Operation>(encode(Operation(AtomicTransfer{.legs = std::vector<Leg>(leg_count)}))).has_value();
  };
  EXPECT_TRUE(can_decode(leg_count_max));
  EXPECT_FALSE(can_decode(leg_count_max + 1));
}

}  // namespace
}  // namespace proofledger
