#pragma once

// The open reservations of one account, as a Merkle trie. docs/reference/formats.md specifies its hash and encoding.

#include <memory>

#include "ledger/reservation.hpp"

namespace proofledger {

/// Keeps one account within a record of a snapshot.
inline constexpr uint32_t open_reservation_count_max = 65536;

struct OpenReservation {
  Reservation reservation;
  /// The latest block timestamp that may capture it.
  uint64_t expiry_time_ms = 0;

  bool operator==(const OpenReservation&) const = default;
};

inline constexpr size_t encoded_reservation_size = 75;

/// Returns the key of `reservation` in its payer's set.
Hash hash_reservation(const Reservation& reservation);

/// Copies share their immutable nodes, so a copy is cheap and any thread may read it. Holders and snapshots have
/// *complete* sets. Those of witnesses hide the terms and some subtrees, and those of proofs all but the root.
class ReservationSet {
 public:
  struct Node;

  ReservationSet() = default;
  /// Creates a set that reveals nothing. `count` must not be 0.
  ReservationSet(uint32_t count, Amount amount, const Hash& root);

  bool is_empty() const { return root_ == nullptr; }
  bool is_complete() const { return is_complete_; }
  uint32_t get_count() const;
  /// Returns the sum of the reserved amounts.
  Amount get_amount() const { return amount_; }
  Hash get_root() const;

  /// Returns true if the set has all that finding, inserting and erasing `key` need, also after other such changes.
  bool is_revealed(const Hash& key) const;
  // The next three need a revealed key.
  /// Returns nothing unless the set has `reservation`.
  std::optional<uint64_t> find_expiry_time(const Reservation& reservation) const;
  void insert(const OpenReservation& entry);
  /// The set must have `reservation`.
  void erase(const Reservation& reservation);

  /// Returns the smallest set with this root that reveals `keys`, which this one must reveal.
  ReservationSet extract_paths(std::vector<Hash> keys) const;

  // The next two need a complete set.
  /// Returns UINT64_MAX if the set is empty.
  uint64_t get_earliest_expiry_time() const;
  /// Appends the entries with an expiry_time_ms below `time_ms`, by ascending key, until `entries` has `count_max`.
  void collect_expired(uint64_t time_ms, size_t count_max, std::vector<OpenReservation>& entries) const;

  /// Only a set that is not empty has an encoding.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
  /// Also compares what the sets reveal.
  bool operator==(const ReservationSet& other) const;

 private:
  std::shared_ptr<const Node> root_;
  Amount amount_ = 0;
  bool is_complete_ = true;
};

}  // namespace proofledger
