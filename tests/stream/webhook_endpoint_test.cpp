#include "webhook/webhook_endpoint.hpp"

#include <gtest/gtest.h>

#include "webhook/webhook_secret.hpp"

namespace proofledger {
namespace {

// create() only parses the URL.
TEST(WebhookEndpoint, PlainTextStaysOnTheLoopbackUnlessAllowed) {
  for (const char* url : {"http://127.0.0.1:1/a", "http://localhost/", "http://[::1]:1", "https://erp.example/a"})
    EXPECT_TRUE(WebhookEndpoint::create({.url = url})) << url;
  for (const char* url :
       {"http://erp.example/", "http://127.0.0.1@erp.example/", "erp.example", "ftp://localhost/", ""})
    EXPECT_FALSE(WebhookEndpoint::create({.url = url})) << url;
  EXPECT_TRUE(WebhookEndpoint::create({.url = "http://erp.example/", .allows_plain_http = true}));
}

TEST(WebhookSecret, NeedsThePrefixAnd24To64Bytes) {
  EXPECT_EQ(parse_webhook_secret("whsec_" + std::string(32, 'A')).value(), Bytes(24));
  for (const std::string& text : {std::string(64, 'a'), "whsec_" + std::string(28, 'A'),
                                  "whsec_" + std::string(88, 'A'), "whsec_" + std::string(32, 'A') + "!"}) {
    EXPECT_FALSE(parse_webhook_secret(text)) << text;
  }
}

}  // namespace
}  // namespace proofledger
