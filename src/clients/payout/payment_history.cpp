#include "payout/payment_history.hpp"

namespace proofledger {
namespace {

/// Bounds the memory of a search. A larger file takes several scans of the cache.
constexpr size_t table_row_count_max = size_t{1} << 19;

}  // namespace

PaymentHistory::PaymentHistory(Wallet& wallet, const std::filesystem::path& cache_directory, FetchHandler on_fetch)
    : wallet_(wallet),
      cache_(cache_directory, wallet.get_client().get_chain().chain_id, wallet.get_id()),
      on_fetch_(std::move(on_fetch)) {}

Status PaymentHistory::search_rows(const RowStore& rows, HistorySearch search, const MatchHandler& on_match) {
  for (size_t chunk_index = 0; chunk_index < rows.get_chunk_count() && !search.nonces.empty();) {
    std::vector<Transfer> transfers;
    std::vector<uint64_t> line_numbers;
    for (; chunk_index < rows.get_chunk_count() && transfers.size() < table_row_count_max; ++chunk_index) {
      for (const PayoutRow& row : rows.read_chunk(chunk_index)) {
        if (!search.selects_row(row)) continue;
        transfers.push_back(row.transfer);
        line_numbers.push_back(row.line_number);
      }
    }
    if (transfers.empty()) break;
    RowTable table(std::move(transfers), search.rule);
    PROOFLEDGER_RETURN_IF_ERROR(search_table(table, search.nonces, search.first_height));
    for (const auto& [row_index, paid] : std::move(table).take_matches()) {
      on_match(line_numbers[row_index], paid);
      if (search.rule == MatchRule::equal) search.nonces -= paid.nonce;
    }
  }
  return {};
}

Status PaymentHistory::search_table(RowTable& table, NonceSet nonces, Height first_height) {
  const auto match_transaction = [&](const FinalTransaction& consumer) {
    const std::optional<PaidTransfer> paid = find_paid_transfer(consumer);
    if (paid && paid->height >= first_height) table.match_transfer(*paid);
    return paid;
  };
  Status status;
  const auto match_segment = [&](const NonceSet& covered_nonces, const FingerprintCache::Candidates& candidates) {
    // The matches of one window make the later candidates for the same rows unnecessary.
    for (auto candidate = candidates.begin(); status && candidate != candidates.end();) {
      NonceSet window;
      for (size_t count = 0; candidate != candidates.end() && count < scan_window_size; ++candidate) {
        if (!contains(nonces, candidate->first) || !table.may_match_open_row(candidate->second)) continue;
        window += candidate->first;
        ++count;
      }
      status = wallet_.scan_transactions(window, match_transaction);
      nonces -= window;
    }
    nonces -= covered_nonces;
  };
  cache_.scan_segments([&](const Fingerprint& fingerprint) { return table.may_match_any_row(fingerprint); },
                       match_segment);
  if (!status || nonces.empty() || table.is_fully_matched()) return status;

  on_fetch_(nonces.size());
  status = wallet_.scan_transactions(nonces, [&](const FinalTransaction& consumer) {
    if (const std::optional<PaidTransfer> paid = match_transaction(consumer)) {
      cache_.add_paid_nonce(paid->nonce, paid->transfer);
    } else {
      cache_.add_unpaid_nonces({consumer.transaction.nonce, get_last_nonce(consumer.transaction)});
    }
  });
  cache_.flush_buffer();
  return status;
}

void PaymentHistory::record_rows(const RowStore& rows, const NonceSet& nonces) {
  if (nonces.empty()) return;
  rows.visit_rows([&](const PayoutRow& row) {
    if (row.result.is_paid() && contains(nonces, row.result.nonce))
      cache_.add_paid_nonce(row.result.nonce, row.transfer);
  });
  cache_.flush_buffer();
}

}  // namespace proofledger
