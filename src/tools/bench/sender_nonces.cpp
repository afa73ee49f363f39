#include "bench/sender_nonces.hpp"

namespace proofledger {

void SenderNonces::start_reads(std::span<const PlannedTransfer> transfers, std::launch policy) {
  std::vector<AccountId> wallets;
  const auto start_read = [&] {
    auto answer = std::async(policy, read_accounts_, wallets);
    reads_.push_back({std::exchange(wallets, {}), std::move(answer)});
  };
  for (const PlannedTransfer& transfer : transfers) {
    if (next_nonces_[transfer.sender] != unread_marker) continue;
    next_nonces_[transfer.sender] = reading_marker;
    wallets.push_back(transfer.sender);
    if (wallets.size() == query_account_count_max) start_read();
  }
  if (!wallets.empty()) start_read();
}

Status SenderNonces::assign_nonces(std::span<PlannedTransfer> transfers) {
  start_reads(transfers, std::launch::deferred);
  for (PlannedTransfer& transfer : transfers) {
    while (next_nonces_[transfer.sender] == reading_marker) PROOFLEDGER_RETURN_IF_ERROR(finish_oldest_read());
    const std::optional<Nonce> nonce =
        shuffle_ && transfer.sender == shuffle_->wallet ? draw_shuffled_nonce() : allocate_nonce(transfer.sender);
    if (!nonce) return make_error("nonces_exhausted", "wallet {} has no unused nonce", transfer.sender);
    transfer.nonce = *nonce;
    transfer.currency = get_currency(transfer.sender);
  }
  return {};
}

CurrencyCode SenderNonces::get_currency(AccountId wallet) const {
  const auto other = other_currencies_.find(wallet);
  return other != other_currencies_.end() ? other->second : first_currency_.value();
}

Status SenderNonces::finish_oldest_read() {
  const std::vector<AccountId> wallets = std::move(reads_.front().wallets);
  const Result<AccountsAnswer> answer = reads_.front().answer.get();
  reads_.pop_front();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  for (size_t index = 0; index < wallets.size(); ++index) {
    const std::optional<Account>& account = answer->accounts[index];
    if (!account) return make_error("unknown_account", "wallet {} does not exist", wallets[index]);
    if (!first_currency_) first_currency_ = account->currency;
    if (account->currency != first_currency_) other_currencies_.emplace(wallets[index], account->currency);
    const bool is_compact = account->used_nonces.empty() && account->next_nonce < allocator_marker;
    next_nonces_[wallets[index]] = is_compact ? static_cast<uint32_t>(account->next_nonce) : allocator_marker;
    if (!is_compact) allocators_.emplace(wallets[index], NonceAllocator(*account));
  }
  return {};
}

std::optional<Nonce> SenderNonces::draw_shuffled_nonce() {
  if (window_.empty()) {
    for (; window_.size() < shuffle_->window_size && shuffle_->nonce_count > 0; --shuffle_->nonce_count) {
      if (const std::optional<Nonce> nonce = allocate_nonce(shuffle_->wallet)) window_.push_back(*nonce);
    }
  }
  if (window_.empty()) return allocate_nonce(shuffle_->wallet);
  const Nonce nonce = std::exchange(window_[shuffle_->generator() % window_.size()], window_.back());
  window_.pop_back();
  return nonce;
}

std::optional<Nonce> SenderNonces::allocate_nonce(AccountId wallet) {
  uint32_t& next_nonce = next_nonces_[wallet];
  if (next_nonce != allocator_marker) return next_nonce++;
  // A compact counter that has just reached the marker continues in a new allocator.
  return allocators_.try_emplace(wallet, Account{.next_nonce = allocator_marker}).first->second.allocate_nonce();
}

}  // namespace proofledger
