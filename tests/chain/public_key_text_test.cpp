#include "chain/public_key_text.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "base/hex.hpp"

namespace proofledger {
namespace {

TEST(PublicKeyTextTest, ChecksumIsTheCrc32OfZlib) {
  EXPECT_EQ(format_public_key({}), "plpub-" + std::string(64, '0') + "-190a55ad");
}

TEST(PublicKeyTextTest, EitherLetterCaseParses) {
  const PublicKey key = SigningKey(KeySeed{{1}}).get_public_key();
  EXPECT_EQ(parse_public_key(format_public_key(key)).value(), key);
  EXPECT_EQ(parse_public_key(boost::to_upper_copy(format_public_key(key))).value(), key);
}

TEST(PublicKeyTextTest, EveryChangedCharacterAndEveryPrefixIsRejected) {
  const std::string text = format_public_key(SigningKey(KeySeed{{1}}).get_public_key());
  for (size_t index = 0; index < text.size(); ++index) {
    std::string changed = text;
    changed[index] = changed[index] == '0' ? '1' : '0';
    EXPECT_FALSE(parse_public_key(changed)) << index;
    EXPECT_FALSE(parse_public_key(text.substr(0, index))) << index;
  }
}

TEST(PublicKeyTextTest, SecretIsRejectedWithoutBeingQuoted) {
  const std::string secret = format_hex(SigningKey(KeySeed{{1}}).get_public_key());
  for (const std::string& text : {secret, "plpub-" + secret}) {
    const Result<PublicKey> key = parse_public_key(text);
    ASSERT_FALSE(key);
    EXPECT_THAT(key.error().message, testing::Not(testing::HasSubstr(secret.substr(0, 8))));
  }
}

}  // namespace
}  // namespace proofledger
