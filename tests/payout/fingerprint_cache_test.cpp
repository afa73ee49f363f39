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
    EXPECT_TRUE(cache.scan_segments([](const Fingerprint&) { return true; },
                                    [&](const ScannedSegment& segment) {
                                      nonces.first += segment.covered_nonces;
                                      for (const auto& [nonce, fingerprint] : segment.candidates) {
                                        EXPECT_EQ(fingerprint.recipient, nonce);
                                        nonces.second += nonce;
                                      }
                                      return Status();
                                    }));
    return nonces;
  }

  std::vector<std::filesystem::path> list_files() const {
    return {std::filesystem::directory_iterator(std::filesystem::directory_iterator(directory.get_path())->path()), {}};
  }

  TemporaryDirectory directory;
  Hash header_hash;
  AnchorVerifier verify_anchor = [this](const CacheAnchor& anchor) { return anchor.header_hash == header_hash; };
  FingerprintCache cache{directory.get_path(), Hash{}, 1, verify_anchor};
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
  cache.flush_buffer();
  EXPECT_EQ(read_nonces().second.size(), 131'072);
  std::fstream(list_files().at(0)).seekp(1000) << "damage";
  const auto [covered_nonces, paid_nonces] = read_nonces();
  EXPECT_EQ(covered_nonces.size(), 65'536);
  EXPECT_EQ(covered_nonces, paid_nonces);
}

TEST_F(FingerprintCacheTest, SegmentOfAnotherChainIsNeitherReadNorMerged) {
  add_transfer(1000);
  cache.flush_buffer();
  header_hash = {{1}};
  cache.set_anchor({1, header_hash});
  for (Nonce nonce = 0; nonce < 40; ++nonce) {
    add_transfer(nonce);
    cache.flush_buffer();
    EXPECT_EQ(read_nonces().first, NonceSet(NonceInterval(0, nonce + 1)));
  }
}

TEST_F(FingerprintCacheTest, LegsOfOneNonceShareASegment) {
  for (Nonce index = 0; index < 90'000; ++index) add_transfer(index / 3);
  cache.flush_buffer();
  EXPECT_EQ(list_files().size(), 2);
  EXPECT_TRUE(cache.scan_segments([](const Fingerprint&) { return true; },
                                  [](const ScannedSegment& segment) {
                                    EXPECT_EQ(segment.candidates.size(), 3 * segment.covered_nonces.size());
                                    return Status();
                                  }));
}

TEST_F(FingerprintCacheTest, UnwritableDirectoryIsAnEmptyCache) {
  std::ofstream(directory.get_path() / "file") << "text";
  cache = {directory.get_path() / "file", Hash{}, 1, verify_anchor};
  add_transfer(1);
  cache.flush_buffer();
  EXPECT_TRUE(read_nonces().first.empty());
}

}  // namespace
}  // namespace proofledger
