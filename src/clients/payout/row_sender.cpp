#include <algorithm>

#include "payout/chunk_sender.hpp"
#include "payout/payout.hpp"
#include "payout/row_payment.hpp"

namespace proofledger {
namespace {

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
    if (const PaymentResult& result = *next_result++; outcome.add_result(row.key, result))
      row.result = make_row_result(result);
  }
  file.rows.write_chunk(chunk_index, rows);
  return outcome;
}

}  // namespace

Status send_rows(const Payer& payer, PayoutFile& file, const std::function<void(uint32_t)>& on_progress) {
  return send_chunks(
      file.rows.get_chunk_count(), [&](size_t index) { return send_chunk(payer, file, index); }, on_progress);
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
