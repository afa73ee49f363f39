#pragma once

// The rules of key recovery and signers, which transition.cpp combines with the others.

#include "ledger/transition.hpp"

namespace proofledger {

/// `transaction` has a ControlKind.
bool has_valid_control_fields(const Transaction& transaction);

/// Returns unknown_account unless the recovery account of `policy` exists and is not retired.
Outcome evaluate_recovery_policy(const RecoveryPolicy& policy, const StateReader& state);

/// `transaction` has a RecoveryStep.
Outcome evaluate_recovery_step(const Transaction& transaction, const TransitionContext& context,
                               const StateReader& state);

/// Returns by how much the timestamp of a block like `descriptor` must exceed the due_time_ms of a request.
uint64_t get_recovery_time_offset_ms(const BlockDescriptor& descriptor, uint64_t lag_max_ms);

/// Returns true if a hot key signs `transaction`, and its nonce would add a leaf to the `sender`'s tree beyond
/// hot_key_leaf_count_max.
bool exceeds_hot_key_leaves(const Transaction& transaction, const AccountRecord& sender, const StateReader& state);

/// `account_id` has `record`.
bool exceeds_hot_key_limit(const Transaction& transaction, AccountId account_id, const AccountRecord& record,
                           const TransitionContext& context, const StateReader& state);

/// Returns true if only the payer's hot key signs the capture or void `transaction`, and that releases more than its
/// limit, which only the signers can have reserved.
bool exceeds_hot_key_release(const Transaction& transaction, const TransitionContext& context,
                             const StateReader& state);

}  // namespace proofledger
