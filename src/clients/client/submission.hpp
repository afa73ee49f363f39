#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "api/messages.hpp"
#include "base/result.hpp"

namespace proofledger {

struct Submission {
  /// Signed. Every retry sends exactly these bytes.
  Transaction transaction;
  /// Returned in the result.
  uint64_t tag = 0;
  /// Sends the first attempt to a different producer than the sender and nonce would otherwise select.
  bool uses_alternate_producer = false;
};

enum class SubmissionStatus : uint8_t {
  /// A verified receipt shows the outcome of this transaction, or of an equal operation that used its nonce or attempt.
  finalized,
  /// A verified receipt shows that a different operation used the nonce or attempt, so this one can never execute.
  conflict,
  /// Producers refused the transaction. That is their claim, and no proof of non-payment. After wrong_key or
  /// unknown_sender, a later rotation or opening can make the same bytes valid.
  rejected,
  /// The outcome is unknown, and the transaction may still execute. Retry with the same nonce or id only.
  timed_out,
  /// Producers showed a receipt for the nonce from before the pinned checkpoint, which the client does not trust. The
  /// outcome is unknown. Retry with the same nonce only, and without the checkpoint.
  before_checkpoint,
  /// The chain has lost a block that the client had verified, so the client sends nothing further. The outcome is
  /// unknown. See Client::check_chain().
  chain_mismatch,
  /// The producers run a version that cannot decode a request of this client. The outcome is unknown.
  version_mismatch,
};

/// Returns "final", "conflict", "rejected", "timeout", "before_checkpoint", "chain_mismatch" or "version_mismatch".
const char* get_submission_status_name(SubmissionStatus status);

struct SubmissionResult {
  uint64_t tag = 0;
  SubmissionStatus status = SubmissionStatus::timed_out;
  /// The transaction that consumed the nonce if there is a proof; otherwise the submitted one.
  Transaction transaction;
  /// Verified against the genesis. Set if and only if the status is `finalized` or `conflict`. Results share it.
  std::shared_ptr<const OutcomeProof> proof;
  /// Index of the transaction's record in proof->records.
  uint32_t record_offset = 0;
  /// The last refusal, if any producer sent one. Always set if the status is `rejected`.
  std::optional<RefusalReason> refusal;
  /// Set by sign_and_submit(): the status is `finalized`, but the receipt is for a transaction of another call.
  bool is_repeat = false;

  // These require a proof.
  const OutcomeRecord& get_record() const { return proof->records[record_offset]; }
  Height get_height() const { return proof->finality.headers.front().height; }
  /// Returns the index among the outcomes of the block.
  uint32_t get_outcome_index() const { return proof->indexes[record_offset]; }
  /// Returns a self-contained receipt.
  Receipt extract_receipt() const { return {transaction, extract_outcome_proof(*proof, record_offset)}; }
};

/// Receives each result exactly once, in groups of any size and in any order, on the protocol thread.
using ResultHandler = std::function<void(std::span<const SubmissionResult>)>;

Error make_version_error();

/// Returns why a result has no receipt.
Error describe_missing_receipt(const SubmissionResult& result);

/// Returns true if both have the same sender, nonce or attempt, and operation, whatever their expiry and signatures.
bool is_same_payment(const Transaction& left, const Transaction& right);

}  // namespace proofledger
