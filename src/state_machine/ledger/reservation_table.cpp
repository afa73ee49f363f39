#include "ledger/reservation_table.hpp"

namespace proofledger {
namespace {

void store_set(ReservationTable::Sets& sets, AccountId account_id, const ReservationSet& set) {
  if (set.is_empty()) {
    sets.erase(account_id);
  } else {
    sets[account_id] = set;
  }
}

}  // namespace

void ReservationTable::load_set(AccountId account_id, const ReservationSet& set, AccountRecord& record) {
  if (set.is_empty()) return;
  replace_set(account_id, set, record);
  finalized_sets_[account_id] = set;
}

void ReservationTable::apply_change(const Transaction& transaction, const BlockDescriptor& descriptor,
                                    AccountRecord& payer) {
  const Reservation reservation = find_reservation(transaction).value();
  const auto* reserve = find_kind<Reserve>(transaction.operation);
  const uint64_t expiry_time_ms = reserve != nullptr
                                      ? descriptor.timestamp_ms + reserve->valid_for_ms
                                      : get_set(reservation.payer, payer).find_expiry_time(reservation).value();
  if (unfinalized_blocks_.empty() || unfinalized_blocks_.back().height != descriptor.height) {
    unfinalized_blocks_.push_back({.height = descriptor.height});
  }
  const Change change{{reservation, expiry_time_ms}, reserve != nullptr};
  unfinalized_blocks_.back().changes.push_back(change);
  update_set(change, payer);
}

void ReservationTable::revert_change(AccountRecord& payer) {
  std::vector<Change>& changes = unfinalized_blocks_.back().changes;
  update_set({changes.back().entry, !changes.back().is_insertion}, payer);
  changes.pop_back();
  if (changes.empty()) unfinalized_blocks_.pop_back();
}

void ReservationTable::finalize(Height height) {
  for (; !unfinalized_blocks_.empty() && unfinalized_blocks_.front().height <= height;
       unfinalized_blocks_.pop_front()) {
    for (const auto& [account_id, set] : unfinalized_blocks_.front().sets) store_set(finalized_sets_, account_id, set);
  }
}

std::vector<OpenReservation> ReservationTable::list_expired(uint64_t time_ms, size_t count_max) const {
  std::vector<OpenReservation> entries;
  for (const auto& [earliest_time_ms, account_id] : expiry_index_) {
    if (earliest_time_ms >= time_ms || entries.size() == count_max) break;
    sets_.at(account_id).collect_expired(time_ms, count_max, entries);
  }
  return entries;
}

void ReservationTable::update_set(const Change& change, AccountRecord& payer) {
  const AccountId account_id = change.entry.reservation.payer;
  ReservationSet set = get_set(account_id, payer);
  if (change.is_insertion) {
    set.insert(change.entry);
  } else {
    set.erase(change.entry.reservation);
  }
  replace_set(account_id, set, payer);
  unfinalized_blocks_.back().sets[account_id] = std::move(set);
}

void ReservationTable::replace_set(AccountId account_id, const ReservationSet& set, AccountRecord& record) {
  const ReservationSet& previous = get_set(account_id, record);
  total_count_ = total_count_ - previous.get_count() + set.get_count();
  expiry_index_.erase({previous.get_earliest_expiry_time(), account_id});
  store_set(sets_, account_id, set);
  record.has_reservations = !set.is_empty();
  if (!set.is_empty()) expiry_index_.emplace(set.get_earliest_expiry_time(), account_id);
}

}  // namespace proofledger
