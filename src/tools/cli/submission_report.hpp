#pragma once

// Reports the result of a command that sends one transaction.

#include <filesystem>

#include "cli/command.hpp"
#include "client/client.hpp"
#include "client/retry_identity.hpp"

namespace proofledger {

struct SubmissionRequest {
  /// Set if the result can be a conflict.
  std::optional<Nonce> nonce;
  /// Empty to write no receipt.
  std::filesystem::path receipt_file;
  /// The message for an outcome that is a failure.
  std::string failure_message = "the transaction had no effect";
  /// See run_operation().
  std::string sender_option;
  /// The value of --attempt in the retry options.
  std::optional<AttemptId> attempt_id;
};

/// Prints the options that make a repeated command the same transaction, on standard error.
void print_retry_options(const SubmissionRequest& request, const Transaction& transaction);

CommandOutput report_submission(const SubmissionRequest& request, const Client& client, const SubmissionResult& result);

}  // namespace proofledger
