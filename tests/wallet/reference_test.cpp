#include "wallet/reference.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

TEST(Reference, KeepsShortTextsAndUuids) {
  EXPECT_EQ(format_reference(encode_reference("Müller 2027-01").value()), "Müller 2027-01");
  EXPECT_EQ(format_reference(encode_reference("123E4567-e89b-12d3-a456-426614174000").value()),
            "123e4567e89b12d3a456426614174000");
  EXPECT_NE(encode_reference("a reference of many bytes 1").value(),
            encode_reference("a reference of many bytes 2").value());
  EXPECT_EQ(format_reference({}), "");
  EXPECT_EQ(format_reference({{0x1B, 'c'}}), "1b630000000000000000000000000000");
}

TEST(Reference, FormattedTextEncodesToTheSameBytes) {
  for (const ClientReference& reference : {ClientReference{}, {{'a'}}, {{0, 'a'}}, {{0xFF}}, {{'a', '\n'}}})
    EXPECT_EQ(encode_reference(format_reference(reference)).value(), reference);
}

}  // namespace
}  // namespace proofledger
