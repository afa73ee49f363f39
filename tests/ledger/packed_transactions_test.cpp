#include "ledger/packed_transactions.hpp"

#include <gtest/gtest.h>

#include <random>

#include "base/hex.hpp"

namespace proofledger {
namespace {

struct PackedList {
  std::vector<Transaction> transactions;

  void encode_to(Writer& writer) const { write_packed_transactions(writer, transactions); }
  void decode_from(Reader& reader) { read_packed_transactions(reader, transactions); }
};

/// Senders share low bytes and change their keys, and integers are near every power of two.
PackedList make_random_list(uint64_t seed, size_t transaction_count) {
  std::mt19937_64 engine(seed);
  const auto draw_integer = [&] {
    const uint64_t power = uint64_t{1} << (engine() % 64);
    return power + (engine() % 4) - 2;
  };
  PackedList list{std::vector<Transaction>(transaction_count)};
  for (Transaction& transaction : list.transactions) {
    transaction.sender = static_cast<AccountId>(engine() & 0x8000'0003);
    transaction.nonce = draw_integer();
    transaction.expiry_height = engine() % 2 == 0 ? 0 : draw_integer();
    Transfer transfer{.recipient = static_cast<AccountId>(engine()), .amount = draw_integer()};
    transfer.reference.bytes.back() = engine() % 2;
    const std::array<Operation, 6> operations{transfer,    transfer,           OpenAccount(),
                                              RotateKey(), ChangeMembership(), CancelNonces{draw_integer()}};
    transaction.operation = operations.at(engine() % operations.size());
    transaction.public_key.bytes.back() = engine() % 4 / 3;
    transaction.signature.bytes.fill(static_cast<uint8_t>(engine()));
  }
  return list;
}

/// Most transactions have format 2, and half of those an id from a few series.
PackedList make_mixed_list(uint64_t seed, size_t transaction_count) {
  std::mt19937_64 engine(seed);
  PackedList list = make_random_list(seed, transaction_count);
  for (Transaction& transaction : list.transactions) {
    if (engine() % 4 == 0) continue;
    transaction.format = TransactionFormat::version_2;
    transaction.generation = engine() % 4 == 0 ? engine() : 0;
    transaction.expiry_time_ms = engine() % 4 == 0 ? engine() : 0;
    if (auto* transfer = std::get_if<Transfer>(&transaction.operation))
      transfer->currency = {'U', 'S', engine() % 4 == 0 ? 'N' : 'D'};
    if (engine() % 2 == 0) continue;
    const PaymentId stem{{static_cast<uint8_t>(engine() % 3)}};
    transaction.nonce = no_nonce;
    transaction.payment = {replace_payment_number(stem, static_cast<uint32_t>(engine() % 5) - 2),
                           static_cast<uint16_t>((engine() % 3) - 1)};
  }
  return list;
}

TEST(PackedTransactionsTest, RoundTripOfBothFormatsIsExact) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const PackedList list = make_mixed_list(seed, seed);
    EXPECT_TRUE(decode<PackedList>(encode(list)).value().transactions == list.transactions) << "seed " << seed;
  }
}

TEST(PackedTransactionsTest, RoundTripIsExact) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const PackedList list = make_random_list(seed, seed);
    EXPECT_TRUE(decode<PackedList>(encode(list)).value().transactions == list.transactions) << "seed " << seed;
  }
}

TEST(PackedTransactionsTest, EncodingMatchesTheDocumentedFormat) {
  Transaction first{.sender = 0x0201, .nonce = 300, .expiry_height = 5, .operation = Transfer{7, 128}};
  first.public_key.bytes.fill(0xAA);
  first.signature.bytes.fill(0xBB);
  Transaction second = first;
  second.nonce = 299;
  std::get<Transfer>(second.operation).reference.bytes.fill(0xCC);
  Transaction third = first;
  third.operation = CancelNonces{9};
  EXPECT_EQ(format_hex(encode(PackedList{{first, second, third}})),
            fmt::format("03"
                        "0701020000{0}ac020a070000008001{1}"
                        "0c0101070000008001{2}{1}"
                        "000102030900000000000000{1}",
                        std::string(64, 'a'), std::string(128, 'b'), std::string(32, 'c')));
}

TEST(PackedTransactionsTest, ChangedInputIsRejectedOrCanonical) {
  PackedList mixed = make_random_list(1, 24);
  std::ranges::copy(make_mixed_list(2, 24).transactions, std::back_inserter(mixed.transactions));
  const Bytes original = encode(mixed);
  for (size_t offset = 0; offset < original.size(); ++offset) {
    EXPECT_FALSE(decode<PackedList>(ByteSpan(original).first(offset)));
    for (unsigned bit = 0; bit < 8; ++bit) {
      Bytes changed = original;
      changed[offset] ^= static_cast<uint8_t>(1U << bit);
      const auto list = decode<PackedList>(changed);
      EXPECT_TRUE(!list || encode(*list) == changed) << "offset " << offset << ", bit " << bit;
    }
  }
}

TEST(PackedTransactionsTest, DeclaredCountAllocatesNothing) {
  const Bytes bytes{0xFF, 0xFF, 0xFF, 0xFF, 0x7F};
  Reader reader(bytes);
  EXPECT_EQ(reader.read<PackedList>().transactions.capacity(), 0);
  EXPECT_TRUE(reader.has_failed());
}

}  // namespace
}  // namespace proofledger
