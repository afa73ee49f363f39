#pragma once

// One signer's approval of a payout file. It has an Approval for each row, so the ledger checks every payment.

#include "client/signing.hpp"
#include "payout/payout_file.hpp"

namespace proofledger {

/// Keeps the file of an approval below 256 MiB.
inline constexpr size_t approved_row_count_max = 2'000'000;

struct RowApproval {
  PaymentAttempt payment;
  Signature signature;
};

struct PayoutApproval {
  /// compute_payout_digest() of the file.
  Hash payout_digest;
  uint64_t generation = 0;
  uint64_t expiry_time_ms = 0;
  PublicKey public_key;
  /// The rows that were due, by ascending payment.
  std::vector<RowApproval> rows;
};

/// Covers the chain, the sender and the payment of each row, and so not the format of the file.
Hash compute_payout_digest(const PayoutFile& file);

// The next two follow plan_payout(), which determines the due rows and their attempts.
/// Fails with "payout_too_large".
Result<PayoutApproval> approve_payout(const PayoutFile& file, uint64_t generation, uint64_t expiry_time_ms,
                                      const KeySeed& key_seed);
/// Fails with "approval_mismatch" unless `approval` is of `file`, and has a valid signature for each due row.
Status verify_payout_approval(const PayoutApproval& approval, const PayoutFile& file);

/// Fails with "approval_expired" after the approval's expiry time or generation.
Status check_approval_expiry(const PayoutApproval& approval, uint64_t generation);

/// Returns the source for a Payer of the approved rows. It repeats check_approval_expiry() for each. A cancellation
/// gets no approval.
ApprovalSource make_payout_approver(std::vector<PayoutApproval> approvals);

std::string format_approval_file(const PayoutApproval& approval);
/// Fails with "approval_invalid".
Result<PayoutApproval> parse_approval_file(std::string_view content);

}  // namespace proofledger
