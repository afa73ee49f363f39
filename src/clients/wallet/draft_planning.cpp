#include "wallet/draft_planning.hpp"

#include "ledger/effects.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

/// Above the nonces of payouts. The range is small enough to occupy at most an eighth of a nonce tree's leaves.
constexpr Nonce first_draft_nonce = Nonce{3} << 62;
constexpr Nonce draft_nonce_count = Nonce{1} << 22;
constexpr uint32_t nonce_attempt_count_max = 64;
/// Equal drafts with one nonce differ only in their expiry heights.
constexpr Height expiry_jitter_count = 256;
constexpr Height sampled_block_count = 32;

bool is_deal(const Transaction& transaction) {
  return has_caller_reference(transaction.operation) &&
         !list_cosigners(transaction.sender, transaction.operation).empty();
}

/// Signers on other machines and of other versions must get the same result.
Nonce derive_deal_nonce(const Operation& operation, uint32_t attempt) {
  const Hash hash = hash_values(HashDomain("proofledger deal nonce"), replace_cosignatures(operation, {}), attempt);
  return first_draft_nonce + (Reader(hash.bytes).read<uint64_t>() % draft_nonce_count);
}

Status check_deal_unapplied(Wallet& sender, const Operation& operation, Nonce used_nonce) {
  const auto consumers = sender.fetch_transactions({&used_nonce, 1});
  PROOFLEDGER_RETURN_IF_ERROR(consumers);
  const FinalTransaction& consumer = consumers->front();
  if (consumer.outcome != Outcome::applied || !is_same_operation(consumer.transaction.operation, operation)) return {};
  return make_error(ErrorCode::from_name("possible_duplicate"),
                    "this operation and reference were applied at height {}, with nonce {}; a further deal needs its "
                    "own reference",
                    consumer.height, used_nonce);
}

Result<Nonce> choose_draft_nonce(Wallet& sender, const Transaction& transaction) {
  for (uint32_t attempt = 0; attempt < nonce_attempt_count_max; ++attempt) {
    const Nonce nonce = is_deal(transaction)
                            ? derive_deal_nonce(transaction.operation, attempt)
                            : first_draft_nonce + (get_native_random_source().draw_uint64() % draft_nonce_count);
    const Result<NonceSet> used = sender.prove_used_nonces({nonce, nonce});
    PROOFLEDGER_RETURN_IF_ERROR(used);
    if (used->empty()) return nonce;
    if (is_deal(transaction)) PROOFLEDGER_RETURN_IF_ERROR(check_deal_unapplied(sender, transaction.operation, nonce));
  }
  return make_error("nonces_exhausted", "wallet {} has used most nonces for drafts; give --nonce", sender.get_id());
}

/// Returns the height that the chain reaches within `validity` at 1.5 times its recent block rate.
Result<Height> extrapolate_height(Wallet& sender, Duration validity) {
  const Result<FinalAccount> state = sender.prove_account();
  PROOFLEDGER_RETURN_IF_ERROR(state);
  if (state->height <= sampled_block_count) return state->height;
  const Result<FinalityProof> last = sender.get_client().fetch_headers(state->height);
  PROOFLEDGER_RETURN_IF_ERROR(last);
  const Result<FinalityProof> first = sender.get_client().fetch_headers(state->height - sampled_block_count);
  // That header may be pruned, or precede the checkpoint.
  if (!first) return state->height;
  const uint64_t duration_ms = last->headers.front().timestamp_ms - first->headers.front().timestamp_ms;
  return state->height +
         (static_cast<Height>(validity / 1ms) * sampled_block_count * 3 / 2 / std::max<uint64_t>(duration_ms, 1));
}

}  // namespace

Result<Transaction> plan_draft(Wallet& sender, const OperationRequest& request) {
  const Result<Height> default_height = sender.get_client().choose_expiry_height(request.validity);
  PROOFLEDGER_RETURN_IF_ERROR(default_height);
  const Result<Height> extrapolated_height = extrapolate_height(sender, request.validity);
  PROOFLEDGER_RETURN_IF_ERROR(extrapolated_height);
  const Height height = std::max(*default_height, *extrapolated_height);
  if (request.nonce) {
    return Transaction{request.sender, *request.nonce, encode_nonce_origin(height, NonceOrigin::caller),
                       request.operation};
  }
  const Height jitter = get_native_random_source().draw_uint64() % expiry_jitter_count;
  Transaction transaction{.sender = request.sender,
                          .expiry_height = encode_nonce_origin(height + jitter, NonceOrigin::client),
                          .operation = request.generates_reference
                                           ? replace_reference(request.operation, generate_reference())
                                           : request.operation};
  return choose_draft_nonce(sender, transaction).map([&](Nonce nonce) {
    transaction.nonce = nonce;
    return transaction;
  });
}

bool may_repeat_deal(const Transaction& transaction) {
  if (!is_deal(transaction)) return false;
  const auto* transfer = find_kind<AtomicTransfer>(transaction.operation);
  return transaction.nonce != derive_deal_nonce(transaction.operation, 0) ||
         (transfer != nullptr && transaction.sender != transfer->legs.front().sender);
}

}  // namespace proofledger
