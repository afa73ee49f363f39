#include "ledger/reservation_set.hpp"

#include <gtest/gtest.h>

#include <random>

#include "ledger/account.hpp"
#include "support/reference_reservations.hpp"

namespace proofledger {
namespace {

OpenReservation make_entry(uint32_t index) {
  return {{.id = replace_payment_number({}, index), .amount = 1 + index}, 1000 + index};
}

ReservationSet make_set(uint32_t count) {
  ReservationSet set;
  for (uint32_t index = 0; index < count; ++index) set.insert(make_entry(index));
  return set;
}

TEST(ReservationSetTest, SectionMatchesTheReference) {
  std::vector<OpenReservation> entries;
  for (uint32_t count = 1; count < 70; ++count) {
    entries.push_back(make_entry(count - 1));
    const ReservationSet set = decode<ReservationSet>(encode(make_set(count))).value();
    EXPECT_TRUE(set.is_complete());
    EXPECT_EQ(add_salted_sections({}, 0, set, {}, 7).at(0).hash, hash_reference_reservations(entries, 7));
  }
}

TEST(ReservationSetTest, PartialSetFollowsAnyChangesOfItsKeys) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    ReservationSet set = make_set(1 + (seed % 40));
    std::vector<OpenReservation> entries;
    std::vector<Hash> keys;
    while (keys.size() <= seed % 12) {
      keys.push_back(
          hash_reservation(entries.emplace_back(make_entry(static_cast<uint32_t>(random() % 50))).reservation));
    }
    ReservationSet partial = decode<ReservationSet>(encode(set.extract_paths(keys))).value();
    for (int step = 0; step < 40; ++step) {
      const OpenReservation& entry = entries[random() % entries.size()];
      const std::optional<uint64_t> expiry_time_ms = set.find_expiry_time(entry.reservation);
      ASSERT_EQ(partial.find_expiry_time(entry.reservation), expiry_time_ms);
      for (ReservationSet* changed : {&set, &partial}) {
        expiry_time_ms ? changed->erase(entry.reservation) : changed->insert(entry);
      }
      ASSERT_EQ(partial.extract_paths(keys), set.extract_paths(keys));
    }
  }
}

TEST(ReservationSetTest, DecoderAcceptsOnlyCanonicalEncodings) {
  const ReservationSet set = make_set(9);
  for (const ReservationSet& original : {set, set.extract_paths({hash_reservation(make_entry(3).reservation)})}) {
    const Bytes bytes = encode(original);
    for (size_t bit_index = 0; bit_index < 8 * bytes.size(); ++bit_index) {
      Bytes changed = bytes;
      changed[bit_index / 8] ^= static_cast<uint8_t>(1U << (bit_index % 8));
      const Result<ReservationSet> decoded = decode<ReservationSet>(changed);
      if (!decoded) continue;
      EXPECT_EQ(encode(*decoded), changed);
      EXPECT_NE(decoded->extract_paths({}), original.extract_paths({}));
    }
  }
}

TEST(ReservationSetTest, SnapshotAccountNeedsTheTermsAndTheFunds) {
  Account account{.balance = 6, .reservations = make_set(3)};
  EXPECT_TRUE(validate_complete_account(decode<Account>(encode(account)).value()));
  account.reservations = account.reservations.extract_paths({});
  EXPECT_FALSE(validate_complete_account(account));
  EXPECT_TRUE(validate_account(account));
  --account.balance;
  EXPECT_FALSE(validate_account(account));
}

}  // namespace
}  // namespace proofledger
