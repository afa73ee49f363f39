#pragma once

// A local index of a wallet's paid transfers: immutable segment files with 12 bytes for each transfer. It only selects
// the nonces whose receipts a search fetches. A missing or damaged segment costs time, and needs no lock or recovery.

#include <filesystem>
#include <functional>

#include "payout/cache_anchor.hpp"

namespace proofledger {

/// Equal fields of two transfers are equal in their fingerprints, as are references with one stem.
struct Fingerprint {
  AccountId recipient = 0;
  uint32_t amount = 0;
  uint32_t reference = 0;
};

/// Returns Fingerprint::reference for the references with `stem`.
uint32_t hash_reference_stem(const ClientReference& stem);
Fingerprint compute_fingerprint(const Transfer& transfer);

struct FingerprintSegment {
  CacheAnchor anchor;
  /// Includes the nonces that paid nothing.
  std::vector<NonceRange> covered_nonces;
  /// One nonce for each fingerprint, in their order. An atomic transfer repeats its nonce for each leg.
  std::vector<NonceRange> paid_nonces;
  std::vector<std::array<uint32_t, 3>> fingerprints;
};

struct ScannedSegment {
  CacheAnchor anchor;
  NonceSet covered_nonces;
  NonceSet paid_nonces;
  /// The fingerprints that pass the filter.
  std::vector<std::pair<Nonce, Fingerprint>> candidates;
};

class FingerprintCache {
 public:
  /// Thread-safe.
  using Filter = std::function<bool(const Fingerprint&)>;
  using SegmentHandler = std::function<Status(const ScannedSegment&)>;

  /// An empty `cache_directory` disables the cache.
  FingerprintCache(const std::filesystem::path& cache_directory, const Hash& chain_id, AccountId sender,
                   AnchorVerifier verify_anchor);

  /// Calls `on_segment` for each intact segment of this chain, until the first error. Segments may overlap.
  Status scan_segments(const Filter& filter, const SegmentHandler& on_segment) const;

  /// `anchor` must be at or above the transactions that are added afterwards.
  void set_anchor(const CacheAnchor& anchor) { buffer_.anchor = anchor; }
  /// Both add to a buffer, which is written when it is full. The legs of a nonce are added consecutively.
  void add_paid_nonce(Nonce nonce, const Transfer& transfer);
  void add_unpaid_nonces(NonceRange nonces);
  /// Writes the buffer, and merges the small segments if there are many. Ignores failures.
  void flush_buffer();

 private:
  std::vector<std::filesystem::path> list_segments() const;
  /// Returns false after a failure.
  bool write_buffer();

  std::filesystem::path directory_;
  AnchorVerifier verify_anchor_;
  FingerprintSegment buffer_;
};

}  // namespace proofledger
