#pragma once

#include "payout/paid_transfer.hpp"

namespace proofledger {

/// A set of pairs of nonce and leg index. The legs of one atomic transfer may belong to different payouts.
struct PaymentSet {
  std::array<NonceSet, leg_count_max> nonces_by_leg;

  /// Returns the set of all legs of `nonces`.
  static PaymentSet from_nonces(const NonceSet& nonces) {
    PaymentSet payments;
    payments.nonces_by_leg.fill(nonces);
    return payments;
  }

  NonceSet collect_nonces() const {
    NonceSet nonces;
    for (const NonceSet& leg_nonces : nonces_by_leg) nonces += leg_nonces;
    return nonces;
  }

  bool is_empty() const { return *this == PaymentSet(); }
  bool has_payment(const PaidTransfer& paid) const { return contains(nonces_by_leg.at(paid.leg_index), paid.nonce); }
  void add_payment(const PaidTransfer& paid) { nonces_by_leg.at(paid.leg_index) += paid.nonce; }
  void remove_payment(const PaidTransfer& paid) { nonces_by_leg.at(paid.leg_index) -= paid.nonce; }

  friend PaymentSet operator+(PaymentSet left, const PaymentSet& right) {
    for (size_t index = 0; index < leg_count_max; ++index) left.nonces_by_leg[index] += right.nonces_by_leg[index];
    return left;
  }
  friend PaymentSet operator-(PaymentSet left, const PaymentSet& right) {
    for (size_t index = 0; index < leg_count_max; ++index) left.nonces_by_leg[index] -= right.nonces_by_leg[index];
    return left;
  }
  bool operator==(const PaymentSet&) const = default;
};

}  // namespace proofledger
