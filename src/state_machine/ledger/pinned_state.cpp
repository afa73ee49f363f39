#include "ledger/pinned_state.hpp"

#include "base/assert.hpp"

namespace proofledger {
namespace {

constexpr size_t bucket_account_count = 16384;
constexpr size_t prefetch_batch_size = 64;
constexpr uint32_t link_prefetch_distance = 24;

}  // namespace

PinnedState::PinnedState(const AccountStore& store, const CurrencyTotals& supply)
    : store_(store),
      account_count_(store.get_finalized_account_count()),
      saved_bits_(account_count_ / 64 + 1),
      buckets_(account_count_ / bucket_account_count + 1),
      entry_counts_(store.get_entry_counts().get_finalized_counts()),
      reservations_(store.get_reservations().get_finalized_sets()),
      totals_(std::make_shared<Totals>(Totals{.expected = supply})) {}

void PinnedState::save_overwritten_accounts() {
  store_.get_versions().visit_oldest_block(std::bind_front(&PinnedState::save_account, this));
}

void PinnedState::save_account(AccountId account_id, const AccountRecord& record, bool has_attribute_change) {
  if (account_id < next_account_id_ || account_id >= account_count_) return;
  uint64_t& word = saved_bits_[account_id / 64];
  const uint64_t bit = uint64_t{1} << (account_id % 64);
  if (!has_attribute_change && (word & bit) != 0) return;
  word |= bit;
  if (!has_attribute_change && !record.has_nonce_set && !record.has_controls) {
    buckets_[account_id / bucket_account_count].push_back({account_id, record.balance, record.nonce_value});
  } else if (!saved_accounts_.contains(account_id)) {
    saved_accounts_.emplace(account_id, export_account(account_id));
  }
}

Account PinnedState::export_account(AccountId account_id) const {
  Account account =
      store_.get_nonce_table().export_account(store_.get_finalized_keyed_record(account_id), {&all_nonces, 1});
  account.controls = store_.get_finalized_controls(account_id);
  return account;
}

AccountChunkReader PinnedState::copy_accounts(uint32_t count_max) {
  const AccountId begin = next_account_id_;
  const AccountId end = begin + std::min(count_max, account_count_ - begin);
  next_account_id_ = end;
  Chunk chunk{.first_id = begin};
  chunk.records.reserve(end - begin);
  chunk.keys.reserve(end - begin);
  const auto move_entries = [end](auto& source, auto& target) {
    while (!source.empty() && source.begin()->first < end) target.insert(target.end(), source.extract(source.begin()));
  };
  move_entries(saved_accounts_, chunk.accounts);
  move_entries(entry_counts_, chunk.entry_counts);
  move_entries(reservations_, chunk.reservations);
  for (AccountId account_id = begin; account_id < end; ++account_id) {
    if (end - account_id > prefetch_batch_size) prefetch_address(&store_.get_record(account_id) + prefetch_batch_size);
    if (end - account_id > link_prefetch_distance)
      store_.get_versions().prefetch_link(store_.get_record(account_id + link_prefetch_distance));
    const KeyedRecord source = store_.get_finalized_keyed_record(account_id);
    chunk.keys.push_back(*source.key);
    AccountRecord& record = chunk.records.emplace_back(*source.record);
    if (!record.has_nonce_set && !record.has_controls) continue;
    if (!chunk.accounts.contains(account_id)) chunk.accounts.emplace(account_id, export_account(account_id));
    record.has_nonce_set = false;
  }
  for (size_t index = begin / bucket_account_count; index * bucket_account_count < end; ++index) {
    for (const SavedCounters& counters : buckets_[index]) {
      if (counters.account_id >= begin && counters.account_id < end) chunk.counters.push_back(counters);
    }
    if ((index + 1) * bucket_account_count <= end) buckets_[index].clear();
  }
  return [chunk = std::move(chunk), totals = totals_, is_last = is_fully_read()]() mutable {
    std::vector<Account> accounts = expand_chunk(std::move(chunk));
    for (const Account& account : accounts) totals->read.add_balance(account.currency, account.balance);
    PROOFLEDGER_ASSERT(!is_last || totals->read == totals->expected,
                       "the balances of a snapshot do not sum to the supply");
    return accounts;
  };
}

std::vector<Account> PinnedState::expand_chunk(Chunk chunk) {
  const NonceTable empty_table;
  std::vector<Account> accounts;
  accounts.reserve(chunk.records.size());
  for (size_t index = 0; index < chunk.records.size(); ++index) {
    accounts.push_back(empty_table.export_account({&chunk.keys[index], &chunk.records[index]}, {}));
  }
  for (auto& [account_id, account] : chunk.accounts) accounts[account_id - chunk.first_id] = std::move(account);
  for (const auto& [account_id, balance, next_nonce] : chunk.counters) {
    Account& account = accounts[account_id - chunk.first_id];
    account.balance = balance;
    account.next_nonce = next_nonce;
    account.used_nonces.clear();
    account.omitted_nonces.clear();
    account.nonce_tree.clear();
  }
  for (const auto& [account_id, count] : chunk.entry_counts) accounts[account_id - chunk.first_id].entry_count = count;
  for (const auto& [account_id, set] : chunk.reservations) accounts[account_id - chunk.first_id].reservations = set;
  return accounts;
}

}  // namespace proofledger
