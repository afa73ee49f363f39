#include "client/signing.hpp"

namespace proofledger {

uint64_t get_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms;
}

uint64_t choose_expiry_time_ms(const SigningContext& context, Duration validity) {
  return std::max(get_unix_time_ms(), context.timestamp_ms) + (validity / 1ms);
}

Status sign_cosignatures(Transaction& transaction, const Hash& chain_id, const PublicKey& sender_key,
                         const KeySeeds& cosigner_key_seeds) {
  transaction.public_key = sender_key;
  const std::span<const Cosignature> existing = get_cosignatures(transaction.operation);
  std::vector<Cosignature> cosignatures(existing.begin(), existing.end());
  std::vector<SigningKey> keys;
  for (Cosignature& cosignature : cosignatures) {
    const auto seed = cosigner_key_seeds.find(cosignature.account_id);
    if (seed == cosigner_key_seeds.end())
      return make_error("cosignature_missing", "cosigner_key_seeds has no key of wallet {}", cosignature.account_id);
    cosignature.public_key = keys.emplace_back(seed->second).get_public_key();
    set_cosignature(transaction, cosignature);
  }
  for (size_t index = 0; index < keys.size(); ++index)
    cosign_transaction(transaction, chain_id, cosignatures[index].account_id, keys[index]);
  return {};
}

bool needs_new_signature(const SubmissionResult& result, bool renews_expiry) {
  return result.status == SubmissionStatus::rejected && (result.refusal == RefusalReason::wrong_generation ||
                                                         (renews_expiry && result.refusal == RefusalReason::expired));
}

}  // namespace proofledger
