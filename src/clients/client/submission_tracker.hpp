#pragma once

#include <map>

#include "client/receipt_verification.hpp"
#include "client/submission_sender.hpp"

namespace proofledger {

/// Follows each submission until its one result: a verified receipt, a confirmed refusal or a timeout.
class SubmissionTracker {
 public:
  struct Dependencies {
    Runtime runtime;
    const ClientSettings& settings;
    ProducerPool& pool;
    FinalityVerifier& verifier;
    ClientStatistics& statistics;
  };

  explicit SubmissionTracker(const Dependencies& dependencies);

  /// The caller enforces in_flight_count_max.
  void add_submissions(std::span<const Submission> submissions, ResultHandler on_results);
  size_t get_in_flight_count() const { return table_.get_size(); }
  /// Sends nothing further. The current and all later submissions end as `chain_mismatch`.
  void stop_submissions() { sender_.stop_sending(); }
  /// Ends the current submissions with `status`, and accepts later ones.
  void fail_submissions(SubmissionStatus status);

  /// Fails if the notice does not verify.
  Status handle_receipts(uint32_t producer_index, ReceiptNotice notice);
  void handle_refusals(uint32_t producer_index, const RefusalNotice& notice);
  void handle_disconnection(uint32_t producer_index);
  void handle_tick();

 private:
  struct ResultGroup {
    std::shared_ptr<const ResultHandler> on_results;
    std::vector<SubmissionResult> results;
  };

  /// Replaces `entries` by those whose nonce or attempt `record` used. Returns its transaction, or null if neither the
  /// table nor `other_transactions` has it.
  const Transaction* match_record(const OutcomeRecord& record,
                                  const std::map<Hash, const Transaction*>& other_transactions,
                                  std::vector<SubmissionEntry*>& entries);
  /// The records have a certificate from before the pinned checkpoint, and so are only the producer's claim.
  void handle_untrusted_records(uint32_t producer_index, const ReceiptNotice& notice);
  /// Ends `entry` with `status` if another producer has claimed the same one, and otherwise sends it to another.
  void finish_if_confirmed(SubmissionEntry& entry, SubmissionStatus status);
  void handle_refusal(SubmissionEntry& entry, const Refusal& refusal);
  /// Destroys `entry`, and returns its result for the caller to complete before deliver_results().
  SubmissionResult& finish_entry(SubmissionEntry& entry, SubmissionStatus status);
  /// Calls the handlers. They may add submissions, so no entry pointer may be in use.
  void deliver_results();

  Dependencies dependencies_;
  SubmissionTable table_;
  SubmissionSender sender_;
  std::vector<ResultGroup> result_groups_;
};

}  // namespace proofledger
