#pragma once

#include "payout/payout_file.hpp"
#include "payout/row_sender.hpp"

namespace proofledger {

struct PayoutOptions {
  /// The payout's idempotency key. If it is empty, the file's rows are.
  std::string name;
  /// Selects an existing payout by the nonce of one of its rows, instead of by its key.
  std::optional<Nonce> payout_nonce;
  /// Either names the previous period's payout. It and all earlier payments were for other obligations.
  std::string predecessor_name;
  std::optional<Nonce> predecessor_nonce;
  /// Only marks the rows that are paid already, and sends nothing.
  bool is_dry_run = false;
  /// Pays the rows again that have failed or were cancelled.
  bool retries_failed_rows = false;
  /// The file replaces that of an earlier payout, and only the rows that this has not paid are sent.
  bool is_amendment = false;
  /// A row that equals a transfer outside the payout counts as paid by it.
  bool skips_paid_rows = false;
  /// The unpaid rows are further payments, even if they resemble paid ones.
  bool allows_repeats = false;
  /// No unpaid row of an amended file replaces a paid row that the file lacks.
  bool allows_changed_rows = false;
  /// No leg that the wallet cosigned below this height has paid a row.
  Height first_cosigned_height = 0;
  /// See LogCache and FingerprintCache.
  std::filesystem::path cache_directory;
  /// Fetches the headers that the cache is verified by. Null selects the wallet's client.
  Client* anchor_client = nullptr;
  /// Another payout that finalizes no row for this long counts as interrupted.
  Duration stall_timeout = 5s;
  RowProgressHandler on_progress = [](uint64_t) {};
  /// Called before the receipts of earlier transactions that the cache lacks are fetched.
  std::function<void(uint64_t nonce_count)> on_history_fetch = [](uint64_t) {};
};

/// Fails with "insufficient_funds" if `unpaid_amount` exceeds the final balance.
Status check_payout_funds(AccountId sender, const FinalAccount& state, Amount unpaid_amount);

/// Pays each row of `file` at most once over all runs, on any machine, and stores the results in file.rows. `state` is
/// the sender before the run. Succeeds once every row has a verified result, which may be a failure. After an error,
/// the results that are stored hold, and the same call with a new client continues the payout.
Status run_payout(Wallet& wallet, const FinalAccount& state, PayoutFile& file, const PayoutOptions& options);

}  // namespace proofledger
