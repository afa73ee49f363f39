#include "bench/trace_signing.hpp"

#include <algorithm>

#include "base/parallel.hpp"
#include "bench/sender_nonces.hpp"

namespace proofledger {
namespace {

constexpr size_t task_row_count = 256;

Status assign_nonces(SenderNonces& nonces, std::span<const TraceRow> rows, std::span<PlannedTransfer> transfers) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < rows.size(); ++index) {
    if (rows[index].has_new_nonce()) indexes.push_back(index);
  }
  std::ranges::sort(indexes, {}, [&](uint32_t index) { return std::pair(rows[index].offset, index); });
  std::vector<PlannedTransfer> selection;
  selection.reserve(indexes.size());
  for (const uint32_t index : indexes) selection.push_back(transfers[index]);
  PROOFLEDGER_RETURN_IF_ERROR(nonces.assign_nonces(selection));
  for (size_t offset = 0; offset < indexes.size(); ++offset) transfers[indexes[offset]] = selection[offset];
  return {};
}

Result<std::vector<PlannedTransfer>> plan_transfers(const BenchContext& context, std::span<const TraceRow> rows) {
  std::vector<PlannedTransfer> transfers;
  transfers.reserve(rows.size());
  for (const TraceRow& row : rows) transfers.push_back({row.sender, row.recipient, row.amount});

  SenderNonces nonces(context.wallet_count,
                      [&](const auto& wallets) { return context.get_first_client().fetch_accounts(wallets); });
  PROOFLEDGER_RETURN_IF_ERROR(assign_nonces(nonces, rows, transfers));

  for (size_t index = 0; index < rows.size(); ++index) {
    if (rows[index].action == TraceAction::conflict) {
      const PlannedTransfer& target = transfers[rows[rows[index].target_row].transaction_row];
      transfers[index].nonce = target.nonce;
      transfers[index].currency = target.currency;
    } else if (rows[index].action == TraceAction::invalid_signature) {
      // A nonce that nothing consumes, so the only possible answer is a refusal.
      transfers[index].nonce = nonce_max - index;
      transfers[index].currency = context.get_first_client().get_chain().genesis.currencies.front().code;
    }
  }
  return transfers;
}

}  // namespace

Duration get_trace_length(std::span<const TraceRow> rows) {
  return rows.empty() ? Duration::zero() : std::ranges::max(rows, {}, &TraceRow::offset).offset;
}

Result<std::vector<Transaction>> sign_trace(const BenchContext& context, std::span<const TraceRow> rows) {
  const auto signer = TransferSigner::create(context, get_trace_length(rows));
  PROOFLEDGER_RETURN_IF_ERROR(signer);
  const auto transfers = plan_transfers(context, rows);
  PROOFLEDGER_RETURN_IF_ERROR(transfers);

  std::vector<Transaction> transactions(rows.size());
  run_in_parallel((rows.size() + task_row_count - 1) / task_row_count, context.signer_thread_count, [&](size_t task) {
    std::vector<size_t> indexes;
    std::vector<Transaction> signed_rows;
    for (size_t index = task * task_row_count; index < std::min((task + 1) * task_row_count, rows.size()); ++index) {
      if (rows[index].transaction_row != index) continue;
      indexes.push_back(index);
      signed_rows.push_back(signer->make_transfer((*transfers)[index], index));
    }
    signer->sign_transfers(signed_rows);
    for (size_t offset = 0; offset < indexes.size(); ++offset) {
      if (rows[indexes[offset]].action == TraceAction::invalid_signature) signed_rows[offset].signature.bytes[32] ^= 1;
      transactions[indexes[offset]] = std::move(signed_rows[offset]);
    }
  });
  return transactions;
}

}  // namespace proofledger
