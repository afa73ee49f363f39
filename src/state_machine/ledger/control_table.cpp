#include "ledger/control_table.hpp"

#include "ledger/authority.hpp"

namespace proofledger {
namespace {

RecoveryRequest make_request(const Transaction& transaction, const RecoveryPolicy& policy,
                             const BlockDescriptor& descriptor) {
  return {.new_key = find_kind<RequestRecovery>(transaction.operation)->new_key,
          .generation = transaction.generation,
          .due_time_ms = std::min(descriptor.get_active_time_ms(), UINT64_MAX - policy.delay_ms) + policy.delay_ms,
          .due_height = descriptor.height + policy.delay_block_count};
}

/// Returns `controls` of find_controlled_account() after the applied `transaction`.
AccountControls derive_controls(AccountControls controls, const Transaction& transaction,
                                const BlockDescriptor& descriptor) {
  const Operation& operation = transaction.operation;
  if (const auto* recovery_change = find_kind<SetRecovery>(operation)) {
    controls.recovery.reset();
    if (recovery_change->policy) controls.recovery = RecoveryState{*recovery_change->policy};
  } else if (const auto* signer_change = find_kind<SetSigners>(operation)) {
    controls.signers.reset();
    if (!signer_change->policy.keys.empty()) controls.signers = SignerState{signer_change->policy};
  } else if (find_kind<RequestRecovery>(operation) != nullptr) {
    controls.recovery.value().request = make_request(transaction, controls.recovery.value().policy, descriptor);
  } else {
    controls.recovery.value().request.reset();
    if (find_kind<CompleteRecovery>(operation) != nullptr) controls.signers.reset();
  }
  return controls;
}

}  // namespace

template <typename Visitor>
void ControlTable::visit_spending(const Transaction& transaction, const RecordFinder& find_record,
                                  const Visitor& visit) const {
  if (controls_.empty()) return;
  const auto visit_account = [&](AccountId account_id) {
    const OptionalControls& controls = get_controls(account_id, *find_record(account_id));
    if (const Amount amount = sum_hot_key_debits(transaction, account_id, controls)) visit(account_id, amount);
  };
  visit_account(transaction.sender);
  for (const Cosignature& cosignature : get_cosignatures(transaction.operation)) visit_account(cosignature.account_id);
}

void ControlTable::load_controls(AccountId account_id, const OptionalControls& controls, AccountRecord& record) {
  if (!controls) return;
  controls_[account_id] = controls;
  record.has_controls = true;
}

void ControlTable::apply_transaction(const Transaction& transaction, const BlockDescriptor& descriptor,
                                     const RecordFinder& find_record) {
  if (const std::optional<AccountId> account_id = find_controlled_account(transaction)) {
    AccountRecord& record = *find_record(*account_id);
    const OptionalControls& controls = get_controls(*account_id, record);
    return change_controls(*account_id,
                           derive_controls(controls ? *controls : AccountControls(), transaction, descriptor),
                           descriptor.height, record);
  }
  visit_spending(transaction, find_record, [&](AccountId account_id, Amount amount) {
    AccountControls controls = *controls_.at(account_id);
    controls.signers = controls.signers.value().advance_period(descriptor.timestamp_ms);
    controls.signers->spent_amount += amount;
    change_controls(account_id, std::move(controls), descriptor.height, *find_record(account_id));
  });
}

void ControlTable::revert_transaction(const Transaction& transaction, const RecordFinder& find_record) {
  size_t change_count = find_controlled_account(transaction) ? 1 : 0;
  if (change_count == 0) visit_spending(transaction, find_record, [&](AccountId, Amount) { ++change_count; });
  for (; change_count > 0; --change_count) revert_change(*find_record(unfinalized_changes_.back().account_id));
}

void ControlTable::apply_opening(const Transaction& transaction, Height height, AccountId account_id,
                                 AccountRecord& record) {
  if (const auto* opening = find_kind<OpenRecoverableAccount>(transaction.operation)) {
    change_controls(account_id, {.recovery = RecoveryState{opening->policy}}, height, record);
  }
}

void ControlTable::revert_opening(AccountRecord& record) {
  if (record.has_controls) revert_change(record);
}

void ControlTable::finalize(Height height) {
  for (; !unfinalized_changes_.empty() && unfinalized_changes_.front().height <= height;
       unfinalized_changes_.pop_front()) {
    const Change& change = unfinalized_changes_.front();
    finalized_controls_.at(change.account_id).controls = change.new_controls;
    release_finalized_controls(change.account_id);
  }
}

void ControlTable::change_controls(AccountId account_id, AccountControls controls, Height height,
                                   AccountRecord& record) {
  const Change& change = unfinalized_changes_.emplace_back(
      Change{height, account_id, get_controls(account_id, record),
             controls == AccountControls() ? OptionalControls() : OptionalControls(std::move(controls))});
  ++finalized_controls_.try_emplace(account_id, FinalizedControls{change.old_controls})
        .first->second.unfinalized_change_count;
  store_controls(account_id, change.new_controls, record);
}

void ControlTable::revert_change(AccountRecord& record) {
  const Change& change = unfinalized_changes_.back();
  store_controls(change.account_id, change.old_controls, record);
  release_finalized_controls(change.account_id);
  unfinalized_changes_.pop_back();
}

void ControlTable::store_controls(AccountId account_id, const OptionalControls& controls, AccountRecord& record) {
  if (controls) {
    controls_[account_id] = controls;
  } else {
    controls_.erase(account_id);
  }
  record.has_controls = static_cast<bool>(controls);
  if (listener_) listener_(account_id);
}

void ControlTable::release_finalized_controls(AccountId account_id) {
  if (--finalized_controls_.at(account_id).unfinalized_change_count == 0) finalized_controls_.erase(account_id);
}

}  // namespace proofledger
