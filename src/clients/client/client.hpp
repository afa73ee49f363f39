#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "api/transaction_status.hpp"
#include "client/query_dispatcher.hpp"
#include "client/settings.hpp"
#include "client/submission.hpp"
#include "net/site_profile.hpp"

namespace proofledger {

struct ReplicaEndpoint {
  /// That of the replica's key file. The token goes only to a peer that has proved it.
  PublicKey key;
  /// "host:port"
  std::string address;
};

struct ClientOptions {
  /// "host:port" by producer index, instead of the addresses in the membership. A producer whose entry is empty or
  /// missing is not used, except for an archive when the others have pruned what is requested.
  std::vector<std::string> producer_addresses;
  /// Threads for TLS and socket I/O; 0 runs them on the client's protocol thread.
  unsigned network_thread_count = 0;
  ClientSettings settings;
  /// Further "host:port" endpoints to ask for hand-overs. They override no address of the membership.
  std::vector<std::string> bootstrap_addresses;
  /// For benchmarks: emulates the distances from the site of settings.preferred_failure_domain, or else from site 0.
  SiteProfile site_profile = SiteProfile::none;
  /// If there are any, the client connects only to these, and a `producer_index` is an index in this list.
  std::vector<ReplicaEndpoint> replicas;
  /// request_stop(), which no handler may call, returns once the client's threads have ended. Each call that waits for
  /// them, then or later, throws std::future_error. Submitted transactions may still execute.
  std::stop_token stop_token;
};

/// What a signer of format 2 needs from a final block.
struct SigningContext {
  Height height = 0;
  uint64_t generation = 0;
  uint64_t timestamp_ms = 0;
};

/// A connection to the producers of one chain, with its own thread. Every method is thread-safe. Handlers run on that
/// thread, and must call no method but submit() and start_query().
///
/// A query goes to any connected producer, and moves to the next after a timeout, an error or an answer that fails
/// verification. With `producer_index`, only that producer is asked. Errors have the code of the last QueryError, or
/// "cluster_unreachable", "query_timeout", "answer_invalid" or "answer_unconfirmed".
class Client {
 public:
  /// Returns without waiting for a connection.
  static Result<std::unique_ptr<Client>> create(std::shared_ptr<const ChainContext> chain,
                                                const ClientOptions& options = {});
  /// Discards the submissions that have no result yet. No other call may be in progress.
  ~Client();

  /// Returns the context of epoch 0.
  const ChainContext& get_chain() const;
  const ClientSettings& get_settings() const;
  /// Returns the hand-overs that the client has verified so far. They cover every result that it has returned.
  const EpochSource& get_epochs() const;

  /// Streams the submissions and returns at once. Fails with "client_overloaded", and accepts none of them, if they
  /// would exceed in_flight_count_max.
  Status submit(std::span<const Submission> submissions, ResultHandler on_results);
  Result<SubmissionResult> submit_and_wait(const Transaction& transaction);
  /// Returns the results in the order of `transactions`.
  Result<std::vector<SubmissionResult>> submit_and_wait(std::span<const Transaction> transactions);

  // Verified against the genesis.

  /// The receipt is verified. Its absence, the height and the pending outcome are claims.
  Result<LookupAnswer> look_up_transaction(const TransactionKey& key, std::optional<uint32_t> producer_index = {});
  /// Returns one status for each request. `final` and `conflict` rest on a verified
  /// receipt, and `expired` on a verified account proof. `unknown` and `pending` are claims.
  Result<std::vector<TransactionStatus>> fetch_statuses(std::span<const StatusRequest> requests,
                                                        std::optional<uint32_t> producer_index = {});
  /// Returns the account at the final height finality.headers.front().height, which may not be the latest.
  Result<AccountProofAnswer> prove_account(AccountId account_id, std::optional<uint32_t> producer_index = {});
  /// The same, for nonces that prove_account() omits.
  Result<AccountProofAnswer> prove_nonces(const AccountProofQuery& query, std::optional<uint32_t> producer_index = {});
  /// Returns the currencies with their supplies, and the roles, at a final height.
  Result<RegistryAnswer> prove_registry(std::optional<uint32_t> producer_index = {});
  /// With allows_stale_reads: finds the highest state of the reachable nodes, below which no later answer is.
  Result<RegistryAnswer> prove_highest_registry();
  /// Returns the values of the highest result of prove_registry(), and calls that if there is none.
  Result<SigningContext> get_signing_context();
  /// Takes at most lookup_key_count_max ids. The answer has an IdProof of all, and the receipts that go with it.
  Result<PaymentsAnswer> prove_payments(AccountId account_id, std::span<const PaymentId> ids);
  /// Returns one or more final headers, starting exactly at `first_height`.
  Result<FinalityProof> fetch_headers(Height first_height, std::optional<uint32_t> producer_index = {});
  Result<BlockHeader> fetch_header(Height height);
  Result<FinalityProof> fetch_header_range(const HeaderRangeQuery& query);

  // Confirmed by a second producer, unless the call has a producer_index or get_producer_count() is 1.

  /// Returns one page. For the next, set query.cursor to its next_cursor.
  Result<StatementAnswer> fetch_statement(const StatementQuery& query, std::optional<uint32_t> producer_index = {});

  // Claims of one producer.

  Result<StatusAnswer> fetch_status(std::optional<uint32_t> producer_index = {});
  /// Reads at most query_account_count_max accounts of the executed state.
  Result<AccountsAnswer> fetch_accounts(std::vector<AccountId> account_ids,
                                        std::optional<uint32_t> producer_index = {});
  /// The caller checks the data against the ordering id of a final header.
  Result<BlockData> fetch_block(Height height, std::optional<uint32_t> producer_index = {});
  /// Returns one page of the stream of final outcomes. For the next, set query.first_position to its next_position.
  Result<OutcomesAnswer> fetch_outcomes(const OutcomesQuery& query, std::optional<uint32_t> producer_index = {});

  /// The non-blocking form of the queries above, with the same verification.
  void start_query(Query query, std::optional<uint32_t> producer_index, AnswerHandler on_answer);

  /// Sends `query` to up to three connected producers, or to all with allows_stale_reads. Returns their answers,
  /// without the errors, once `is_sufficient` accepts them, all have answered, or attempt_timeout has passed.
  std::vector<Answer> collect_answers(const Query& query,
                                      const std::function<bool(std::span<const Answer>)>& is_sufficient);

  /// Returns an expiry height that the chain reaches no sooner than `validity` from now, and up to 40 times later if
  /// it is idle. It is based on the median of the producers' executed heights.
  Result<Height> choose_expiry_height(Duration validity);

  /// Fails with "chain_mismatch" and the last common height once the client has found that the chain lacks a header
  /// which it had verified. It then submits nothing further, and its account proofs, look-ups and statuses fail
  /// likewise. Its other queries read the new chain.
  Status check_chain();

  /// Returns the number of configured producers, connected or not.
  size_t get_producer_count();
  ClientStatistics get_statistics();

 private:
  struct State;
  explicit Client(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace proofledger
