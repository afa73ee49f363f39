#include "ledger/pinned_state.hpp"

namespace proofledger {
namespace {

constexpr size_t bucket_account_count = 16384;
constexpr size_t prefetch_batch_size = 64;

}  // namespace

PinnedState::PinnedState(const AccountStore& store)
    : store_(store),
      account_count_(store.get_finalized_account_count()),
      saved_bits_(account_count_ / 64 + 1),
      buckets_(account_count_ / bucket_account_count + 1) {}

void PinnedState::save_overwritten_accounts(ExecutedSpan executed) {
  for (size_t begin = 0; begin < executed.transactions.size(); begin += prefetch_batch_size) {
    const ExecutedSpan batch =
        executed.get_subspan(begin, std::min(begin + prefetch_batch_size, executed.transactions.size()));
    store_.prefetch_both_versions(batch.transactions);
    batch.visit_outcomes([this](const Transaction& transaction, Outcome outcome) {
      visit_modified_accounts(transaction, outcome, [this](AccountId account_id) {
        prefetch_address(&saved_bits_[std::min(account_id, account_count_) / 64]);
      });
    });
    batch.visit_outcomes([this](const Transaction& transaction, Outcome outcome) {
      const bool is_transfer = std::holds_alternative<Transfer>(transaction.operation);
      visit_modified_accounts(transaction, outcome,
                              [&](AccountId account_id) { save_account(account_id, is_transfer); });
    });
  }
}

void PinnedState::save_account(AccountId account_id, bool is_transfer) {
  if (account_id < next_account_id_ || account_id >= account_count_) return;
  uint64_t& word = saved_bits_[account_id / 64];
  const uint64_t bit = uint64_t{1} << (account_id % 64);
  if (is_transfer && (word & bit) != 0) return;
  word |= bit;
  const AccountRecord& record = store_.get_finalized_record(account_id);
  if (is_transfer && !record.has_nonce_set) {
    buckets_[account_id / bucket_account_count].push_back({account_id, record.balance, record.nonce_value});
  } else if (!saved_accounts_.contains(account_id)) {
    saved_accounts_.emplace(account_id, export_account(account_id));
  }
}

Account PinnedState::export_account(AccountId account_id) const {
  return store_.get_nonce_table().export_account(store_.get_finalized_record(account_id), {&all_nonces, 1});
}

std::vector<Account> PinnedState::read_accounts(uint32_t count_max) {
  const AccountId begin = next_account_id_;
  const AccountId end = begin + std::min(count_max, account_count_ - begin);
  std::vector<Account> accounts;
  accounts.reserve(end - begin);
  for (AccountId account_id = begin; account_id < end; ++account_id) {
    accounts.push_back(export_account(account_id));
  }
  while (!saved_accounts_.empty() && saved_accounts_.begin()->first < end) {
    auto saved = saved_accounts_.extract(saved_accounts_.begin());
    accounts[saved.key() - begin] = std::move(saved.mapped());
  }
  for (size_t index = begin / bucket_account_count; index * bucket_account_count < end; ++index) {
    for (const auto& [account_id, balance, next_nonce] : buckets_[index]) {
      if (account_id < begin || account_id >= end) continue;
      Account& account = accounts[account_id - begin];
      account.balance = balance;
      account.next_nonce = next_nonce;
      account.used_nonces.clear();
      account.omitted_nonces.clear();
      account.nonce_tree.clear();
    }
    if ((index + 1) * bucket_account_count <= end) buckets_[index].clear();
  }
  for (const Account& account : accounts) read_totals_.add_balance(account.currency, account.balance);
  next_account_id_ = end;
  return accounts;
}

}  // namespace proofledger
