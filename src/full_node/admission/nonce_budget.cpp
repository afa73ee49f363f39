#include "admission/nonce_budget.hpp"

#include <utility>

#include "ledger/nonce_growth.hpp"

namespace proofledger {
namespace {

/// The limit of each account from twice the budget on. It holds a used prefix and a few dozen pages.
constexpr uint32_t small_tree_leaf_count = 64;
/// A transaction whose nonce is still unused after this many blocks is taken to have been skipped.
constexpr Height reservation_block_count = 64;

}  // namespace

bool NonceBudget::try_reserve_leaves(const Executor& executor, const Transaction& transaction) {
  if (transaction.payment) return true;
  release_reservations(executor);
  const NonceRange range{transaction.nonce, get_last_nonce(transaction)};
  const uint64_t total_count = executor.get_nonce_leaf_total() + reserved_count_;
  if (total_count < leaf_budget_ && !is_range_wide(range)) return true;

  const AccountId sender = transaction.sender;
  const PageRange pages{sender, range.first >> nonce_page_level, range.last >> nonce_page_level};
  if (executor.fits_full_nonce_tree(sender, range) || reservations_.contains(pages)) return true;
  const auto reserved = reserved_count_by_sender_.find(sender);
  const uint32_t reserved_count = reserved != reserved_count_by_sender_.end() ? reserved->second : 0;
  const uint32_t sender_count = executor.count_nonce_leaves(sender) + reserved_count;
  if (sender_count >= (total_count / 2 < leaf_budget_ ? large_tree_leaf_count : small_tree_leaf_count)) return false;

  const uint32_t leaf_count = (pages.first_page == pages.last_page ? 1 : 2) + estimate_full_node_count(range);
  reservations_[pages] = {range.first, leaf_count, release_height_ + reservation_block_count};
  reserved_count_by_sender_[sender] += leaf_count;
  reserved_count_ += leaf_count;
  return true;
}

void NonceBudget::release_reservations(const Executor& executor) {
  const Height height = executor.get_executed_height();
  if (std::exchange(release_height_, height) == height) return;
  std::erase_if(reservations_, [&](const auto& entry) {
    const auto& [pages, reservation] = entry;
    const bool is_unused = executor.get_nonce_state(pages.sender, reservation.nonce) == NonceState::unused;
    if (is_unused && height < reservation.expiry_height) return false;
    reserved_count_ -= reservation.leaf_count;
    const auto reserved = reserved_count_by_sender_.find(pages.sender);
    reserved->second -= reservation.leaf_count;
    if (reserved->second == 0) reserved_count_by_sender_.erase(reserved);
    return true;
  });
}

}  // namespace proofledger
