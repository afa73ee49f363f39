#pragma once

// A local index of a wallet's paid transfers: immutable segment files with 12 bytes for each transfer. It only selects
// the nonces whose receipts a search fetches. A missing or damaged segment costs time, and needs no lock or recovery.

#include <filesystem>
#include <functional>

#include "wallet/nonce_set.hpp"

namespace proofledger {

/// Equal fields of two transfers are equal in their fingerprints.
struct Fingerprint {
  AccountId recipient = 0;
  uint32_t amount = 0;
  uint32_t reference = 0;
};

Fingerprint compute_fingerprint(const Transfer& transfer);

struct FingerprintSegment {
  /// Includes the nonces that paid nothing.
  std::vector<NonceRange> covered_nonces;
  /// One nonce for each fingerprint, in their order.
  std::vector<NonceRange> paid_nonces;
  std::vector<std::array<uint32_t, 3>> fingerprints;
};

class FingerprintCache {
 public:
  /// Thread-safe.
  using Filter = std::function<bool(const Fingerprint&)>;
  using Candidates = std::vector<std::pair<Nonce, Fingerprint>>;
  using SegmentHandler = std::function<void(const NonceSet& covered_nonces, const Candidates&)>;

  /// An empty `cache_directory` disables the cache.
  FingerprintCache(const std::filesystem::path& cache_directory, const Hash& chain_id, AccountId sender);

  /// Calls `on_segment` with the fingerprints of each intact segment that pass `filter`. Segments may overlap.
  void scan_segments(const Filter& filter, const SegmentHandler& on_segment) const;

  /// Both add to a buffer, which is written when it is full.
  void add_paid_nonce(Nonce nonce, const Transfer& transfer);
  void add_unpaid_nonces(NonceRange nonces);
  /// Writes the buffer, and merges the small segments if there are many. Ignores failures.
  void flush_buffer();

 private:
  std::vector<std::filesystem::path> list_segments() const;
  /// Returns false after a failure.
  bool write_segment(const FingerprintSegment& segment) const;

  std::filesystem::path directory_;
  FingerprintSegment buffer_;
};

}  // namespace proofledger
