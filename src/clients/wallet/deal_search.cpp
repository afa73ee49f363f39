#include "wallet/deal_search.hpp"

#include <map>
#include <set>
#include <thread>

#include "ledger/effects.hpp"
#include "wallet/confirmed_outcomes.hpp"
#include "wallet/missing_history.hpp"

namespace proofledger {
namespace {

constexpr Duration gap_retry_delay = 100ms;

struct DealSearch {
  /// The error for an applied transaction of the deal.
  std::optional<Error> duplicate;
  /// Why a part of the history was not searched.
  std::optional<Error> failure;
  /// The nonces of the deal's sender that two producers list as used.
  std::set<Nonce> used_nonces;
};

/// Every party's statement has an applied deal. The debited wallets come first, because theirs have the failures too.
std::vector<AccountId> list_parties(const Transaction& transaction) {
  std::set<AccountId> debited_ids;
  std::set<AccountId> credited_ids;
  visit_postings(transaction.sender, transaction.operation, [&](const Posting& posting) {
    if (posting.debited_account) debited_ids.insert(*posting.debited_account);
    if (posting.credited_account) credited_ids.insert(*posting.credited_account);
  });
  std::vector<AccountId> account_ids(debited_ids.begin(), debited_ids.end());
  std::ranges::set_difference(credited_ids, debited_ids, std::back_inserter(account_ids));
  return account_ids;
}

/// Searches the receipts of all issuers that the chain has had. The genesis has none, so a registry with at most one
/// change lists them. Returns false if that is not possible.
bool search_issuer_receipts(Client& client, const Operation& deal, Height height_min, Duration timeout,
                            DealSearch& search) {
  const Result<RegistryAnswer> answer = client.prove_registry();
  if (!answer || answer->finality.headers.front().height < height_min || answer->proof.registry.sequence > 1)
    return false;
  return std::ranges::all_of(answer->proof.registry.roles, [&](const RoleAssignment& assignment) {
    if (assignment.role != Role::issuer) return true;
    Wallet issuer(client, assignment.account_id, std::nullopt, timeout);
    issuer.observe_final_height(height_min);
    const Result<NonceSet> used = issuer.prove_used_nonces({0, nonce_max});
    if (!used || cardinality(*used) > scan_window_size) return false;
    const Status status = issuer.scan_transactions(*used, [&](const FinalTransaction& consumer) {
      if (consumer.outcome == Outcome::applied && is_same_deal(consumer.transaction.operation, deal))
        search.duplicate = make_applied_deal_error(consumer.height, {issuer.get_id(), consumer.transaction.nonce});
    });
    return status.has_value();
  });
}

DealSearch search_statement(Wallet& party, const Transaction& transaction, Duration timeout) {
  DealSearch search;
  // The first failure stays, because a caller may accept missing blocks, but no other gap.
  const auto set_failure = [&](const Error& error) {
    if (search.failure) return;
    search.failure = {error.code,
                      fmt::format("cannot search the statement of wallet {} for this operation and reference: {}",
                                  party.get_id(), error.message)};
  };
  if (const Status status = party.wait_for_executed_blocks(); !status) {
    set_failure(status.error());
    // While finality stalls, the final blocks can still show the deal to a caller that accepts an incomplete search.
    if (status.error().code != "timeout") return search;
  }
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  // The producers that list each fact. One alone can only cause a refusal.
  using Witnesses = std::set<uint32_t>;
  std::map<Nonce, Witnesses> nonce_witnesses;
  Witnesses opening_witnesses;
  Witnesses duplicate_witnesses;
  std::vector<OutcomeGap> gaps;
  const auto visit_gap = [&](const OutcomeGap& gap) {
    gaps.push_back(gap);
    opening_witnesses.clear();
  };
  const auto visit_entry = [&](uint32_t producer_index, const OutcomeEntry& entry) {
    const OutcomeRecord& record = entry.record;
    if (record.sender == transaction.sender &&
        (record.first_nonce >= first_draft_nonce || record.first_nonce == transaction.nonce)) {
      Witnesses& witnesses = nonce_witnesses[record.first_nonce];
      witnesses.insert(producer_index);
      if (witnesses.size() >= 2) search.used_nonces.insert(record.first_nonce);
    }
    if (record.outcome != Outcome::applied) return;
    if (is_opening(entry, party.get_id())) opening_witnesses.insert(producer_index);
    // No block before its opening has a deal of the party.
    if (opening_witnesses.size() >= 2) gaps.clear();
    if (!is_same_deal(entry.operation, transaction.operation)) return;
    if (record.sender == transaction.sender && !is_deal(transaction)) return;
    duplicate_witnesses.insert(producer_index);
    search.duplicate = make_applied_deal_error(entry.position.height, {record.sender, record.first_nonce});
    if (duplicate_witnesses.size() < 2) {
      search.duplicate->message = fmt::format("only producer-{} claims, and no second one confirms, that {}",
                                              producer_index, search.duplicate->message);
    }
  };
  const Height height = party.get_observed_height();
  const Status status =
      scan_confirmed_outcomes(party.get_client(), party.get_id(), 1, height, timeout, visit_entry, deadline, visit_gap);
  if (!gaps.empty() && find_kind<Redeem>(transaction.operation) != nullptr &&
      search_issuer_receipts(party.get_client(), transaction.operation, height, timeout, search))
    return search;
  if (!status) set_failure(status.error());
  // The scan did not wait for silent archives, so that it could reach the newest block. They get the remaining time.
  const auto get_remaining_time = [&] {
    return std::chrono::duration_cast<Duration>(deadline - std::chrono::steady_clock::now());
  };
  while (status && !search.duplicate && get_remaining_time() > gap_retry_delay &&
         std::ranges::any_of(gaps, &OutcomeGap::is_retryable)) {
    std::this_thread::sleep_for(gap_retry_delay);
    for (const OutcomeGap& gap : std::exchange(gaps, {})) {
      if (!gap.is_retryable ||
          !scan_confirmed_outcomes(party.get_client(), party.get_id(), gap.first_height, gap.last_height,
                                   get_remaining_time(), visit_entry, deadline, visit_gap))
        visit_gap(gap);
    }
  }
  std::ranges::stable_partition(gaps, [](const OutcomeGap& gap) { return gap.error.code != "unavailable"; });
  if (!gaps.empty()) set_failure(gaps.front().error);
  return search;
}

/// The search is incomplete if the token may read no party: the other signers may have signed offline, or earlier.
DealSearch search_deal(Client& client, const Transaction& transaction, Duration timeout) {
  DealSearch search;
  for (const AccountId account_id : list_parties(transaction)) {
    Wallet party(client, account_id, std::nullopt, timeout);
    search = search_statement(party, transaction, timeout);
    if (!search.failure || search.failure->code != "forbidden") return search;
  }
  // The token of a sole issuer covers every redemption.
  Wallet sender(client, transaction.sender, std::nullopt, timeout);
  if (find_kind<Redeem>(transaction.operation) != nullptr && sender.wait_for_executed_blocks() &&
      search_issuer_receipts(client, transaction.operation, sender.get_observed_height(), timeout, search))
    search.failure.reset();
  return search;
}

Status check_search(const DealSearch& search, std::optional<Nonce> nonce, bool is_confirmed) {
  if (search.duplicate) return tl::unexpected(*search.duplicate);
  if (!search.failure || is_confirmed) return {};
  const std::string_view advice = search.failure->code == "forbidden" ? "with a token that covers that wallet too"
                                                                      : "later or with a longer --timeout";
  return make_error(search.failure->code,
                    "{}; this command had no effect. Repeat it {}. Only if no earlier version, other program or other "
                    "issuer has applied this deal, add {}",
                    search.failure->message, advice, nonce ? fmt::format("--nonce {}", *nonce) : "an unused --nonce");
}

/// Without a cosigner, a nonce is the caller's ordinary idempotency key. So it confirms only a search that can never be
/// complete. An archive still has pruned blocks.
Status check_uncosigned_search(const DealSearch& search, std::optional<Nonce> nonce, bool is_confirmed) {
  if (search.duplicate || !search.failure ||
      (search.failure->code == "unavailable" && parse_last_missing_height(*search.failure)))
    return check_search(search, nonce, is_confirmed);
  return make_error(search.failure->code,
                    "{}; this command sent nothing. Repeat it later or with a longer --timeout, and keep any --nonce",
                    search.failure->message);
}

Result<Nonce> prove_next_deal_nonce(Wallet& sender, const Operation& deal) {
  return find_next_deal_nonce(deal, [&](Nonce nonce) { return prove_attempt_used(sender, deal, nonce); });
}

}  // namespace

Result<Nonce> choose_deal_nonce(Client& client, const Transaction& transaction, Duration timeout) {
  Wallet sender(client, transaction.sender, std::nullopt, timeout);
  Result<Nonce> nonce = prove_next_deal_nonce(sender, transaction.operation);
  if (!nonce && nonce.error().code != "forbidden") return nonce;
  const DealSearch search = search_deal(client, transaction, timeout);
  // A cosigner's token need not cover the sender, whose signature then checks the nonce.
  if (!nonce)
    nonce = find_next_deal_nonce(transaction.operation, [&](Nonce next) { return search.used_nonces.contains(next); });
  if (nonce) PROOFLEDGER_RETURN_IF_ERROR(check_search(search, *nonce, /*is_confirmed=*/false));
  return nonce;
}

Status check_no_equal_deal(Client& client, const Transaction& transaction, Duration timeout) {
  return check_uncosigned_search(search_deal(client, transaction, timeout), std::nullopt, /*is_confirmed=*/false);
}

Status check_deal(Client& client, const Transaction& transaction, Duration timeout, bool is_confirmed) {
  Wallet sender(client, transaction.sender, std::nullopt, timeout);
  const Result<NonceSet> used = sender.prove_used_nonces({transaction.nonce, transaction.nonce});
  if (used && !used->empty()) return {};
  if (!used && used.error().code != "forbidden") return tl::unexpected(used.error());
  if (used && find_deal_attempt(transaction).value_or(0) != 0) {
    const auto is_used_predecessor = [&](Nonce nonce) {
      return nonce == transaction.nonce ? false : prove_attempt_used(sender, transaction.operation, nonce);
    };
    const Result<Nonce> next_nonce = find_next_deal_nonce(transaction.operation, is_used_predecessor);
    PROOFLEDGER_RETURN_IF_ERROR(next_nonce);
    if (*next_nonce != transaction.nonce) {
      return make_error("possible_duplicate",
                        "this operation and reference can still execute with nonce {} of wallet {}, which precedes "
                        "nonce {}; draft or send them without --nonce",
                        *next_nonce, transaction.sender, transaction.nonce);
    }
  }
  const DealSearch search = search_deal(client, transaction, timeout);
  // The nonce may have been pending, or outside the token's scope.
  if (search.used_nonces.contains(transaction.nonce)) return {};
  if (!is_deal(transaction)) return check_uncosigned_search(search, transaction.nonce, is_confirmed);
  return check_search(search, transaction.nonce, is_confirmed);
}

}  // namespace proofledger
