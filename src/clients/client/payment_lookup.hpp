#pragma once

#include "client/payment_attempts.hpp"
#include "client/receipt_verification.hpp"

namespace proofledger {

/// Checks that the IdProof covers each id of `query`, and that the receipts show the same last attempts. The caller
/// verifies the receipts.
Status verify_id_statuses(const PaymentsQuery& query, const PaymentsAnswer& answer, FinalityVerifier& verifier);

/// Appends the state of each id in the verified `answer`. An imported key keeps the receipt of its import if the
/// answer lacks that of the original transaction.
void append_payment_results(AccountId account_id, std::span<const PaymentId> ids, PaymentsAnswer answer,
                            std::vector<PaymentResult>& results);

}  // namespace proofledger
