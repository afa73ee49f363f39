#include <gmock/gmock.h>

#include <fstream>

#include "base/hex.hpp"
#include "import/key_file.hpp"
#include "import/payout_matching.hpp"
#include "import/unmatched_records.hpp"
#include "payout/payout_log.hpp"
#include "support/known_failure.hpp"
#include "support/temporary_directory.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

constexpr AccountId wallet_id = 7;
constexpr AccountId other_id = 8;

Transfer make_transfer(std::string_view reference, Amount amount = 1) {
  return {2, amount, encode_reference(reference).value()};
}

Transfer make_sdk_transfer(std::string_view key) {
  return {2, 1, derive_key_reference(key)};
}

AtomicTransfer make_deal(const ClientReference& reference, AccountId cosigner = wallet_id) {
  return {{{wallet_id, other_id, 1}, {other_id, wallet_id, 1}}, reference, {{.account_id = cosigner}}};
}

std::string format_operation(const Operation& operation) {
  Writer writer;
  write_operation(writer, operation, TransactionFormat::version_1);
  return format_hex(writer.get_bytes());
}

class MatchingTest : public testing::Test {
 protected:
  void add_entry(const HistoryEntry& entry) { history.entries[{entry.name.sender, entry.name.nonce}] = entry; }
  void add_payment(Nonce nonce, const Operation& operation, Outcome outcome = Outcome::applied) {
    add_entry({{wallet_id, nonce}, operation, outcome});
  }

  /// Logs a new payout of `row_count` rows, and pays `payments` with its first nonces.
  void add_payout(uint32_t row_count, const std::vector<Transfer>& payments, Height expiry_height = Height{1} << 48) {
    add_entry({{wallet_id, next_log_nonce++},
               Transfer{UINT32_MAX, next_row_offset << 24 | row_count},
               Outcome::unknown_recipient,
               expiry_height});
    Nonce nonce = payout_log_nonces.last + 1 + next_row_offset;
    for (const Transfer& payment : payments) add_payment(nonce++, payment);
    next_row_offset += row_count;
  }

  std::filesystem::path write_file(const std::string& text) const {
    const std::filesystem::path path = directory.get_path() / "input.csv";
    std::ofstream(path) << text;
    return path;
  }

  /// Returns the error code, or "ok".
  static std::string get_code(const Status& status) {
    return status ? "ok" : std::string(status.error().code.get_name());
  }

  std::string import_keys(const std::string& text) {
    return get_code(read_key_files({write_file(text)}, {}, wallet_id).and_then([&](const KeyList& keys) {
      return match_keys(keys, history, matches);
    }));
  }

  void add_source(const std::set<uint32_t>& payout_numbers, const std::string& rows) {
    RowErrors errors(write_file("id,recipient,amount,reference\n" + rows));
    const PayoutFileOptions options{.profile = {.allows_plain_ids = true},
                                    .currency = {{'U', 'S', 'D'}, 2},
                                    .has_control_values = false,
                                    .sender = wallet_id};
    sources.push_back({errors.get_path(), read_payout_file(options, errors).value(), payout_numbers});
  }

  std::string import_payouts(bool allows_repeats = false) {
    return get_code(match_payouts(sources, list_old_payouts(history), history, allows_repeats, matches));
  }

  /// Returns "unused", "cancelled" or "SENDER/NONCE".
  std::string get_state(std::string_view key) const {
    const auto match = matches.get_originals().find(derive_payment_id({}, wallet_id, key).value());
    if (match == matches.get_originals().end()) return "unused";
    const std::optional<OriginalTransaction>& original = match->second;
    return original ? fmt::format("{}/{}", original->sender, original->nonce) : "cancelled";
  }

  TemporaryDirectory directory;
  WalletHistory history{.account_id = wallet_id};
  std::vector<PayoutSource> sources;
  KeyMatches matches;
  Nonce next_log_nonce = payout_log_nonces.first;
  Nonce next_row_offset = 1;
};

TEST_F(MatchingTest, FindsAKeyByItsDerivedReference) {
  add_payment(0, make_sdk_transfer("paid"), Outcome::insufficient_funds);
  add_payment(1, make_sdk_transfer("paid"));
  add_payment(2, make_sdk_transfer("failed"), Outcome::insufficient_funds);
  add_payment(3, make_sdk_transfer(" spaced"));
  ASSERT_EQ(import_keys("key,key_hex\npaid,\nfailed,\nnew,\n,20737061636564\n"), "ok");
  EXPECT_EQ(get_state("paid"), "7/1");
  EXPECT_EQ(get_state("failed"), "cancelled");
  EXPECT_EQ(get_state("new"), "unused");
  EXPECT_EQ(get_state(" spaced"), "7/3");
}

TEST_F(MatchingTest, ReadsAKeyThatEqualsTheHeader) {
  add_payment(0, make_sdk_transfer("key"));
  ASSERT_EQ(import_keys("key\nkey\n"), "ok");
  EXPECT_EQ(get_state("key"), "7/0");
}

TEST_F(MatchingTest, IgnoresTheEqualKeyOfAnotherSender) {
  add_entry({{other_id, 0}, make_deal(derive_key_reference("order"))});
  ASSERT_EQ(import_keys("key\norder\n"), "ok");
  EXPECT_EQ(get_state("order"), "unused");
  EXPECT_EQ(list_unmatched_payments(history, matches).size(), 1);
}

TEST_F(MatchingTest, IgnoresAReservedNonceThatAnotherRequestUsed) {
  add_payment(0, make_transfer("INV-1", 2));
  add_entry({.name = {wallet_id, 1}, .operation = make_transfer("INV-1"), .expiry_height = 65'541});
  ASSERT_EQ(import_keys(fmt::format("key,nonce,operation,key_tag\namount,0,{0},\ntag,1,{0},6\nown,1,{0},5\n",
                                    format_operation(make_transfer("INV-1")))),
            "ok");
  EXPECT_EQ(get_state("amount"), "unused");
  EXPECT_EQ(get_state("tag"), "unused");
  EXPECT_EQ(get_state("own"), "7/1");
}

TEST_F(MatchingTest, RefusesAnEqualOperationThatNothingTiesToTheKey) {
  add_payment(0, make_sdk_transfer("derived"));
  add_payment(1, make_transfer("INV-1"));
  const std::string header = "key,nonce,operation\n";
  EXPECT_EQ(import_keys(header + "derived,0," + format_operation(make_sdk_transfer("derived"))), "ok");
  EXPECT_EQ(import_keys(header + "custom,1," + format_operation(make_transfer("INV-1"))), "import_ambiguous");
}

TEST_F(MatchingTest, RecordsOnlyTransactionsWithoutAKeyThatAnSdkMayHaveSent) {
  add_payment(0, make_sdk_transfer("listed"));
  add_payment(1, make_sdk_transfer("failed"), Outcome::insufficient_funds);
  add_payment(2, Transfer{2, 1, generate_reference()});
  add_payout(1, {make_transfer("INV-1")});
  add_entry({{other_id, 0}, make_deal(derive_key_reference("foreign"))});
  ASSERT_EQ(import_keys("key\nlisted\nfailed\n"), "ok");
  EXPECT_THAT(list_unmatched_records(history, matches, {}), testing::IsEmpty());

  add_payment(3, make_sdk_transfer("lost"), Outcome::insufficient_funds);
  add_payment(4, make_sdk_transfer("lost"));
  const OriginalTransaction original{wallet_id, 4};
  EXPECT_THAT(
      list_unmatched_records(history, matches, {derive_tagged_id(make_sdk_transfer("lost"), 0)}),
      testing::UnorderedElementsAre(ImportedId{get_unmatched_marker_id()}, ImportedId{derive_tag_id(0), original},
                                    ImportedId{derive_reference_id(derive_key_reference("lost")), original}));
}

TEST_F(MatchingTest, ListsTheOtherPayoutsThatFitAFile) {
  add_payout(2, {make_transfer("A"), make_transfer("B")});
  add_payout(2, {make_transfer("B")});
  add_payout(2, {make_transfer("A"), make_transfer("C")});
  add_payout(1, {make_transfer("A")});
  add_source({1}, "a,2,0.01,A\nb,2,0.01,B\n");
  EXPECT_THAT(list_equal_payouts(sources.front(), 1, list_old_payouts(history)), testing::ElementsAre(2));
}

TEST_F(MatchingTest, RefusesAKeyWithTwoPaymentsUntilItHasANonce) {
  add_payment(0, make_transfer("INV-1"));
  add_payment(1, make_transfer("INV-1"));
  EXPECT_EQ(import_keys("key,reference\norder,INV-1\n"), "import_ambiguous");
  ASSERT_EQ(import_keys("key,reference,nonce\norder,INV-1,\norder,INV-1,'1\n"), "ok");
  EXPECT_EQ(get_state("order"), "7/1");
}

TEST_F(MatchingTest, RefusesAPaymentWithTwoKeys) {
  add_payment(0, make_transfer("INV-1"));
  EXPECT_EQ(import_keys("key,reference\nfirst,INV-1\nsecond,INV-1\n"), "import_ambiguous");
}

TEST_F(MatchingTest, RefusesANonceWithAnotherReferenceOrOfAnUnrelatedSender) {
  add_payment(0, make_transfer("INV-1"));
  EXPECT_EQ(import_keys("key,nonce,reference\norder,0,INV-2\n"), "import_ambiguous");
  EXPECT_EQ(import_keys("key,nonce,sender\norder,0,8\n"), "import_ambiguous");
}

TEST_F(MatchingTest, RefusesToContradictAnEarlierRun) {
  add_payment(0, make_transfer("INV-1"));
  ASSERT_TRUE(matches.add_match({derive_payment_id({}, wallet_id, "order").value(), std::nullopt}, {}));
  EXPECT_EQ(import_keys("key,nonce\norder,0\n"), "import_ambiguous");
}

TEST_F(MatchingTest, KeepsAFailedDealOpen) {
  add_payment(0, make_deal(encode_reference("deal-1").value(), other_id), Outcome::insufficient_funds);
  add_entry({{other_id, 4}, make_deal(encode_reference("deal-2").value())});
  ASSERT_EQ(import_keys("key,reference\nfailed,deal-1\ncosigned,deal-2\n"), "ok");
  EXPECT_EQ(get_state("failed"), "unused");
  EXPECT_EQ(get_state("cosigned"), "8/4");
}

TEST_F(MatchingTest, GivesEachPaymentOfAPayoutOneOfTheEqualRows) {
  add_payout(3, {make_transfer("payout"), make_transfer("payout")});
  add_source({1}, "row-a,2,0.01,\nrow-b,2,0.01,\nrow-c,2,0.01,\n");
  ASSERT_EQ(import_payouts(), "ok");
  EXPECT_NE(get_state("row-a"), get_state("row-b"));
  EXPECT_EQ(get_state("row-c"), "unused");
  EXPECT_THAT(list_unmatched_payments(history, matches), testing::IsEmpty());
}

TEST_F(MatchingTest, FalseStatementAboutAPayoutMarksNoUnpaidRowAsPaid) {
  // Payout 1 ran January's file, and the owner names February's, which has equal rows.
  add_payout(1, {make_transfer("salary")});
  add_source({1}, "february,2,0.01,salary\n");
  ASSERT_EQ(import_payouts(), "ok");
  const std::string state = get_state("february");
  expect_known_failure("an import cannot check which of two equal files a payout ran",
                       [&] { EXPECT_EQ(state, "unused"); });
}

TEST_F(MatchingTest, JoinsThePayoutsThatRanOneFile) {
  add_payout(2, {make_transfer("INV-1")});
  add_payout(1, {make_transfer("INV-2")});
  add_source({1, 2}, "row-a,2,0.01,INV-1\nrow-b,2,0.01,INV-2\n");
  ASSERT_EQ(import_payouts(), "ok");
  EXPECT_EQ(matches.get_originals().size(), 2);
}

TEST_F(MatchingTest, RefusesAFileThatLacksAPaidRow) {
  add_payout(1, {make_transfer("INV-1")});
  add_source({1}, "row-a,2,0.01,INV-1 corrected\n");
  EXPECT_EQ(import_payouts(true), "payout_mismatch");
}

TEST_F(MatchingTest, RefusesARowThatItsPayoutOmittedAndAnotherFilePaid) {
  add_payout(1, {make_transfer("INV-1")});
  add_payout(1, {make_transfer("INV-2")});
  add_source({1}, "first-1,2,0.01,INV-1\n");
  add_source({2}, "second-1,2,0.01,INV-1\nsecond-2,2,0.01,INV-2\n");
  EXPECT_EQ(import_payouts(), "import_ambiguous");
  sources.pop_back();
  add_source({2}, "first-1,2,0.01,INV-1\nsecond-2,2,0.01,INV-2\n");
  EXPECT_EQ(import_payouts(), "ok");
}

TEST_F(MatchingTest, RefusesAnOpenRowOfVersion020ThatAnotherFilePaid) {
  add_payout(1, {make_transfer("INV-1")});
  add_payout(1, {}, /*expiry_height=*/12'001);
  add_source({1}, "first-1,2,0.01,INV-1\n");
  add_source({2}, "second-1,2,0.01,INV-1\n");
  EXPECT_EQ(import_payouts(), "import_ambiguous");
}

TEST_F(MatchingTest, RefusesAnUnpaidRowThatEqualsThePaymentOfAKey) {
  add_payment(0, make_transfer("INV-1"));
  add_payout(1, {});
  ASSERT_EQ(import_keys("key,nonce\norder,0\n"), "ok");
  add_source({1}, "row-a,2,0.01,INV-1\n");
  EXPECT_EQ(import_payouts(), "import_ambiguous");
  EXPECT_EQ(import_payouts(true), "ok");
  EXPECT_EQ(get_state("row-a"), "unused");
}

}  // namespace
}  // namespace proofledger
