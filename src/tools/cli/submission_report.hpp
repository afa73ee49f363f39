#pragma once

// Reports the result of a command that sends one transaction.

#include <filesystem>

#include "cli/wallet_session.hpp"
#include "client/payment.hpp"
#include "client/payment_attempts.hpp"

namespace proofledger {

struct SubmissionRequest {
  AccountId sender = 0;
  /// Set if the result can be a conflict of nonces.
  std::optional<Nonce> nonce;
  std::optional<std::string> idempotency_key;
  bool is_key_generated = false;
  /// It is a retry or a correction, whose result an earlier failure is not.
  bool makes_new_attempt = false;
  /// It succeeds if the key is cancelled, and fails if the key has paid.
  bool is_cancellation = false;
  /// Set if the result is that of this cosigner's key.
  std::optional<AccountId> cosigner;
  /// Empty to write no receipt.
  std::filesystem::path receipt_file;
  /// The message for an outcome that is a failure.
  std::string failure_message = "the transaction had no effect";
  /// See PlannedOperation.
  std::string sender_option;
};

/// Returns the --nonce of `transaction`, and its --attempt if it has one.
std::string format_nonce_options(const Transaction& transaction);

/// Prints the options that make a repeated command the same transaction, on standard error.
void print_retry_options(const SubmissionRequest& request, const Transaction& transaction);

Status write_receipt_file(const std::filesystem::path& path, const Client& client, const Receipt& receipt);

/// Returns the summary of the receipt of `result`, with the key and its attempt.
boost::json::object summarize_payment(const std::string& idempotency_key, const PaymentResult& result);

/// Returns why `account_id` signs no attempt of a key that has `result`.
Error describe_used_key(AccountId account_id, const PaymentResult& result);

/// For a transaction with a nonce.
CommandOutput report_submission(const SubmissionRequest& request, Client& client, const SubmissionResult& result);
/// For one with request.idempotency_key.
CommandOutput report_payment(const SubmissionRequest& request, Client& client, const PaymentResult& result);

/// Reports the transaction that used request.idempotency_key or the nonce of `transaction`, or else returns `refusal`.
/// It lets a repeat return the original outcome after a key or a role has changed.
Result<CommandOutput> report_earlier_result(SubmissionRequest request, const WalletConnection& connection,
                                            const Transaction& transaction, const Error& refusal);

}  // namespace proofledger
