#include "wallet/account_salting.hpp"

#include <map>

#include "client/nonce_allocator.hpp"

namespace proofledger {
namespace {

/// Bounds the transactions in flight, each of which costs producers as much hashing as several transfers.
constexpr size_t window_size = 8192;

/// Sends the last of `operations`, and keeps those among them whose nonce another transaction took.
Status send_window(Wallet& wallet, std::vector<SaltAccounts>& operations) {
  const Result<FinalAccount> state = wallet.prove_account();
  PROOFLEDGER_RETURN_IF_ERROR(state);
  NonceAllocator allocator(state->account);
  std::vector<Transaction> transactions;
  std::map<Nonce, SaltAccounts> unconfirmed_operations;
  for (; !operations.empty() && transactions.size() < window_size; operations.pop_back()) {
    const std::optional<Nonce> nonce = allocator.allocate_nonce();
    if (!nonce) return make_error("nonces_exhausted", "wallet {} has no unused nonce", wallet.get_id());
    transactions.push_back({.nonce = *nonce, .operation = operations.back()});
    unconfirmed_operations.emplace(*nonce, operations.back());
  }
  const auto results = wallet.send_batch(std::move(transactions));
  PROOFLEDGER_RETURN_IF_ERROR(results);
  for (const SubmissionResult& result : *results) {
    if (!result.proof) return tl::unexpected(describe_missing_receipt(result));
    if (result.status == SubmissionStatus::finalized) unconfirmed_operations.erase(result.transaction.nonce);
  }
  for (const auto& [nonce, operation] : unconfirmed_operations) operations.push_back(operation);
  return {};
}

}  // namespace

Result<uint32_t> salt_all_accounts(Wallet& wallet) {
  const Result<FinalAccount> state = wallet.prove_account();
  PROOFLEDGER_RETURN_IF_ERROR(state);
  std::vector<SaltAccounts> operations;
  for (uint64_t first = 0; first < state->account_count; first += salted_account_count_max) {
    const uint64_t end = std::min<uint64_t>(first + salted_account_count_max, state->account_count);
    operations.push_back({static_cast<AccountId>(first), static_cast<AccountId>(end - 1)});
  }
  while (!operations.empty()) PROOFLEDGER_RETURN_IF_ERROR(send_window(wallet, operations));
  return state->account_count;
}

}  // namespace proofledger
