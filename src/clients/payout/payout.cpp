#include "payout/payout.hpp"

#include <ranges>
#include <thread>

#include "ledger/amount.hpp"
#include "net/host.hpp"
#include "payout/log_cache.hpp"
#include "payout/payout_name.hpp"
#include "payout/repeat_check.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

constexpr HashDomain content_domain("proofledger payout content");
constexpr unsigned step_count_max = 1000;
constexpr Duration poll_interval = 50ms;

enum class Progress : uint8_t { repeat, done };

/// Files that differ only in a column such as "period" must not count as one.
Hash hash_content(const PayoutFile& file) {
  const uint64_t extra_digest = file.extra_columns.digest;
  return extra_digest == 0 ? hash_values(content_domain, file.content_hash)
                           : hash_values(content_domain, file.content_hash, extra_digest);
}

PayoutIdentity identify_file(const PayoutFile& file, const std::string& name) {
  PayoutIdentity identity;
  if (name.empty()) {
    std::copy_n(hash_content(file).bytes.begin(), identity.key.bytes.size(), identity.key.bytes.begin());
  } else {
    identity.key = compute_name_key(name);
  }
  std::copy_n(file.sequence_hash.bytes.begin(), identity.sequence_digest.bytes.size(),
              identity.sequence_digest.bytes.begin());
  return identity;
}

/// No row is paid twice, because of three rules:
///  1. A row is sent only with the nonce that a final log entry assigns to it.
///  2. An entry is appended only when all nonces of all earlier entries are used, and it covers only the rows that
///     the earlier batches of its payout did not pay.
///  3. A row that resembles a transfer outside its payout is sent only if the user has declared it a new payment.
/// Each step decides from verified state alone. If that state is stale, the entry's nonce is taken, and it repeats.
class PayoutRun {
 public:
  PayoutRun(Wallet& wallet, const FinalAccount& state, PayoutFile& file, const PayoutOptions& options)
      : wallet_(wallet),
        file_(file),
        options_(options),
        identity_(identify_file(file, normalize_payout_name(options.name))),
        cache_{options.cache_directory, wallet.get_client().get_chain().chain_id, wallet.get_id()},
        state_(state),
        history_(wallet, options.cache_directory, options.on_history_fetch),
        repeat_check_{wallet, history_, file, state.currency, log_, open_nonces_},
        may_retry_failures_(options.retries_failed_rows),
        match_{file.row_count, file.total_amount} {}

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

 private:
  /// The similar transfers may be those of a concurrent run of this file, whose entry the step had not read.
  bool is_refusal_stale(const Error& error) {
    const Nonce next_entry_nonce = log_.next_entry_nonce;
    return error.code == "payout_similar" && read_log() && log_.next_entry_nonce != next_entry_nonce;
  }

  Result<Progress> run_step() {
    if (options_.name.empty() && log_.find_payout(identity_.key).empty()) adopt_identity();
    // Entries of earlier versions have the hash of the name as it was typed.
    const PayoutIdentity verbatim_identity = identify_file(file_, options_.name);
    if (!options_.name.empty() && !log_.find_payout(verbatim_identity.key).empty()) identity_ = verbatim_identity;
    const Payout payout = log_.find_payout(identity_.key);
    if (payout.empty()) return start_file();
    if (payout.back().file != identity_ || options_.skips_paid_rows)
      return check_amendment(payout).and_then([&] { return replace_file(payout); });
    if (options_.is_dry_run) return check_continuation(payout);
    if (sent_entry_nonce_ != payout.back().entry_nonce) return send_last_batch(payout);
    if (!open_nonces_.empty()) return wait_for_last_batch();
    PROOFLEDGER_RETURN_IF_ERROR(check_continuation(payout));
    return match_.unpaid_row_count == 0 ? Progress::done : append_batch(payout, identity_);
  }

  /// The same rows in the same order continue an interrupted batch, or retry the only payout that had them, whatever
  /// its name and extra columns were.
  void adopt_identity() {
    auto batches = log_.batches | std::views::filter([&](const PayoutBatch& batch) {
                     return batch.file.sequence_digest == identity_.sequence_digest;
                   });
    if (batches.empty()) return;
    const PayoutBatch& latest = batches.back();
    const bool is_unique = std::ranges::all_of(
        batches, [&](const PayoutBatch& batch) { return batch.payout_nonce == latest.payout_nonce; });
    const bool is_amended = log_.list_batches(latest.payout_nonce).back() != latest;
    if (is_open(latest) || (is_unique && !is_amended && options_.retries_failed_rows)) identity_ = latest.file;
  }

  /// Matches the file of the last batch of `payout`, and checks its unpaid rows.
  Result<Progress> check_continuation(const Payout& payout) {
    PROOFLEDGER_RETURN_IF_ERROR(match_batches(payout));
    if (match_.unpaid_row_count != 0 && !options_.allows_repeats)
      PROOFLEDGER_RETURN_IF_ERROR(repeat_check_.check_retried_rows(payout.back()));
    return Progress::done;
  }

  /// Handles a file whose key is in no entry.
  Result<Progress> start_file() {
    if (!options_.is_amendment && !options_.retries_failed_rows) return replace_file({});
    const std::string_view option = options_.is_amendment ? "--amend" : "--retry-failed";
    if (!options_.name.empty()) {
      return make_error("payout_not_found", "{}: wallet {} has no payout with the name \"{}\"", option,
                        wallet_.get_id(), options_.name);
    }
    if (!options_.is_amendment) {
      return make_error("payout_not_found",
                        "--retry-failed: the rows of {} identify no payout of wallet {}; repeat its --name, or give "
                        "--amend if the file was edited",
                        file_.path.string(), wallet_.get_id());
    }
    return repeat_check_.find_amended_payout().and_then([&](const Payout& payout) { return replace_file(payout); });
  }

  Status check_amendment(const Payout& payout) const {
    const bool has_same_key = payout.back().file.key == identity_.key;
    const bool is_only_reordered = has_same_key && options_.name.empty();
    if (options_.is_amendment || options_.skips_paid_rows || is_only_reordered) return {};
    return make_error("payout_changed",
                      "{}; pay only the rows that are still unpaid with --amend, or all rows with a new --name",
                      has_same_key ? fmt::format("the payout \"{}\" was started with other rows", options_.name)
                                   : "another file has since amended the payout of this one");
  }

  /// Makes the file that of `payout`, which is empty for a new one.
  Result<Progress> replace_file(const Payout& payout) {
    const bool has_open_rows = !payout.empty() && is_open(payout.back());
    if (!open_nonces_.empty() && !has_open_rows) return wait_for_last_batch();
    const Result<NonceSet> skipped_nonces = check_new_file(payout);
    PROOFLEDGER_RETURN_IF_ERROR(skipped_nonces);
    if (options_.is_dry_run) return Progress::done;
    if (has_open_rows) {
      // The cancelled rows are paid by the next batch.
      may_retry_failures_ = true;
      return wallet_.cancel_nonces(payout.back().get_row_nonces()).map([](uint64_t) { return Progress::repeat; });
    }
    // Sorting a finished file is no request to pay its failed or cancelled rows.
    if (!payout.empty() && !options_.is_amendment && !options_.skips_paid_rows && !may_retry_failures_)
      return Progress::done;
    if (options_.skips_paid_rows && match_.unpaid_row_count == 0) return Progress::done;
    if (skipped_nonces->empty()) return append_batch(payout, identity_);
    // Another run may skip other rows, so it must not derive the nonces of this batch. It cancels the open ones.
    PayoutIdentity identity = identity_;
    get_native_random_source().fill_bytes(identity.sequence_digest.bytes);
    return append_batch(payout, identity);
  }

  /// Matches a file that no entry covers, and checks its unpaid rows against all that the wallet has paid. Returns the
  /// nonces outside `payout` that count as payments of its rows.
  Result<NonceSet> check_new_file(const Payout& payout) {
    PROOFLEDGER_RETURN_IF_ERROR(match_batches(payout));
    NonceSet skipped_nonces;
    if (options_.skips_paid_rows) {
      Result<NonceSet> equal_nonces = repeat_check_.find_equal_transfers(payout);
      PROOFLEDGER_RETURN_IF_ERROR(equal_nonces);
      skipped_nonces = std::move(*equal_nonces);
      PROOFLEDGER_RETURN_IF_ERROR(match_batches(payout, skipped_nonces));
    }
    if (match_.unpaid_row_count == 0 || options_.allows_repeats) return skipped_nonces;
    if (payout.empty() && !options_.name.empty() && !options_.skips_paid_rows)
      return repeat_check_.check_new_name(options_.name).map([] { return NonceSet(); });
    PROOFLEDGER_RETURN_IF_ERROR(repeat_check_.check_new_rows(match_, payout, skipped_nonces));
    if (options_.is_amendment || options_.skips_paid_rows)
      PROOFLEDGER_RETURN_IF_ERROR(repeat_check_.check_duplicated_rows(matched_nonces_.value()));
    PROOFLEDGER_RETURN_IF_ERROR(repeat_check_.check_replaced_rows(skipped_nonces));
    return skipped_nonces;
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
                      "command, replace its file by this one with --amend and its --name, if any, or abandon it with: "
                      "proofledger wallet "
                      "cancel-nonces --wallet {0} --first {3} --last {4}",
                      wallet_.get_id(), unused_count, batch.row_count, batch.first_row_nonce,
                      batch.get_row_nonces().last);
  }

  /// Appends a batch for the unpaid rows of match_.
  Result<Progress> append_batch(const Payout& payout, const PayoutIdentity& identity) {
    PROOFLEDGER_RETURN_IF_ERROR(check_payout_funds(wallet_.get_id(), state_, match_.unpaid_amount));
    const Nonce entry_nonce = log_.next_entry_nonce;
    const Result<Nonce> first_row_nonce =
        wallet_.prove_unused_nonces(log_.get_unassigned_row_nonces()).and_then([&](const NonceSet& unused) {
          return choose_first_row_nonce(unused, match_.unpaid_row_count);
        });
    PROOFLEDGER_RETURN_IF_ERROR(first_row_nonce);
    const PayoutBatch batch{entry_nonce, payout.empty() ? entry_nonce : payout.front().payout_nonce, identity,
                            *first_row_nonce, match_.unpaid_row_count};
    return send_batch(batch, NonceSet(make_nonce_interval(batch.get_row_nonces())),
                      [&] { return record_batch(batch); });
  }

  /// Returns false if another transaction took the entry's nonce.
  Result<bool> record_batch(const PayoutBatch& batch) {
    const Result<SubmissionResult> result = encode_log_entry(batch).and_then(
        [&](const Transfer& entry) { return wallet_.send_operation(entry, batch.entry_nonce); });
    PROOFLEDGER_RETURN_IF_ERROR(result);
    log_.add_transaction(result->transaction);
    cache_.save_log(log_);
    if (result->status != SubmissionStatus::finalized) return false;
    may_retry_failures_ = false;
    return true;
  }

  Result<Progress> send_last_batch(const Payout& payout) {
    const PayoutBatch& batch = payout.back();
    PROOFLEDGER_RETURN_IF_ERROR(match_batches(std::span(payout).first(payout.size() - 1)));
    if (match_.unpaid_row_count != batch.row_count) {
      return make_error("payout_log_invalid", "the entry at nonce {} has {} rows, but {} rows of the file are unpaid",
                        batch.entry_nonce, batch.row_count, match_.unpaid_row_count);
    }
    if (is_open(batch) && !options_.allows_repeats) PROOFLEDGER_RETURN_IF_ERROR(repeat_check_.check_open_rows());
    return send_batch(batch, open_nonces_, [] { return true; });
  }

  /// Sends the unpaid rows of match_. `new_nonces` are those that were unused before.
  Result<Progress> send_batch(const PayoutBatch& batch, const NonceSet& new_nonces, const EntryWaiter& wait_for_entry) {
    const Result<bool> is_sent =
        send_rows(wallet_, file_.rows, batch.first_row_nonce, wait_for_entry, options_.on_progress);
    PROOFLEDGER_RETURN_IF_ERROR(is_sent);
    if (!*is_sent) return Progress::repeat;
    history_.record_rows(file_.rows, new_nonces);
    matched_nonces_.reset();
    sent_entry_nonce_ = batch.entry_nonce;

    bool has_conflict = false;
    bool has_cancellation = false;
    bool has_failure = false;
    file_.rows.visit_rows([&](const PayoutRow& row) {
      has_conflict |= row.result.status == RowStatus::conflict;
      has_cancellation |= row.result.status == RowStatus::cancelled;
      has_failure |= !row.result.is_paid();
    });
    const bool needs_batch = (has_conflict && !has_cancellation) || (has_failure && may_retry_failures_);
    return needs_batch ? Progress::repeat : Progress::done;
  }

  /// Sets match_ and the rows' results to what `batches` and `other_nonces` have paid.
  Status match_batches(std::span<const PayoutBatch> batches, const NonceSet& other_nonces = {}) {
    const NonceSet nonces = collect_row_nonces(batches) - open_nonces_ + other_nonces;
    if (matched_nonces_ == nonces) return {};
    Result<std::vector<PaidTransfer>> transfers = fetch_paid_transfers(wallet_, nonces);
    PROOFLEDGER_RETURN_IF_ERROR(transfers);
    match_ = match_rows(file_.rows, std::move(*transfers));
    matched_nonces_ = nonces;
    return {};
  }

  bool is_open(const PayoutBatch& batch) const { return !open_nonces_.empty() && batch == log_.batches.back(); }

  Status prove_open_nonces() {
    if (log_.batches.empty()) return {};
    return wallet_.prove_unused_nonces(log_.batches.back().get_row_nonces()).map([&](NonceSet nonces) {
      open_nonces_ = std::move(nonces);
    });
  }

  Status refresh_state() {
    return wallet_.prove_account().map([&](const FinalAccount& state) { state_ = state; });
  }

  /// Reads the entries up to the first unused nonce, and sets open_nonces_.
  Status read_log() {
    const Result<NonceSet> used = wallet_.prove_used_nonces(payout_log_nonces);
    PROOFLEDGER_RETURN_IF_ERROR(used);
    if (log_.next_entry_nonce == payout_log_nonces.first) log_ = cache_.load_log(*used);
    if (const auto entries = used->find(log_.next_entry_nonce); entries != used->end()) {
      PROOFLEDGER_RETURN_IF_ERROR(
          wallet_.scan_transactions(NonceSet(NonceInterval(log_.next_entry_nonce, entries->upper())),
                                    [&](const FinalTransaction& entry) { log_.add_transaction(entry.transaction); }));
      cache_.save_log(log_);
    }
    return prove_open_nonces();
  }

  Wallet& wallet_;
  PayoutFile& file_;
  const PayoutOptions& options_;
  PayoutIdentity identity_;
  const LogCache cache_;
  FinalAccount state_;
  PayoutLog log_;
  /// The unused nonces of the last batch of log_. All other batches have none.
  NonceSet open_nonces_;
  PaymentHistory history_;
  const RepeatCheck repeat_check_;
  bool may_retry_failures_;
  RowMatch match_;
  /// The nonces that match_ and the rows' results reflect. Unset after rows were sent.
  std::optional<NonceSet> matched_nonces_ = NonceSet();
  /// The last batch that this run has sent.
  std::optional<Nonce> sent_entry_nonce_;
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
  return PayoutRun(wallet, state, file, options).run_steps();
}

}  // namespace proofledger
