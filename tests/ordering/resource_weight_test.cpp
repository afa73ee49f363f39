#include "ordering/resource_weight.hpp"

#include <gtest/gtest.h>

#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

constexpr uint64_t transfer_count = 10 * uint64_t{slot_number_count};

/// Every second transfer has the key that `make_key` returns for its number, and the others have a nonce.
uint64_t weigh_transfers(const std::function<std::string(uint64_t)>& make_key) {
  std::vector<Transaction> transactions(2 * transfer_count);
  for (uint64_t number = 0; number < transfer_count; ++number) {
    transactions[2 * number].format = TransactionFormat::version_2;
    transactions[2 * number].payment = make_test_payment({}, 0, make_key(number));
  }
  return sum_resource_weights(transactions);
}

TEST(ResourceWeightTest, EachNewEntryOfIdsAddsItsWeight) {
  EXPECT_EQ(weigh_transfers([](uint64_t number) { return fmt::format("{}/key", number); }),
            (2 + id_slot_weight) * transfer_count);
  EXPECT_EQ(weigh_transfers([](uint64_t number) { return fmt::format("key-{:04}", number); }),
            (2 * transfer_count) + (id_slot_weight * transfer_count / slot_number_count));
}

}  // namespace
}  // namespace proofledger
