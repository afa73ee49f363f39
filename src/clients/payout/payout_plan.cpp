#include <thread>

#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "payout/ordered_pipeline.hpp"
#include "payout/payout.hpp"
#include "payout/payout_results.hpp"
#include "payout/rewritten_key.hpp"
#include "payout/row_payment.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

using RecordedState = RecordedResult::State;

constexpr Duration lookup_retry_delay = 50ms;

/// A row whose id the ledger has used for another operation, or whose attempt was aborted.
struct ChangedRow {
  bool is_replaceable = false;
  std::string description;
};

struct CheckedChunk {
  size_t index = 0;
  RowChunk rows;
  std::map<PaymentId, ChangedRow> changed_rows;
  std::vector<RowError> row_errors;
  /// The first failure of check_digit_grouping().
  std::optional<RowError> grouping_error;
};

std::string describe_operation(const PaymentResult& result, const Currency& currency) {
  const Operation& operation = result.receipt.transaction.operation;
  const auto* transfer = std::get_if<Transfer>(&operation);
  if (transfer == nullptr)
    return fmt::format("a transaction of the kind {}", operation_kind_names.at(operation.index()));
  return fmt::format("{} to {} with the reference {:?}", format_amount(transfer->amount, currency.decimal_count),
                     format_address(transfer->recipient), format_reference(transfer->reference));
}

class PayoutPlanner {
 public:
  PayoutPlanner(const PaymentLookup& look_up, PayoutFile& file, const PayoutOptions& options, RowErrors& errors)
      : look_up_(look_up), file_(file), options_(options), errors_(errors) {}

  Result<PayoutPlan> make_plan() && {
    PROOFLEDGER_RETURN_IF_ERROR(look_up_rows());
    Result<EarlierResults> earlier = read_payout_results(options_.results_file, file_);
    PROOFLEDGER_RETURN_IF_ERROR(earlier);
    earlier_ = std::move(*earlier);
    report_grouping_error();
    auto recorded = earlier_.rows.begin();
    file_.rows.update_rows([&](PayoutRow& row) {
      const RowStatus status = row.result.status;
      plan_row(row, *recorded++);
      plan_.due_rows.push_back(row.result.status == RowStatus::unknown);
      return row.result.status != status;
    });
    PROOFLEDGER_RETURN_IF_ERROR(errors_.get_status());
    PROOFLEDGER_RETURN_IF_ERROR(check_removed_rows(earlier_.removed_rows));
    if (unrecorded_count_ == 0 || options_.resumes) return std::move(plan_);
    const std::string cause = earlier_.other_message_id.empty()
                                  ? "lacks"
                                  : fmt::format("has for another MsgId, {}", quote_field(earlier_.other_message_id));
    return make_error("resume_required",
                      "{} rows, first {}, have an outcome that the --results file {}. If this file continues the "
                      "payout that used these ids, give --resume; if its rows are new obligations, give them new ids",
                      unrecorded_count_, first_unrecorded_row_, cause);
  }

 private:
  Status look_up_rows() {
    Status status;
    const auto store_chunk = [&](Result<CheckedChunk> chunk) {
      if (!chunk) {
        status = tl::unexpected(chunk.error());
      } else {
        if (!chunk->rows.empty()) file_.rows.write_chunk(chunk->index, chunk->rows);
        has_used_id_ |= !chunk->rows.empty();
        if (!grouping_error_) grouping_error_ = std::move(chunk->grouping_error);
        changed_rows_.merge(chunk->changed_rows);
        for (const auto& [line_number, error] : chunk->row_errors) errors_.add_error(line_number, error);
      }
    };
    OrderedPipeline<Result<CheckedChunk>> pipeline(store_chunk, network_task_window);
    for (size_t index = 0; status && index < file_.rows.get_chunk_count(); ++index)
      pipeline.start_task([this, index] { return look_up_chunk(index); });
    pipeline.finish_tasks();
    return status;
  }

  /// Exempts a payout that has begun, because removing the separators would change ids that are paid or in flight.
  void report_grouping_error() {
    if (!grouping_error_ || has_used_id_ || !errors_.get_status()) return;
    if (std::ranges::all_of(earlier_.rows, [](RecordedResult row) { return row.state == RecordedState::absent; }))
      errors_.add_error(grouping_error_->line_number, grouping_error_->error);
  }

  /// Runs on any thread. Returns no rows if all ids are unused.
  Result<CheckedChunk> look_up_chunk(size_t chunk_index) const {
    CheckedChunk chunk{chunk_index, file_.rows.read_chunk(chunk_index)};
    std::vector<KeyedPayment> payments;
    payments.reserve(chunk.rows.size());
    for (const PayoutRow& row : chunk.rows) payments.push_back(make_row_payment(row, file_.options.currency.code));
    Result<std::vector<PaymentResult>> results = look_up_(payments);
    PROOFLEDGER_RETURN_IF_ERROR(results);
    bool has_used_id = false;
    for (size_t index = 0; index < payments.size(); ++index) {
      if ((*results)[index].status == PaymentState::unused) continue;
      has_used_id = true;
      PayoutRow& row = chunk.rows[index];
      if (const std::optional<Error>& error = (*results)[index].error) {
        chunk.row_errors.push_back(
            {row.line_number, {error->code, fmt::format("id {:?}: {}", row.key, error->message)}});
        continue;
      }
      const bool has_failed = (*results)[index].status == PaymentState::failed;
      const PaymentResult result = compare_operations(payments[index], std::move((*results)[index]));
      row.result = make_row_result(result);
      if (row.result.status == RowStatus::conflict || row.result.outcome == Outcome::aborted)
        chunk.changed_rows[row.id] = {has_failed, describe_operation(result, file_.options.currency)};
    }
    PROOFLEDGER_RETURN_IF_ERROR(check_earlier_keys(chunk));
    if (!has_used_id) chunk.rows.clear();
    return chunk;
  }

  /// Refuses each unpaid row that may have been paid before a spreadsheet rewrote a field of its id.
  Status check_earlier_keys(CheckedChunk& chunk) const {
    if (file_.message) return {};
    const Result<KeyTemplate> key_template = KeyTemplate::choose_template(file_.options.profile.id_template, "id");
    PROOFLEDGER_RETURN_IF_ERROR(key_template);
    // Sorted, so that the ids of one page are adjacent.
    std::map<PaymentId, std::pair<const PayoutRow*, std::string>> candidates;
    for (const PayoutRow& row : chunk.rows) {
      if (row.result.status != RowStatus::unknown) continue;
      if (const Status status = check_digit_grouping(*key_template, row.key); !status && !chunk.grouping_error)
        chunk.grouping_error = RowError{row.line_number, status.error()};
      Result<std::vector<std::string>> keys = list_earlier_keys(*key_template, row.key);
      if (!keys) {
        chunk.row_errors.push_back({row.line_number, keys.error()});
        continue;
      }
      for (std::string& key : *keys) {
        const Result<PaymentId> id = derive_payment_id(file_.options.chain_id, file_.options.sender, key);
        // A file with both ids has two obligations.
        if (id && !file_.index.find_row(*id)) candidates.try_emplace(*id, &row, std::move(key));
      }
    }
    std::vector<KeyedPayment> payments;
    payments.reserve(candidates.size());
    for (const auto& [id, candidate] : candidates) payments.push_back({.id = id, .operation = CancelId{}});
    if (payments.empty()) return {};
    const Result<std::vector<PaymentResult>> results = look_up_(payments);
    PROOFLEDGER_RETURN_IF_ERROR(results);
    for (size_t index = 0; index < payments.size(); ++index) {
      if ((*results)[index].status == PaymentState::unused) continue;
      const auto& [row, used_key] = candidates.at(payments[index].id);
      chunk.row_errors.push_back(
          {row->line_number,
           {"id_invalid",
            fmt::format("id {:?} may be the used id {:?}, in which a spreadsheet has reformatted a date or "
                        "number; restore that field, or if the row is another obligation, change its id",
                        row->key, used_key)}});
    }
    return {};
  }

  void plan_row(PayoutRow& row, RecordedResult recorded) {
    const PayoutRowResult result = row.result;
    const bool is_closed =
        result.is_paid() || (result.status == RowStatus::finalized && result.outcome == Outcome::cancelled);
    if (recorded.state == RecordedState::cancelled && !is_closed)
      return report_lost_outcome(row, "cancelled", "repeat `wallet cancel --idempotency-key`");
    if (result.status == RowStatus::unknown) return plan_unused_row(row, recorded);
    plan_.previously_paid_row_count += result.is_paid() ? 1 : 0;
    const bool is_absent = recorded.state == RecordedState::absent;
    if ((is_absent || !earlier_.other_message_id.empty()) && unrecorded_count_++ == 0)
      first_unrecorded_row_ = fmt::format("id {:?} on line {}", row.key, row.line_number);

    const auto change = changed_rows_.find(row.id);
    const bool is_changed = change != changed_rows_.end();
    const bool has_failed = is_changed ? change->second.is_replaceable : !is_closed;
    // An earlier run was told to make a further attempt, which is still in flight or which a restore has lost.
    if (has_failed && recorded.attempt > result.attempt && recorded.state != RecordedState::unpaid)
      return continue_attempt(row);
    if (!is_changed) {
      if (has_failed && options_.retries_failed_rows) make_due(row, result.attempt + 1);
      return;
    }
    // A stale copy of the file must not undo a correction that its results file does not know.
    const bool is_latest_attempt = is_absent || recorded.attempt >= result.attempt;
    if (change->second.is_replaceable && options_.corrects_failed_rows && is_latest_attempt)
      return make_due(row, result.attempt + 1);
    if (result.status == RowStatus::conflict) report_conflict(row, change->second, is_latest_attempt);
  }

  /// A row that was reported as unpaid may have been paid by other means, so it needs the option that it needed before
  /// a restore lost its outcome.
  void plan_unused_row(PayoutRow& row, RecordedResult recorded) {
    if (recorded.state != RecordedState::unpaid) return make_due(row, 0);
    const RecordedPayment& payment = earlier_.payments.at(row.id);
    const std::string& outcome_name = payment.outcome_name;
    const bool is_retry = payment.matches_row(row) && outcome_name != get_outcome_name(Outcome::aborted) &&
                          outcome_name != get_result_name({.status = RowStatus::conflict});
    if (is_retry ? options_.retries_failed_rows : options_.corrects_failed_rows) return make_due(row, 0);
    report_lost_outcome(row, outcome_name,
                        fmt::format("{} pays it, and `wallet cancel --idempotency-key` keeps it unpaid",
                                    is_retry ? "--retry-failed" : "--correct-failed"));
  }

  void continue_attempt(PayoutRow& row) {
    if (earlier_.payments.at(row.id).matches_row(row) || options_.corrects_failed_rows)
      return make_due(row, row.result.attempt + 1);
    errors_.add_error(row.line_number,
                      {"idempotency_conflict",
                       fmt::format("id {:?} has a later attempt with another payment in the --results file; restore "
                                   "that row, or give --correct-failed",
                                   row.key)});
  }

  void report_lost_outcome(const PayoutRow& row, std::string_view outcome_name, std::string_view remedy) {
    errors_.add_error(row.line_number,
                      {"outcome_lost", fmt::format("id {:?} has the outcome {} in the --results file, but not in the "
                                                   "ledger, as after a restore; {}",
                                                   row.key, outcome_name, remedy)});
  }

  void make_due(PayoutRow& row, int attempt) {
    row.result = {.attempt = static_cast<uint16_t>(attempt)};
    ++plan_.due_row_count;
    plan_.due_amount += row.amount;
  }

  void report_conflict(const PayoutRow& row, const ChangedRow& change, bool is_latest_attempt) {
    std::string_view remedy = "restore the row, and pay any further amount under a new id";
    if (change.is_replaceable) {
      remedy = is_latest_attempt ? "--correct-failed pays the edited row instead"
                                 : "another run has corrected it, so use that run's file and results";
    }
    errors_.add_error(row.line_number, {"idempotency_conflict",
                                        fmt::format("id {:?} was used for {}, with the outcome {} in attempt {}; {}",
                                                    row.key, change.description, get_outcome_name(row.result.outcome),
                                                    row.result.attempt, remedy)});
  }

  /// An edit that changes an id shows as a removed row, and the row would be paid again under its new id.
  Status check_removed_rows(std::span<const RemovedRow> rows) {
    RowErrors errors(options_.results_file, RowErrors::listed_count_max);
    for (size_t offset = 0; offset < rows.size(); offset += RowStore::chunk_row_count) {
      const auto chunk = rows.subspan(offset, std::min(RowStore::chunk_row_count, rows.size() - offset));
      std::vector<KeyedPayment> cancellations;
      for (const RemovedRow& row : chunk)
        cancellations.push_back({.id = row.id, .operation = CancelId{}, .key = row.key});
      const Result<std::vector<PaymentResult>> results = look_up_(cancellations);
      PROOFLEDGER_RETURN_IF_ERROR(results);
      for (size_t index = 0; index < chunk.size(); ++index) check_removed_row(chunk[index], (*results)[index], errors);
    }
    return errors.get_status();
  }

  void check_removed_row(const RemovedRow& row, const PaymentResult& result, RowErrors& errors) {
    if (result.error) return errors.add_error(row.line_number, *result.error);
    if (result.status == PaymentState::cancelled) return;
    const bool is_paid = result.status == PaymentState::applied;
    if (!is_paid && options_.cancels_removed_rows) {
      plan_.removed_keys.emplace_back(row.id, row.key);
      return;
    }
    errors.add_error(
        row.line_number,
        {"row_missing", fmt::format("id {:?} is missing from {}, and {}", row.key, errors_.get_path().string(),
                                    is_paid ? "is paid; restore its row, or give a payout of other obligations its own "
                                              "--results file"
                                            : "may still be paid; restore its row, or give --cancel-missing")});
  }

  const PaymentLookup& look_up_;
  PayoutFile& file_;
  const PayoutOptions& options_;
  RowErrors& errors_;
  PayoutPlan plan_;
  EarlierResults earlier_;
  bool has_used_id_ = false;
  std::optional<RowError> grouping_error_;
  std::map<PaymentId, ChangedRow> changed_rows_;
  uint32_t unrecorded_count_ = 0;
  std::string first_unrecorded_row_;
};

}  // namespace

PaymentLookup make_current_lookup(const Payer& payer, Height height, Duration timeout) {
  return [&payer, height, timeout](std::span<const KeyedPayment> payments) -> Result<std::vector<PaymentResult>> {
    const auto is_current = [&](const PaymentResult& result) { return result.proof_height >= height; };
    for (const auto deadline = std::chrono::steady_clock::now() + timeout;;) {
      Result<std::vector<PaymentResult>> results = payer.look_up_keys(payments);
      if (!results || std::ranges::all_of(*results, is_current)) return results;
      if (std::chrono::steady_clock::now() >= deadline)
        return make_error("timeout", "no producer proved the ids at height {} or above", height);
      std::this_thread::sleep_for(lookup_retry_delay);
    }
  };
}

Result<PayoutPlan> plan_payout(const PaymentLookup& look_up, PayoutFile& file, const PayoutOptions& options,
                               RowErrors& errors) {
  return PayoutPlanner(look_up, file, options, errors).make_plan();
}

void discard_receipts(PayoutFile& file, const PayoutPlan& plan) {
  auto is_due = plan.due_rows.begin();
  file.rows.update_rows([&](PayoutRow& row) {
    if (*is_due++ || row.result.is_paid()) row.result = {.attempt = row.result.attempt};
    return true;
  });
}

}  // namespace proofledger
