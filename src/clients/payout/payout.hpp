#pragma once

// The ledger pays each row's id at most once, so a run keeps no state: it looks up every id, and sends the open ones.

#include "client/payer.hpp"
#include "payout/payout_file.hpp"

namespace proofledger {

struct PayoutOptions {
  std::filesystem::path results_file;
  /// Accepts rows with an outcome that the results file lacks.
  bool resumes = false;
  bool retries_failed_rows = false;
  /// Replaces the failed attempts that the results file records by the edited rows.
  bool corrects_failed_rows = false;
  /// Cancels the unpaid ids of the results file that the payout file lacks.
  bool cancels_removed_rows = false;
};

struct PayoutPlan {
  uint32_t previously_paid_row_count = 0;
  /// Of the rows that the run sends.
  uint32_t due_row_count = 0;
  Amount due_amount = 0;
  /// For each row, whether the run sends it.
  std::vector<bool> due_rows;
  /// The open ids that cancels_removed_rows cancels.
  std::vector<std::pair<PaymentId, std::string>> removed_keys;
};

/// Payer::look_up_keys().
using PaymentLookup = std::function<Result<std::vector<PaymentResult>>(std::span<const KeyedPayment>)>;

/// Repeats a look-up until its proofs are at or above `height`, since an older one shows a paid id as unused.
PaymentLookup make_current_lookup(const Payer& payer, Height height, Duration timeout);

/// Looks up every row, sets its result, and compares the ledger with the results file. Sends and writes nothing. Rows
/// that prevent the run go to `errors`. The caller holds the ResultsLock, and `look_up` is no older than that.
Result<PayoutPlan> plan_payout(const PaymentLookup& look_up, PayoutFile& file, const PayoutOptions& options,
                               RowErrors& errors);

/// Makes `unknown` each outcome that a restore may have lost. A row that was unpaid and not sent keeps its outcome,
/// which stops the next run from paying it.
void discard_receipts(PayoutFile& file, const PayoutPlan& plan);

/// Returns once all of plan.removed_keys are cancelled, and fails if one was paid meanwhile.
Status cancel_removed_rows(const Payer& payer, const PayoutPlan& plan);

/// Sends the rows with the status `unknown`, as long as one becomes final within each submission timeout.
/// `on_progress` receives the number of rows that have become final.
Status send_rows(const Payer& payer, PayoutFile& file, const std::function<void(uint32_t)>& on_progress);

}  // namespace proofledger
