#include "producer/change_guard.hpp"

#include "chain/copy_guarantee.hpp"

namespace proofledger {
namespace {

/// Several times as long as the views that a change can stall, so that its resubmissions leave the chain mostly live.
constexpr Duration suspension_duration = 30s;

}  // namespace

std::vector<const MembershipDelta*> ChangeGuard::list_signed_deltas(std::span<const Transaction> transactions) const {
  const ChainContext& chain = *holder_.chain;
  std::vector<const MembershipDelta*> deltas;
  for (const Transaction& transaction : transactions) {
    const MembershipChange* change = find_membership_change(transaction);
    if (change == nullptr) continue;
    // The block may not have executed yet, and applies no change that is signed for any other generation.
    const auto is_signed = [&](uint64_t generation) {
      return verify_governance_signatures(chain.chain_id, chain.membership, *change, generation).has_value();
    };
    if (is_signed(transaction.generation) || (transaction.generation != 0 && is_signed(0))) {
      deltas.push_back(&change->delta);
    }
  }
  return deltas;
}

bool ChangeGuard::has_unadopted_start(std::span<const Transaction> transactions) const {
  return std::ranges::any_of(transactions, [this](const Transaction& transaction) {
    const auto* operation = find_kind<StartGeneration>(transaction.operation);
    return operation != nullptr && is_unadopted_start_(*operation);
  });
}

bool ChangeGuard::is_unsafe(const MembershipDelta& delta) const {
  const Membership& membership = holder_.chain->membership;
  Membership next = membership;
  // Execution checks the guarantee too, but not in a block that names the rules of version 1.
  return apply_slot_updates(next, delta) && (!check_copy_guarantee(membership, next) || removes_needed_copies_(delta));
}

bool ChangeGuard::is_suspended(const MembershipDelta& delta) const {
  return holder_.get_time() < suspension_end_time_ && delta == suspended_delta_;
}

void ChangeGuard::drop_unsafe_batches() {
  pool_.remove_leading_changes([this](const Batch& batch) {
    if (has_unadopted_start(batch.transactions)) return true;
    return std::ranges::any_of(list_signed_deltas(batch.transactions), [this](const MembershipDelta* delta) {
      return is_suspended(*delta) || is_unsafe(*delta);
    });
  });
}

ChangeGuard::ChainCheck ChangeGuard::check_chain(Height certified_height, View view) {
  const std::pair current_view(holder_.get_epoch(), view);
  if (std::exchange(checked_view_, current_view) != current_view || !tree_.is_on_chain(accepted_tip_)) {
    accepted_tip_ = {};
    suspended_block_.reset();
  }
  Height height = std::max({certified_height, tree_.get_final_height(), accepted_tip_.height});
  for (; height < tree_.get_tip().height; ++height) {
    const BlockKey& key = tree_.get_key(height + 1);
    const BlockTree::Entry* entry = tree_.find_entry(key);
    if (entry == nullptr || !entry->data) break;
    if (entry->data->governance_change_count != 0) {
      if (!check_block(*entry->data->block, view)) return {height, true};
      if (awaits_remaining_holders(*entry->data->block)) break;
    }
    accepted_tip_ = key;
  }
  return {height, false};
}

bool ChangeGuard::check_block(const Block& block, View view) {
  if (has_unadopted_start(block.transactions)) return false;
  bool is_safe = true;
  for (const MembershipDelta* delta : list_signed_deltas(block.transactions)) {
    record_pending_change(*delta, view);
    if (is_suspended(*delta) && !suspended_block_) suspended_block_ = block.get_key();
    is_safe = is_safe && !is_unsafe(*delta);
  }
  if (!is_safe && std::exchange(logged_view_, view) != view) {
    holder_.runtime.logger.warn("view {} has a membership change that leaves too few copies of final blocks", view);
  }
  return is_safe;
}

bool ChangeGuard::awaits_remaining_holders(const Block& block) const {
  if (allows_copy_loss_) return false;
  const Membership& membership = holder_.chain->membership;
  const std::vector<CustodyAttestation> attestations = custody_.list_attestations(block.get_key());
  return std::ranges::any_of(list_signed_deltas(block.transactions), [&](const MembershipDelta* delta) {
    Membership next = membership;
    if (!apply_slot_updates(next, *delta)) return false;
    const auto is_remaining = [&](uint32_t index) {
      return index < std::min(membership.producers.size(), next.producers.size()) &&
             next.producers[index].identity_key == membership.producers[index].identity_key;
    };
    return !is_remaining(holder_.self_index) &&
           std::cmp_less(std::ranges::count_if(attestations, is_remaining, &CustodyAttestation::producer_index),
                         block_copy_count_min);
  });
}

std::optional<Height> ChangeGuard::find_suspended_height() const {
  if (!suspended_block_ || !tree_.is_on_chain(*suspended_block_)) return std::nullopt;
  return suspended_block_->height;
}

// A faulty holder could halt the chain by claiming its copies to each leader and to nobody else.
void ChangeGuard::record_pending_change(const MembershipDelta& delta, View view) {
  // Holders cannot disagree about a change of other members.
  if (delta.producers.empty()) return;
  if (std::exchange(pending_height_, tree_.get_final_height()) != tree_.get_final_height()) pending_views_.clear();
  const size_t faulty_count_max = (holder_.chain->leader_candidates.size() - 1) / 3;
  // Neither the view in which the change was first seen nor the one that has just begun counts as a whole view.
  if (!pending_views_.insert(view).second || pending_views_.size() <= faulty_count_max + 2) return;
  suspended_delta_ = delta;
  suspension_end_time_ = holder_.get_time() + suspension_duration;
}

}  // namespace proofledger
