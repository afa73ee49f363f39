#include "payout/repeat_check.hpp"

#include <ranges>

#include "ledger/amount.hpp"
#include "payout/payout_name.hpp"
#include "wallet/reference.hpp"

namespace proofledger {

Status RepeatCheck::check_new_rows(const RowMatch& match, const Payout& payout, const NonceSet& skipped_nonces) const {
  if (!match.surplus_transfers.empty()) {
    RowErrors errors(file_.path);
    file_.rows.visit_rows([&](const PayoutRow& row) {
      if (!row.result.is_paid())
        errors.add_error(row.line_number, {"payout_row_changed", "may be the edit of a paid row"});
    });
    return errors.get_status("unpaid").map_error([&](Error error) {
      error.message += fmt::format(
          ". The file lacks {} of this payout's transfers, such as {}. Restore the paid rows, and add a row for any "
          "further amount; or give --allow-repeats if all unpaid rows are further payments",
          match.surplus_transfers.size(), describe_transfer(match.surplus_transfers.front()));
      return error;
    });
  }
  return prove_searched_nonces(log_.batches).and_then([&](const NonceSet& nonces) {
    return check_rows({.nonces = nonces - collect_row_nonces(payout) - skipped_nonces},
                      payout.empty() && skipped_nonces.empty()
                          ? "If the file is an edited version of one earlier file, give --amend. If ALL its rows are "
                            "new payments, give a new --name"
                          : "If they are further payments, add --allow-repeats");
  });
}

Status RepeatCheck::check_new_name(const std::string& name) const {
  std::map<PayoutKey, std::string> similar_names = list_similar_names(name);
  NonceSet later_nonces;
  for (const PayoutBatch& batch : std::views::reverse(log_.batches)) {
    later_nonces += make_nonce_interval(batch.get_row_nonces());
    const auto similar_name = similar_names.extract(batch.file.key);
    if (similar_name.empty()) continue;
    const NonceSet nonces = collect_row_nonces(log_.list_batches(batch.payout_nonce));
    const Result<uint64_t> row_count = count_similar_rows(nonces);
    PROOFLEDGER_RETURN_IF_ERROR(row_count);
    if (*row_count == 0) continue;
    // Rows that were paid again since then recur, as when "jun" follows "jan" to "may".
    const Result<uint64_t> recurring_row_count = count_similar_rows(later_nonces - nonces);
    PROOFLEDGER_RETURN_IF_ERROR(recurring_row_count);
    if (*recurring_row_count >= *row_count) continue;
    return check_rows({.nonces = nonces},
                      fmt::format("--name \"{}\" may be a typing error for \"{}\", which made these payments. Repeat "
                                  "that name, or add --allow-repeats if ALL rows are due again",
                                  name, similar_name.mapped()));
  }
  return {};
}

Status RepeatCheck::check_replaced_rows(const NonceSet& skipped_nonces) const {
  NonceSet nonces;
  for (const PayoutBatch& batch : log_.batches) {
    if (batch.row_count != 0 && intersects(skipped_nonces, make_nonce_interval(batch.get_row_nonces())))
      nonces += collect_row_nonces(log_.list_batches(batch.payout_nonce));
  }
  return check_rows({.nonces = nonces - skipped_nonces, .rule = MatchRule::related},
                    "The file has other rows of the same payout, but lacks these payments, so the rows may be edits "
                    "of them. Restore the paid rows, or add --allow-repeats if the rows are further payments");
}

Status RepeatCheck::check_duplicated_rows(const NonceSet& paid_nonces) const {
  return check_rows(
      {.nonces = paid_nonces, .rule = MatchRule::equal},
      "Each is a duplicate of a paid row of the file. Remove it, or add --allow-repeats if it is a further payment");
}

Status RepeatCheck::check_retried_rows(const PayoutBatch& batch) const {
  return check_rows_since(batch, {});
}

Status RepeatCheck::check_open_rows() const {
  Nonce next_nonce = log_.batches.back().first_row_nonce;
  const auto is_open = [&](const PayoutRow& row) {
    if (row.result.is_paid()) return false;
    return contains(open_nonces_, next_nonce++);
  };
  return check_rows_since(log_.batches.back(), {.selects_row = is_open});
}

Result<NonceSet> RepeatCheck::find_equal_transfers(const Payout& payout) const {
  const Result<NonceSet> nonces = prove_searched_nonces(log_.batches);
  PROOFLEDGER_RETURN_IF_ERROR(nonces);
  NonceSet equal_nonces;
  PROOFLEDGER_RETURN_IF_ERROR(
      history_.search_rows(file_.rows, {.nonces = *nonces - collect_row_nonces(payout), .rule = MatchRule::equal},
                           [&](uint64_t, const PaidTransfer& paid) { equal_nonces += paid.nonce; }));
  return equal_nonces;
}

Result<Payout> RepeatCheck::find_amended_payout() const {
  HistorySearch search{.nonces = collect_row_nonces(log_.batches) - open_nonces_,
                       .rule = MatchRule::equal,
                       .selects_row = [](const PayoutRow&) { return true; }};
  const auto find_payout = [&] {
    const PayoutBatch* batch = nullptr;
    return history_
        .search_rows(file_.rows, search,
                     [&](uint64_t, const PaidTransfer& paid) { batch = log_.find_batch(paid.nonce); })
        .map([&] { return batch == nullptr ? Payout{} : log_.list_batches(batch->payout_nonce); });
  };
  Result<Payout> payout = find_payout();
  PROOFLEDGER_RETURN_IF_ERROR(payout);
  if (!payout->empty()) {
    search.nonces -= collect_row_nonces(*payout);
    const Result<Payout> other_payout = find_payout();
    PROOFLEDGER_RETURN_IF_ERROR(other_payout);
    if (other_payout->empty()) return payout;
    return make_error("payout_ambiguous",
                      "--amend: several payouts of wallet {} have paid rows of {}; add the --name of the one that it "
                      "replaces, or give --skip-paid instead, which pays only the rows that equal no earlier transfer",
                      wallet_.get_id(), file_.path.string());
  }
  if (!log_.batches.empty()) {
    payout = log_.list_batches(log_.batches.back().payout_nonce);
    const auto transfers = fetch_paid_transfers(wallet_, collect_row_nonces(*payout) - open_nonces_);
    PROOFLEDGER_RETURN_IF_ERROR(transfers);
    if (transfers->empty()) return payout;
  }
  return make_error(
      "payout_not_found",
      "--amend: no payout of wallet {} has paid a row of {} with the same recipient, amount and reference",
      wallet_.get_id(), file_.path.string());
}

// The log shows which of its own nonces are used, so the size of the proofs does not depend on the earlier row count.
Result<NonceSet> RepeatCheck::prove_searched_nonces(std::span<const PayoutBatch> batches) const {
  PROOFLEDGER_RETURN_IF_ERROR(wallet_.wait_for_executed_transactions());
  NonceSet other_nonces = NonceSet(make_nonce_interval({0, nonce_max})) - collect_row_nonces(log_.batches);
  for (const PayoutBatch& batch : log_.batches) other_nonces -= batch.entry_nonce;
  NonceSet nonces = collect_row_nonces(batches) - open_nonces_;
  for (const NonceRange& range : list_nonce_ranges(other_nonces)) {
    const Result<NonceSet> used = wallet_.prove_used_nonces(range);
    PROOFLEDGER_RETURN_IF_ERROR(used);
    nonces += *used;
  }
  return nonces;
}

Result<uint64_t> RepeatCheck::count_similar_rows(const NonceSet& nonces) const {
  uint64_t row_count = 0;
  PROOFLEDGER_RETURN_IF_ERROR(
      history_.search_rows(file_.rows, {.nonces = nonces}, [&](uint64_t, const PaidTransfer&) { ++row_count; }));
  return row_count;
}

Status RepeatCheck::check_rows_since(const PayoutBatch& batch, HistorySearch search) const {
  Result<NonceSet> nonces = prove_searched_nonces({std::ranges::find(log_.batches, batch) + 1, log_.batches.end()});
  PROOFLEDGER_RETURN_IF_ERROR(nonces);
  const Result<std::vector<FinalTransaction>> entry = wallet_.fetch_transactions({&batch.entry_nonce, 1});
  PROOFLEDGER_RETURN_IF_ERROR(entry);
  search.nonces = std::move(*nonces);
  search.first_height = entry->front().height;
  return check_rows(std::move(search),
                    "If they were paid with other references, remove them and give --amend. If they are further "
                    "payments, add --allow-repeats");
}

Status RepeatCheck::check_rows(HistorySearch search, std::string_view advice) const {
  const std::string_view skip_advice = search.rule == MatchRule::similar
                                           ? "--skip-paid omits the rows that equal an earlier transfer in all fields. "
                                           : "";
  RowErrors errors(file_.path);
  PROOFLEDGER_RETURN_IF_ERROR(
      history_.search_rows(file_.rows, std::move(search), [&](uint64_t line_number, const PaidTransfer& paid) {
        errors.add_error(line_number, {"payout_similar", "may repeat " + describe_transfer(paid)});
      }));
  return errors.get_status("possibly repeated").map_error([&](Error error) {
    error.message += fmt::format(". {}{}", skip_advice, advice);
    return error;
  });
}

std::string RepeatCheck::describe_transfer(const PaidTransfer& paid) const {
  return fmt::format("the payment of {} to wallet {} with the reference \"{}\" (height {}, nonce {})",
                     format_amount(paid.transfer.amount, currency_.decimal_count), paid.transfer.recipient,
                     format_reference(paid.transfer.reference), paid.height, paid.nonce);
}

}  // namespace proofledger
