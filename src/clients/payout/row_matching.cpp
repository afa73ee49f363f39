#include "payout/row_matching.hpp"

namespace proofledger {
namespace {

auto get_sort_key(const Transfer& transfer) {
  return std::tuple(transfer.recipient, transfer.amount, transfer.reference);
}

}  // namespace

Result<std::vector<PaidTransfer>> fetch_paid_transfers(Wallet& wallet, const NonceSet& nonces) {
  std::vector<PaidTransfer> transfers;
  PROOFLEDGER_RETURN_IF_ERROR(wallet.scan_transactions(nonces, [&](const FinalTransaction& consumer) {
    if (const std::optional<PaidTransfer> paid = find_paid_transfer(consumer)) transfers.push_back(*paid);
  }));
  return transfers;
}

RowMatch match_rows(RowStore& rows, std::vector<PaidTransfer> transfers) {
  const auto get_key = [](const PaidTransfer& paid) { return get_sort_key(paid.transfer); };
  std::ranges::sort(transfers, {}, [&](const PaidTransfer& paid) { return std::pair(get_key(paid), paid.nonce); });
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
