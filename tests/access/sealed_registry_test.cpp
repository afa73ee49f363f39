#include <gtest/gtest.h>

#include "access/token_registry.hpp"

namespace proofledger {
namespace {

const SigningKey authority(KeySeed{{1}});
const SigningKey other_authority(KeySeed{{2}});

TokenRegistry make_next_version(TokenRegistry registry, const SigningKey& key = authority) {
  EXPECT_TRUE(seal_registry(registry, key));
  return registry;
}

TEST(SealedRegistryTest, OpensOnlyUnchangedAndForItsAuthority) {
  const TokenRegistry registry = make_next_version({{{"a", {}, {.token_id = TokenId{{7}}, .accounts = {{7, 7}}}}}});
  SignedRegistry signed_registry = make_signed_registry(registry);
  EXPECT_EQ(open_signed_registry(signed_registry, authority.get_public_key()).value().tokens.at(0).grant,
            registry.tokens[0].grant);
  EXPECT_FALSE(open_signed_registry(signed_registry, other_authority.get_public_key()));
  signed_registry.text.at(signed_registry.text.find("\"last\":7") + 7) = '9';
  EXPECT_FALSE(open_signed_registry(signed_registry, authority.get_public_key()));

  TokenRegistry edited = registry;
  EXPECT_TRUE(parse_registry_document(format_registry_document(edited)));
  edited.tokens[0].grant.accounts = {AccountRange()};
  EXPECT_FALSE(parse_registry_document(format_registry_document(edited)));
}

TEST(SealedRegistryTest, OnlyALaterVersionWithAllRevocationsSupersedes) {
  const TokenRegistry backup = make_next_version({});
  TokenRegistry current = backup;
  current.seal->revoked_ids.push_back(TokenId{{7}});
  current = make_next_version(current);
  const auto is_accepted = [&](const TokenRegistry& next) { return supersedes(next, current); };
  EXPECT_TRUE(is_accepted(make_next_version(current)));
  EXPECT_FALSE(is_accepted(current));
  EXPECT_FALSE(is_accepted(make_next_version(make_next_version(backup))));
  EXPECT_FALSE(is_accepted(make_next_version(current, other_authority)));
}

TEST(SealedRegistryTest, ALaterVersionKeepsOrRevokesEachToken) {
  const TokenRegistry current = make_next_version({{{"a", {}, {.token_id = TokenId{{7}}}}}});
  TokenRegistry next = make_next_version(current);
  EXPECT_TRUE(is_later_version(next, current));
  next.tokens[0].grant.token_id = TokenId{{8}};
  EXPECT_FALSE(is_later_version(next, current));
  next.seal->revoked_ids.push_back(TokenId{{7}});
  EXPECT_TRUE(is_later_version(next, current));
}

TEST(SealedRegistryTest, RefusesMoreThanAMessageHolds) {
  TokenRegistry registry{{{.name = std::string(signed_registry_size_max, 'x')}}};
  EXPECT_EQ(seal_registry(registry, authority).error().code.get_name(), std::string("registry_too_large"));
}

}  // namespace
}  // namespace proofledger
