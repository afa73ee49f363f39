#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "payout/fingerprint_cache.hpp"
#include "payout/paid_transfer.hpp"

namespace proofledger {

enum class MatchRule : uint8_t {
  /// Two of recipient, amount and reference are equal, where a missing reference equals none; or the reference is
  /// equal, and no other row or transaction has it. A transfer matches any number of rows.
  similar,
  /// All three are equal. A transfer matches one row: the first that has no match yet.
  equal,
};

/// The build side of a hash join between rows and paid transfers. Each row gets at most one match.
class RowTable {
 public:
  using Match = std::pair<uint32_t, PaidTransfer>;

  struct SourceRow {
    uint64_t line_number = 0;
    ClientReference reference;
  };

  /// `source_rows`, unless empty, has for each of `rows` the file's row that it derives from. These then decide whether
  /// a row shares its reference.
  RowTable(std::vector<Transfer> rows, MatchRule rule, std::span<const SourceRow> source_rows = {});

  /// Has no false negatives. Other threads may call it during match_transfer().
  bool may_match_any_row(const Fingerprint& fingerprint) const;
  /// The same for the rows without a match, on the thread that calls match_transfer().
  bool may_match_open_row(const Fingerprint& fingerprint) const;
  /// Compares the fields themselves.
  void match_transfer(const PaidTransfer& paid);
  bool is_fully_matched() const { return matches_.size() == rows_.size(); }
  /// Returns the matches by ascending row index.
  std::vector<Match> take_matches() &&;

 private:
  static constexpr size_t key_count_max = 4;
  /// With MatchRule::similar, the key of the reference alone.
  static constexpr size_t reference_key_index = 3;
  using Keys = std::array<uint64_t, key_count_max>;

  /// Transfers that match have the same key at one of the first key_count_ indexes.
  Keys compute_keys(const Fingerprint& fingerprint) const;
  /// Returns an index in filter_words_, and the bits of that word that `key` sets.
  std::pair<size_t, uint64_t> locate_filter_bits(uint64_t key) const;
  void match_reference(uint64_t key, const PaidTransfer& paid);

  std::vector<Transfer> rows_;
  MatchRule rule_;
  size_t key_count_;
  /// A blocked Bloom filter of the keys.
  std::vector<uint64_t> filter_words_;
  /// For each key, a linked list of entries. An entry is row index * key_count_ + key index.
  boost::unordered_flat_map<uint64_t, uint32_t> first_entries_;
  std::vector<uint32_t> next_entries_;
  std::vector<bool> is_matched_;
  std::vector<Match> matches_;
  /// By row index: the only transfer so far with the row's reference.
  boost::unordered_flat_map<uint32_t, PaidTransfer> reference_matches_;
};

}  // namespace proofledger
