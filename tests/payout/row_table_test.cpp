#include "payout/row_table.hpp"

#include <gtest/gtest.h>

#include <ctime>
#include <random>

#include "payout/row_store.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

std::vector<Transfer> draw_transfers(std::mt19937& random) {
  const std::array<ClientReference, 4> references{default_row_reference, {{1}}, {{2}}, {{3}}};
  std::vector<Transfer> transfers(random() % 20);
  for (Transfer& transfer : transfers)
    transfer = {static_cast<AccountId>(random() % 4), random() % 4, references.at(random() % 4)};
  return transfers;
}

bool matches_naively(MatchRule rule, const Transfer& row, const Transfer& paid) {
  if (rule == MatchRule::equal) return row == paid;
  const bool has_same_reference = row.reference == paid.reference && row.reference != default_row_reference;
  return has_same_reference ? row.recipient == paid.recipient || row.amount == paid.amount
                            : row.recipient == paid.recipient && row.amount == paid.amount;
}

TEST(RowTable, AgreesWithANestedLoop) {
  for (unsigned seed = 0; seed < 6000; ++seed) {
    std::mt19937 random(seed);
    const MatchRule rule = seed % 2 == 0 ? MatchRule::similar : MatchRule::equal;
    const std::vector<Transfer> rows = draw_transfers(random);
    RowTable table(rows, rule);
    std::map<uint32_t, Nonce> expected_nonces;
    Nonce nonce = 0;
    const std::vector<Transfer> history = draw_transfers(random);
    for (const Transfer& paid : history) {
      for (uint32_t index = 0; index < rows.size(); ++index) {
        if (!matches_naively(rule, rows[index], paid) || !expected_nonces.emplace(index, nonce).second) continue;
        if (rule == MatchRule::equal) break;
      }
      const Fingerprint fingerprint = compute_fingerprint(paid);
      if (table.may_match_any_row(fingerprint) && table.may_match_open_row(fingerprint))
        table.match_transfer({paid, nonce});
      ++nonce;
    }
    for (uint32_t index = 0; rule == MatchRule::similar && index < rows.size(); ++index) {
      const ClientReference& reference = rows[index].reference;
      if (reference != default_row_reference && std::ranges::count(rows, reference, &Transfer::reference) == 1 &&
          std::ranges::count(history, reference, &Transfer::reference) == 1) {
        expected_nonces.emplace(index, std::ranges::find(history, reference, &Transfer::reference) - history.begin());
      }
    }
    std::map<uint32_t, Nonce> nonces;
    for (const auto& [index, paid] : std::move(table).take_matches()) nonces[index] = paid.nonce;
    ASSERT_EQ(nonces, expected_nonces) << "seed " << seed;
  }
}

/// Returns the CPU time to compare rows of `row_reference` with as many payments of "Cashback R1" to other recipients.
std::clock_t measure_comparison(std::string_view row_reference) {
  constexpr AccountId row_count = 50'000;
  std::vector<Transfer> rows(row_count, {0, 1, encode_reference(row_reference).value()});
  for (AccountId index = 0; index < row_count; ++index) rows[index].recipient = index;
  const std::clock_t start_time = std::clock();
  RowTable table(rows, MatchRule::similar);
  for (AccountId index = 0; index < row_count; ++index)
    table.match_transfer({{row_count + index, 1, encode_reference("Cashback R1").value()}, index});
  EXPECT_TRUE(std::move(table).take_matches().empty());
  return std::clock() - start_time;
}

TEST(RowTable, ASharedStemTakesLinearTime) {
  EXPECT_LT(measure_comparison("Cashback R2"), (20 * measure_comparison("Cashback W2")) + (CLOCKS_PER_SEC / 2));
}

}  // namespace
}  // namespace proofledger
