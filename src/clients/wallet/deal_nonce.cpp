#include "wallet/deal_nonce.hpp"

#include "client/retry_identity.hpp"
#include "ledger/effects.hpp"
#include "ledger/transaction_format.hpp"

namespace proofledger {
namespace {

/// Signers on other machines and of other versions must get the same result.
Nonce derive_deal_nonce(const Operation& operation, uint32_t attempt) {
  Writer writer;
  write_operation(writer, normalize_deal(operation), TransactionFormat::version_1);
  writer.write(attempt);
  const Hash hash = hash_bytes(HashDomain("proofledger deal nonce"), writer.get_bytes());
  return first_draft_nonce + (Reader(hash.bytes).read<uint64_t>() % draft_nonce_count);
}

}  // namespace

bool is_deal(const Transaction& transaction) {
  return has_caller_reference(transaction.operation) &&
         (find_kind<Redeem>(transaction.operation) != nullptr ||
          !list_cosigners(transaction.sender, transaction.operation).empty());
}

bool can_repeat_deal(const Transaction& transaction) {
  return is_deal(transaction) ||
         (find_kind<AtomicTransfer>(transaction.operation) != nullptr && has_caller_reference(transaction.operation));
}

Operation normalize_deal(const Operation& operation) {
  const auto* transfer = find_kind<AtomicTransfer>(operation);
  if (transfer == nullptr) return replace_cosignatures(operation, {});
  std::vector<Leg> legs = transfer->legs;
  std::ranges::sort(legs, {}, [](const Leg& leg) { return std::tuple(leg.sender, leg.recipient, leg.amount); });
  return AtomicTransfer{legs, transfer->reference};
}

bool is_same_deal(const Operation& left, const Operation& right) {
  return is_same_operation(normalize_deal(left), normalize_deal(right));
}

AccountId get_deal_sender(const Transaction& transaction) {
  const auto* transfer = find_kind<AtomicTransfer>(transaction.operation);
  return transfer == nullptr ? transaction.sender : std::ranges::min(transfer->legs, {}, &Leg::sender).sender;
}

std::optional<uint32_t> find_deal_attempt(const Transaction& transaction) {
  if (transaction.sender != get_deal_sender(transaction)) return std::nullopt;
  for (uint32_t attempt = 0; attempt < nonce_attempt_count_max; ++attempt) {
    if (transaction.nonce == derive_deal_nonce(transaction.operation, attempt)) return attempt;
  }
  return std::nullopt;
}

AccountId choose_default_sender(const AtomicTransfer& transfer, std::optional<Nonce> nonce) {
  Transaction transaction{.sender = transfer.legs.front().sender, .nonce = nonce.value_or(0), .operation = transfer};
  if (!is_deal(transaction)) return transaction.sender;
  transaction.sender = get_deal_sender(transaction);
  return !nonce || find_deal_attempt(transaction) ? transaction.sender : transfer.legs.front().sender;
}

Result<bool> prove_attempt_used(Wallet& sender, const Operation& deal, Nonce nonce) {
  const Result<NonceSet> used = sender.prove_used_nonces({nonce, nonce});
  PROOFLEDGER_RETURN_IF_ERROR(used);
  if (used->empty()) return false;
  const auto consumers = sender.fetch_transactions({&nonce, 1});
  PROOFLEDGER_RETURN_IF_ERROR(consumers);
  const FinalTransaction& consumer = consumers->front();
  if (consumer.outcome != Outcome::applied || !is_same_deal(consumer.transaction.operation, deal)) return true;
  return tl::unexpected(make_applied_deal_error(consumer.height, {sender.get_id(), nonce}));
}

Result<Nonce> find_next_deal_nonce(const Operation& deal, const std::function<Result<bool>(Nonce)>& is_used) {
  for (uint32_t attempt = 0; attempt < nonce_attempt_count_max; ++attempt) {
    const Nonce nonce = derive_deal_nonce(deal, attempt);
    const Result<bool> is_nonce_used = is_used(nonce);
    PROOFLEDGER_RETURN_IF_ERROR(is_nonce_used);
    if (!*is_nonce_used) return nonce;
  }
  return make_error("nonces_exhausted",
                    "all {} nonces of this operation and reference are used, and none applied it; give another "
                    "--reference",
                    nonce_attempt_count_max);
}

Error make_applied_deal_error(Height height, const TransactionKey& key) {
  return {"possible_duplicate",
          fmt::format("this operation and reference were applied at height {}, with nonce {} of wallet {}; a further "
                      "deal needs its own reference",
                      height, key.nonce, key.sender)};
}

}  // namespace proofledger
