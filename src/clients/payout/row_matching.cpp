#include "payout/row_matching.hpp"

namespace proofledger {
namespace {

auto get_sort_key(const Transfer& transfer) {
  return std::tuple(transfer.recipient, transfer.amount, transfer.reference);
}

void record_receipt(PayoutRow& row, const FinalTransaction& consumer, BatchResults& results) {
  const Operation& operation = consumer.transaction.operation;
  row.result.outcome = consumer.outcome;
  row.result.height = consumer.height;
  if (const auto* transfer = std::get_if<Transfer>(&operation); transfer != nullptr && *transfer == row.transfer) {
    row.result.status = RowStatus::finalized;
  } else if (std::holds_alternative<CancelNonces>(operation)) {
    row.result.status = RowStatus::cancelled;
    ++results.cancelled_row_count;
  } else {
    row.result.status = RowStatus::conflict;
    ++results.conflict_count;
    std::ranges::copy(list_paid_transfers(consumer), std::back_inserter(results.foreign_transfers));
  }
}

Status fetch_chunk_results(Wallet& wallet, RowChunk& chunk, const NonceSet& open_nonces, BatchResults& results) {
  std::vector<PayoutRow*> used_rows;
  std::vector<Nonce> used_nonces;
  for (PayoutRow& row : chunk) {
    if (row.result.is_paid()) continue;
    if (contains(open_nonces, row.result.nonce)) {
      results.open_amount += row.transfer.amount;
    } else {
      used_rows.push_back(&row);
      used_nonces.push_back(row.result.nonce);
    }
  }
  if (!used_nonces.empty()) {
    const Result<std::vector<FinalTransaction>> consumers = wallet.fetch_transactions(used_nonces);
    PROOFLEDGER_RETURN_IF_ERROR(consumers);
    for (size_t index = 0; index < used_rows.size(); ++index)
      record_receipt(*used_rows[index], consumers->at(index), results);
  }
  for (const PayoutRow& row : chunk) results.unpaid_row_count += row.result.is_paid() ? 0 : 1;
  return {};
}

}  // namespace

Result<std::vector<PaidTransfer>> fetch_paid_transfers(Wallet& wallet, const PaymentSet& payments) {
  std::vector<PaidTransfer> transfers;
  PROOFLEDGER_RETURN_IF_ERROR(
      wallet.scan_transactions(payments.collect_nonces(), [&](const FinalTransaction& consumer) {
        for (const PaidTransfer& paid : list_paid_transfers(consumer)) {
          if (payments.has_payment(paid)) transfers.push_back(paid);
        }
      }));
  return transfers;
}

Result<BatchResults> fetch_batch_results(Wallet& wallet, RowStore& rows, Nonce first_nonce,
                                         const NonceSet& open_nonces) {
  BatchResults results;
  Status status;
  Nonce next_nonce = first_nonce;
  // After an error, the remaining rows become `unknown` too, since an earlier run may have paid them.
  for (size_t chunk_index = 0; chunk_index < rows.get_chunk_count(); ++chunk_index) {
    RowChunk chunk = assign_row_nonces(rows.read_chunk(chunk_index), next_nonce);
    if (status) status = fetch_chunk_results(wallet, chunk, open_nonces, results);
    rows.write_chunk(chunk_index, chunk);
  }
  return status.map([&] { return std::move(results); });
}

RowMatch match_rows(RowStore& rows, std::vector<PaidTransfer> transfers) {
  const auto get_key = [](const PaidTransfer& paid) { return get_sort_key(paid.transfer); };
  std::ranges::sort(transfers, {},
                    [&](const PaidTransfer& paid) { return std::tuple(get_key(paid), paid.nonce, paid.leg_index); });
  // At the index of the first of equal transfers: how many of them have a row.
  std::vector<uint32_t> matched_counts(transfers.size() + 1);
  std::vector<bool> is_matched(transfers.size());
  RowMatch match;
  for (size_t chunk_index = 0; chunk_index < rows.get_chunk_count(); ++chunk_index) {
    RowChunk chunk = rows.read_chunk(chunk_index);
    for (PayoutRow& row : chunk) {
      const size_t first =
          std::ranges::lower_bound(transfers, get_sort_key(row.transfer), {}, get_key) - transfers.begin();
      const size_t index = first + matched_counts[first];
      if (index < transfers.size() && transfers[index].transfer == row.transfer) {
        ++matched_counts[first];
        is_matched[index] = true;
        row.result = {RowStatus::finalized, Outcome::applied, transfers[index].nonce, transfers[index].height};
      } else {
        row.result = {};
        ++match.unpaid_row_count;
        match.unpaid_amount += row.transfer.amount;
      }
    }
    rows.write_chunk(chunk_index, chunk);
  }
  for (size_t index = 0; index < transfers.size(); ++index) {
    if (!is_matched[index]) match.surplus_transfers.push_back(transfers[index]);
  }
  return match;
}

}  // namespace proofledger
