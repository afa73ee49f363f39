#pragma once

#include <deque>

#include "ledger/flat_array.hpp"
#include "ledger/nonce_table.hpp"
#include "ledger/registry.hpp"

namespace proofledger {

/// The state before each unfinalized block. A block saves a *version* of each account before it first modifies it, and
/// an account's oldest version is its finalized one. Finalizing a block frees its versions, and executes nothing.
///
/// Only the oldest version has its own nonce set, because a copy in each would let a sender multiply the memory of its
/// nonce tree. Finalization advances that set and moves it to the next version. See
/// journal/decisions/ordering/throughput-ceiling.md.
class VersionLog {
 public:
  /// What belongs to no account.
  struct GlobalState {
    uint32_t account_count = 0;
    Registry registry;
  };

  /// `records` are the current accounts. Their store_value belongs to this object.
  VersionLog(FlatArray<AccountRecord>& records, NonceTable& nonce_table);

  /// Makes the memory of `version_count` versions resident.
  void reserve_versions(size_t version_count);

  /// Adds the block unless it is the newest one.
  void open_block(const BlockDescriptor& descriptor, const Registry& registry);
  // The next four refer to the newest block.
  /// Must precede each modification of the account.
  void save_version(AccountId account_id) {
    const Link& newest = links_[records_[account_id].store_value];
    if (newest.account_id != account_id || newest.height != open_height_) add_version(account_id);
  }
  /// Must follow save_version() if the modification changes an Attribute.
  void record_attribute_change(AccountId account_id) {
    links_[records_[account_id].store_value].has_attribute_change = true;
  }
  /// Must follow save_version() once for each transaction that has an outcome. One with an id has no_nonce.
  void record_transaction(AccountId sender, NonceRange nonces) {
    blocks_.back().nonce_uses.push_back({nonces, records_[sender].store_value});
  }
  /// Forgets the last `count` recorded transactions of the block at `height`, and the block too if none remains.
  void revert_transactions(Height height, size_t count);

  /// Removes the blocks up to `height`.
  void finalize_through(Height height);

  /// Returns null if the current one is finalized.
  const GlobalState* find_finalized_state() const { return blocks_.empty() ? nullptr : &blocks_.front().initial_state; }

  const AccountRecord& get_finalized_record(AccountId account_id) const {
    const Link& newest = links_[records_[account_id].store_value];
    return newest.account_id == account_id ? versions_[newest.opposite_index] : records_[account_id];
  }

  /// Prefetches what save_version() reads for the account of the current `record`.
  void prefetch_link(const AccountRecord& record) const { prefetch_address(&links_[record.store_value]); }

  /// Calls visit(account_id, finalized_record, has_attribute_change) for each account that the oldest block modifies.
  template <typename Visitor>
  void visit_oldest_block(const Visitor& visit) const {
    for (const uint32_t index : blocks_.front().version_indexes) {
      visit(links_[index].account_id, versions_[index], links_[index].has_attribute_change != 0);
    }
  }

 private:
  /// Describes the version with the same index. A record's store_value is the index of its newest version, unless that
  /// link names another account. Finalization thus need not write to the records.
  struct Link {
    /// UINT32_MAX in a free version.
    AccountId account_id = UINT32_MAX;
    /// The low bits of the block's height.
    uint32_t height : 30 = 0;
    uint32_t has_attribute_change : 1 = 0;
    uint32_t has_nonce_set : 1 = 0;
    /// In an account's newest version the index of its oldest, and the reverse. Undefined in the others.
    uint32_t opposite_index = 0;
    /// 0 in the account's newest version.
    uint32_t next_index : 31 = 0;
    uint32_t next_has_nonce_set : 1 = 0;
  };
  struct NonceUse {
    NonceRange nonces;
    uint32_t version_index = 0;
  };
  struct LoggedBlock {
    Height height = 0;
    RulesVersion rules_version = current_rules_version;
    GlobalState initial_state;
    std::vector<uint32_t> version_indexes;
    std::vector<NonceUse> nonce_uses;
  };

  void add_version(AccountId account_id);
  void finalize_block(const LoggedBlock& block);
  void free_versions(const LoggedBlock& block);

  FlatArray<AccountRecord>& records_;
  NonceTable& nonce_table_;
  /// Index 0 of both is unused.
  FlatArray<AccountRecord> versions_;
  FlatArray<Link> links_;
  /// First in, first out, which keeps a block's versions consecutive in memory.
  std::deque<uint32_t> free_indexes_;
  std::deque<LoggedBlock> blocks_;
  /// Link::height of the block of the last open_block().
  uint32_t open_height_ = 0;
};

}  // namespace proofledger
