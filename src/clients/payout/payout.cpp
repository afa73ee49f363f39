#include "payout/payout.hpp"

#include <thread>

#include "ledger/amount.hpp"
#include "payout/field_layout.hpp"
#include "payout/log_cache.hpp"
#include "payout/payout_name.hpp"
#include "payout/repeat_check.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

constexpr unsigned step_count_max = 1000;
constexpr Duration poll_interval = 50ms;

enum class Progress : uint8_t { repeat, done };

struct BatchRequest {
  /// No entry has accepted the file's unpaid rows.
  bool has_new_rows = false;
  /// Rows that have failed or were cancelled may be paid.
  bool may_retry = false;
  /// The file may differ from the payout's, and is accepted only if it has exactly the paid rows.
  bool requires_paid_rows = false;
};

/// No row is paid twice, because of four rules:
///  1. A row is sent only with the nonce that a final log entry assigns to it.
///  2. An entry is appended only when all nonces of all earlier entries are used, and it covers only the rows that
///     the earlier batches of its payout did not pay.
///  3. A row that resembles a transfer outside its payout is sent only if the user has declared it a new payment.
///  4. Nothing is sent to a chain that lacks a block which the run has seen: see ChainMonitor.
/// Each step decides from verified state alone. If that state is stale, the entry's nonce is taken, and it repeats.
class PayoutRun {
 public:
  PayoutRun(Wallet& wallet, const FinalAccount& state, PayoutFile& file, const PayoutOptions& options)
      : wallet_(wallet),
        file_(file),
        options_(options),
        layout_digest_(options.name.empty() ? compute_layout_digest(file) : 0),
        anchor_client_(options.anchor_client != nullptr ? *options.anchor_client : wallet.get_client()),
        monitor_(wallet, anchor_client_),
        anchors_(wallet, anchor_client_, monitor_),
        cache_{options.cache_directory, wallet.get_client().get_chain().chain_id, wallet.get_id()},
        state_(state),
        history_(wallet, anchors_, options.cache_directory, options.on_history_fetch),
        repeat_check_{wallet, history_, file, state.currency, options, log_, open_nonces_, selection_},
        may_retry_failures_(options.retries_failed_rows),
        match_{file.row_count, file.total_amount} {}

  Status run_and_confirm() {
    const Status status = run_steps();
    const Status confirmation = monitor_.confirm_chain();
    if (!monitor_.is_restore_suspected()) return status ? confirmation : status;
    // A restore can also be the cause of `status`, as with wrong_key.
    discard_results();
    return tl::unexpected(confirmation.error());
  }

 private:
  Status run_steps() {
    for (unsigned step_count = 0; step_count < step_count_max; ++step_count) {
      PROOFLEDGER_RETURN_IF_ERROR(read_log());
      const Result<Progress> progress = run_step();
      if (progress == Progress::done) return {};
      if (!progress && !is_refusal_stale(progress.error())) return tl::unexpected(progress.error());
      PROOFLEDGER_RETURN_IF_ERROR(refresh_state());
    }
    return make_error("nonce_contention", "other transactions of wallet {} took the payout's nonces {} times",
                      wallet_.get_id(), step_count_max);
  }

  /// The similar transfers may be those of a concurrent run of this file, whose entry the step had not read.
  bool is_refusal_stale(const Error& error) {
    const Nonce next_entry_nonce = log_.next_entry_nonce;
    return is_repeat_refusal(error) && read_log() && log_.next_entry_nonce != next_entry_nonce;
  }

  Result<Progress> run_step() {
    if (!open_nonces_.empty()) {
      // A pending transaction may have taken an open nonce.
      PROOFLEDGER_RETURN_IF_ERROR(wallet_.wait_for_executed_transactions());
      PROOFLEDGER_RETURN_IF_ERROR(refresh_state());
      PROOFLEDGER_RETURN_IF_ERROR(read_log());
    }
    Result<PayoutSelection> selection = select_payout(file_, options_, log_, open_nonces_, history_);
    PROOFLEDGER_RETURN_IF_ERROR(selection);
    selection_ = std::move(*selection);
    if (!options_.payout_nonce) PROOFLEDGER_RETURN_IF_ERROR(check_layout_digest(selection_, layout_digest_));
    const Payout& payout = selection_.payout;
    if (payout.empty()) return start_batch({.has_new_rows = true});

    const PayoutBatch& batch = payout.back();
    const bool has_same_rows =
        batch.file.sequence_digest == compute_sequence_digest(file_.sequence_hash, batch.skipped_ranges);
    if (has_same_rows || !replaceable_file_) replaceable_file_ = batch.file;
    if (has_same_rows) return continue_batch(batch);
    const bool may_retry = may_retry_failures_ || options_.is_amendment;
    if (options_.name.empty() && batch.file.key == selection_.key) {
      // The rows have another order, or the entry is one of version 0.2.0, which did not record its skipped rows.
      PROOFLEDGER_RETURN_IF_ERROR(match_earlier_payments(batch));
      return start_batch({.has_new_rows = match_.unpaid_row_count != batch.row_count, .may_retry = may_retry});
    }
    if (options_.is_amendment && batch.file != replaceable_file_) {
      return make_error("payout_changed",
                        "another run has amended this payout with another file since this command started. Repeat "
                        "the command only if {} replaces that file",
                        file_.path.string());
    }
    return start_batch({.has_new_rows = true, .may_retry = may_retry, .requires_paid_rows = !options_.is_amendment});
  }

  /// Handles the file of `batch`, the last one of its payout.
  Result<Progress> continue_batch(const PayoutBatch& batch) {
    PROOFLEDGER_RETURN_IF_ERROR(match_earlier_payments(batch));
    if (match_.unpaid_row_count != batch.row_count) {
      return make_error("payout_log_invalid", "the entry at nonce {} has {} rows, but {} rows of the file are unpaid",
                        batch.entry_nonce, batch.row_count, match_.unpaid_row_count);
    }
    matched_payments_.reset();
    const Result<BatchResults> results = fetch_batch_results(wallet_, file_.rows, batch.first_row_nonce, open_nonces_);
    PROOFLEDGER_RETURN_IF_ERROR(results);
    if (results->unpaid_row_count == 0) return Progress::done;
    if (!is_open(batch)) {
      // A batch has all unpaid rows, so the conflicts move on their own only if no other row has failed.
      if (may_retry_failures_ || results->conflict_count == results->unpaid_row_count)
        return start_batch({.may_retry = true});
      if (!options_.skips_paid_rows) return Progress::done;
    }

    // A new batch compares again once its entry is final, and with it every block that was pending before.
    if (is_open(batch)) PROOFLEDGER_RETURN_IF_ERROR(wallet_.wait_for_executed_blocks());
    Result<ComparisonSet> set = repeat_check_.prove_comparison_set(false, results->foreign_transfers);
    PROOFLEDGER_RETURN_IF_ERROR(set);
    if (is_open(batch) && !may_retry_failures_) {
      set->selects_row = [&](const PayoutRow& row) {
        return row.result.status == RowStatus::unknown ||
               (row.result.status == RowStatus::conflict && results->cancelled_row_count == 0);
      };
    }
    const Result<PaymentSet> skipped_payments = repeat_check_.find_skipped_payments(*set);
    PROOFLEDGER_RETURN_IF_ERROR(skipped_payments);
    if (!skipped_payments->is_empty()) return start_batch({.may_retry = may_retry_failures_});
    if (!is_open(batch)) return repeat_check_.check_unrecorded_skips(*set, {}).map([] { return Progress::done; });
    PROOFLEDGER_RETURN_IF_ERROR(repeat_check_.check_rows(*set, {}));
    if (options_.is_dry_run) return Progress::done;
    PROOFLEDGER_RETURN_IF_ERROR(check_payout_funds(wallet_.get_id(), state_, results->open_amount));
    return send_batch(batch, open_nonces_, [] { return true; });
  }

  /// Checks the rows that the payout has not paid, and appends a batch for them. Cancels its open nonces first.
  Result<Progress> start_batch(const BatchRequest& request) {
    const Payout& payout = selection_.payout;
    const bool has_open_rows = !payout.empty() && is_open(payout.back());
    const PaymentSet own_payments = collect_payments(payout, open_nonces_);
    PROOFLEDGER_RETURN_IF_ERROR(match_payments(own_payments));
    const auto is_complete = [&] {
      return !has_open_rows && match_.unpaid_row_count == 0 && match_.surplus_transfers.empty();
    };
    if (is_complete() && !options_.is_amendment) return Progress::done;
    if (request.requires_paid_rows && !options_.skips_paid_rows) return refuse_changed_file();
    if (!open_nonces_.empty() && !has_open_rows) return wait_for_last_batch();

    const Result<ComparisonSet> set =
        repeat_check_.prove_comparison_set(request.has_new_rows, match_.surplus_transfers);
    PROOFLEDGER_RETURN_IF_ERROR(set);
    const Result<PaymentSet> skipped_payments = repeat_check_.find_skipped_payments(*set);
    PROOFLEDGER_RETURN_IF_ERROR(skipped_payments);
    const PaymentSet counted_payments = own_payments + *skipped_payments;
    PROOFLEDGER_RETURN_IF_ERROR(match_payments(counted_payments));
    if (request.requires_paid_rows && !is_complete()) return refuse_changed_file();

    if (match_.unpaid_row_count != 0) {
      if (!payout.empty() && !options_.is_amendment) {
        const uint64_t unpaid_nonce_count = count_unpaid_nonces(payout.back());
        if (match_.unpaid_row_count > unpaid_nonce_count) {
          return make_error("payout_changed", "this payout was started with --skip-paid; repeat that option");
        }
        if (const uint64_t failure_count = unpaid_nonce_count - open_nonces_.size();
            failure_count != 0 && !request.may_retry) {
          if (!has_open_rows && skipped_payments->is_empty()) return Progress::done;
          return refuse_implicit_retry(failure_count);
        }
      }
      if (request.has_new_rows) PROOFLEDGER_RETURN_IF_ERROR(repeat_check_.check_changed_rows(match_));
      PROOFLEDGER_RETURN_IF_ERROR(repeat_check_.check_rows(*set, counted_payments));
    }
    if (options_.is_dry_run) return Progress::done;
    PROOFLEDGER_RETURN_IF_ERROR(check_payout_funds(wallet_.get_id(), state_, match_.unpaid_amount));
    if (has_open_rows) {
      // The cancelled rows are paid by the next batch.
      may_retry_failures_ = true;
      return wallet_.cancel_nonces(payout.back().get_row_nonces()).map([](uint64_t) { return Progress::repeat; });
    }
    return append_batch(list_skipped_ranges(*skipped_payments));
  }

  uint64_t count_unpaid_nonces(const PayoutBatch& batch) const {
    NonceSet nonces(make_nonce_interval(batch.get_row_nonces()));
    file_.rows.visit_rows([&](const PayoutRow& row) {
      if (row.result.is_paid()) nonces -= row.result.nonce;
    });
    return nonces.size();
  }

  Result<Progress> refuse_changed_file() const {
    return make_error(
        "payout_changed",
        "the last file of this payout had other rows, or another order. Run that file or, if this one "
        "replaces it, give --amend, which pays every row that the payout has not paid, cancelled ones too. "
        "The payout's rows start at nonce {}",
        selection_.payout.front().first_row_nonce);
  }

  static Result<Progress> refuse_implicit_retry(uint64_t failure_count) {
    return make_error("rows_failed",
                      "{} rows of this payout have failed or were cancelled, and another order or --skip-paid needs a "
                      "new batch, which would pay them; nothing was sent. Add --retry-failed to pay them, or remove "
                      "them and give --amend",
                      failure_count);
  }

  /// Waits while another run finalizes the rows of the last batch of the log.
  Result<Progress> wait_for_last_batch() {
    uint64_t unused_count = open_nonces_.size();
    auto deadline = std::chrono::steady_clock::now() + options_.stall_timeout;
    while (unused_count != 0 && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(poll_interval);
      PROOFLEDGER_RETURN_IF_ERROR(prove_open_nonces());
      if (open_nonces_.size() < unused_count) {
        unused_count = open_nonces_.size();
        deadline = std::chrono::steady_clock::now() + options_.stall_timeout;
      }
    }
    if (unused_count == 0) return Progress::repeat;
    const PayoutBatch& batch = log_.batches.back();
    return make_error("payout_unfinished",
                      "an earlier payout from wallet {0} stopped with {1} of {2} rows open; finish it by repeating its "
                      "command. If this file belongs to that payout, give its --name, or else --payout-nonce {3}, and "
                      "--amend after an edit. To abandon it, run: proofledger wallet "
                      "cancel-nonces --wallet {0} --first {3} --last {4}",
                      wallet_.get_id(), unused_count, batch.row_count, batch.first_row_nonce,
                      batch.get_row_nonces().last);
  }

  /// Appends a batch for the unpaid rows of match_, once the log has an entry for each of `skipped_ranges`.
  Result<Progress> append_batch(const std::vector<SkippedRange>& skipped_ranges) {
    const PayoutIdentity identity{selection_.key, compute_sequence_digest(file_.sequence_hash, skipped_ranges)};
    std::vector<SkippedRange> missing_ranges;
    std::ranges::set_difference(skipped_ranges, log_.list_pending_ranges(identity.sequence_digest),
                                std::back_inserter(missing_ranges));
    if (!missing_ranges.empty()) return send_skip_entries(identity.sequence_digest, missing_ranges);

    const Nonce entry_nonce = log_.next_entry_nonce;
    const Result<Nonce> first_row_nonce =
        wallet_.prove_unused_nonces(log_.get_unassigned_row_nonces()).and_then([&](const NonceSet& unused) {
          return choose_first_row_nonce(unused, match_.unpaid_row_count);
        });
    PROOFLEDGER_RETURN_IF_ERROR(first_row_nonce);
    PayoutBatch batch{entry_nonce,
                      selection_.payout.empty() ? entry_nonce : selection_.payout.front().payout_nonce,
                      identity,
                      *first_row_nonce,
                      match_.unpaid_row_count,
                      repeat_check_.get_checked_height()};
    batch.numeral_grouping = options_.name.empty() ? layout_digest_ : compute_numeral_grouping(options_.name);
    return send_batch(batch, NonceSet(make_nonce_interval(batch.get_row_nonces())),
                      [&] { return record_batch(batch); });
  }

  Result<Progress> send_skip_entries(const SequenceDigest& sequence_digest, std::span<const SkippedRange> ranges) {
    RowStore entries;
    RowChunk chunk;
    for (const SkippedRange& range : ranges) {
      if (chunk.size() == RowStore::chunk_row_count) entries.append_chunk(std::exchange(chunk, {}));
      chunk.push_back({.transfer = encode_skip_entry({sequence_digest, range})});
    }
    entries.append_chunk(chunk);
    return send_rows(
               wallet_, entries, log_.next_entry_nonce, [] { return true; }, [](uint64_t) {})
        .map([](bool) { return Progress::repeat; });
  }

  /// Returns false if another transaction took the entry's nonce, or may have paid a row in the meantime.
  Result<bool> record_batch(const PayoutBatch& batch) {
    const Result<SubmissionResult> result = encode_log_entry(batch).and_then([&](const Transfer& entry) {
      return wallet_.send_operation(entry, batch.entry_nonce, encode_entry_expiry(batch));
    });
    PROOFLEDGER_RETURN_IF_ERROR(result);
    add_log_transaction(result->transaction, result->get_height());
    save_log();
    if (result->status != SubmissionStatus::finalized) return false;
    may_retry_failures_ = false;
    replaceable_file_ = batch.file;
    // The operation omits numeral_grouping, so an equal one may be the entry of a concurrent run with another file.
    if (log_.batches.back().numeral_grouping != batch.numeral_grouping) return false;
    return repeat_check_.has_concurrent_repeat().map(std::logical_not());
  }

  /// Sends the rows without a result. `new_nonces` are those that were unused before.
  Result<Progress> send_batch(const PayoutBatch& batch, const NonceSet& new_nonces, const EntryWaiter& wait_for_entry) {
    matched_payments_.reset();
    const auto send_after = [&](const EntryWaiter& precondition) {
      const auto confirm_entry = [&](bool has_entry) {
        return monitor_.confirm_chain().map([=] { return has_entry; });
      };
      return send_rows(
          wallet_, file_.rows, batch.first_row_nonce, [&] { return precondition().and_then(confirm_entry); },
          options_.on_progress);
    };
    Result<bool> is_sent = send_after(wait_for_entry);
    // Under a quota, rows time out while others become final. Only a timeout without progress ends the run.
    for (uint64_t open_count = new_nonces.size(); !is_sent && is_sent.error().code == "timeout";) {
      const uint64_t previous_count = std::exchange(open_count, 0);
      file_.rows.visit_rows(
          [&](const PayoutRow& row) { open_count += row.result.status == RowStatus::unknown ? 1 : 0; });
      if (open_count == 0 || open_count == previous_count) break;
      PROOFLEDGER_RETURN_IF_ERROR(monitor_.confirm_chain());
      is_sent = send_after([&] { return repeat_check_.has_concurrent_repeat().map(std::logical_not()); });
    }
    PROOFLEDGER_RETURN_IF_ERROR(is_sent);
    if (!*is_sent) return Progress::repeat;
    PROOFLEDGER_RETURN_IF_ERROR(monitor_.confirm_chain());
    history_.record_rows(file_.rows, new_nonces);

    // After a cancellation, a concurrent run may have paid the rows with a later batch.
    bool has_lost_nonce = false;
    bool has_failure = false;
    file_.rows.visit_rows([&](const PayoutRow& row) {
      has_lost_nonce |= row.result.status == RowStatus::conflict || row.result.status == RowStatus::cancelled;
      has_failure |= !row.result.is_paid();
      // A cancellation during the run is later than the request to retry.
      if (row.result.status == RowStatus::cancelled && contains(new_nonces, row.result.nonce))
        may_retry_failures_ = false;
    });
    const bool needs_step = has_lost_nonce || (has_failure && (may_retry_failures_ || options_.skips_paid_rows));
    return needs_step ? Progress::repeat : Progress::done;
  }

  /// Sets every row that has a nonce to `unknown`.
  void discard_results() {
    for (size_t index = 0; index < file_.rows.get_chunk_count(); ++index) {
      RowChunk chunk = file_.rows.read_chunk(index);
      for (PayoutRow& row : chunk) {
        if (row.result.status != RowStatus::unpaid)
          row.result = {.status = RowStatus::unknown, .nonce = row.result.nonce};
      }
      file_.rows.write_chunk(index, chunk);
    }
  }

  /// Sets match_ and the rows' results to what `payments` have paid.
  Status match_payments(const PaymentSet& payments) {
    if (matched_payments_ == payments) return {};
    Result<std::vector<PaidTransfer>> transfers = fetch_paid_transfers(wallet_, payments);
    PROOFLEDGER_RETURN_IF_ERROR(transfers);
    match_ = match_rows(file_.rows, std::move(*transfers));
    matched_payments_ = payments;
    return {};
  }

  /// Leaves those rows unpaid that were unpaid when `batch`, the payout's last, was appended.
  Status match_earlier_payments(const PayoutBatch& batch) {
    return match_payments(collect_payments(selection_.payout, NonceSet(make_nonce_interval(batch.get_row_nonces()))));
  }

  void add_log_transaction(const Transaction& transaction, Height height) {
    log_.add_transaction(transaction, height);
    anchors_.observe_transaction(transaction.nonce, height);
  }

  void save_log() {
    if (const Result<CacheAnchor> anchor = anchors_.create_anchor()) cache_.save_value(log_, *anchor);
  }

  bool is_open(const PayoutBatch& batch) const { return !open_nonces_.empty() && batch == log_.batches.back(); }

  Status prove_open_nonces() {
    if (log_.batches.empty()) return {};
    const NonceRange row_nonces = log_.batches.back().get_row_nonces();
    return wallet_.prove_unused_nonces(row_nonces).map([&](NonceSet nonces) {
      open_nonces_ = std::move(nonces);
      monitor_.require_used_nonces(NonceSet(make_nonce_interval(row_nonces)) - open_nonces_,
                                   wallet_.get_observed_height());
    });
  }

  Status refresh_state() {
    return wallet_.prove_account().map([&](const FinalAccount& state) { state_ = state; });
  }

  /// Reads the entries up to the first unused nonce, and sets open_nonces_.
  Status read_log() {
    if (log_.next_entry_nonce == payout_log_nonces.first) {
      PROOFLEDGER_RETURN_IF_ERROR(
          cache_.load_value(anchors_.get_verifier()).map([&](PayoutLog log) { log_ = std::move(log); }));
    }
    const Result<NonceSet> used = wallet_.prove_used_nonces(payout_log_nonces);
    PROOFLEDGER_RETURN_IF_ERROR(used);
    if (const auto entries = used->find(log_.next_entry_nonce); entries != used->end()) {
      PROOFLEDGER_RETURN_IF_ERROR(wallet_.scan_transactions(
          NonceSet(NonceInterval(log_.next_entry_nonce, entries->upper())),
          [&](const FinalTransaction& entry) { add_log_transaction(entry.transaction, entry.height); }));
      save_log();
    }
    return prove_open_nonces();
  }

  Wallet& wallet_;
  PayoutFile& file_;
  const PayoutOptions& options_;
  /// 0 for a named payout.
  const uint16_t layout_digest_;
  Client& anchor_client_;
  ChainMonitor monitor_;
  AnchorSource anchors_;
  const LogCache cache_;
  FinalAccount state_;
  PayoutLog log_;
  /// The unused nonces of the last batch of log_. All other batches have none.
  NonceSet open_nonces_;
  PaymentHistory history_;
  PayoutSelection selection_;
  RepeatCheck repeat_check_;
  bool may_retry_failures_;
  /// What --amend may replace: the payout's last file when the run started, until that is the run's own.
  std::optional<PayoutIdentity> replaceable_file_;
  RowMatch match_;
  /// The payments that match_ and the rows' results reflect. Unset after rows were sent.
  std::optional<PaymentSet> matched_payments_ = PaymentSet();
};

}  // namespace

Status check_payout_funds(AccountId sender, const FinalAccount& state, Amount unpaid_amount) {
  if (unpaid_amount != 0 && state.account.is_frozen) return make_error("sender_frozen", "wallet {} is frozen", sender);
  if (unpaid_amount <= state.account.balance) return {};
  return make_error("insufficient_funds", "wallet {} has {} {}, but the unpaid rows need {}", sender,
                    format_amount(state.account.balance, state.currency.decimal_count),
                    get_currency_code(state.currency), format_amount(unpaid_amount, state.currency.decimal_count));
}

Status run_payout(Wallet& wallet, const FinalAccount& state, PayoutFile& file, const PayoutOptions& options) {
  return PayoutRun(wallet, state, file, options).run_and_confirm();
}

}  // namespace proofledger
