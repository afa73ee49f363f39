#include "payout/payment_history.hpp"

#include "payout/revision_table.hpp"

namespace proofledger {
namespace {

/// Bounds the memory of a search. A larger file takes several scans of the cache.
constexpr size_t table_row_count_max = size_t{1} << 19;

}  // namespace

PaymentHistory::PaymentHistory(Wallet& wallet, AnchorSource& anchors, const std::filesystem::path& cache_directory,
                               FetchHandler on_fetch)
    : wallet_(wallet),
      anchors_(anchors),
      cache_(cache_directory, wallet.get_client().get_chain().chain_id, wallet.get_id(), anchors.get_verifier()),
      cosigned_legs_(wallet, anchors, cache_directory),
      on_fetch_(std::move(on_fetch)) {}

Status PaymentHistory::search_rows(const RowStore& rows, HistorySearch search, const MatchHandler& on_match) {
  for (size_t chunk_index = 0;
       chunk_index < rows.get_chunk_count() && (!search.payments.is_empty() || !search.cosigned_legs.empty());) {
    std::vector<Transfer> transfers;
    std::vector<uint64_t> line_numbers;
    auto revisions = std::make_unique<RevisionTable>();
    for (; chunk_index < rows.get_chunk_count() &&
           std::max(line_numbers.size(), revisions->get_entry_count()) < table_row_count_max;
         ++chunk_index) {
      for (const PayoutRow& row : rows.read_chunk(chunk_index)) {
        if (!search.selects_row(row)) continue;
        line_numbers.push_back(row.line_number);
        if (search.rule == MatchRule::revision) {
          revisions->add_row(row.transfer, row.reference_text);
        } else {
          transfers.push_back(row.transfer);
        }
      }
    }
    std::unique_ptr<MatchTable> table = std::move(revisions);
    if (search.rule != MatchRule::revision) table = std::make_unique<RowTable>(std::move(transfers), search.rule);
    if (table->is_fully_matched()) continue;
    PROOFLEDGER_RETURN_IF_ERROR(search_table(*table, search));
    for (const auto& [row_index, paid] : std::move(*table).take_matches()) {
      on_match(line_numbers[row_index], paid);
      if (search.rule == MatchRule::equal) search.remove_payment(paid);
    }
  }
  return {};
}

Status PaymentHistory::search_table(MatchTable& table, const HistorySearch& search) {
  for (const PaidTransfer& paid : search.cosigned_legs) {
    if (paid.height >= search.first_height) table.match_transfer(paid);
  }
  NonceSet nonces = search.payments.collect_nonces();
  if (nonces.empty()) return {};
  const auto match_transaction = [&](const FinalTransaction& consumer) {
    for (const PaidTransfer& paid : list_paid_transfers(consumer)) {
      if (paid.height >= search.first_height && search.payments.has_payment(paid)) table.match_transfer(paid);
    }
  };
  const auto match_segment = [&](const ScannedSegment& segment) -> Status {
    // The matches of one window make the later candidates for the same rows unnecessary.
    for (auto candidate = segment.candidates.begin(); candidate != segment.candidates.end();) {
      NonceSet window;
      for (size_t count = 0; candidate != segment.candidates.end() && count < scan_window_size; ++candidate) {
        if (!contains(nonces, candidate->first) || !table.may_match_open_row(candidate->second)) continue;
        window += candidate->first;
        ++count;
      }
      PROOFLEDGER_RETURN_IF_ERROR(wallet_.scan_transactions(window, match_transaction));
      nonces -= window;
    }
    nonces -= segment.covered_nonces;
    return {};
  };
  PROOFLEDGER_RETURN_IF_ERROR(cache_.scan_segments(
      [&](const Fingerprint& fingerprint) { return table.may_match_any_row(fingerprint); }, match_segment));
  return table.is_fully_matched() ? Status() : fetch_into_cache(nonces, match_transaction);
}

Result<NonceSet> PaymentHistory::find_unpaid_nonces(NonceSet nonces) {
  NonceSet uncached_nonces = nonces;
  PROOFLEDGER_RETURN_IF_ERROR(cache_.scan_segments([](const Fingerprint&) { return false; },
                                                   [&](const ScannedSegment& segment) {
                                                     uncached_nonces -= segment.covered_nonces;
                                                     nonces -= segment.paid_nonces;
                                                     return Status();
                                                   }));
  PROOFLEDGER_RETURN_IF_ERROR(fetch_into_cache(uncached_nonces, [&](const FinalTransaction& consumer) {
    if (!list_paid_transfers(consumer).empty()) nonces -= consumer.transaction.nonce;
  }));
  return nonces;
}

Status PaymentHistory::fetch_into_cache(const NonceSet& nonces,
                                        const std::function<void(const FinalTransaction&)>& visit) {
  if (nonces.empty()) return {};
  on_fetch_(nonces.size());
  std::vector<FinalTransaction> consumers;
  Status status = wallet_.scan_transactions(nonces, [&](const FinalTransaction& consumer) {
    visit(consumer);
    consumers.push_back(consumer);
    if (consumers.size() == scan_window_size) cache_transactions(std::exchange(consumers, {}));
  });
  cache_transactions(consumers);
  cache_.flush_buffer();
  return status;
}

void PaymentHistory::cache_transactions(std::span<const FinalTransaction> consumers) {
  for (const FinalTransaction& consumer : consumers)
    anchors_.observe_transaction(consumer.transaction.nonce, consumer.height);
  if (consumers.empty() || !update_anchor()) return;
  for (const FinalTransaction& consumer : consumers) {
    const PaidTransfers transfers = list_paid_transfers(consumer);
    for (const PaidTransfer& paid : transfers) cache_.add_paid_nonce(paid.nonce, paid.transfer);
    if (transfers.empty()) cache_.add_unpaid_nonces({consumer.transaction.nonce, get_last_nonce(consumer.transaction)});
  }
}

bool PaymentHistory::update_anchor() {
  return anchors_.create_anchor().map([&](const CacheAnchor& anchor) { cache_.set_anchor(anchor); }).has_value();
}

void PaymentHistory::record_rows(const RowStore& rows, const NonceSet& nonces) {
  if (nonces.empty()) return;
  rows.visit_rows([&](const PayoutRow& row) {
    if (row.result.is_paid()) anchors_.observe_transaction(row.result.nonce, row.result.height);
  });
  if (!update_anchor()) return;
  rows.visit_rows([&](const PayoutRow& row) {
    if (row.result.is_paid() && contains(nonces, row.result.nonce))
      cache_.add_paid_nonce(row.result.nonce, row.transfer);
  });
  cache_.flush_buffer();
}

}  // namespace proofledger
