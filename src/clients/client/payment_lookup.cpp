#include "client/payment_lookup.hpp"

#include "api/payment_status.hpp"

namespace proofledger {

Status verify_id_statuses(const PaymentsQuery& query, const PaymentsAnswer& answer, FinalityVerifier& verifier) {
  if (!answer.id_proof || answer.id_proof->proof.account_id != query.account_id)
    return make_error("answer_invalid", "the answer has no id proof of wallet {}", query.account_id);
  const auto& [proof, finality] = *answer.id_proof;
  PROOFLEDGER_RETURN_IF_ERROR(verifier.verify_finality(finality));
  PROOFLEDGER_RETURN_IF_ERROR(verify_id_proof(proof, finality.headers.front().state_root));
  const std::vector<PaymentStatus> claims = classify_payments(query.account_id, query.ids, answer.transactions);
  std::vector<IdStatus> proven = proof.statuses;
  std::ranges::sort(proven, {}, &IdStatus::id);
  for (size_t index = 0; index < claims.size(); ++index) {
    const auto status = std::ranges::lower_bound(proven, query.ids[index], {}, &IdStatus::id);
    if (status == proven.end() || *status != IdStatus{query.ids[index], claims[index].attempt, claims[index].state})
      return make_error("answer_invalid", "the receipts and the id proof differ for the id at index {}", index);
  }
  return {};
}

void append_payment_results(AccountId account_id, std::span<const PaymentId> ids, PaymentsAnswer answer,
                            std::vector<PaymentResult>& results) {
  const std::vector<PaymentStatus> statuses = classify_payments(account_id, ids, answer.transactions);
  std::vector<BlockReceipts>& blocks = answer.transactions.receipts;
  std::vector<std::shared_ptr<const OutcomeProof>> proofs;
  proofs.reserve(blocks.size());
  for (BlockReceipts& block : blocks) proofs.push_back(std::make_shared<const OutcomeProof>(std::move(block.proof)));
  const auto get_receipt = [&](const ReceiptIndex& index) {
    return SubmissionResult{.status = SubmissionStatus::finalized,
                            .transaction = blocks[index.proof_index].transactions[index.record_index],
                            .proof = proofs[index.proof_index],
                            .record_offset = index.record_index};
  };
  for (size_t index = 0; index < ids.size(); ++index) {
    const PaymentStatus& status = statuses[index];
    PaymentResult& result = results.emplace_back(PaymentResult{.status = PaymentState::unused});
    if (status.receipt_index) {
      result = read_attempt_receipt(get_receipt(*status.receipt_index), account_id, ids[index]).value();
      result.is_repeat = true;
    }
    if (status.original_index) result.receipt = get_receipt(*status.original_index);
    if (status.pending_index)
      result.pending_outcome = answer.transactions.pending_transactions[*status.pending_index].outcome;
    result.proof_height = answer.id_proof.value().finality.headers.front().height;
  }
}

}  // namespace proofledger
