#pragma once

// Reports the result of a command that sends one transaction.

#include <filesystem>

#include "cli/command.hpp"
#include "client/client.hpp"

namespace proofledger {

/// Prints the options that make a repeated command the same transaction, on standard error.
void print_retry_options(const std::string& sender_option, const Transaction& transaction);

struct SubmissionRequest {
  /// Set if the result can be a conflict.
  std::optional<Nonce> nonce;
  /// Empty to write no receipt.
  std::filesystem::path receipt_file;
  /// The message for an outcome that is a failure.
  std::string failure_message = "the transaction had no effect";
  /// See run_operation().
  std::string sender_option;
};

CommandOutput report_submission(const SubmissionRequest& request, const Client& client, const SubmissionResult& result);

}  // namespace proofledger
