#include "ledger/nonce_table.hpp"

#include "base/assert.hpp"
#include "ledger/nonce_growth.hpp"
#include "ledger/nonce_list.hpp"

namespace proofledger {
namespace {

void convert_to_tree(UsedNonces& set, Nonce conversion_nonce) {
  if (set.next_nonce != 0) set.tree.insert_nonces({0, std::exchange(set.next_nonce, 0) - 1});
  for (const NonceRange& range : std::exchange(set.ranges, {})) set.tree.insert_nonces(range);
  set.conversion_nonce = conversion_nonce;
}

void convert_to_list(UsedNonces& set) {
  set.next_nonce = set.tree.find_lowest_unused_nonce().value();
  set.ranges = set.tree.list_ranges(set.next_nonce, SIZE_MAX).used_ranges;
  set.tree = {};
  set.conversion_nonce.reset();
}

/// Leaves the nonces of a tree unset.
Account export_fields(KeyedRecord source, const UsedNonces* set) {
  const AccountRecord& record = *source.record;
  return {.key = *source.key,
          .balance = record.balance,
          .currency = record.currency,
          .is_registrar = record.is_registrar != 0,
          .next_nonce = set != nullptr ? set->next_nonce : record.nonce_value,
          .used_nonces = set != nullptr ? set->ranges : std::vector<NonceRange>(),
          .salt = record.salt,
          .is_frozen = record.is_frozen != 0,
          .mode = record.get_mode()};
}

}  // namespace

bool NonceTable::is_any_nonce_used(const AccountRecord& record, NonceRange range) const {
  const UsedNonces* set = find_set(record);
  if (set == nullptr) return range.first < record.nonce_value;
  if (!set->tree.is_empty()) return set->tree.is_any_nonce_used(range);
  return proofledger::is_any_nonce_used(set->next_nonce, set->ranges, range);
}

bool NonceTable::can_consume_nonces(const AccountRecord& record, NonceRange range, RulesVersion rules_version) const {
  const UsedNonces* set = find_set(record);
  if (set == nullptr) return true;
  if (!set->tree.is_empty()) return set->tree.can_insert_nonces(range);
  if (rules_version == RulesVersion::version_1) return can_insert_nonces(set->next_nonce, set->ranges, range);
  return !is_range_wide(range) || count_leaves(record) < large_tree_leaf_count || fits_full_tree(record, range);
}

bool NonceTable::fits_full_tree(const AccountRecord& record, NonceRange range) const {
  const UsedNonces* set = find_set(record);
  if (set == nullptr) return range.first == record.nonce_value;
  return set->tree.is_empty() ? range.first == set->next_nonce : set->tree.fits_full_tree(range);
}

uint32_t NonceTable::count_leaves(const AccountRecord& record) const {
  const UsedNonces* set = find_set(record);
  if (set == nullptr) return 0;
  uint32_t leaf_count = set->tree.get_leaf_count();
  for (const NonceRange& range : set->ranges) leaf_count += estimate_full_node_count(range);
  return leaf_count;
}

void NonceTable::update_leaf_total(const AccountRecord& record) {
  std::optional<uint32_t>& counted_leaf_count = sets_[record.nonce_value].counted_leaf_count;
  if (!counted_leaf_count) return;
  leaf_total_ -= std::exchange(*counted_leaf_count, count_leaves(record));
  leaf_total_ += *counted_leaf_count;
}

void NonceTable::consume_nonces(AccountRecord& record, NonceRange range, RulesVersion rules_version) {
  if (!record.has_nonce_set && range.first == record.nonce_value) {
    record.nonce_value = range.last + 1;
    return;
  }
  UsedNonces& set = acquire_set(record);
  if (set.tree.is_empty()) {
    insert_nonces(set.next_nonce, set.ranges, range);
  } else {
    set.tree.insert_nonces(range);
  }
  if (set.ranges.size() > listed_range_count_max && rules_version != RulesVersion::version_1) {
    convert_to_tree(set, range.first);
  }
  update_leaf_total(record);
  release_set_without_gaps(record);
}

void NonceTable::restore_nonces(AccountRecord& record, NonceRange range) {
  UsedNonces& set = acquire_set(record);
  if (set.tree.is_empty()) {
    erase_nonces(set.next_nonce, set.ranges, range);
  } else {
    set.tree.erase_nonces(range);
    if (set.conversion_nonce == range.first) convert_to_list(set);
  }
  update_leaf_total(record);
  release_set_without_gaps(record);
}

AccountRecord NonceTable::create_record(const Account& account) {
  AccountRecord record{.balance = account.balance,
                       .nonce_value = account.next_nonce,
                       .currency = account.currency,
                       .is_registrar = account.is_registrar,
                       .is_frozen = account.is_frozen,
                       .salt = account.salt};
  record.set_mode(account.mode);
  if (!account.nonce_tree.empty()) {
    acquire_set(record) = {.tree = NonceTree::decode_nodes(account.nonce_tree).value()};
  } else if (!account.used_nonces.empty()) {
    acquire_set(record).ranges = account.used_nonces;
  }
  if (record.has_nonce_set) update_leaf_total(record);
  return record;
}

AccountRecord NonceTable::copy_record(const AccountRecord& record) {
  AccountRecord copy = record;
  if (record.has_nonce_set) {
    copy.has_nonce_set = false;
    UsedNonces& set = acquire_set(copy);
    set = sets_[record.nonce_value];
    set.counted_leaf_count.reset();
  }
  return copy;
}

void NonceTable::release_set(AccountRecord& record) {
  if (!record.has_nonce_set) return;
  UsedNonces& set = sets_[record.nonce_value];
  free_indexes_.push_back(record.nonce_value);
  record.has_nonce_set = false;
  record.nonce_value = set.next_nonce;
  leaf_total_ -= std::exchange(set.counted_leaf_count, 0U).value_or(0);
  // The next owner reuses the capacity of the ranges.
  set.ranges.clear();
  set.tree = {};
  set.conversion_nonce.reset();
}

Account NonceTable::export_account(KeyedRecord source, std::span<const NonceRange> revealed_ranges) const {
  const UsedNonces* set = find_set(*source.record);
  Account account = export_fields(source, set);
  if (set == nullptr || set->tree.is_empty()) return account;
  account.omitted_nonces = {all_nonces};
  account.nonce_tree = set->tree.encode_nodes({revealed_ranges.begin(), revealed_ranges.end()});
  return account;
}

Account NonceTable::describe_account(KeyedRecord source) const {
  const UsedNonces* set = find_set(*source.record);
  Account account = export_fields(source, set);
  if (set == nullptr || set->tree.is_empty()) return account;
  account.next_nonce = set->tree.find_lowest_unused_nonce().value();
  NonceTree::Listing listing = set->tree.list_ranges(account.next_nonce, nonce_range_count_max);
  account.used_nonces = std::move(listing.used_ranges);
  account.omitted_nonces = std::move(listing.omitted_ranges);
  return account;
}

Account NonceTable::export_proven_account(KeyedRecord source, Nonce first_nonce) const {
  const UsedNonces* set = find_set(*source.record);
  if (set == nullptr || set->tree.is_empty()) return export_fields(source, set);
  const Nonce next_nonce = set->tree.find_lowest_unused_nonce().value();
  NonceRange listed{std::max(first_nonce, next_nonce), UINT64_MAX};
  const std::vector<NonceRange> omitted = set->tree.list_ranges(listed.first, nonce_range_count_max).omitted_ranges;
  if (!omitted.empty()) listed.last = omitted.front().first - 1;
  Account account = export_account(source, std::array{NonceRange{next_nonce, next_nonce}, listed});
  const Status status = list_tree_nonces(account);
  PROOFLEDGER_ASSERT(status.has_value(), "an exported nonce tree is invalid: {}", status.error().message);
  return account;
}

UsedNonces& NonceTable::acquire_set(AccountRecord& record) {
  if (!record.has_nonce_set) {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(sets_.size());
      sets_.emplace_back();
    }
    sets_[free_indexes_.back()].next_nonce = std::exchange(record.nonce_value, free_indexes_.back());
    record.has_nonce_set = true;
    free_indexes_.pop_back();
  }
  return sets_[record.nonce_value];
}

void NonceTable::release_set_without_gaps(AccountRecord& record) {
  const UsedNonces& set = sets_[record.nonce_value];
  if (set.ranges.empty() && set.tree.is_empty()) release_set(record);
}

}  // namespace proofledger
