#include "payout/repeat_check.hpp"

#include <ranges>
#include <set>

#include "ledger/amount.hpp"
#include "payout/reference_revision.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

constexpr size_t listed_transfer_count_max = 20;
/// Each further payment that a refusal lists for a row costs one search.
constexpr size_t further_match_count_max = 3;

}  // namespace

Result<ComparisonSet> RepeatCheck::prove_comparison_set(bool has_new_rows,
                                                        std::span<const PaidTransfer> surplus_transfers) {
  PROOFLEDGER_RETURN_IF_ERROR(prove_separate_nonces());
  const std::optional<PayoutBatch> boundary = has_new_rows ? selection_.predecessor : selection_.payout.back();
  const auto order_nonce = has_new_rows ? &PayoutBatch::payout_nonce : &PayoutBatch::entry_nonce;
  std::vector<PayoutBatch> batches;
  std::vector<PayoutBatch> excluded_batches = selection_.payout;
  std::ranges::partition_copy(
      log_.batches, std::back_inserter(batches), std::back_inserter(excluded_batches),
      [&](const PayoutBatch& batch) { return !boundary || batch.*order_nonce > (*boundary).*order_nonce; });
  ComparisonSet set{.payout_payments = collect_payments(batches, open_nonces_) - collect_payments(excluded_batches),
                    .separate_payments = PaymentSet::from_nonces(separate_nonces_) - collect_payments(log_.batches),
                    .first_height = boundary ? boundary->checked_height + 1 : 0,
                    .has_new_rows = has_new_rows};
  for (const PaidTransfer& paid : surplus_transfers) set.separate_payments.add_payment(paid);
  if (has_new_rows && boundary) {
    std::vector<PayoutBatch> late_batches;
    std::ranges::copy_if(log_.batches, std::back_inserter(late_batches), [&](const PayoutBatch& batch) {
      // --after covers only the batches that the predecessor had when this payout started.
      if (batch.payout_nonce == boundary->payout_nonce)
        return !selection_.payout.empty() && batch.entry_nonce > selection_.payout.front().entry_nonce;
      return batch.payout_nonce < boundary->payout_nonce && batch.entry_nonce > boundary->entry_nonce;
    });
    set.late_payments = collect_payments(late_batches, open_nonces_) - collect_payments(selection_.payout);
  }
  if (has_new_rows && (options_.allows_repeats || options_.skips_paid_rows || selection_.predecessor)) {
    PROOFLEDGER_RETURN_IF_ERROR(
        detect_unrecorded_skips().map([&](bool has_skips) { set.has_unrecorded_skips = has_skips; }));
  }
  // Version 0.2.0 appended no entry if --skip-paid left no row to pay.
  if (!has_new_rows && options_.skips_paid_rows) set.has_unrecorded_skips = !selection_.payout.back().records_skips;
  if (options_.allows_repeats && !options_.skips_paid_rows) return set;
  const Height first_required_height =
      std::max(set.first_height, std::min(options_.first_cosigned_height, checked_height_ + 1));
  Result<std::vector<PaidTransfer>> legs = history_.fetch_cosigned_legs(first_required_height);
  if (!legs && legs.error().code == "unavailable") {
    legs.error().message +=
        ". Only the statement shows the legs that the wallet has cosigned in other wallets' atomic transfers. If "
        "blocks "
        "are lost, and no such leg up to the last of them has paid a row, give --cosigned-from-height with the next "
        "height";
  }
  PROOFLEDGER_RETURN_IF_ERROR(legs);
  set.cosigned_legs = std::move(*legs);
  legs = fetch_available_legs(wallet_, set.first_height, first_required_height);
  PROOFLEDGER_RETURN_IF_ERROR(legs);
  // The cache may have legs below first_required_height.
  std::set<Height> cached_heights;
  for (const PaidTransfer& paid : set.cosigned_legs) cached_heights.insert(paid.height);
  std::ranges::copy_if(*legs, std::back_inserter(set.cosigned_legs),
                       [&](const PaidTransfer& paid) { return !cached_heights.contains(paid.height); });
  return set;
}

Result<std::optional<RowHashes>> RepeatCheck::fetch_row_hashes(const PayoutBatch& batch) const {
  std::vector<Transfer> transfers;
  PROOFLEDGER_RETURN_IF_ERROR(
      wallet_.scan_transactions(collect_row_nonces({&batch, 1}) - open_nonces_, [&](const FinalTransaction& consumer) {
        if (const auto* transfer = std::get_if<Transfer>(&consumer.transaction.operation))
          transfers.push_back(*transfer);
      }));
  if (transfers.size() != batch.row_count) return std::nullopt;
  return hash_rows(transfers);
}

// Version 0.2.0 recorded a random digest if it skipped a row. So only a digest that known rows reproduce excludes
// skips.
Result<bool> RepeatCheck::detect_batch_skips(const PayoutBatch& batch) const {
  const auto has_digest = [&](const Hash& sequence_hash) {
    return compute_sequence_digest(sequence_hash, {}) == batch.file.sequence_digest;
  };
  if (batch.records_skips || !batch.skipped_ranges.empty() || has_digest(file_.sequence_hash)) return false;
  // A retry has the digest of the batch that it retries.
  const auto is_retried = [&](const PayoutBatch& other) {
    return other.payout_nonce == batch.payout_nonce && other.entry_nonce < batch.entry_nonce &&
           other.file == batch.file;
  };
  if (std::ranges::any_of(log_.batches, is_retried)) return false;
  return fetch_row_hashes(batch).map(
      [&](const std::optional<RowHashes>& hashes) { return !hashes || !has_digest(hashes->sequence_hash); });
}

Result<bool> RepeatCheck::detect_unrecorded_skips() const {
  for (const PayoutBatch& batch : selection_.payout) {
    if (Result<bool> has_skips = detect_batch_skips(batch); !has_skips || *has_skips) return has_skips;
  }
  return false;
}

Result<Height> RepeatCheck::find_last_skip_height(std::span<const PayoutBatch> batches, Height first_height) const {
  for (const PayoutBatch& batch : std::views::reverse(batches)) {
    if (batch.records_skips) continue;
    const Result<std::vector<FinalTransaction>> entries = wallet_.fetch_transactions({&batch.entry_nonce, 1});
    PROOFLEDGER_RETURN_IF_ERROR(entries);
    if (entries->at(0).height < first_height) break;
    const Result<bool> has_skips = detect_batch_skips(batch);
    PROOFLEDGER_RETURN_IF_ERROR(has_skips);
    if (*has_skips) return entries->at(0).height;
  }
  return 0;
}

// With --amend --skip-paid, version 0.2.0 could add any transfer to any of its payouts without appending an entry.
Result<PaymentSet> RepeatCheck::find_ambiguous_payments(const PaymentSet& payments) const {
  const bool has_other_old_payout = std::ranges::any_of(log_.batches, [&](const PayoutBatch& batch) {
    return !batch.records_skips &&
           (selection_.payout.empty() || batch.payout_nonce != selection_.payout.front().payout_nonce);
  });
  if (payments.is_empty() || !has_other_old_payout) return PaymentSet();
  const auto last_old_batch =
      std::ranges::find(log_.batches.rbegin(), log_.batches.rend(), false, &PayoutBatch::records_skips);
  Result<std::vector<PaidTransfer>> transfers = fetch_paid_transfers(wallet_, payments);
  PROOFLEDGER_RETURN_IF_ERROR(transfers);
  // The next entry shows that the wallet's client was upgraded.
  if (last_old_batch != log_.batches.rbegin())
    std::erase_if(*transfers,
                  [&](const PaidTransfer& paid) { return paid.height > last_old_batch.base()->checked_height; });
  if (transfers->empty()) return PaymentSet();
  const Height first_height = std::ranges::min(*transfers, {}, &PaidTransfer::height).height;
  if (!options_.is_amendment) {
    // The unchanged file keeps the payments that its own entries have counted.
    const Result<Height> own_height = find_last_skip_height(selection_.payout, first_height);
    PROOFLEDGER_RETURN_IF_ERROR(own_height);
    std::erase_if(*transfers, [&](const PaidTransfer& paid) { return paid.height <= *own_height; });
  }
  PaymentSet ambiguous_payments;
  for (const PaidTransfer& paid : *transfers) ambiguous_payments.add_payment(paid);
  return ambiguous_payments;
}

Status RepeatCheck::check_omitted_predecessor(const ComparisonSet& set, const PaymentSet& payments) const {
  if (selection_.payout.empty() || selection_.predecessor || !set.has_new_rows) return {};
  std::vector<PayoutBatch> earlier_batches;
  Height last_height = 0;
  for (const PayoutBatch& batch : log_.batches) {
    if (batch.payout_nonce >= selection_.payout.front().payout_nonce) continue;
    earlier_batches.push_back(batch);
    if (batch.entry_nonce == batch.payout_nonce) last_height = batch.checked_height;
  }
  if (earlier_batches.empty()) return {};
  PaymentSet earlier_payments = payments - (payments - collect_payments(earlier_batches));
  const Result<std::vector<PaidTransfer>> transfers = fetch_paid_transfers(wallet_, payments - earlier_payments);
  PROOFLEDGER_RETURN_IF_ERROR(transfers);
  for (const PaidTransfer& paid : *transfers) {
    if (paid.height <= last_height) earlier_payments.add_payment(paid);
  }
  return refuse_matches("payout_similar",
                        {{{earlier_payments, 0, MatchRule::equal, set.selects_row},
                          "These payments precede this payout. If they were for earlier periods, give --after or "
                          "--after-nonce as in its first run. For each row that is paid, " +
                              format_removal_advice()}});
}

Result<PaymentSet> RepeatCheck::find_skipped_payments(const ComparisonSet& set) const {
  PaymentSet skipped_payments;
  if (!options_.skips_paid_rows) return skipped_payments;
  PROOFLEDGER_RETURN_IF_ERROR(check_new_name(set));
  std::vector<uint64_t> skipped_lines;
  PROOFLEDGER_RETURN_IF_ERROR(
      history_.search_rows(file_.rows, {set.separate_payments, set.first_height, MatchRule::equal, set.selects_row},
                           [&](uint64_t line_number, const PaidTransfer& paid) {
                             skipped_lines.push_back(line_number);
                             skipped_payments.add_payment(paid);
                           }));
  const RowSelector selects_remaining_row = [&](const PayoutRow& row) {
    return set.selects_row(row) && !std::ranges::binary_search(skipped_lines, row.line_number);
  };
  // A row that equals a payment is skipped or refused, so that --allow-repeats does not pay it.
  std::vector<AdvisedSearch> refusals{
      make_cosigned_search(set, MatchRule::equal),
      make_late_search(set, MatchRule::equal),
      {{.payments = set.payout_payments, .rule = MatchRule::equal},
       "Other payouts made these payments, and --skip-paid does not count them, since they may be those of another "
       "period. For each row that is paid, by them or by a transfer, " +
           format_removal_advice() + " without --skip-paid"}};
  for (AdvisedSearch& refusal : refusals) refusal.search.selects_row = selects_remaining_row;
  PROOFLEDGER_RETURN_IF_ERROR(check_omitted_predecessor(set, skipped_payments));
  const Result<PaymentSet> ambiguous_payments = find_ambiguous_payments(skipped_payments);
  PROOFLEDGER_RETURN_IF_ERROR(ambiguous_payments);
  refusals.push_back(
      {{*ambiguous_payments, 0, MatchRule::equal, set.selects_row},
       "Version 0.2.0 may have counted these payments for another payout, since its --skip-paid recorded none. For "
       "each row that a transfer has paid for this payout, and not for another period, " +
           format_removal_advice() + " without --skip-paid"});
  return refuse_matches("payout_similar", refusals).map([&] { return skipped_payments; });
}

RepeatCheck::AdvisedSearch RepeatCheck::make_cosigned_search(const ComparisonSet& set, MatchRule rule) const {
  return {{{}, set.first_height, rule, set.selects_row, set.cosigned_legs},
          "These are legs that the wallet has cosigned, which --skip-paid cannot count. For each row that is paid, " +
              format_removal_advice()};
}

RepeatCheck::AdvisedSearch RepeatCheck::make_late_search(const ComparisonSet& set, MatchRule rule) const {
  return {{set.late_payments, 0, rule, set.selects_row},
          "These payments are a late retry or amendment of the predecessor or an older payout, and --skip-paid does "
          "not count them. For each row that is paid, " +
              format_removal_advice() + " without --skip-paid"};
}

RepeatCheck::AdvisedSearch RepeatCheck::make_revision_search(const ComparisonSet& set) {
  return {{.payments = set.payout_payments + set.late_payments,
           .rule = MatchRule::revision,
           .selects_row = set.selects_row},
          "Each row's reference looks like a revision of that payment's. If the file corrects an earlier one, give "
          "--amend, and that payout's --name or --payout-nonce with the nonce of the payment"};
}

Status RepeatCheck::check_new_name(const ComparisonSet& set) const {
  if (!selection_.payout.empty() || options_.name.empty()) return {};
  return refuse_matches(
      "payout_repeated",
      {{{.payments = set.payout_payments},
        fmt::format("The name \"{}\" is new, but a payout{} made these payments. If it was for this file, repeat its "
                    "exact name. If it was for an earlier period, give --after with the name of the latest such "
                    "payout, or --after-nonce if that has none",
                    options_.name, selection_.predecessor ? " after the given predecessor" : "")}});
}

Status RepeatCheck::check_unrecorded_skips(const ComparisonSet& set, const PaymentSet& counted_payments) const {
  if (!set.has_unrecorded_skips) return {};
  // Version 0.2.0 counted payments of the whole history, so the predecessor excludes none.
  const PaymentSet payments = collect_payments(log_.batches, open_nonces_) - collect_payments(selection_.payout) +
                              set.separate_payments - counted_payments;
  return refuse_matches("payout_similar",
                        {{{payments, 0, MatchRule::equal, set.selects_row},
                          "Version 0.2.0 may have counted these payments for this payout, since its --skip-paid "
                          "recorded none. Move each row that is still due to a new payout. For each listed row, " +
                              format_removal_advice()}});
}

Status RepeatCheck::check_key_without_extra_columns() const {
  if (!selection_.payout.empty() || !options_.name.empty()) return {};
  const PayoutKey key = compute_content_key(file_.content_hash, 0);
  for (const PayoutBatch& batch : std::views::reverse(log_.batches)) {
    if (batch.records_skips || batch.file.key != key) continue;
    if (selection_.predecessor && batch.payout_nonce <= selection_.predecessor->payout_nonce) continue;
    return make_error("payout_similar",
                      "{0} has the rows of a payout of an earlier version, and version 0.1.0 did not record extra "
                      "columns; nothing was sent. If it is that payout's file, give --payout-nonce {1}. Only if it is "
                      "for a later period, give --after-nonce {1}",
                      file_.path.string(), batch.payout_nonce);
  }
  return {};
}

Result<RepeatCheck::AdvisedSearch> RepeatCheck::make_separate_search(const ComparisonSet& set,
                                                                     const PaymentSet& skipped_payments) const {
  HistorySearch search{set.separate_payments, set.first_height, MatchRule::similar, set.selects_row};
  if (!skipped_payments.is_empty()) {
    // A skipped payment matches no further row, but still shows that several transactions have its reference.
    std::set<uint64_t> lines;
    PROOFLEDGER_RETURN_IF_ERROR(history_.search_rows(
        file_.rows, search, [&](uint64_t line_number, const PaidTransfer&) { lines.insert(line_number); }));
    search.payments = search.payments - skipped_payments;
    search.selects_row = [lines = std::move(lines)](const PayoutRow& row) { return lines.contains(row.line_number); };
  }
  return AdvisedSearch{
      std::move(search),
      fmt::format("No payout counts these payments. {} each row that is paid, {}",
                  options_.skips_paid_rows
                      ? "For"
                      : "If each has paid its row and equals it in all fields, add --skip-paid. Otherwise, for",
                  format_removal_advice())};
}

Status RepeatCheck::check_rows(const ComparisonSet& set, const PaymentSet& counted_payments) const {
  PROOFLEDGER_RETURN_IF_ERROR(check_new_name(set));
  PROOFLEDGER_RETURN_IF_ERROR(check_unrecorded_skips(set, counted_payments));
  if (options_.allows_repeats) return {};
  PROOFLEDGER_RETURN_IF_ERROR(check_key_without_extra_columns());
  const std::string removal_advice = format_removal_advice();
  const Result<AdvisedSearch> separate_search =
      make_separate_search(set, counted_payments - collect_payments(selection_.payout));
  PROOFLEDGER_RETURN_IF_ERROR(separate_search);
  std::vector<AdvisedSearch> searches{*separate_search, make_cosigned_search(set, MatchRule::similar),
                                      make_late_search(set, MatchRule::similar)};
  // check_new_name() has searched these for a new name.
  if (!selection_.payout.empty() || options_.name.empty()) {
    searches.push_back(
        {{.payments = set.payout_payments, .selects_row = set.selects_row},
         fmt::format("Other payouts made these payments. {}{}For each row that they have paid, {}",
                     selection_.payout.empty() ? "If the file is an edited version of one of them, give --amend. " : "",
                     set.has_new_rows
                         ? "If they were for earlier periods, give --after with the name of the latest, or "
                           "--after-nonce if that has none. "
                         : "",
                     removal_advice)});
  }
  if (selection_.payout.empty()) searches.push_back(make_revision_search(set));
  if (set.has_new_rows) {
    searches.push_back({{.payments = counted_payments, .rule = MatchRule::equal},
                        "Each is a duplicate of a paid row of the file; remove it unless it is a further payment"});
  }
  return refuse_matches("payout_similar", searches).map_error([](Error error) {
    error.message += ".\nAdd --allow-repeats only if ALL these rows are further payments";
    return error;
  });
}

Status RepeatCheck::check_changed_rows(const RowMatch& match) const {
  if (match.surplus_transfers.empty() || options_.allows_changed_rows) return {};
  RowErrors errors(file_.path);
  file_.rows.visit_rows([&](const PayoutRow& row) {
    if (!row.result.is_paid())
      errors.add_error(row.line_number, {"payout_row_changed", "may be the edit of a paid row"});
  });
  return errors.get_status("unpaid").map_error([&](Error error) {
    error.message += fmt::format(". The file lacks {} of this payout's transfers:\n", match.surplus_transfers.size());
    for (const PaidTransfer& paid : match.surplus_transfers | std::views::take(listed_transfer_count_max))
      error.message += describe_transfer(paid) + "\n";
    error.message +=
        "Restore the paid rows, and add a row for any further amount. Add --allow-changed-rows only if no unpaid row "
        "replaces one of these transfers";
    return error;
  });
}

Result<bool> RepeatCheck::has_concurrent_repeat() {
  const NonceSet compared_nonces = separate_nonces_;
  const Height first_height = checked_height_ + 1;
  PROOFLEDGER_RETURN_IF_ERROR(prove_separate_nonces());
  if (options_.allows_repeats) return false;
  Result<std::vector<PaidTransfer>> legs = history_.fetch_cosigned_legs(first_height);
  PROOFLEDGER_RETURN_IF_ERROR(legs);
  bool has_match = false;
  PROOFLEDGER_RETURN_IF_ERROR(
      history_.search_rows(file_.rows,
                           {.payments = PaymentSet::from_nonces(separate_nonces_ - compared_nonces),
                            .first_height = first_height,
                            .cosigned_legs = std::move(*legs)},
                           [&](uint64_t, const PaidTransfer&) { has_match = true; }));
  return has_match;
}

// The log shows which of its own nonces are used, so the size of the proofs does not depend on the earlier row count.
Status RepeatCheck::prove_separate_nonces() {
  PROOFLEDGER_RETURN_IF_ERROR(wallet_.wait_for_executed_transactions());
  checked_height_ = wallet_.get_observed_height();
  separate_nonces_ = NonceSet(NonceInterval(payout_log_nonces.first, log_.next_entry_nonce));
  const NonceSet other_nonces =
      NonceSet(make_nonce_interval({0, nonce_max})) - separate_nonces_ - collect_row_nonces(log_.batches);
  for (const PayoutBatch& batch : log_.batches) separate_nonces_ -= batch.entry_nonce;
  for (const NonceRange& range : list_nonce_ranges(other_nonces)) {
    const Result<NonceSet> used = wallet_.prove_used_nonces(range);
    PROOFLEDGER_RETURN_IF_ERROR(used);
    separate_nonces_ += *used;
  }
  return {};
}

Status RepeatCheck::refuse_matches(const ErrorCode& code, const std::vector<AdvisedSearch>& searches) const {
  std::string message;
  for (const auto& [search, advice] : searches) {
    const Result<std::map<uint64_t, std::string>> descriptions = describe_matches(search);
    PROOFLEDGER_RETURN_IF_ERROR(descriptions);
    RowErrors errors(file_.path);
    for (const auto& [line_number, description] : *descriptions) errors.add_error(line_number, {code, description});
    if (const Status status = errors.get_status("possibly repeated"); !status)
      message += fmt::format("{}{}. {}", message.empty() ? "" : ".\n", status.error().message, advice);
  }
  if (message.empty()) return {};
  return make_error(code, "{}", message);
}

// An earlier period's payment must not hide the one that has paid the row.
Result<std::map<uint64_t, std::string>> RepeatCheck::describe_matches(HistorySearch search) const {
  std::map<uint64_t, std::string> descriptions;
  std::set<uint64_t> listed_lines;
  PROOFLEDGER_RETURN_IF_ERROR(
      history_.search_rows(file_.rows, search, [&](uint64_t line_number, const PaidTransfer& paid) {
        std::string& description = descriptions[line_number];
        if (listed_lines.size() == listed_transfer_count_max) return;
        description = "may repeat " + describe_transfer(paid);
        listed_lines.insert(line_number);
        search.remove_payment(paid);
      }));
  for (size_t match_count = 0; match_count <= further_match_count_max && !listed_lines.empty(); ++match_count) {
    search.selects_row = [lines = std::exchange(listed_lines, {})](const PayoutRow& row) {
      return lines.contains(row.line_number);
    };
    PROOFLEDGER_RETURN_IF_ERROR(
        history_.search_rows(file_.rows, search, [&](uint64_t line_number, const PaidTransfer& paid) {
          descriptions[line_number] +=
              ", or " + (match_count < further_match_count_max ? describe_transfer(paid) : "further payments");
          listed_lines.insert(line_number);
          search.remove_payment(paid);
        }));
  }
  return descriptions;
}

std::string RepeatCheck::describe_transfer(const PaidTransfer& paid) const {
  return fmt::format("the payment of {} to wallet {} with the reference \"{}\" (height {}, nonce {}{})",
                     format_amount(paid.transfer.amount, currency_.decimal_count), paid.transfer.recipient,
                     format_reference(paid.transfer.reference), paid.height, paid.nonce,
                     paid.foreign_sender ? fmt::format(" of wallet {}", *paid.foreign_sender) : "");
}

std::string RepeatCheck::format_removal_advice() const {
  const NonceSet row_nonces = collect_row_nonces(selection_.payout);
  std::string advice = "remove the row, and run the file";
  if (!selection_.payout.empty()) advice += " with --amend";
  if (options_.name.empty() && !row_nonces.empty()) advice += fmt::format(" --payout-nonce {}", first(row_nonces));
  return advice;
}

bool is_repeat_refusal(const Error& error) {
  return error.code == "payout_similar" || error.code == "payout_repeated";
}

}  // namespace proofledger
