#include "wallet/draft_planning.hpp"

#include "net/host.hpp"
#include "wallet/deal_nonce.hpp"

namespace proofledger {
namespace {

/// Equal drafts with one nonce differ only in their expiry heights.
constexpr Height expiry_jitter_count = 256;
constexpr Height sampled_block_count = 32;

Result<Nonce> draw_unused_nonce(Wallet& sender) {
  for (uint32_t attempt = 0; attempt < nonce_attempt_count_max; ++attempt) {
    const Nonce nonce = first_draft_nonce + (get_native_random_source().draw_uint64() % draft_nonce_count);
    const Result<NonceSet> used = sender.prove_used_nonces({nonce, nonce});
    PROOFLEDGER_RETURN_IF_ERROR(used);
    if (used->empty()) return nonce;
  }
  return make_error("nonces_exhausted", "wallet {} has used most nonces for drafts; give --nonce", sender.get_id());
}

/// Reads no account, so that any token suffices.
Result<Height> extrapolate_height(Client& client, Duration validity) {
  const Result<RegistryAnswer> answer = client.prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  const auto& last = answer->finality.headers.front();
  if (last.height <= sampled_block_count) return last.height;
  const Result<FinalityProof> first = client.fetch_headers(last.height - sampled_block_count);
  // That header may be pruned, or precede the checkpoint.
  if (!first) return last.height;
  return last.height + extrapolate_block_count(validity, last.timestamp_ms - first->headers.front().timestamp_ms);
}

}  // namespace

Height extrapolate_block_count(Duration validity, uint64_t sample_duration_ms) {
  // Timestamps stand still after clocks are set back, and then do not show the block rate.
  if (sample_duration_ms <= sampled_block_count) return 0;
  constexpr uint64_t block_interval_min_ms = 5;
  return static_cast<Height>(validity / 1ms) * sampled_block_count * 3 / 2 /
         std::max(sample_duration_ms, sampled_block_count * block_interval_min_ms);
}

Result<Transaction> plan_draft(Wallet& sender, const OperationRequest& request) {
  // The choice may take long, so the validity begins after it.
  const Result<Nonce> nonce = request.nonce          ? *request.nonce
                              : request.choose_nonce ? request.choose_nonce()
                                                     : draw_unused_nonce(sender);
  PROOFLEDGER_RETURN_IF_ERROR(nonce);
  const Result<Height> default_height = sender.get_client().choose_expiry_height(request.validity);
  PROOFLEDGER_RETURN_IF_ERROR(default_height);
  const Result<Height> extrapolated_height = extrapolate_height(sender.get_client(), request.validity);
  PROOFLEDGER_RETURN_IF_ERROR(extrapolated_height);
  const Height height = std::max(*default_height, *extrapolated_height);
  if (request.nonce)
    return Transaction{request.sender, *nonce, encode_nonce_origin(height, NonceOrigin::caller), request.operation};
  const Height jitter = get_native_random_source().draw_uint64() % expiry_jitter_count;
  return Transaction{
      request.sender, *nonce, encode_nonce_origin(height + jitter, NonceOrigin::client),
      request.generates_reference ? replace_reference(request.operation, generate_reference()) : request.operation};
}

}  // namespace proofledger
