#include "payout/revision_table.hpp"

#include <bit>

#include "payout/row_store.hpp"

namespace proofledger {
namespace {

constexpr uint32_t end_of_list = UINT32_MAX;
/// No account has this id.
constexpr AccountId any_recipient_id = UINT32_MAX;
/// After so many repetitions of other recipients' references, a stem is no identifier, and they are not fetched
/// further.
constexpr uint32_t repetition_count_max = 1000;

uint64_t make_key(uint32_t stem_hash, AccountId recipient) {
  return uint64_t{stem_hash} << 32 | recipient;
}

std::array<uint64_t, 2> list_keys(uint32_t stem_hash, AccountId recipient) {
  return {make_key(stem_hash, recipient), make_key(stem_hash, any_recipient_id)};
}

bool includes_other_recipients(RevisionScope scope) {
  return scope > RevisionScope::same_recipient;
}

}  // namespace

void RevisionTable::add_row(const Transfer& transfer, std::string_view reference_text) {
  const auto row_index = static_cast<uint32_t>(rows_.size());
  const auto [first_row, is_new] =
      first_row_indexes_.try_emplace(std::bit_cast<std::array<uint64_t, 2>>(transfer.reference.bytes), row_index);
  rows_.push_back({transfer.reference, transfer.recipient, !is_new});
  rows_[first_row->second].is_reference_shared = !is_new;
  for (const EarlierReference& earlier : list_earlier_references(reference_text)) {
    // The markers of the row's own recipient are not compared.
    if (!is_new && !entries_.empty() && entries_.back().row_index == row_index &&
        entries_.back().earlier.stem.value == earlier.stem.value)
      continue;
    const AccountId recipient =
        is_new && includes_other_recipients(earlier.scope) ? any_recipient_id : transfer.recipient;
    uint32_t& first_entry =
        first_entries_.try_emplace(make_key(hash_reference_stem(earlier.stem.value), recipient), end_of_list)
            .first->second;
    entries_.push_back({earlier, row_index, std::exchange(first_entry, static_cast<uint32_t>(entries_.size()))});
  }
}

bool RevisionTable::may_match_any_row(const Fingerprint& fingerprint) const {
  return std::ranges::any_of(list_keys(fingerprint.reference, fingerprint.recipient),
                             [&](uint64_t key) { return first_entries_.contains(key); });
}

bool RevisionTable::may_match_open_row(const Fingerprint& fingerprint) const {
  for (const uint64_t key : list_keys(fingerprint.reference, fingerprint.recipient)) {
    const auto list = first_entries_.find(key);
    if (list == first_entries_.end()) continue;
    for (uint32_t index = list->second; index != end_of_list; index = entries_[index].next_entry) {
      if (rows_[entries_[index].row_index].recipient == fingerprint.recipient ||
          includes_other_recipients(entries_[index].earlier.scope))
        return true;
    }
  }
  return false;
}

void RevisionTable::match_transfer(const PaidTransfer& paid) {
  if (paid.transfer.reference == default_row_reference) return;
  const ReferenceStem stem = compute_reference_stem(paid.transfer.reference);
  for (const uint64_t key : list_keys(hash_reference_stem(stem.value), paid.transfer.recipient)) {
    const auto list = first_entries_.find(key);
    if (list == first_entries_.end()) continue;
    for (uint32_t* link = &list->second; *link != end_of_list;) {
      if (match_entry(*link, paid, stem)) {
        link = &entries_[*link].next_entry;
      } else {
        *link = entries_[*link].next_entry;
        ++unlinked_count_;
      }
    }
  }
}

bool RevisionTable::match_entry(uint32_t entry_index, const PaidTransfer& paid, const ReferenceStem& stem) {
  Entry& entry = entries_[entry_index];
  Row& row = rows_[entry.row_index];
  RevisionScope& scope = entry.earlier.scope;
  if (row.is_closed || (row.is_reference_shared && scope == RevisionScope::same_recipient_if_unique)) return false;
  if (row.is_reference_shared) scope = RevisionScope::same_recipient;
  if (entry.earlier.stem.value != stem.value) return true;
  const bool is_revision = paid.transfer.reference != row.reference;
  if (paid.transfer.recipient == row.recipient) {
    row.is_closed = true;
    if (is_revision) matches_.emplace_back(entry.row_index, paid);
    return false;
  }
  if (!is_revision || !includes_other_recipients(scope) ||
      (stem != entry.earlier.stem && scope != RevisionScope::any_recipient))
    return true;
  std::optional<PaidTransfer>& first =
      tentative_matches_.try_emplace({entry_index, paid.transfer.reference}, paid).first->second;
  if (first && first->nonce == paid.nonce) return true;
  first.reset();
  if (++entry.repetition_count == repetition_count_max) scope = RevisionScope::same_recipient;
  return true;
}

std::vector<MatchTable::Match> RevisionTable::take_matches() && {
  for (const auto& [key, paid] : tentative_matches_) {
    const uint32_t row_index = entries_[key.first].row_index;
    if (paid && !std::exchange(rows_[row_index].is_closed, true)) matches_.emplace_back(row_index, *paid);
  }
  std::ranges::sort(matches_, {}, &Match::first);
  return std::move(matches_);
}

}  // namespace proofledger
