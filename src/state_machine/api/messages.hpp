#pragma once

// The binary client protocol, on Channel::client. Requests may be pipelined. Only a verified proof is evidence: every
// other answer is one producer's claim.

#include <optional>
#include <string>
#include <variant>

#include "api/history_messages.hpp"
#include "chain/read_certificate.hpp"
#include "ledger/account.hpp"
#include "ledger/id_proof.hpp"
#include "ordering/manifest.hpp"

namespace proofledger {

inline constexpr size_t submit_transaction_count_max = 4096;
inline constexpr size_t query_account_count_max = 16384;
inline constexpr size_t lookup_key_count_max = 1024;
/// For the rows of an HTTP request.
inline constexpr size_t bulk_row_count_max = 15000;

/// A nonce or an attempt of one wallet, which at most one transaction consumes.
struct TransactionKey {
  AccountId sender = 0;
  /// no_nonce if the key has a `payment`.
  Nonce nonce = 0;
  std::optional<PaymentAttempt> payment;

  /// `payment` is encoded only after no_nonce.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
  auto operator<=>(const TransactionKey&) const = default;
};

inline TransactionKey get_transaction_key(const Transaction& transaction) {
  return {transaction.sender, transaction.nonce, transaction.payment};
}

/// Each transaction is answered by a refusal or, eventually, by the receipt of whichever transaction consumed its
/// nonce or attempt.
struct SubmitRequest {
  std::vector<Transaction> transactions;
  /// Also send a PendingNotice once a transaction's block is executed and has custody.
  bool reports_pending = false;
};

struct StatusQuery {};

struct LookupQuery {
  TransactionKey key;
};

/// Has at most lookup_key_count_max keys. BulkLookup splits more into several queries.
struct BulkLookupQuery {
  std::vector<TransactionKey> keys;
};

/// Reads accounts from the executed, not yet final state.
struct AccountsQuery {
  std::vector<AccountId> account_ids;
};

struct AccountProofQuery {
  AccountId account_id = 0;
  /// The proof does not omit this nonce, nor the next nonce_range_count_max used ranges.
  Nonce first_nonce = 0;
};

/// Reads final headers from `first_height` on, up to some certificate.
struct HeadersQuery {
  Height first_height = 0;
};

/// Reads the data of a final block.
struct BlockQuery {
  Height height = 0;
};

/// Proves the final registry: the currencies, their supplies, the issuers and the compliance authorities.
struct RegistryQuery {};

/// The ids of a PaymentsQuery that its IdProof covers.
enum class ProofScope : uint8_t { none, failed_ids, all_ids };
constexpr ProofScope get_last_enumerator(ProofScope) {
  return ProofScope::all_ids;
}

/// Looks up at most lookup_key_count_max ids of one wallet. It is cheapest in the order in which they were submitted.
struct PaymentsQuery {
  AccountId account_id = 0;
  std::vector<PaymentId> ids;
  ProofScope proof_scope = ProofScope::none;
};

/// Reads final headers from `first_height` on, up to the first certificate at or above `last_height`. The answer ends
/// earlier at the end of an epoch, or at the first certificate after header_range_size_max headers.
struct HeaderRangeQuery {
  Height first_height = 0;
  Height last_height = 0;
};
inline constexpr Height header_range_size_max = 1024;

/// Reports headers that the client has verified, and that the running chain lacks. Its answer is a StatusAnswer.
struct ConflictReport {
  FinalityProof finality;
};

/// A RegistryQuery whose answer shows that its block was current after the client chose the random `challenge`.
struct HeadQuery {
  Hash challenge;
};

using Query = std::variant<StatusQuery, LookupQuery, AccountsQuery, AccountProofQuery, HeadersQuery, BlockQuery,
                           BulkLookupQuery, StatementQuery, OutcomesQuery, RegistryQuery, PaymentsQuery,
                           HeaderRangeQuery, ConflictReport, HeadQuery>;

struct QueryRequest {
  uint64_t request_id = 0;
  Query query;
};

/// The first message of a client that has an API token. It has no response.
struct AuthenticateRequest {
  std::string token;
};

/// The later queries on this link are answered from the node's last final state, with no confirmation that it is
/// current, and also while the node is not ready. It has no response, and does not affect submissions.
struct StaleReadsRequest {};

using ClientRequest = std::variant<SubmitRequest, QueryRequest, AuthenticateRequest, StaleReadsRequest>;

/// Why a producer did not accept a transaction. A refusal is not an outcome, and does not show non-payment.
enum class RefusalReason : uint8_t {
  overloaded,
  not_ready,
  nonce_ranges_full,
  signature_invalid,
  unknown_sender,
  wrong_key,
  expired,
  invalid_fields,
  unauthenticated,
  forbidden,
  quota_exceeded,
  /// The nonce or attempt is used, and only an archive still has its outcome.
  pruned,
  not_authorized,
  /// Only unfinalized blocks, which may be dropped, make the transaction invalid.
  awaiting_finality,
  attempt_not_open,
  wrong_generation,
  import_required,
  format_not_accepted,
};
constexpr RefusalReason get_last_enumerator(RefusalReason) {
  return RefusalReason::format_not_accepted;
}

/// Returns true if the reason holds in the current state, and ends only if another transaction opens the account,
/// changes its key or mode, or fails the previous attempt. Retrying alone does not help, so a client reports it.
constexpr bool requires_account_change(RefusalReason reason) {
  return reason == RefusalReason::unknown_sender || reason == RefusalReason::wrong_key ||
         reason == RefusalReason::attempt_not_open || reason == RefusalReason::import_required;
}

/// Returns true if the same bytes, with the same token, may be accepted later.
constexpr bool is_retryable(RefusalReason reason) {
  return reason <= RefusalReason::nonce_ranges_full || reason == RefusalReason::quota_exceeded ||
         reason == RefusalReason::pruned || reason == RefusalReason::awaiting_finality ||
         requires_account_change(reason);
}

constexpr const char* get_refusal_name(RefusalReason reason) {
  constexpr std::array names{"overloaded",      "not_ready",          "nonce_ranges_full", "signature_invalid",
                             "unknown_sender",  "wrong_key",          "expired",           "invalid_fields",
                             "unauthenticated", "forbidden",          "quota_exceeded",    "pruned",
                             "not_authorized",  "awaiting_finality",  "attempt_not_open",  "wrong_generation",
                             "import_required", "format_not_accepted"};
  return names.at(static_cast<size_t>(reason));
}

struct Refusal {
  TransactionKey key;
  /// Tells apart different transactions that one client submitted with the same key.
  Hash transaction_hash;
  RefusalReason reason = RefusalReason::overloaded;
  uint32_t retry_after_ms = 0;
};

struct RefusalNotice {
  std::vector<Refusal> refusals;
};

struct PendingOutcome {
  TransactionKey key;
  Outcome outcome = Outcome::applied;
};

/// Results that may still be dropped.
struct PendingNotice {
  Height height = 0;
  std::vector<PendingOutcome> outcomes;
};

/// The final outcomes, in one block, of the keys that the client submitted.
struct ReceiptNotice {
  OutcomeProof proof;
  /// Those transactions of proof.records whose hash differs from that of a transaction which the client submitted.
  std::vector<Transaction> other_transactions;
};

/// The transaction that consumed a nonce or attempt, with the proof of its one outcome. It verifies against the genesis
/// alone.
struct Receipt {
  Transaction transaction;
  OutcomeProof proof;
};

struct StatusAnswer {
  bool is_ready = false;
  Height executed_height = 0;
  Height finalized_height = 0;
};

/// A result that may still be dropped.
struct PendingTransaction {
  Height height = 0;
  Transaction transaction;
  Outcome outcome = Outcome::applied;
};

struct LookupAnswer {
  /// Without a receipt, the producer knows no final outcome up to this height.
  Height finalized_height = 0;
  std::optional<Receipt> receipt;
  std::optional<PendingTransaction> pending;
};

/// Has the transactions that consumed the requested keys. Every other key is unused at finalized_height.
/// classify_transactions() turns it into one status for each key.
struct BulkLookupAnswer {
  Height finalized_height = 0;
  std::vector<BlockReceipts> receipts;
  std::vector<PendingTransaction> pending_transactions;
};

struct AccountsAnswer {
  Height executed_height = 0;
  /// One entry for each requested id; empty if the account does not exist.
  std::vector<std::optional<Account>> accounts;
};

/// The proof is against the state root of finality.headers.front().
struct AccountProofAnswer {
  AccountProof proof;
  FinalityProof finality;
};

/// The proof is against the state root of finality.headers.front().
struct RegistryAnswer {
  RegistryProof proof;
  FinalityProof finality;
};

struct HeadAnswer {
  RegistryAnswer registry;
  ReadCertificate certificate;
  /// The consecutive headers from the certificate's lowest head to the parent of the registry's block.
  std::vector<BlockHeader> ancestors;
};

/// The proof is against the state root of finality.headers.front().
struct IdProofAnswer {
  IdProof proof;
  FinalityProof finality;
};

/// classify_payments() turns it into one status for each id.
struct PaymentsAnswer {
  /// The receipt of each id's last used attempt, and the pending transaction of its open one. For an imported id it
  /// also has the receipt of the original, if the wallet signed or cosigned that.
  BulkLookupAnswer transactions;
  /// At transactions.finalized_height. Empty if no id is in the query's proof_scope.
  std::optional<IdProofAnswer> id_proof;
};

struct QueryError {
  /// For example "not_ready", "overloaded", "not_found" or "unknown_account".
  ErrorCode code;
  std::string message;
  bool is_retryable = false;
};

using Answer =
    std::variant<QueryError, StatusAnswer, LookupAnswer, AccountsAnswer, AccountProofAnswer, FinalityProof, BlockData,
                 BulkLookupAnswer, StatementAnswer, OutcomesAnswer, RegistryAnswer, PaymentsAnswer, HeadAnswer>;

struct QueryResponse {
  uint64_t request_id = 0;
  Answer answer;
};

using ClientResponse = std::variant<RefusalNotice, PendingNotice, ReceiptNotice, QueryResponse>;

}  // namespace proofledger
