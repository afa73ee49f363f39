#include "client/signing.hpp"

namespace proofledger {

uint64_t get_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms;
}

uint64_t choose_expiry_time_ms(const SigningContext& context, Duration validity) {
  return std::max(get_unix_time_ms(), context.timestamp_ms) + (validity / 1ms);
}

Transaction make_attempt_transaction(AccountId sender, const PaymentAttempt& payment, const Operation& operation,
                                     uint64_t generation, uint64_t expiry_time_ms) {
  return {.sender = sender,
          .nonce = no_nonce,
          .expiry_height = no_expiry_height,
          .operation = operation,
          .format = TransactionFormat::version_2,
          .payment = payment,
          .generation = generation,
          .expiry_time_ms = expiry_time_ms};
}

ApprovalSource make_key_approver(const Hash& chain_id, std::multimap<AccountId, KeySeed> key_seeds) {
  return [chain_id, key_seeds = std::move(key_seeds)](const Transaction& transaction) {
    std::vector<Approval> approvals;
    approvals.reserve(key_seeds.size());
    for (const auto& [account_id, seed] : key_seeds)
      approvals.push_back(make_approval(transaction, chain_id, account_id, SigningKey(seed)));
    return approvals;
  };
}

Status collect_approvals(Transaction& transaction, const ApprovalSource& source) {
  if (!source) return {};
  set_approvals(transaction, {});
  const Result<std::vector<Approval>> approvals = source(transaction);
  PROOFLEDGER_RETURN_IF_ERROR(approvals);
  if (approvals->size() > approval_count_max) {
    return make_error("operation_too_large", "the transaction has {} approvals, expected at most {}", approvals->size(),
                      approval_count_max);
  }
  for (const Approval& approval : *approvals) {
    add_approval(transaction, approval);
    if (approval.expiry_time_ms != 0 &&
        (transaction.expiry_time_ms == 0 || approval.expiry_time_ms < transaction.expiry_time_ms))
      transaction.expiry_time_ms = approval.expiry_time_ms;
  }
  return {};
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
