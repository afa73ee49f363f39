#pragma once

#include <map>

#include "ledger/attempt.hpp"

namespace proofledger {

/// Records the attempts of the final outcomes, without the ledger's own list of them, and checks that no id applies
/// twice.
class IdChecker {
 public:
  struct FinalAttempt {
    OutcomeRecord record;
    Height height = 0;
    AttemptState state = AttemptState::unused;
  };

  /// Checks that each attempt that the outcome uses is the next of its id, and follows a failure.
  void add_outcome(const Transaction& transaction, const OutcomeRecord& record, Height height);

  /// Returns null if the attempt is unused.
  const FinalAttempt* find_attempt(AccountId account_id, const PaymentAttempt& payment) const;
  /// Returns the status after the block at `height`.
  IdStatus get_status(AccountId account_id, const PaymentId& id, Height height) const;

 private:
  void add_attempt(AccountId account_id, const PaymentAttempt& payment, const FinalAttempt& attempt);

  /// By account and id: the used attempts, from 0 on.
  std::map<std::pair<AccountId, PaymentId>, std::vector<FinalAttempt>> attempts_;
};

}  // namespace proofledger
