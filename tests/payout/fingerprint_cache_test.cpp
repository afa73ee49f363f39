#include "payout/fingerprint_cache.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

class FingerprintCacheTest : public testing::Test {
 protected:
  void add_transfer(Nonce nonce) { cache.add_paid_nonce(nonce, {.recipient = static_cast<AccountId>(nonce)}); }

  /// Returns the covered nonces and the paid ones.
  std::pair<NonceSet, NonceSet> read_nonces() const {
    std::pair<NonceSet, NonceSet> nonces;
    cache.scan_segments([](const Fingerprint&) { return true; },
                        [&](const NonceSet& covered_nonces, const FingerprintCache::Candidates& candidates) {
                          nonces.first += covered_nonces;
                          for (const auto& [nonce, fingerprint] : candidates) {
                            ASSERT_EQ(fingerprint.recipient, nonce);
                            nonces.second += nonce;
                          }
                        });
    return nonces;
  }

  std::vector<std::filesystem::path> list_files() const {
    return {std::filesystem::directory_iterator(std::filesystem::directory_iterator(directory.get_path())->path()), {}};
  }

  TemporaryDirectory directory;
  FingerprintCache cache{directory.get_path(), Hash{}, 1};
};

TEST_F(FingerprintCacheTest, MergesSmallSegments) {
  for (Nonce nonce = 300; nonce > 0; nonce -= 3) {
    add_transfer(nonce);
    cache.add_unpaid_nonces({nonce + 1, nonce + 1});
    cache.flush_buffer();
  }
  EXPECT_LE(list_files().size(), 16);
  EXPECT_EQ(read_nonces().first.size(), 200);
  EXPECT_EQ(read_nonces().second.size(), 100);
}

TEST_F(FingerprintCacheTest, DamagedSegmentCoversNoNonce) {
  for (Nonce nonce = 0; nonce < 131'072; ++nonce) add_transfer(nonce);
  EXPECT_EQ(read_nonces().second.size(), 131'072);
  std::fstream(list_files().at(0)).seekp(1000) << "damage";
  const auto [covered_nonces, paid_nonces] = read_nonces();
  EXPECT_EQ(covered_nonces.size(), 65'536);
  EXPECT_EQ(covered_nonces, paid_nonces);
}

TEST_F(FingerprintCacheTest, UnwritableDirectoryIsAnEmptyCache) {
  std::ofstream(directory.get_path() / "file") << "text";
  cache = {directory.get_path() / "file", Hash{}, 1};
  add_transfer(1);
  cache.flush_buffer();
  EXPECT_TRUE(read_nonces().first.empty());
}

}  // namespace
}  // namespace proofledger
