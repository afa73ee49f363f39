#include <algorithm>

#include "payout/ordered_pipeline.hpp"
#include "payout/payout.hpp"
#include "payout/row_payment.hpp"

namespace proofledger {
namespace {

struct ChunkOutcome {
  uint32_t finished_row_count = 0;
  std::optional<Error> error;
};

/// Runs on any thread.
ChunkOutcome send_chunk(const Payer& payer, PayoutFile& file, size_t chunk_index) {
  std::vector<KeyedPayment> payments;
  for (const PayoutRow& row : file.rows.read_chunk(chunk_index)) {
    if (row.result.status != RowStatus::unknown) continue;
    KeyedPayment& payment = payments.emplace_back(make_row_payment(row, file.options.currency.code));
    // Naming the predecessor keeps concurrent retries from making one attempt each.
    if (row.result.attempt != 0) payment.replaced_attempt = row.result.attempt - 1;
  }
  if (payments.empty()) return {};
  const std::vector<PaymentResult> results = payer.send_payments(payments);

  ChunkOutcome outcome;
  RowChunk rows = file.rows.read_chunk(chunk_index);
  auto next_result = results.begin();
  for (PayoutRow& row : rows) {
    if (row.result.status != RowStatus::unknown) continue;
    if (const PaymentResult& result = *next_result++; result.status != PaymentState::unknown) {
      row.result = make_row_result(result);
      ++outcome.finished_row_count;
    } else if (!outcome.error) {
      outcome.error = {result.error->code, fmt::format("id {:?}: {}", row.key, result.error->message)};
    }
  }
  file.rows.write_chunk(chunk_index, rows);
  return outcome;
}

/// Starts no further chunk after an error.
ChunkOutcome send_chunks(const Payer& payer, PayoutFile& file, const std::function<void(uint32_t)>& on_progress) {
  ChunkOutcome total;
  const auto add_outcome = [&](const ChunkOutcome& outcome) {
    if (outcome.error && (!total.error || outcome.error->code == "chain_mismatch")) total.error = outcome.error;
    total.finished_row_count += outcome.finished_row_count;
    on_progress(total.finished_row_count);
  };
  OrderedPipeline<ChunkOutcome> pipeline(add_outcome, network_task_window);
  for (size_t index = 0; index < file.rows.get_chunk_count(); ++index) {
    pipeline.wait_for_capacity();
    if (total.error) break;
    pipeline.start_task([&, index] { return send_chunk(payer, file, index); });
  }
  pipeline.finish_tasks();
  return total;
}

}  // namespace

Status send_rows(const Payer& payer, PayoutFile& file, const std::function<void(uint32_t)>& on_progress) {
  for (uint32_t finished_count = 0;;) {
    const ChunkOutcome pass = send_chunks(payer, file, [&](uint32_t count) { on_progress(finished_count + count); });
    if (!pass.error) return {};
    if (pass.error->code != "timeout" || pass.finished_row_count == 0) return tl::unexpected(*pass.error);
    finished_count += pass.finished_row_count;
  }
}

Status cancel_removed_rows(const Payer& payer, const PayoutPlan& plan) {
  for (std::span keys = plan.removed_keys; !keys.empty();) {
    std::vector<KeyedPayment> cancellations;
    for (const auto& [id, key] : keys.first(std::min(keys.size(), RowStore::chunk_row_count)))
      cancellations.push_back({.id = id, .operation = CancelId{}});
    for (const PaymentResult& result : payer.send_payments(cancellations)) {
      if (result.error) return tl::unexpected(*result.error);
      if (result.status != PaymentState::cancelled) {
        return make_error("row_missing",
                          "id {:?} was paid before its cancellation, so nothing else was; restore its row",
                          keys.front().second);
      }
      keys = keys.subspan(1);
    }
  }
  return {};
}

}  // namespace proofledger
