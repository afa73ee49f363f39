#include "payout/payout_selection.hpp"

#include <set>

#include "payout/payout_name.hpp"

namespace proofledger {
namespace {

constexpr HashDomain content_domain("proofledger payout content");

Result<Payout> find_payout_by_nonce(const PayoutLog& log, std::string_view option, Nonce row_nonce) {
  if (const PayoutBatch* batch = log.find_batch(row_nonce)) return log.list_batches(batch->payout_nonce);
  // A payout that has skipped all its rows has no row nonce.
  std::set<Nonce> payout_nonces;
  for (const PayoutBatch& batch : log.batches) {
    if (batch.entry_nonce == row_nonce || contains(collect_payments({&batch, 1}).collect_nonces(), row_nonce))
      payout_nonces.insert(batch.payout_nonce);
  }
  if (payout_nonces.size() == 1) return log.list_batches(*payout_nonces.begin());
  if (!payout_nonces.empty()) {
    return make_error("payout_ambiguous",
                      "{}: several payouts count nonce {}; give the nonce of one of their log entries: {}", option,
                      row_nonce, fmt::join(payout_nonces, ", "));
  }
  return make_error("payout_not_found", "{}: no payout of the wallet has a row with the nonce {}", option, row_nonce);
}

Result<Payout> find_payout_by_name(const PayoutLog& log, std::string_view option, const std::string& name) {
  if (Payout payout = log.find_payout(resolve_name_key(log, name)); !payout.empty()) return payout;
  return make_error("payout_not_found", "{}: the wallet has no payout with the name \"{}\"", option, name);
}

/// Returns the nonce of a payment among `nonces` that matches a row of `file`, if any.
Result<std::optional<Nonce>> find_matching_nonce(const PayoutFile& file, const NonceSet& nonces, MatchRule rule,
                                                 PaymentHistory& history) {
  std::optional<Nonce> matched_nonce;
  return history
      .search_rows(file.rows,
                   {.payments = PaymentSet::from_nonces(nonces),
                    .rule = rule,
                    .selects_row = [](const PayoutRow&) { return true; }},
                   [&](uint64_t, const PaidTransfer& paid) { matched_nonce = paid.nonce; })
      .map([&] { return matched_nonce; });
}

/// Returns true if receipts show that `file` is an edit of no other payout than `payout`. The log does not show the row
/// of a nonce that paid nothing, so a payout with such a nonce is not excluded.
Result<bool> exclude_other_payouts(const PayoutFile& file, const Payout& payout, const PayoutLog& log,
                                   const NonceSet& open_nonces, PaymentHistory& history) {
  const NonceSet other_nonces = collect_row_nonces(log.batches) - collect_row_nonces(payout);
  if (intersects(other_nonces, open_nonces)) return false;
  const Result<NonceSet> unpaid_nonces = history.find_unpaid_nonces(other_nonces);
  PROOFLEDGER_RETURN_IF_ERROR(unpaid_nonces);
  if (!unpaid_nonces->empty()) return false;
  return find_matching_nonce(file, other_nonces, MatchRule::similar, history).map(std::logical_not());
}

constexpr std::string_view amendment_advice =
    "add the --name of the payout that the file replaces or, if that has none, --payout-nonce with the nonce of one of "
    "its rows";

/// `payout` has the key of `file`, but an edit of another payout's file may have had the same result.
Status check_keyed_amendment(const PayoutFile& file, const Payout& payout, const PayoutLog& log,
                             const NonceSet& open_nonces, PaymentHistory& history) {
  const Result<bool> is_unique = exclude_other_payouts(file, payout, log, open_nonces, history);
  PROOFLEDGER_RETURN_IF_ERROR(is_unique);
  if (*is_unique) return {};
  return make_error("payout_ambiguous",
                    "--amend: {} is the file of a payout, but may be an edit of another one's; {}. --payout-nonce {} "
                    "selects the former, and the wallet's latest row has the nonce {}",
                    file.path.string(), amendment_advice, payout.front().payout_nonce,
                    last(collect_row_nonces(log.batches)));
}

/// Returns the payout that has paid a row of `file`, if receipts exclude all others.
Result<Payout> find_amended_payout(const PayoutFile& file, const PayoutOptions& options, const PayoutLog& log,
                                   const NonceSet& open_nonces, PaymentHistory& history) {
  const NonceSet row_nonces = collect_row_nonces(log.batches);
  if (row_nonces.empty()) return make_error("payout_not_found", "--amend: no payout of the wallet has sent a row");
  const auto matched_nonce = find_matching_nonce(file, row_nonces - open_nonces, MatchRule::equal, history);
  PROOFLEDGER_RETURN_IF_ERROR(matched_nonce);
  if (!*matched_nonce) {
    return make_error("payout_not_found",
                      "--amend: no payout has paid a row of {} with the same recipient, amount and reference; {}. The "
                      "wallet's latest row has the nonce {}",
                      file.path.string(), amendment_advice, last(row_nonces));
  }
  const Nonce paid_nonce = **matched_nonce;
  Payout payout = log.list_batches(log.find_batch(paid_nonce)->payout_nonce);
  if (is_identified_by_rows(file, options)) {
    const Result<bool> is_unique = exclude_other_payouts(file, payout, log, open_nonces, history);
    PROOFLEDGER_RETURN_IF_ERROR(is_unique);
    if (*is_unique) return payout;
  }
  return make_error("payout_ambiguous",
                    "--amend: the rows of {} do not identify one payout; {}. The payment at nonce {} equals a row, and "
                    "the wallet's latest row has the nonce {}",
                    file.path.string(), amendment_advice, paid_nonce, last(row_nonces));
}

Result<std::optional<PayoutBatch>> find_predecessor(const PayoutOptions& options, const PayoutLog& log,
                                                    const Payout& payout) {
  if (!options.predecessor_nonce && options.predecessor_name.empty()) return std::nullopt;
  const Result<Payout> predecessor = options.predecessor_nonce
                                         ? find_payout_by_nonce(log, "--after-nonce", *options.predecessor_nonce)
                                         : find_payout_by_name(log, "--after", options.predecessor_name);
  PROOFLEDGER_RETURN_IF_ERROR(predecessor);
  if (payout.empty() || predecessor->front().payout_nonce < payout.front().payout_nonce) return predecessor->front();
  return make_error("payout_ambiguous",
                    "this payout exists already, and the one given as its predecessor is not older; check --name and "
                    "--after");
}

}  // namespace

PayoutKey compute_content_key(const Hash& content_hash, uint64_t extra_digest) {
  return truncate_hash<PayoutKey>(extra_digest == 0 ? hash_values(content_domain, content_hash)
                                                    : hash_values(content_domain, content_hash, extra_digest));
}

bool is_identified_by_rows(const PayoutFile& file, const PayoutOptions& options) {
  return options.name.empty() && file.extra_columns.digest == 0;
}

Result<PayoutSelection> select_payout(const PayoutFile& file, const PayoutOptions& options, const PayoutLog& log,
                                      const NonceSet& open_nonces, PaymentHistory& history) {
  const PayoutKey key = options.name.empty() ? compute_content_key(file.content_hash, file.extra_columns.digest)
                                             : resolve_name_key(log, options.name);
  const Payout keyed_payout = log.find_payout(key);
  if (!keyed_payout.empty() && is_name_ambiguous(log, options.name)) {
    return make_error("payout_ambiguous",
                      "--name: \"{}\" may not be the name of the payout whose rows start at nonce {}, because their "
                      "non-ASCII numerals may be grouped differently, as in 1/11 and 11/1; nothing was sent. For that "
                      "payout, replace --name by --payout-nonce {}. For a new one, add a word to the name",
                      options.name, keyed_payout.front().first_row_nonce, keyed_payout.front().payout_nonce);
  }
  Result<Payout> payout = keyed_payout;
  if (options.payout_nonce) {
    payout = find_payout_by_nonce(log, "--payout-nonce", *options.payout_nonce);
    if (payout && !keyed_payout.empty() && *payout != keyed_payout) {
      return make_error("payout_ambiguous",
                        "--payout-nonce: {} is the file of another payout, whose rows start at nonce {}. To amend the "
                        "selected payout with these rows, add a column that distinguishes them, such as the period",
                        file.path.string(), keyed_payout.front().first_row_nonce);
    }
  } else if (!keyed_payout.empty() && options.is_amendment && options.name.empty()) {
    PROOFLEDGER_RETURN_IF_ERROR(check_keyed_amendment(file, keyed_payout, log, open_nonces, history));
  } else if (keyed_payout.empty() && (options.is_amendment || options.retries_failed_rows)) {
    if (!options.name.empty()) {
      payout = find_payout_by_name(log, options.is_amendment ? "--amend" : "--retry-failed", options.name);
    } else if (options.is_amendment) {
      payout = find_amended_payout(file, options, log, open_nonces, history);
    } else {
      return make_error("payout_not_found",
                        "--retry-failed: the rows of {} identify no payout of the wallet; repeat its --name, or give "
                        "--amend if the file was edited",
                        file.path.string());
    }
  }
  PROOFLEDGER_RETURN_IF_ERROR(payout);
  return find_predecessor(options, log, *payout).map([&](const std::optional<PayoutBatch>& predecessor) {
    return PayoutSelection{key, *payout, predecessor};
  });
}

}  // namespace proofledger
