#include "ledger/version_log.hpp"

#include "base/assert.hpp"

namespace proofledger {
namespace {

/// Number of versions by which a prefetch precedes their use.
constexpr size_t prefetch_distance = 16;
constexpr uint32_t height_mask = (1U << 30) - 1;

}  // namespace

VersionLog::VersionLog(FlatArray<AccountRecord>& records, NonceTable& nonce_table)
    : records_(records), nonce_table_(nonce_table) {
  versions_.push_back({});
  links_.push_back({});
}

void VersionLog::reserve_versions(size_t version_count) {
  PROOFLEDGER_ASSERT(version_count <= INT32_MAX / 4, "version_count {} exceeds the index range", version_count);
  while (versions_.size() < version_count) {
    free_indexes_.push_back(static_cast<uint32_t>(versions_.size()));
    versions_.push_back({});
    links_.push_back({});
  }
}

void VersionLog::open_block(const BlockDescriptor& descriptor, const Registry& registry) {
  open_height_ = descriptor.height & height_mask;
  if (!blocks_.empty() && blocks_.back().height == descriptor.height) return;
  blocks_.push_back({.height = descriptor.height,
                     .rules_version = descriptor.rules_version,
                     .initial_state = {static_cast<uint32_t>(records_.size()), registry}});
  blocks_.back().version_indexes.reserve(size_t{2} * descriptor.transaction_count);
  blocks_.back().nonce_uses.reserve(descriptor.transaction_count);
}

void VersionLog::add_version(AccountId account_id) {
  if (free_indexes_.empty()) reserve_versions(versions_.size() + 1);
  const uint32_t index = free_indexes_.front() & INT32_MAX;
  free_indexes_.pop_front();
  blocks_.back().version_indexes.push_back(index);
  if (index + prefetch_distance < versions_.size()) {
    prefetch_address(&versions_[index + prefetch_distance]);
    prefetch_address(&links_[index + prefetch_distance]);
  }

  AccountRecord& record = records_[account_id];
  uint32_t oldest_index = index;
  if (Link& previous = links_[record.store_value]; previous.account_id == account_id) {
    previous.next_index = index & INT32_MAX;
    previous.next_has_nonce_set = record.has_nonce_set;
    oldest_index = previous.opposite_index;
    links_[oldest_index].opposite_index = index;
  }
  versions_[index] = record.has_nonce_set && oldest_index == index ? nonce_table_.copy_record(record) : record;
  links_[index] = {.account_id = account_id,
                   .height = open_height_ & height_mask,
                   .has_nonce_set = record.has_nonce_set,
                   .opposite_index = oldest_index};
  record.store_value = index & (INT32_MAX / 4);
}

void VersionLog::revert_transactions(Height height, size_t count) {
  if (blocks_.empty() || blocks_.back().height != height) return;
  LoggedBlock& block = blocks_.back();
  block.nonce_uses.resize(block.nonce_uses.size() - count);
  if (!block.nonce_uses.empty()) return;
  for (const uint32_t index : block.version_indexes) {
    const Link& link = links_[index];
    if (link.opposite_index == index) {
      nonce_table_.release_set(versions_[index]);
      continue;
    }
    records_[link.account_id].store_value = versions_[index].store_value;
    Link& previous = links_[versions_[index].store_value];
    previous.opposite_index = link.opposite_index;
    links_[link.opposite_index].opposite_index = versions_[index].store_value;
    previous.next_index = 0;
    previous.next_has_nonce_set = false;
  }
  free_versions(block);
  blocks_.pop_back();
}

void VersionLog::finalize_through(Height height) {
  for (; !blocks_.empty() && blocks_.front().height <= height; blocks_.pop_front()) {
    finalize_block(blocks_.front());
    free_versions(blocks_.front());
  }
}

void VersionLog::finalize_block(const LoggedBlock& block) {
  // The next loop would miss the cache, because it visits the links out of order.
  for (const uint32_t index : block.version_indexes) prefetch_address(&links_[index]);
  for (const auto& [nonces, index] : block.nonce_uses) {
    if (links_[index].next_has_nonce_set && nonces.first != no_nonce) {
      nonce_table_.consume_nonces(versions_[index], nonces, block.rules_version);
    }
  }
  for (const uint32_t index : block.version_indexes) {
    const Link& link = links_[index];
    if (link.next_has_nonce_set) {
      PROOFLEDGER_ASSERT(versions_[index].has_nonce_set, "account {} has lost its nonce set", link.account_id);
      versions_[link.next_index].nonce_value = versions_[index].nonce_value;
    } else if (link.has_nonce_set) {
      nonce_table_.release_set(versions_[index]);
    }
    if (link.next_index == 0) continue;
    links_[link.opposite_index].opposite_index = link.next_index;
    links_[link.next_index].opposite_index = link.opposite_index;
  }
}

void VersionLog::free_versions(const LoggedBlock& block) {
  for (const uint32_t index : block.version_indexes) links_[index] = {};
  free_indexes_.insert(free_indexes_.end(), block.version_indexes.begin(), block.version_indexes.end());
}

}  // namespace proofledger
