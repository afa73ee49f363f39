#include "payout/row_table.hpp"

#include <bit>

#include "payout/row_store.hpp"

namespace proofledger {
namespace {

constexpr uint32_t end_of_list = UINT32_MAX;

bool is_match(MatchRule rule, const Transfer& row, const Transfer& paid) {
  if (rule == MatchRule::equal) return row == paid;
  const bool has_equal_reference = row.reference == paid.reference && row.reference != default_row_reference;
  return std::ranges::count(std::array{row.recipient == paid.recipient, row.amount == paid.amount, has_equal_reference},
                            true) >= 2;
}

uint64_t join_words(uint32_t high, uint32_t low) {
  return uint64_t{high} << 32 | low;
}

/// Is independent of the Bloom filter's hash.
uint32_t hash_key(uint64_t key) {
  return static_cast<uint32_t>(((key ^ (key >> 29)) * 0xD6E8FEB86659FD93) >> 32);
}

size_t get_key_count(MatchRule rule) {
  return rule == MatchRule::equal ? 1 : 4;
}

/// Returns for each row whether another has its reference.
std::vector<bool> find_shared_references(std::span<const Transfer> rows) {
  std::vector<bool> is_shared(rows.size());
  boost::unordered_flat_map<std::array<uint64_t, 2>, uint32_t> first_row_indexes;
  for (uint32_t row_index = 0; row_index < rows.size(); ++row_index) {
    const auto [first, is_new] = first_row_indexes.try_emplace(
        std::bit_cast<std::array<uint64_t, 2>>(rows[row_index].reference.bytes), row_index);
    if (!is_new) is_shared[first->second] = is_shared[row_index] = true;
  }
  return is_shared;
}

}  // namespace

RowTable::RowTable(std::vector<Transfer> rows, MatchRule rule)
    : rows_(std::move(rows)),
      rule_(rule),
      key_count_(get_key_count(rule)),
      filter_words_(1 + rows_.size() * key_count_ / 3),
      next_entries_(rows_.size() * key_count_),
      is_matched_(rows_.size()) {
  const std::vector<bool> is_reference_shared = find_shared_references(rows_);
  first_entries_.reserve(next_entries_.size());
  entry_counts_.reserve(next_entries_.size());
  for (size_t row_index = rows_.size(); row_index-- > 0;) {
    const Keys keys = compute_keys(compute_fingerprint(rows_[row_index]));
    const Keys exact_keys = compute_exact_keys(rows_[row_index]);
    size_t row_key_count = key_count_;
    if (rule_ == MatchRule::similar && is_reference_shared[row_index]) row_key_count = reference_key_index;
    // The keys after the first cover the reference.
    if (rule_ == MatchRule::similar && rows_[row_index].reference == default_row_reference) row_key_count = 1;
    for (size_t key_index = 0; key_index < row_key_count; ++key_index) {
      const auto [word_index, bits] = locate_filter_bits(keys[key_index]);
      filter_words_[word_index] |= bits;
      ++entry_counts_[hash_key(keys[key_index])];
      const auto entry = static_cast<uint32_t>(row_index * key_count_ + key_index);
      next_entries_[entry] =
          std::exchange(first_entries_.try_emplace(hash_key(exact_keys[key_index]), end_of_list).first->second, entry);
    }
  }
}

inline RowTable::Keys RowTable::compute_keys(const Fingerprint& fingerprint) const {
  const auto [recipient, amount, reference] = fingerprint;
  if (rule_ == MatchRule::equal) return {join_words(recipient ^ amount, reference)};
  return {join_words(recipient, amount), join_words(reference, recipient), join_words(amount, reference),
          join_words(UINT32_MAX, reference)};
}

RowTable::Keys RowTable::compute_exact_keys(const Transfer& transfer) const {
  Fingerprint fingerprint = compute_fingerprint({transfer.recipient, transfer.amount});
  fingerprint.reference = hash_reference_stem(transfer.reference);
  return compute_keys(fingerprint);
}

void RowTable::unlink_entry(uint32_t& link) {
  --entry_counts_.at(hash_key(compute_keys(compute_fingerprint(rows_[link / key_count_]))[link % key_count_]));
  link = next_entries_[link];
}

inline std::pair<size_t, uint64_t> RowTable::locate_filter_bits(uint64_t key) const {
  const uint64_t hash = (key ^ (key >> 32)) * 0x9E3779B97F4A7C15;
  const auto select_bit = [&](unsigned shift) { return uint64_t{1} << ((hash >> shift) % 64); };
  return {((hash >> 40) * filter_words_.size()) >> 24, select_bit(22) | select_bit(28) | select_bit(34)};
}

bool RowTable::may_match_any_row(const Fingerprint& fingerprint) const {
  const Keys keys = compute_keys(fingerprint);
  for (size_t key_index = 0; key_index < key_count_; ++key_index) {
    const auto [word_index, bits] = locate_filter_bits(keys[key_index]);
    if ((filter_words_[word_index] & bits) == bits && entry_counts_.contains(hash_key(keys[key_index]))) return true;
  }
  return false;
}

bool RowTable::may_match_open_row(const Fingerprint& fingerprint) const {
  const Keys keys = compute_keys(fingerprint);
  return !is_fully_matched() && std::ranges::any_of(std::span(keys).first(key_count_), [&](uint64_t key) {
    const auto count = entry_counts_.find(hash_key(key));
    return count != entry_counts_.end() && count->second != 0;
  });
}

// The entries of matched rows are unlinked, so many equal rows and transfers take linear time.
void RowTable::match_transfer(const PaidTransfer& paid) {
  const Keys keys = compute_exact_keys(paid.transfer);
  if (rule_ == MatchRule::similar) match_reference(keys[reference_key_index], paid);
  for (const uint64_t key : std::span(keys).first(std::min(key_count_, reference_key_index))) {
    const auto list = first_entries_.find(hash_key(key));
    if (list == first_entries_.end()) continue;
    for (uint32_t* link = &list->second; *link != end_of_list;) {
      const auto row_index = static_cast<uint32_t>(*link / key_count_);
      if (!is_match(rule_, rows_[row_index], paid.transfer)) {
        link = &next_entries_[*link];
        continue;
      }
      unlink_entry(*link);
      if (is_matched_[row_index]) continue;
      is_matched_[row_index] = true;
      matches_.emplace_back(row_index, paid);
      if (rule_ == MatchRule::equal) return;
    }
  }
}

void RowTable::match_reference(uint64_t key, const PaidTransfer& paid) {
  const auto list = first_entries_.find(hash_key(key));
  if (list == first_entries_.end()) return;
  for (uint32_t* link = &list->second; *link != end_of_list;) {
    const auto row_index = static_cast<uint32_t>(*link / key_count_);
    if (*link % key_count_ != reference_key_index || rows_[row_index].reference != paid.transfer.reference) {
      link = &next_entries_[*link];
      continue;
    }
    if (is_matched_[row_index] || is_match(rule_, rows_[row_index], paid.transfer) ||
        reference_matches_.try_emplace(row_index, paid).first->second.nonce != paid.nonce) {
      reference_matches_.erase(row_index);
      unlink_entry(*link);
    } else {
      link = &next_entries_[*link];
    }
  }
}

std::vector<RowTable::Match> RowTable::take_matches() && {
  for (const auto& [row_index, paid] : reference_matches_) {
    if (!is_matched_[row_index]) matches_.emplace_back(row_index, paid);
  }
  std::ranges::sort(matches_, {}, &Match::first);
  return std::move(matches_);
}

}  // namespace proofledger
