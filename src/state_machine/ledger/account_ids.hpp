#pragma once

#include "ids/id_view.hpp"
#include "ledger/attempt.hpp"

namespace proofledger {

/// The attempts of all accounts in two versions, current and finalized: an IdView in the terms of the rules.
class AccountIds {
 public:
  /// `view` must outlive this object.
  explicit AccountIds(IdView& view) : view_(view) {}

  AttemptState get_state(AccountId account_id, const PaymentAttempt& payment) const {
    return view_.get_state(account_id, derive_id_slot(payment), get_state_index(payment.id));
  }
  AttemptState get_finalized_state(AccountId account_id, const PaymentAttempt& payment) const {
    return view_.get_finalized_state(account_id, derive_id_slot(payment), get_state_index(payment.id));
  }
  IdStatus find_finalized_status(AccountId account_id, const PaymentId& id) const {
    return find_id_status(id, [&](const PaymentAttempt& payment) { return get_finalized_state(account_id, payment); });
  }

  /// Names the block of the next calls of set_state() and unset_state().
  void select_block(Height height) { height_ = height; }
  void set_state(AccountId account_id, const PaymentAttempt& payment, AttemptState state) {
    view_.set_state(height_, account_id, derive_id_slot(payment), get_state_index(payment.id), state);
  }
  /// Undoes the last set_state().
  void unset_state(AccountId account_id, const PaymentAttempt& payment) {
    view_.unset_state(height_, account_id, derive_id_slot(payment), get_state_index(payment.id));
  }

  void finalize(Height height) { view_.finalize(height); }

 private:
  IdView& view_;
  Height height_ = 0;
};

}  // namespace proofledger
