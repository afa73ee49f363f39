#include "api/json.hpp"

#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

using boost::json::serialize;
using testing::HasSubstr;

TEST(JsonTest, EveryKindOfTransactionRoundTrips) {
  for (const Operation& operation :
       std::vector<Operation>{Transfer{UINT32_MAX, amount_max, {{1, 2}}}, OpenAccount{{{3}}, test_currency},
                              RotateKey{{{4}}}, CancelNonces{nonce_max}}) {
    const Transaction transaction =
        sign_test_transaction({}, {.sender = 5, .nonce = nonce_max, .expiry_height = 6, .operation = operation});
    EXPECT_EQ(parse_transaction_json(serialize(to_json(transaction))).value(), transaction);
  }
}

TEST(JsonTest, OpeningCurrencyThatIsNotAsciiIsHexadecimal) {
  const Transaction transaction =
      sign_test_transaction({}, {.operation = OpenAccount{{{3}}, {'\xe2', '\x82', '\xac'}}});
  auto json = to_json(transaction);
  EXPECT_EQ(json.at_pointer("/operation/currency"), "e282ac");
  EXPECT_EQ(parse_transaction_json(serialize(json)).value(), transaction);
  // Receipts of versions 0.1.0 and 0.2.0 have the bytes themselves.
  json.at_pointer("/operation/currency") = "€";
  EXPECT_EQ(parse_transaction_json(serialize(json)).value(), transaction);
}

TEST(JsonTest, AmountsAndNoncesAreStrings) {
  const auto json = to_json(make_test_transfer({}, {.sender = 2, .amount = amount_max, .nonce = 7}));
  EXPECT_EQ(json.at("sender"), 2);
  EXPECT_EQ(json.at("nonce"), "7");
  EXPECT_EQ(json.at_pointer("/operation/kind"), "transfer");
  EXPECT_EQ(json.at_pointer("/operation/amount"), "9223372036854775807");
}

TEST(JsonTest, TransactionErrorsNameTheField) {
  const auto parse_with_value = [](std::string_view pointer, const char* value) {
    auto json = to_json(make_test_transfer({}, {}));
    json.at_pointer(pointer) = value;
    return parse_transaction_json(serialize(json)).error().message;
  };
  EXPECT_THAT(parse_with_value("/operation", "transfer"), HasSubstr("transaction.operation is"));
  EXPECT_THAT(parse_with_value("/operation/kind", "mint"), HasSubstr("transaction.operation.kind is \"mint\""));
  EXPECT_THAT(parse_with_value("/operation/kind", "rotate_key"), HasSubstr("is not a known field"));
  EXPECT_THAT(parse_with_value("/operation/amount", "1.50"), HasSubstr("transaction.operation.amount"));
  EXPECT_THAT(parse_with_value("/nonce", "-1"), HasSubstr("transaction.nonce"));
  EXPECT_THAT(parse_with_value("/nonce", ""), HasSubstr("transaction.nonce"));
  EXPECT_THAT(parse_with_value("/signature", "zz"), HasSubstr("transaction.signature"));
}

TEST(JsonTest, ReceiptFileRoundTripsAndRequiresItsVersion) {
  const TestChain chain;
  const Receipt receipt{
      make_test_transfer({}, {}),
      {.indexes = {3},
       .records = {{make_test_hash(1), 2, 3, 4, Outcome::account_limit_reached, 5}},
       .siblings = {make_test_hash(6)},
       .finality = chain.make_finality_proof(make_test_headers(chain.get_context().genesis_header, 2))}};
  const std::string text = format_receipt_file(receipt, {});
  EXPECT_EQ(encode(parse_receipt_file(text).value().receipt), encode(receipt));
  EXPECT_THAT(parse_receipt_file(serialize(to_json(receipt))).error().message, HasSubstr("format_version"));

  auto json = to_json(receipt);
  json.at_pointer("/proof/records/0/outcome") = "paid";
  EXPECT_THAT(read_receipt_json(json).error().message, HasSubstr("receipt.proof.records[0].outcome"));
}

}  // namespace
}  // namespace proofledger
