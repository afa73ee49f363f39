#include "payout/payout_approval.hpp"

#include "crypto/ed25519_bulk.hpp"
#include "payout/row_payment.hpp"

namespace proofledger {
namespace {

constexpr std::string_view file_header = "proofledger payout approval 1\n";

struct DueRow {
  uint64_t line_number = 0;
  PaymentAttempt payment;
  /// What an approver signs.
  Hash message;
};

std::vector<DueRow> list_due_rows(const PayoutFile& file, size_t chunk_index, const PayoutApproval& approval) {
  const PayoutFileOptions& options = file.options;
  std::vector<DueRow> due_rows;
  for (const PayoutRow& row : file.rows.read_chunk(chunk_index)) {
    if (row.result.status != RowStatus::unknown) continue;
    const PaymentAttempt payment{row.id, row.result.attempt};
    const Transaction transaction =
        make_attempt_transaction(options.sender, payment, make_row_payment(row, options.currency.code).operation,
                                 approval.generation, approval.expiry_time_ms);
    due_rows.push_back(
        {row.line_number, payment,
         compute_approval_message(transaction, options.chain_id, options.sender, approval.expiry_time_ms)});
  }
  return due_rows;
}

const Signature* find_signature(const PayoutApproval& approval, const PaymentAttempt& payment) {
  const auto row = std::ranges::lower_bound(approval.rows, payment, {}, &RowApproval::payment);
  return row != approval.rows.end() && row->payment == payment ? &row->signature : nullptr;
}

Result<Approval> find_row_approval(const PayoutApproval& approval, const Transaction& transaction) {
  PROOFLEDGER_RETURN_IF_ERROR(check_approval_expiry(approval, transaction.generation));
  const Signature* signature = find_signature(approval, transaction.payment.value());
  if (signature == nullptr)
    return make_error("approval_mismatch", "an approval lacks attempt {} of the id", transaction.payment->attempt);
  return Approval{transaction.sender, approval.expiry_time_ms, approval.public_key, *signature};
}

}  // namespace

Hash compute_payout_digest(const PayoutFile& file) {
  static constexpr HashDomain payout_domain("proofledger payout");
  Hash digest = hash_values(payout_domain, file.options.chain_id, file.options.sender, file.options.currency.code);
  file.rows.visit_rows([&](const PayoutRow& row) {
    digest = hash_values(payout_domain, digest, row.id, row.recipient, row.amount, row.reference);
  });
  return digest;
}

Result<PayoutApproval> approve_payout(const PayoutFile& file, uint64_t generation, uint64_t expiry_time_ms,
                                      const KeySeed& key_seed) {
  PayoutApproval approval{compute_payout_digest(file), generation, expiry_time_ms,
                          SigningKey(key_seed).get_public_key()};
  for (size_t chunk_index = 0; chunk_index < file.rows.get_chunk_count(); ++chunk_index) {
    const std::vector<DueRow> rows = list_due_rows(file, chunk_index, approval);
    if (approval.rows.size() + rows.size() > approved_row_count_max)
      return make_error("payout_too_large", "an approval covers at most {} rows; split the file",
                        approved_row_count_max);
    std::vector<Hash> messages(rows.size());
    std::ranges::transform(rows, messages.begin(), &DueRow::message);
    const std::vector<Signature> signatures = SigningKeyList(std::vector(rows.size(), key_seed)).sign_digests(messages);
    for (size_t index = 0; index < rows.size(); ++index)
      approval.rows.push_back({rows[index].payment, signatures[index]});
  }
  std::ranges::sort(approval.rows, {}, &RowApproval::payment);
  return approval;
}

Status verify_payout_approval(const PayoutApproval& approval, const PayoutFile& file) {
  if (approval.payout_digest != compute_payout_digest(file))
    return make_error("approval_mismatch", "it is of other rows, another wallet or another chain");
  for (size_t chunk_index = 0; chunk_index < file.rows.get_chunk_count(); ++chunk_index) {
    const std::vector<DueRow> rows = list_due_rows(file, chunk_index, approval);
    std::vector<SignedDigest> digests;
    for (const DueRow& row : rows) {
      const Signature* signature = find_signature(approval, row.payment);
      if (signature == nullptr) {
        return make_error(
            "approval_mismatch",
            "it lacks attempt {} of line {}; approve again, with this run's --retry-failed or --correct-failed",
            row.payment.attempt, row.line_number);
      }
      digests.push_back({approval.public_key, row.message, *signature});
    }
    if (const std::vector<uint32_t> indexes = find_invalid_digest_signatures(digests); !indexes.empty())
      return make_error("approval_mismatch", "its signature of line {} is invalid", rows[indexes.front()].line_number);
  }
  return {};
}

Status check_approval_expiry(const PayoutApproval& approval, uint64_t generation) {
  if (approval.generation != generation) {
    return make_error("approval_expired",
                      "an approval is of generation {}, and the ledger has {}; approve the file again",
                      approval.generation, generation);
  }
  if (approval.expiry_time_ms >= get_unix_time_ms()) return {};
  return make_error("approval_expired", "an approval has expired; approve the file again");
}

ApprovalSource make_payout_approver(std::vector<PayoutApproval> approvals) {
  const auto shared_approvals = std::make_shared<const std::vector<PayoutApproval>>(std::move(approvals));
  return [shared_approvals](const Transaction& transaction) -> Result<std::vector<Approval>> {
    std::vector<Approval> row_approvals;
    if (find_kind<CancelId>(transaction.operation) != nullptr) return row_approvals;
    for (const PayoutApproval& approval : *shared_approvals) {
      const Result<Approval> row_approval = find_row_approval(approval, transaction);
      PROOFLEDGER_RETURN_IF_ERROR(row_approval);
      row_approvals.push_back(*row_approval);
    }
    return row_approvals;
  };
}

std::string format_approval_file(const PayoutApproval& approval) {
  const Bytes bytes = encode(approval);
  return std::string(file_header).append(bytes.begin(), bytes.end());
}

Result<PayoutApproval> parse_approval_file(std::string_view content) {
  if (!content.starts_with(file_header)) return make_error("approval_invalid", "it is no file of \"payout approve\"");
  content.remove_prefix(file_header.size());
  Result<PayoutApproval> approval =
      decode<PayoutApproval>({reinterpret_cast<const uint8_t*>(content.data()), content.size()});
  if (!approval) return make_error("approval_invalid", "it is damaged: {}", approval.error().message);
  if (std::ranges::adjacent_find(approval->rows, std::greater_equal(), &RowApproval::payment) != approval->rows.end())
    return make_error("approval_invalid", "it is damaged: its rows do not ascend");
  return approval;
}

}  // namespace proofledger
