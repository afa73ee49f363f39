#include "wallet/wallet.hpp"

#include <thread>

#include "base/hex.hpp"
#include "client/payment.hpp"
#include "ledger/nonce_growth.hpp"
#include "wallet/page_size.hpp"
#include "wallet/statement_check.hpp"

namespace proofledger {
namespace {

constexpr Duration transaction_validity = 10min;
constexpr Duration retry_delay = 20ms;
/// So few used ranges cannot take large_tree_leaf_count leaves.
constexpr size_t small_tree_range_count_max = 8;
constexpr size_t probe_size_min = 16;
constexpr size_t probe_growth_factor = 4;

/// Returns the lowest of `nonces` from `first_nonce` on. One cancellation may cover an interval that is longer than
/// scan_window_size, and a query quota counts each nonce, so such an interval fills the window only to `probe_size`.
std::vector<Nonce> list_scan_window(const NonceSet& nonces, Nonce first_nonce, size_t probe_size) {
  std::vector<Nonce> window;
  for (auto interval = nonces.lower_bound(NonceInterval(first_nonce)); interval != nonces.end(); ++interval) {
    const size_t size_max = interval->upper() - interval->lower() > scan_window_size ? probe_size : scan_window_size;
    for (Nonce nonce = std::max(first_nonce, interval->lower()); nonce < interval->upper(); ++nonce) {
      if (window.size() >= size_max) return window;
      window.push_back(nonce);
    }
  }
  return window;
}

/// Returns the ranges that cancel `unused`. A large nonce tree accepts a wide one only at its lowest unused nonce.
std::vector<NonceRange> plan_cancellations(const Account& account, const NonceSet& unused) {
  const bool may_be_large = account.used_nonces.size() > small_tree_range_count_max;
  std::vector<NonceRange> ranges;
  for (const NonceRange& gap : list_nonce_ranges(unused)) {
    if (may_be_large && gap.first != account.next_nonce) {
      std::ranges::copy(split_wide_range(gap), std::back_inserter(ranges));
    } else {
      ranges.push_back(gap);
    }
  }
  return ranges;
}

}  // namespace

Wallet::Wallet(Client& client, AccountId account_id, const std::optional<KeySeed>& key_seed, Duration timeout)
    : client_(client),
      account_id_(account_id),
      key_(key_seed),
      timeout_(timeout),
      registry_(make_genesis_registry(client.get_chain().genesis)) {}

Status Wallet::retry_until_timeout(std::string_view subject, const std::function<Result<bool>()>& attempt) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout_;
  while (true) {
    const Result<bool> is_done = attempt();
    PROOFLEDGER_RETURN_IF_ERROR(is_done);
    if (*is_done) return {};
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error("timeout", "no producer delivered {} of wallet {} within {} s", subject, account_id_,
                        timeout_ / 1s);
    }
    std::this_thread::sleep_for(retry_delay);
  }
}

Result<FinalAccount> Wallet::prove_account(Nonce first_nonce) {
  FinalAccount state;
  PROOFLEDGER_RETURN_IF_ERROR(retry_until_timeout("a recent proof", [&] {
    return client_.prove_nonces({account_id_, first_nonce}).map([&](const AccountProofAnswer& answer) {
      state = {.height = answer.finality.headers.front().height,
               .account = answer.proof.account,
               .account_count = answer.proof.account_count,
               .has_genesis_registry = !answer.proof.registry_hash,
               .proof = std::make_shared<const AccountProofAnswer>(answer)};
      return state.height >= observed_height_;
    });
  }));
  observe_final_height(state.height);
  const Status status = retry_until_timeout("the currency", [&]() -> Result<bool> {
    if (registry_.find_currency(state.account.currency) == nullptr) {
      PROOFLEDGER_RETURN_IF_ERROR(
          client_.prove_registry().map([&](const RegistryAnswer& answer) { registry_ = answer.proof.registry; }));
    }
    return registry_.find_currency(state.account.currency) != nullptr;
  });
  PROOFLEDGER_RETURN_IF_ERROR(status);
  state.currency = *registry_.find_currency(state.account.currency);
  return state;
}

Result<FinalAccount> Wallet::prove_current_account() {
  if (client_.get_producer_count() == 1) {
    return make_error("producer_unknown",
                      "this needs proofs of wallet {} from 2 producers or replicas, but the options name only 1",
                      account_id_);
  }
  const auto has_two_answers = [](std::span<const Answer> answers) { return answers.size() >= 2; };
  PROOFLEDGER_RETURN_IF_ERROR(retry_until_timeout("a second proof", [&]() -> Result<bool> {
    const std::vector<Answer> answers = client_.collect_answers(AccountProofQuery{account_id_}, has_two_answers);
    for (const Answer& answer : answers)
      observe_final_height(std::get<AccountProofAnswer>(answer).finality.headers.front().height);
    return has_two_answers(answers);
  }));
  return prove_account();
}

Result<NonceSet> Wallet::prove_used_nonces(NonceRange bounds) {
  NonceSet nonces;
  while (bounds.first <= bounds.last) {
    const Result<FinalAccount> state = prove_account(bounds.first);
    PROOFLEDGER_RETURN_IF_ERROR(state);
    const Account& account = state->account;
    const auto omitted = std::ranges::upper_bound(account.omitted_nonces, bounds.first, {}, &NonceRange::first);
    const Nonce last_proven_nonce =
        omitted == account.omitted_nonces.end() ? bounds.last : std::min(bounds.last, omitted->first - 1);
    const NonceInterval proven = make_nonce_interval({bounds.first, last_proven_nonce});
    nonces += NonceInterval(0, account.next_nonce) & proven;
    for (const NonceRange& range : account.used_nonces) nonces += make_nonce_interval(range) & proven;
    bounds.first = last_proven_nonce + 1;
  }
  return nonces;
}

Result<NonceSet> Wallet::prove_unused_nonces(NonceRange bounds) {
  return prove_used_nonces(bounds).map(
      [&](const NonceSet& used) { return NonceSet(make_nonce_interval(bounds)) - used; });
}

Status Wallet::check_key(const Account& account) const {
  if (!key_ || account.accepts_key(key_->get_public_key())) return {};
  if (find_signers(account.controls) != nullptr) {
    return make_error("wrong_key",
                      "the signing key {} is neither a signer nor the hot key of wallet {}; see --key-file",
                      format_hex(key_->get_public_key()), account_id_);
  }
  return make_error("wrong_key", "wallet {} has the public key {}, but the signing key has {}; see --key-file",
                    account_id_, format_hex(account.key), format_hex(key_->get_public_key()));
}

Result<LookupAnswer> Wallet::look_up_nonce(Nonce nonce) {
  const Result<NonceSet> used = prove_used_nonces({nonce, nonce});
  PROOFLEDGER_RETURN_IF_ERROR(used);
  Result<LookupAnswer> answer;
  PROOFLEDGER_RETURN_IF_ERROR(retry_until_timeout("the receipt of a used nonce", [&] {
    answer = client_.look_up_transaction({account_id_, nonce});
    return !answer || answer->receipt || used->empty();
  }));
  return answer;
}

Result<std::vector<FinalTransaction>> Wallet::fetch_transactions(std::span<const Nonce> nonces) {
  std::vector<StatusRequest> requests;
  for (const Nonce nonce : nonces) requests.push_back({.key = {account_id_, nonce}});
  std::vector<FinalTransaction> transactions;
  PROOFLEDGER_RETURN_IF_ERROR(retry_until_timeout("the receipts of used nonces", [&] {
    return client_.fetch_statuses(std::span(requests).subspan(transactions.size())).map([&](const auto& statuses) {
      for (const TransactionStatus& status : statuses) {
        if (!status.transaction || !status.outcome || !status.height || status.state != TransactionState::final)
          return false;
        transactions.push_back({*status.transaction, *status.outcome, *status.height});
      }
      return true;
    });
  }));
  return transactions;
}

Status Wallet::scan_transactions(const NonceSet& nonces, const std::function<void(const FinalTransaction&)>& visit) {
  size_t probe_size = probe_size_min;
  for (Nonce next_nonce = 0; !nonces.empty() && next_nonce < upper(nonces);) {
    const auto transactions = fetch_transactions(list_scan_window(nonces, next_nonce, probe_size));
    PROOFLEDGER_RETURN_IF_ERROR(transactions);
    size_t visited_count = 0;
    for (const FinalTransaction& consumer : *transactions) {
      const Nonce last_nonce = get_last_nonce(consumer.transaction);
      if (last_nonce < next_nonce) continue;
      visit(consumer);
      ++visited_count;
      next_nonce = last_nonce + 1;
    }
    probe_size = std::clamp(probe_growth_factor * visited_count, probe_size_min, scan_window_size);
  }
  return {};
}

Status Wallet::scan_statement(Height first_height, Height last_height,
                              const std::function<void(const OutcomeEntry&)>& visit,
                              std::optional<uint32_t> producer_index) {
  StatementQuery query{.account_id = account_id_,
                       .from = RangeBound{.value = first_height},
                       .to = RangeBound{.value = last_height},
                       .entry_count_max = initial_page_size};
  StatementCheck check(account_id_);
  do {
    Result<StatementAnswer> page;
    PROOFLEDGER_RETURN_IF_ERROR(retry_until_timeout("the statement", [&] {
      page = client_.fetch_statement(query, producer_index);
      return page || page.error().code != "not_found";
    }));
    PROOFLEDGER_RETURN_IF_ERROR(page);
    PROOFLEDGER_RETURN_IF_ERROR(check.add_page(*page));
    for (const StatementEntry& entry : page->entries) visit(entry.entry);
    query.cursor = page->next_cursor;
    query.entry_count_max = choose_next_page_size(query.entry_count_max, page->entries.size());
  } while (query.cursor);
  return {};
}

Result<std::vector<SubmissionResult>> Wallet::send_batch(std::vector<Transaction> transactions) {
  const Result<Height> expiry_height = client_.choose_expiry_height(transaction_validity);
  PROOFLEDGER_RETURN_IF_ERROR(expiry_height);
  const Result<SigningContext> context = client_.get_signing_context();
  PROOFLEDGER_RETURN_IF_ERROR(context);
  for (Transaction& transaction : transactions) {
    transaction.sender = account_id_;
    transaction.expiry_height = *expiry_height;
    transaction.format = TransactionFormat::version_2;
    transaction.generation = context->generation;
  }
  sign_transactions(transactions, client_.get_chain().chain_id,
                    std::vector(transactions.size(), key_.value().get_seed()));
  Result<std::vector<SubmissionResult>> results = client_.submit_and_wait(transactions);
  PROOFLEDGER_RETURN_IF_ERROR(results);
  PROOFLEDGER_RETURN_IF_ERROR(client_.check_chain());
  for (const SubmissionResult& result : *results) {
    if (result.proof) observe_final_height(result.get_height());
  }
  return results;
}

Result<SubmissionResult> Wallet::send_new_operation(const Operation& operation) {
  Result<SubmissionResult> result = send_with_unused_nonce(client_, account_id_, [&](Nonce nonce) {
    return client_.choose_expiry_height(transaction_validity)
        .and_then([&](Height height) {
          return sign_and_submit(client_, key_.value(), {account_id_, nonce, height, operation});
        })
        .map([&](SubmissionResult attempt) {
          if (attempt.is_repeat && !is_governance_change(operation)) attempt.status = SubmissionStatus::conflict;
          return attempt;
        });
  });
  PROOFLEDGER_RETURN_IF_ERROR(result);
  PROOFLEDGER_RETURN_IF_ERROR(client_.check_chain());
  if (!result->proof) return tl::unexpected(describe_missing_receipt(*result));
  observe_final_height(result->get_height());
  return result;
}

Result<Height> Wallet::rotate_key(const PublicKey& new_key) {
  const Result<SubmissionResult> result = send_new_operation(RotateKey{new_key});
  if (result) return result->get_height();
  if (result.error().code != "wrong_key") return tl::unexpected(result.error());
  // The rotation of an interrupted run may be pending.
  const Status status = retry_until_timeout("a proof of the new key", [&] {
    return prove_account().map([&](const FinalAccount& state) { return state.account.key != key_->get_public_key(); });
  });
  PROOFLEDGER_RETURN_IF_ERROR(status);
  return prove_account().and_then([&](const FinalAccount& state) -> Result<Height> {
    if (state.account.key != new_key) return tl::unexpected(result.error());
    return state.height;
  });
}

// A cancellation is skipped if a transaction in flight takes any of its nonces first, so the gaps are read again.
Result<uint64_t> Wallet::cancel_nonces(NonceRange nonces) {
  uint64_t cancelled_count = 0;
  const auto cancel_gaps = [&]() -> Result<bool> {
    const Result<NonceSet> unused = prove_unused_nonces(nonces);
    PROOFLEDGER_RETURN_IF_ERROR(unused);
    const Result<FinalAccount> state = prove_account();
    PROOFLEDGER_RETURN_IF_ERROR(state);
    std::vector<Transaction> cancellations;
    for (const NonceRange& gap : plan_cancellations(state->account, *unused))
      cancellations.push_back({.nonce = gap.first, .operation = CancelNonces{gap.last}});
    const Result<std::vector<SubmissionResult>> results = send_batch(std::move(cancellations));
    PROOFLEDGER_RETURN_IF_ERROR(results);
    bool is_complete = true;
    for (const SubmissionResult& result : *results) {
      if (!result.proof && result.refusal != RefusalReason::invalid_fields)
        return tl::unexpected(describe_missing_receipt(result));
      const bool is_final = result.status == SubmissionStatus::finalized;
      if (is_final) cancelled_count += get_last_nonce(result.transaction) - result.transaction.nonce + 1;
      is_complete &= is_final;
    }
    return is_complete;
  };
  PROOFLEDGER_RETURN_IF_ERROR(retry_until_timeout("the receipt of a cancellation", cancel_gaps));
  return cancelled_count;
}

}  // namespace proofledger
