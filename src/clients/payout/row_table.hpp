#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "payout/match_table.hpp"

namespace proofledger {

enum class MatchRule : uint8_t {
  /// Two of recipient, amount and reference are equal, where a missing reference equals none; or the reference is
  /// equal, and no other row or transaction has it. A transfer matches any number of rows.
  similar,
  /// All three are equal. A transfer matches one row: the first that has no match yet.
  equal,
  /// The rule of RevisionTable.
  revision,
};

class RowTable final : public MatchTable {
 public:
  /// `rule` is `similar` or `equal`.
  RowTable(std::vector<Transfer> rows, MatchRule rule);

  bool may_match_any_row(const Fingerprint& fingerprint) const override;
  bool may_match_open_row(const Fingerprint& fingerprint) const override;
  void match_transfer(const PaidTransfer& paid) override;
  bool is_fully_matched() const override { return matches_.size() == rows_.size(); }
  std::vector<Match> take_matches() && override;

 private:
  static constexpr size_t key_count_max = 4;
  /// With MatchRule::similar, the key of the reference alone.
  static constexpr size_t reference_key_index = 3;
  using Keys = std::array<uint64_t, key_count_max>;

  /// Transfers that match have the same key at one of the first key_count_ indexes.
  Keys compute_keys(const Fingerprint& fingerprint) const;
  /// Unlike those of a fingerprint, these keys distinguish the references that have one stem.
  Keys compute_exact_keys(const Transfer& transfer) const;
  /// Removes the entry that `link` points to from its list.
  void unlink_entry(uint32_t& link);
  /// Returns an index in filter_words_, and the bits of that word that `key` sets.
  std::pair<size_t, uint64_t> locate_filter_bits(uint64_t key) const;
  void match_reference(uint64_t key, const PaidTransfer& paid);

  std::vector<Transfer> rows_;
  MatchRule rule_;
  size_t key_count_;
  /// A blocked Bloom filter of the fingerprints' keys.
  std::vector<uint64_t> filter_words_;
  /// For each hash of a fingerprint's key, the number of linked entries.
  boost::unordered_flat_map<uint32_t, uint32_t> entry_counts_;
  /// For each hash of an exact key, a linked list of entries. An entry is row index * key_count_ + key index.
  boost::unordered_flat_map<uint32_t, uint32_t> first_entries_;
  std::vector<uint32_t> next_entries_;
  std::vector<bool> is_matched_;
  std::vector<Match> matches_;
  /// By row index: the only transfer so far with the row's reference.
  boost::unordered_flat_map<uint32_t, PaidTransfer> reference_matches_;
};

}  // namespace proofledger
