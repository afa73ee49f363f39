#include "base/error_code.hpp"

#include <gtest/gtest.h>

#include <sstream>

#include "base/codec.hpp"

namespace proofledger {
namespace {

template <const char* Name>
constexpr bool is_accepted_literal = requires { typename std::bool_constant<(ErrorCode(Name), true)>; };

constexpr char snake_case_name[] = "corrupt";
constexpr char message_text[] = "file is corrupt";
static_assert(is_accepted_literal<snake_case_name>);
static_assert(!is_accepted_literal<message_text>);

template <typename Other>
constexpr bool is_comparable = requires(ErrorCode code, Other other) { code == other; };

static_assert(is_comparable<ErrorCode> && !is_comparable<std::string> && !is_comparable<std::string_view>);

TEST(ErrorCodeTest, DecodedCodeEqualsOnlyItsLiteral) {
  const ErrorCode code = decode<ErrorCode>(encode(ErrorCode("corrupt"))).value();
  EXPECT_TRUE(code == "corrupt");
  EXPECT_FALSE(code == "pruned");
}

TEST(ErrorCodeTest, AnyNameRoundTripsWithTheEncodingOfString) {
  const std::vector<std::string> names{"corrupt", "added_later", "", std::string("a\0b", 3), std::string(300, 'x')};
  for (const std::string& name : names) {
    const ErrorCode code = decode<ErrorCode>(encode(name)).value();
    EXPECT_EQ(code.get_name(), name);
    EXPECT_EQ(encode(code), encode(name));
  }
}

TEST(ErrorCodeTest, PrintsItsName) {
  const ErrorCode code = "corrupt";
  EXPECT_EQ(fmt::format("{}", code), "corrupt");
  EXPECT_EQ((std::ostringstream() << code).str(), "corrupt");
}

}  // namespace
}  // namespace proofledger
