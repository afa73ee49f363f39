#include "client/payment.hpp"

#include "client/nonce_allocator.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

constexpr unsigned conflict_count_max = 64;

Result<SubmissionResult> send_transfer(Client& client, const SigningKey& key, const Payment& payment, Nonce nonce,
                                       const ClientReference& reference) {
  const Result<Height> expiry_height = client.choose_expiry_height(payment.validity);
  PROOFLEDGER_RETURN_IF_ERROR(expiry_height);
  const Transaction transaction{.sender = payment.sender,
                                .nonce = nonce,
                                .expiry_height = *expiry_height,
                                .operation = Transfer{payment.recipient, payment.amount, reference}};
  return sign_and_submit(client, key, transaction, payment.on_signed);
}

Result<SubmissionResult> send_with_nonce(Client& client, const SigningKey& key, const Payment& payment) {
  auto result = send_transfer(client, key, payment, *payment.nonce, payment.reference.value_or(ClientReference{}));
  if (result && result->status == SubmissionStatus::conflict && !payment.reference) {
    const auto* transfer = std::get_if<Transfer>(&result->transaction.operation);
    if (transfer != nullptr && transfer->recipient == payment.recipient && transfer->amount == payment.amount) {
      result->status = SubmissionStatus::finalized;
      result->is_repeat = true;
    }
  }
  return result;
}

/// `conflict_count` is the number of nonces that the caller has lost to other transactions in a row.
Result<Nonce> choose_nonce(Client& client, AccountId sender, unsigned conflict_count) {
  const Result<AccountsAnswer> answer = client.fetch_accounts({sender});
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  if (!answer->accounts.front()) return make_error("unknown_account", "sender {} does not exist", sender);
  Account account = *answer->accounts.front();
  if (conflict_count != 0) {
    if (const Result<AccountProofAnswer> proven = client.prove_account(sender))
      account.next_nonce = std::max(account.next_nonce, proven->proof.account.next_nonce);
  }

  // Of the senders that race for the lowest nonce, only one wins in each round, so repeated losers spread over up to
  // 256 nonces. Later payments fill the gaps.
  const uint64_t candidate_count = uint64_t{1} << (2 * (std::clamp(conflict_count, 1U, 5U) - 1));
  NonceAllocator allocator(account);
  std::optional<Nonce> nonce = allocator.allocate_nonce();
  if (!nonce) return make_error("nonces_exhausted", "sender {} has no unused nonce", sender);
  for (uint64_t skip_count = get_native_random_source().draw_uint64() % candidate_count; skip_count > 0; --skip_count) {
    nonce = allocator.allocate_nonce().value_or(*nonce);
  }
  return *nonce;
}

}  // namespace

// Verification accepts only canonical signatures, so nobody without the key can turn this one into another.
Result<SubmissionResult> sign_and_submit(Client& client, const SigningKey& key, Transaction transaction,
                                         const std::function<void(const Transaction&)>& on_signed) {
  sign_transaction_randomized(transaction, client.get_chain().chain_id, key);
  if (on_signed) on_signed(transaction);
  Result<SubmissionResult> result = client.submit_and_wait(transaction);
  if (result) result->is_repeat = result->status == SubmissionStatus::finalized && result->transaction != transaction;
  return result;
}

Result<SubmissionResult> send_with_unused_nonce(Client& client, AccountId sender, bool requires_own_effect,
                                                const std::function<Result<SubmissionResult>(Nonce)>& send) {
  for (unsigned conflict_count = 0; conflict_count < conflict_count_max; ++conflict_count) {
    Result<SubmissionResult> result = choose_nonce(client, sender, conflict_count).and_then(send);
    const bool is_nonce_lost =
        result && (result->status == SubmissionStatus::conflict || (requires_own_effect && result->is_repeat));
    if (!is_nonce_lost) return result;
  }
  return make_error("nonce_contention",
                    "other transactions of sender {} took {} nonces in a row; this one had no effect", sender,
                    conflict_count_max);
}

Result<SubmissionResult> send_payment(Client& client, const SigningKey& key, const Payment& payment) {
  if (payment.nonce) return send_with_nonce(client, key, payment);

  ClientReference random_reference;
  get_native_random_source().fill_bytes(random_reference.bytes);
  const ClientReference reference = payment.reference.value_or(random_reference);
  // Only a retry of this payment can have its random reference.
  const bool requires_own_effect = payment.reference.has_value();
  return send_with_unused_nonce(client, payment.sender, requires_own_effect,
                                [&](Nonce nonce) { return send_transfer(client, key, payment, nonce, reference); });
}

}  // namespace proofledger
