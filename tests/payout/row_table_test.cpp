#include "payout/row_table.hpp"

#include <gtest/gtest.h>

#include <random>

#include "payout/row_store.hpp"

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

}  // namespace
}  // namespace proofledger
