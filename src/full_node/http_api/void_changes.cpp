#include "http_api/void_changes.hpp"

namespace proofledger {

VoidChangeFilter::VoidChangeFilter(const Hash& chain_id, const Executor& executor)
    : chain_id_(chain_id),
      membership_(executor.get_finalized_membership()),
      sequence_(executor.get_finalized_registry().sequence),
      generation_(get_governance_generation(membership_->membership, executor.get_finalized_registry())) {}

template <typename Change>
bool VoidChangeFilter::is_void_change(const Change& change) const {
  const Membership& membership = membership_->membership;
  if (change.delta.epoch != membership.epoch) return change.delta.epoch < membership.epoch;
  if (change.signatures.empty()) return true;
  const auto& [key_index, signature] = change.signatures.front();
  return key_index >= membership.governance_keys.size() ||
         !verify_signature(membership.governance_keys[key_index],
                           hash_governance_claim(chain_id_, change.delta, generation_).bytes, signature);
}

bool VoidChangeFilter::is_void(const Operation& operation) const {
  if (const auto* change = find_kind<ChangeRegistry>(operation))
    return change->delta.sequence < sequence_ || is_void_change(*change);
  const auto* change = find_kind<ChangeMembership>(operation);
  return change != nullptr && is_void_change(*change->change);
}

BatchResult VoidChangeFilter::mark_void_rows(const NamedChanges& changes, BatchResult result) const {
  for (const auto& [index, operation] : changes) {
    RowResult& row = result.rows.at(index);
    row.is_void = should_resubmit(row.status.state) && is_void(operation);
  }
  return result;
}

}  // namespace proofledger
