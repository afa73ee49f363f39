#include "ledger/payment_id.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/hex.hpp"

namespace proofledger {
namespace {

PaymentId derive_id(std::string_view key, AccountId account_id = 1) {
  return derive_payment_id({}, account_id, key).value();
}

std::string format_time_prefix(std::string_view key) {
  return format_hex(derive_id(key)).substr(0, 8);
}

TEST(PaymentIdTest, DifferentKeysAccountsAndChainsHaveDifferentIds) {
  std::set<PaymentId> ids{derive_id("INV-1", 2), derive_payment_id(Hash{{1}}, 1, "INV-1").value()};
  const std::array keys{"INV-1", "INV-01", "inv-1", "INV-1 ", "INV-", "INV-0", "1000000", "0000000", "000000", "0"};
  for (const char* key : keys) ids.insert(derive_id(key));
  EXPECT_EQ(ids.size(), keys.size() + 2);
  EXPECT_TRUE(std::ranges::none_of(ids, is_reserved_id));
}

TEST(PaymentIdTest, NumberIsTheLastSixDigits) {
  EXPECT_EQ(get_payment_number(derive_id("invoice-1042")), 1042);
  EXPECT_EQ(get_payment_number(derive_id("87654321")), 654'321);
  EXPECT_EQ(get_payment_number(derive_id("1042-invoice")), 0);
  EXPECT_EQ(replace_payment_number(derive_id("invoice-1042"), 1043), derive_id("invoice-1043"));
}

TEST(PaymentIdTest, SlotCovers64NumbersOfOneAttempt) {
  const IdSlot slot = derive_id_slot({derive_id("invoice-1024")});
  EXPECT_EQ(derive_id_slot({derive_id("invoice-1087")}), slot);
  EXPECT_EQ(get_state_index(derive_id("invoice-1087")), 63);
  EXPECT_NE(derive_id_slot({derive_id("invoice-1088")}), slot);
  EXPECT_NE(derive_id_slot({derive_id("invoice-1024"), 1}), slot);
}

TEST(PaymentIdTest, OnlyATrailingUuidIgnoresCase) {
  EXPECT_EQ(derive_id("A/F47AC10B-58CC-4372-A567-0E02B2C3D479"), derive_id("A/f47ac10b-58cc-4372-a567-0e02b2c3d479"));
  EXPECT_NE(derive_id("A/f47ac10b-58cc-4372-a567-0e02b2c3d479"), derive_id("a/f47ac10b-58cc-4372-a567-0e02b2c3d479"));
  EXPECT_NE(derive_id("F47AC10B-58CC-4372-A567-0E02B2C3D479/"), derive_id("f47ac10b-58cc-4372-a567-0e02b2c3d479/"));
}

TEST(PaymentIdTest, TimePrefixComesFromAUuidv7OrUlid) {
  // 0x01926f3a7b2c ms / 1024 = 0x649bce9e, and the ULID's time is 32^2 * 3 ms.
  EXPECT_EQ(format_time_prefix("order/01926f3a-7b2c-7d4e-8f10-1a2b3c4d5e6f"), "649bce9e");
  EXPECT_EQ(format_time_prefix("01926f3a-7b2c-4d4e-8f10-1a2b3c4d5e6f"), "00000000");
  EXPECT_EQ(format_time_prefix("0000000300ZZZZZZZZZZZZZZZZ"), "00000003");
  EXPECT_EQ(format_time_prefix("0000000300ZZZZZZZZZZZZZZZU"), "00000000");
}

TEST(PaymentIdTest, KeyMustBe1To255ScalarValues) {
  std::string longest;
  for (size_t count = 0; count < idempotency_key_length_max; ++count) longest += "給";
  EXPECT_TRUE(derive_payment_id({}, 1, longest));
  for (const std::string& key :
       std::vector<std::string>{"", longest + "a", "\xFF", "a\xE7\xB5", "\xED\xA0\x80", "\xC0\x80"}) {
    const Result<PaymentId> id = derive_payment_id({}, 1, key);
    ASSERT_FALSE(id) << format_hex(as_byte_span(key));
    EXPECT_EQ(id.error().code, ErrorCode("idempotency_key_invalid"));
  }
}

}  // namespace
}  // namespace proofledger
