#include "producer/change_guard.hpp"

#include "chain/copy_guarantee.hpp"

namespace proofledger {

bool ChangeGuard::has_unsafe_change(std::span<const Transaction> transactions) const {
  const ChainContext& chain = *holder_.chain;
  return std::ranges::any_of(transactions, [&](const Transaction& transaction) {
    const MembershipChange* change = find_membership_change(transaction);
    if (change == nullptr || !verify_governance_signatures(chain.chain_id, chain.membership, *change)) return false;
    Membership next = chain.membership;
    // Execution checks the guarantee too, but not in a block that names the rules of version 1.
    return apply_slot_updates(next, change->delta) &&
           (!check_copy_guarantee(chain.membership, next) || removes_needed_copies_(change->delta));
  });
}

void ChangeGuard::drop_unsafe_batches() {
  pool_.remove_leading_changes([this](const Batch& batch) { return has_unsafe_change(batch.transactions); });
}

ChangeGuard::ChainCheck ChangeGuard::check_chain(Height settled_height, View view) {
  if (std::exchange(accepted_epoch_, holder_.get_epoch()) != holder_.get_epoch() || !tree_.is_on_chain(accepted_tip_)) {
    accepted_tip_ = {};
  }
  Height height = std::max({settled_height, tree_.get_final_height(), accepted_tip_.height});
  for (; height < tree_.get_tip().height; ++height) {
    const BlockTree::Entry* entry = tree_.find_entry(tree_.get_key(height + 1));
    if (entry == nullptr || !entry->data) break;
    const bool is_unsafe =
        entry->data->governance_change_count != 0 && has_unsafe_change(entry->data->block->transactions);
    if (is_unsafe && try_refuse_block(view)) return {height, true};
    accepted_tip_ = tree_.get_key(height + 1);
  }
  return {height, false};
}

// A faulty holder could halt the chain by claiming its copies to each leader and to nobody else. The first honest
// leader that also finds the change unsafe drops it, so a longer stall means that an honest one has found it safe.
bool ChangeGuard::try_refuse_block(View view) {
  if (std::exchange(refusal_height_, tree_.get_final_height()) != tree_.get_final_height()) refusal_views_.clear();
  if (refusal_views_.insert(view).second) {
    holder_.runtime.logger.warn("view {} has a membership change that leaves too few copies of final blocks", view);
  }
  const size_t faulty_count_max = (holder_.chain->leader_candidates.size() - 1) / 3;
  return refusal_views_.size() <= faulty_count_max + 1;
}

}  // namespace proofledger
