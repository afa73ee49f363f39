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

/// `account_id` has `record`.
bool exceeds_hot_key_limit(const Transaction& transaction, AccountId account_id, const AccountRecord& record,
                           const TransitionContext& context, const StateReader& state);

}  // namespace proofledger
