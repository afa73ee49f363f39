#include <rapidcheck.h>

#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "ledger/ledger_fixture.hpp"

namespace proofledger {
namespace {

TEST(AmountTest, ParsesAndFormatsDecimals) {
  EXPECT_EQ(parse_amount("12.5", 2).value(), 1250);
  EXPECT_EQ(parse_amount("12", 3).value(), 12000);
  EXPECT_EQ(parse_amount("012", 0).value(), 12);
  EXPECT_EQ(parse_amount("92233720368547758.07", 2).value(), amount_max);
  EXPECT_EQ(format_amount(5, 2), "0.05");
  EXPECT_EQ(format_amount(1250, 0), "1250");
}

TEST(AmountTest, RejectsInexactAndOversizedText) {
  for (const char* text : {"", ".", "1.", ".5", "-1", "+1", "1e3", " 1", "1 ", "1,000", "1.2.3", "1.005", "1.000",
                           "92233720368547758.08", "184467440737095516.16", "99999999999999999999999"}) {
    EXPECT_EQ(get_error_code(parse_amount(text, 2)), "amount_invalid") << text;
  }
  EXPECT_EQ(get_error_code(parse_amount("1.0", 0)), "amount_invalid");
}

TEST(AmountTest, RoundTripsForEveryDecimalCount) {
  EXPECT_TRUE(rc::check([](uint64_t value, uint8_t decimal_count) {
    const Amount amount = value & amount_max;
    RC_ASSERT(parse_amount(format_amount(amount, decimal_count), decimal_count).value() == amount);
  }));
}

TEST(AddressTest, AcceptsAddressesAndPlainIds) {
  EXPECT_EQ(format_address(42), "pl-0000000042-1135");
  EXPECT_EQ(parse_address("pl-0000000042-1135").value(), 42);
  EXPECT_EQ(parse_address("4294967295").value(), UINT32_MAX);
  for (const char* text :
       {"", "-1", "+1", "4294967296", "42 ", "pl-", "pl-42-1135", "pl-0000000042", "pl-0000000042-11350"}) {
    EXPECT_EQ(get_error_code(parse_address(text)), "address_invalid") << text;
  }
}

TEST(AddressTest, DetectsEverySubstitutionAndTransposition) {
  EXPECT_TRUE(rc::check([](AccountId account_id) {
    const std::string address = format_address(account_id);
    RC_ASSERT(parse_address(address).value() == account_id);
    for (size_t index = 0; index < address.size(); ++index) {
      std::string mistyped = address;
      for (char digit = '0'; digit <= '9'; ++digit) {
        mistyped[index] = digit;
        RC_ASSERT(parse_address(mistyped).has_value() == (mistyped == address));
      }
      for (size_t other_index = 0; other_index < index; ++other_index) {
        mistyped = address;
        std::swap(mistyped[index], mistyped[other_index]);
        RC_ASSERT(parse_address(mistyped).has_value() == (mistyped == address));
      }
    }
  }));
}

using TransactionTest = LedgerFixture;

TEST_F(TransactionTest, SignatureAndHashBindEveryByteAndTheChain) {
  const PublicKey key = accounts[1].key;
  for (const Operation& operation :
       std::vector<Operation>{Transfer{}, OpenAccount{key}, RotateKey{key}, CancelNonces{}}) {
    const Transaction transaction = sign_operation(1, 2, operation);
    EXPECT_TRUE(find_invalid_signatures({&transaction, 1}, chain.chain_id).empty());
    EXPECT_EQ(find_invalid_signatures({&transaction, 1}, Hash()).size(), 1);
    for (size_t offset = 0; offset < encode(transaction).size(); ++offset) {
      Bytes bytes = encode(transaction);
      bytes[offset] ^= 1;
      const Result<Transaction> mutated = decode<Transaction>(bytes);
      if (!mutated) continue;
      EXPECT_EQ(find_invalid_signatures({&*mutated, 1}, chain.chain_id).size(), 1) << offset;
      EXPECT_NE(hash_transaction(*mutated), hash_transaction(transaction)) << offset;
    }
  }
}

TEST_F(TransactionTest, HashesThePaddedEncodingInEveryBatchPosition) {
  std::vector<Transaction> transactions;
  std::vector<Hash> expected;
  for (Nonce nonce = 0; nonce < 150; ++nonce) {
    transactions.push_back(
        sign_operation(1, nonce, nonce % 3 == 0 ? Operation(OpenAccount{}) : Operation(CancelNonces{nonce})));
    Bytes bytes = encode(transactions.back());
    bytes.resize(192);
    expected.push_back(hash_bytes(HashDomain("proofledger transaction"), bytes));
  }
  EXPECT_EQ(hash_transactions(transactions), expected);
}

using AccountProofTest = LedgerFixture;

TEST_F(AccountProofTest, BindsEveryByte) {
  ledger.append_block({make_test_transfer(chain.chain_id, {.sender = 5, .nonce = 3})});
  const Hash state_root = ledger.committer->commit_block(1)->header.state_root;
  ledger.finalize(1);
  const AccountProof proof = ledger.committer->prove_finalized_account(5, /*first_nonce=*/0);
  EXPECT_EQ(get_error_code(verify_account_proof(proof, state_root)), "ok");
  EXPECT_TRUE(proof.account.is_nonce_used(3));
  EXPECT_FALSE(proof.account.is_nonce_used(2));
  for (size_t offset = 0; offset < encode(proof).size(); ++offset) {
    Bytes bytes = encode(proof);
    bytes[offset] ^= 1;
    const Result<AccountProof> mutated = decode<AccountProof>(bytes);
    EXPECT_FALSE(mutated && verify_account_proof(*mutated, state_root)) << offset;
  }
}

}  // namespace
}  // namespace proofledger
