#include <gmock/gmock.h>

#include "ids/stored_bucket.hpp"

namespace proofledger {
namespace {

using testing::HasSubstr;

BucketEntries make_bucket(AccountId account_id, uint8_t first_byte, size_t entry_count) {
  BucketEntries bucket{account_id};
  for (size_t index = 0; index < entry_count; ++index) {
    bucket.entries.push_back({{{first_byte, static_cast<uint8_t>(index)}}, {{1, 0}}});
  }
  return bucket;
}

Result<IdTries> build_tries(const std::vector<BucketEntries>& buckets, bool keeps_nodes = true) {
  IdTriesBuilder builder(/*account_count=*/2, keeps_nodes);
  for (const auto& [account_id, entries] : buckets) {
    const auto bucket = BucketLoader(nullptr, {}).load_bucket({.account_id = account_id, .buffer = entries});
    PROOFLEDGER_RETURN_IF_ERROR(bucket);
    PROOFLEDGER_RETURN_IF_ERROR(builder.append_bucket(account_id, *bucket));
  }
  return builder.finish();
}

std::string get_error_message(const std::vector<BucketEntries>& buckets) {
  const Result<IdTries> tries = build_tries(buckets);
  return tries ? "" : tries.error().message;
}

TEST(IdTriesBuilderTest, JoinsBucketsToTheTrieOfTheirEntries) {
  const std::vector buckets{make_bucket(1, 0, 1), make_bucket(1, 64, 128), make_bucket(1, 65, 1), make_bucket(1, 96, 1),
                            make_bucket(1, 255, 3)};
  IdEntries entries;
  for (const BucketEntries& bucket : buckets) entries = merge_entries(entries, bucket.entries);
  for (const bool keeps_nodes : {false, true}) {
    const IdTries tries = build_tries(buckets, keeps_nodes).value();
    EXPECT_EQ(tries.get_root(0), nullptr);
    EXPECT_EQ(get_id_root_hash(tries.get_root(1)), hash_id_subtree(entries));
  }
}

TEST(IdTriesBuilderTest, RejectsWhatNoStoreHas) {
  EXPECT_THAT(get_error_message({make_bucket(0, 0, 0)}), HasSubstr("has 0 entries"));
  EXPECT_THAT(get_error_message({make_bucket(0, 0, 129)}), HasSubstr("has 129 entries"));
  EXPECT_THAT(get_error_message({{0, {IdEntry()}}}), HasSubstr("used ones"));
  EXPECT_THAT(get_error_message({make_bucket(2, 0, 1)}), HasSubstr("among 2 accounts"));
  EXPECT_THAT(get_error_message({make_bucket(1, 0, 1), make_bucket(0, 0, 1)}), HasSubstr("follows one of account 1"));
  EXPECT_THAT(get_error_message({make_bucket(0, 1, 100), make_bucket(0, 0, 100)}), HasSubstr("do not ascend"));
  EXPECT_THAT(get_error_message({make_bucket(0, 0, 100), make_bucket(0, 0, 100)}), HasSubstr("overlap"));
  EXPECT_THAT(get_error_message({make_bucket(0, 0, 64), make_bucket(0, 1, 64)}), HasSubstr("only 128 entries"));
}

}  // namespace
}  // namespace proofledger
