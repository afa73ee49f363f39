#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

class DescendingStatementTest : public IngressTest {
 protected:
  /// Returns the height, the index, the change and the balance of the entries of all pages.
  std::vector<std::tuple<Height, uint32_t, int64_t, Amount>> read_entries(StatementQuery request) {
    std::vector<std::tuple<Height, uint32_t, int64_t, Amount>> entries;
    while (true) {
      const auto page = std::get<StatementAnswer>(query(request));
      EXPECT_LE(page.entries.size(), request.entry_count_max);
      for (const auto& [entry, change, balance] : page.entries) {
        entries.emplace_back(entry.position.height, entry.position.index, change, balance);
      }
      if (!page.next_cursor) return entries;
      request.cursor = page.next_cursor;
    }
  }
};

TEST_F(DescendingStatementTest, IsTheReverseOfTheAscendingOneForAnyPageSizeAndRange) {
  Nonce nonce = 0;
  for (const size_t transfer_count : {1, 0, 1, 1, 150, 1, 0, 0, 64, 1, 2, 1, 0}) {
    std::vector<Transaction> transfers;
    while (transfers.size() < transfer_count) transfers.push_back(make_transfer({.nonce = nonce++}));
    commit_block(transfers);
  }
  for (const auto& [first_height, last_height, expected_count] :
       std::vector<std::tuple<Height, Height, size_t>>{{1, 13, 222}, {4, 9, 216}, {5, 5, 150}, {7, 8, 0}}) {
    StatementQuery request{.from = RangeBound{.value = first_height}, .to = RangeBound{.value = last_height}};
    auto expected = read_entries(request);
    ASSERT_EQ(expected.size(), expected_count);
    std::ranges::reverse(expected);
    request.is_descending = true;
    for (const uint32_t page_size : {1, 2, 7, 64, 1000}) {
      request.entry_count_max = page_size;
      EXPECT_EQ(read_entries(request), expected) << "first_height " << first_height << ", page_size " << page_size;
    }
  }
}

}  // namespace
}  // namespace proofledger
