#include "payout/payout_log.hpp"

#include <gmock/gmock.h>

#include "base/hex.hpp"
#include "payout/log_cache.hpp"
#include "payout/payout_file.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;

constexpr Nonce log_nonce = payout_log_nonces.first;
constexpr Nonce row_nonce = payout_row_nonces.first;

Transaction make_entry(const PayoutBatch& batch) {
  return {.nonce = batch.entry_nonce,
          .expiry_height = encode_entry_expiry(batch),
          .operation = encode_log_entry(batch).value()};
}

// Another encoding would make every payout of an earlier version unrecognizable.
TEST(PayoutLog, EntryEncodingIsFixed) {
  const Transfer entry = encode_log_entry({log_nonce + 7, log_nonce + 5, {{{1, 2}}, {{3}}}, row_nonce + 1, 9}).value();
  EXPECT_EQ(entry.recipient, UINT32_MAX);
  EXPECT_EQ(entry.amount, 0x2000009);
  EXPECT_EQ(format_hex(entry.reference), "01020000000000000300000000000200");
}

TEST(PayoutLog, EntriesAtTheLimitsAreValidTransfers) {
  for (const PayoutBatch& batch :
       {PayoutBatch{log_nonce, log_nonce, {}, row_nonce, 0}, PayoutBatch{payout_log_nonces.last,
                                                                         payout_log_nonces.last - UINT16_MAX,
                                                                         {},
                                                                         payout_row_nonces.last,
                                                                         payout_row_count_max}}) {
    EXPECT_EQ(decode_log_entry(make_entry(batch)), batch);
    EXPECT_THAT(encode_log_entry(batch)->amount, testing::AllOf(testing::Gt(0), testing::Le(amount_max)));
  }
  EXPECT_FALSE(encode_log_entry({log_nonce + 65536, log_nonce, {}, row_nonce, 1}));
  EXPECT_FALSE(encode_log_entry({log_nonce, log_nonce, {}, payout_row_nonces.last + 1, 1}));
}

TEST(PayoutLog, SkipsOtherTransactionsAndGroupsBatches) {
  const PayoutBatch first{log_nonce, log_nonce, {{{1}}}, row_nonce, 5};
  const PayoutBatch other{log_nonce + 11, log_nonce + 11, {{{2}}}, row_nonce + 5, 5};
  const PayoutBatch amendment{log_nonce + 12, log_nonce, {{{3}}}, row_nonce + 10, 2};
  PayoutLog log;
  log.add_transaction(make_entry(first), 1);
  log.add_transaction({.nonce = log_nonce + 1, .operation = Transfer{.recipient = 5, .amount = 1 << 24}}, 1);
  log.add_transaction({.nonce = log_nonce + 2, .operation = CancelNonces{log_nonce + 10}}, 1);
  EXPECT_EQ(log.next_entry_nonce, log_nonce + 11);
  log.add_transaction(make_entry(other), 1);
  log.add_transaction(make_entry(amendment), 1);
  EXPECT_THAT(log.find_payout({{1}}), ElementsAre(first, amendment));
  EXPECT_THAT(log.find_payout({{2}}), ElementsAre(other));
  EXPECT_THAT(log.find_payout({{4}}), ElementsAre());

  EXPECT_EQ(*log.find_batch(row_nonce + 9), other);
  EXPECT_EQ(log.find_batch(row_nonce + 12), nullptr);
  const NonceSet unused = NonceSet(make_nonce_interval(log.get_unassigned_row_nonces())) - (row_nonce + 15);
  EXPECT_EQ(choose_first_row_nonce(unused, 3).value(), row_nonce + 12);
  EXPECT_EQ(choose_first_row_nonce(unused, 4).value(), row_nonce + 16);
}

TEST(PayoutLog, SkipEntriesCountOnlyForTheNextBatchWithTheirDigest) {
  PayoutLog log;
  const auto add_skip_entry = [&](const SkipEntry& entry) {
    const Transaction transaction{.nonce = log.next_entry_nonce, .operation = encode_skip_entry(entry)};
    EXPECT_FALSE(decode_log_entry(transaction));
    log.add_transaction(transaction, 1);
  };
  const auto add_batch = [&](const SequenceDigest& digest) {
    log.add_transaction(make_entry({log.next_entry_nonce, log.next_entry_nonce, {{}, digest}, row_nonce, 0}), 1);
  };
  const SkippedRange first_range{0, 7, 2};
  const SkippedRange second_range{3, 5, 1};
  add_skip_entry({{{1}}, second_range});
  add_skip_entry({{{2}}, {0, 20, 1}});
  add_skip_entry({{{1}}, first_range});
  add_skip_entry({{{1}}, first_range});
  add_skip_entry({{{1}}, {leg_count_max, 1, 1}});
  add_skip_entry({{{1}}, {0, nonce_max, 2}});
  add_batch({{1}});
  add_batch({{2}});
  EXPECT_THAT(log.batches.at(0).skipped_ranges, ElementsAre(first_range, second_range));
  EXPECT_THAT(list_skipped_ranges(collect_payments(log.batches)), ElementsAre(first_range, second_range));
  EXPECT_EQ(format_hex(encode_skip_entry({{{1}}, second_range}).reference), "05000000000000000100000000000300");
}

TEST(PayoutLog, CheckedHeightDerivesFromTheExpiryAndPrecedesTheEntry) {
  Transaction entry = make_entry({log_nonce, log_nonce, {}, row_nonce, 5});
  entry.expiry_height = 12'101;
  for (const auto& [entry_height, expected_height] : {std::pair<Height, Height>(110, 100), {90, 89}}) {
    PayoutLog log;
    log.add_transaction(entry, entry_height);
    EXPECT_EQ(log.batches.at(0).checked_height, expected_height);
  }
}

TEST(PayoutLog, ExpiryShowsWhetherAnEntryRecordsItsSkips) {
  const PayoutBatch batch{log_nonce, log_nonce, {}, row_nonce, 5, 100};
  Transaction entry = make_entry(batch);
  EXPECT_EQ(entry.expiry_height, 281'474'976'710'756);
  EXPECT_EQ(decode_log_entry(entry), batch);
  entry.expiry_height = 12'101;
  EXPECT_FALSE(decode_log_entry(entry).value().records_skips);
}

TEST(LogCache, IsUsedOnlyIfTheChainHasItsAnchor) {
  const TemporaryDirectory directory;
  const LogCache cache{.directory = directory.get_path() / "cache", .sender = 1};
  const auto verify_anchor = [](const CacheAnchor& anchor) { return anchor.height == 7; };
  EXPECT_THAT(cache.load_value(verify_anchor)->batches, ElementsAre());
  PayoutLog log;
  log.add_transaction(make_entry({log_nonce, log_nonce, {}, row_nonce, 5}), 1);
  cache.save_value(log, {7});
  EXPECT_EQ(cache.load_value(verify_anchor)->batches, log.batches);
  EXPECT_THAT((LogCache{.directory = cache.directory, .sender = 2}).load_value(verify_anchor)->batches, ElementsAre());
  cache.save_value(log, {8});
  EXPECT_THAT(cache.load_value(verify_anchor)->batches, ElementsAre());
}

}  // namespace
}  // namespace proofledger
