#pragma once

#include "api/messages.hpp"
#include "runtime/transport.hpp"

namespace proofledger {

/// A transaction for which a client awaits a receipt or a refusal.
struct SubmittedTransaction {
  TransactionKey key;
  Hash hash;
};

/// What a job has prepared for one client.
struct ResponseBatch {
  /// Encodings of ClientResponse.
  std::vector<SharedBytes> messages;
  /// Transactions whose receipts could not be read.
  std::vector<SubmittedTransaction> unavailable_transactions;
  /// Transactions whose receipts only archives have.
  std::vector<SubmittedTransaction> pruned_transactions;
};

inline SharedBytes encode_response(const ClientResponse& response) {
  return encode_shared(response);
}

/// Replaces an answer that exceeds a message by an error. No link accepts it, so it would block its session for ever.
inline SharedBytes encode_answer(uint64_t request_id, Answer answer) {
  SharedBytes message = encode_response(QueryResponse{request_id, std::move(answer)});
  if (message->size() <= message_size_max) return message;
  const QueryError error{"answer_too_large", fmt::format("the answer has {} bytes, expected at most {}",
                                                         message->size(), message_size_max)};
  return encode_response(QueryResponse{request_id, error});
}

template <typename... Arguments>
QueryError make_retryable_error(const ErrorCode& code, fmt::format_string<Arguments...> format,
                                Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...), true};
}

inline QueryError make_state_replaced_error() {
  return make_retryable_error("not_ready", "the producer has begun to replace its state since the query started");
}

/// Reports stored data that this producer cannot read now, although another one may.
inline QueryError make_read_error(Height height, const Error& cause) {
  if (cause.code == "pruned") return {cause.code, cause.message, true};
  return make_retryable_error("unavailable", "data at height {} is unavailable here: {}", height, cause.message);
}

constexpr RefusalReason get_refusal_reason(SkipReason reason) {
  switch (reason) {
    case SkipReason::unknown_sender:
      return RefusalReason::unknown_sender;
    case SkipReason::expired:
      return RefusalReason::expired;
    case SkipReason::wrong_key:
      return RefusalReason::wrong_key;
    case SkipReason::nonce_ranges_full:
      return RefusalReason::nonce_ranges_full;
    case SkipReason::not_authorized:
      return RefusalReason::not_authorized;
    case SkipReason::attempt_not_open:
      return RefusalReason::attempt_not_open;
    case SkipReason::wrong_generation:
      return RefusalReason::wrong_generation;
    case SkipReason::import_required:
      return RefusalReason::import_required;
    case SkipReason::format_not_accepted:
      return RefusalReason::format_not_accepted;
    case SkipReason::account_not_certified:
      return RefusalReason::not_ready;
    // Released clients decode no new reason, and retry this one with a backoff.
    case SkipReason::payments_suspended:
      return RefusalReason::awaiting_finality;
    // A used nonce has a receipt, except for a cancellation whose own nonce is unused while its range is not.
    case SkipReason::nonce_used:
    case SkipReason::attempt_used:
    case SkipReason::invalid_fields:
      break;
  }
  return RefusalReason::invalid_fields;
}

}  // namespace proofledger
