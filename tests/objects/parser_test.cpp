#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "objects/s3_xml.hpp"
#include "objects/store_config.hpp"

namespace proofledger {
namespace {

const std::string store_table = R"([[store]]
name = "east"
endpoint = "https://store.example:9000"
region = "east-1"
bucket = "ledger"
prefix = "a/b"
failure_domain = 4
access_key_id = "identifier"
secret_access_key = "hidden/text+1"
)";

TEST(StoreConfigTest, ReadsEveryKey) {
  EXPECT_THAT(parse_store_configs(store_table).value(),
              testing::ElementsAre(testing::FieldsAre("east", "https://store.example:9000", "east-1", "ledger", "a/b",
                                                      4, "identifier", "hidden/text+1", "")));
}

TEST(StoreConfigTest, RefusesInvalidFilesWithoutQuotingThem) {
  const auto replace_text = [](const char* original, const char* replacement) {
    return boost::replace_first_copy(store_table, original, replacement);
  };
  for (const std::string& text :
       {std::string(), store_table + store_table, store_table + "hidden = 1", "hidden = 1\n" + store_table,
        replace_text("https://store.example", "http://store.example"),
        replace_text("https://store.example", "http://127.0.0.1:1@store.example"),
        replace_text("https://", "https://user:hidden@"), replace_text("endpoint =", "#"),
        replace_text("failure_domain =", "#"), replace_text("a/b", "a/../b"), replace_text("ledger", "ledger?acl"),
        replace_text("\"hidden/text+1\"", "hidden"), replace_text("text+1", "\\n"),
        store_table + boost::replace_first_copy(replace_text("= 4", "= 5"), "\"east\"", "\"west\"")}) {
    const auto configs = parse_store_configs(text);
    ASSERT_FALSE(configs) << text;
    EXPECT_EQ(configs.error().code.get_name(), "object_stores_file_invalid");
    EXPECT_THAT(configs.error().message, testing::Not(testing::HasSubstr("hidden")));
  }
}

TEST(S3XmlTest, ListingMustSayWhetherItIsComplete) {
  const auto parse_listing = [](std::string_view fields) {
    return parse_object_listing(as_byte_span(
        fmt::format("<ListBucketResult><Contents><Key>a&amp;b</Key></Contents>{}</ListBucketResult>", fields)));
  };
  EXPECT_THAT(parse_listing("<IsTruncated>false</IsTruncated>").value().keys, testing::ElementsAre("a&b"));
  EXPECT_EQ(parse_listing("<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>")
                .value()
                .continuation_token,
            "t");
  EXPECT_FALSE(parse_listing("<IsTruncated>true</IsTruncated>"));
  EXPECT_FALSE(parse_listing(""));
  EXPECT_FALSE(parse_listing("<IsTruncated>false</IsTruncated><Contents>"));
}

TEST(S3XmlTest, ErrorCodeIsOneWord) {
  EXPECT_EQ(parse_s3_error_code(as_byte_span("<Error><Code>SlowDown</Code><Key>k</Key></Error>")), "SlowDown");
  EXPECT_EQ(parse_s3_error_code(as_byte_span("<Error><Code>a\nb</Code></Error>")), "");
  EXPECT_EQ(parse_s3_error_code({}), "");
}

}  // namespace
}  // namespace proofledger
