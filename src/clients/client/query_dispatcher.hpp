#pragma once

#include <functional>
#include <map>
#include <set>

#include "client/producer_pool.hpp"
#include "client/receipt_verification.hpp"

namespace proofledger {

inline constexpr Duration download_sample_interval = 500ms;

/// Receives the alternative of Answer that belongs to the query, never a QueryError.
using AnswerHandler = std::function<void(Result<Answer>)>;

/// Checks that `answer` has the type and subject of `query`, and verifies every proof in it.
Status verify_answer(const Query& query, const Answer& answer, FinalityVerifier& verifier);

/// Sends queries, with failover. A negative answer (a permanent error, a missing receipt or a missing account) cannot
/// be verified, so it is returned once a second producer gives the same one. Without that, a missing receipt or account
/// is the error "answer_unconfirmed". So is an id proof of a failed attempt, and of two such proofs the newer counts.
/// Nor does a page of a statement prove that it omits nothing, so it needs an equal page of a second producer.
class QueryDispatcher {
 public:
  QueryDispatcher(Runtime runtime, const ClientSettings& settings, ProducerPool& pool, FinalityVerifier& verifier,
                  uint64_t first_request_id = status_poll_request_id + 1);

  /// With `producer_index`, only that producer is asked. Calls `on_answer` exactly once, possibly inside this call.
  void start_query(Query query, std::optional<uint32_t> producer_index, AnswerHandler on_answer);
  /// Later queries accept no answer about the current state below `height`, or below settings.read_height_min.
  void set_verified_height(Height height) { verified_height_ = height; }
  bool is_idle() const { return queries_.empty(); }

  /// Fails if the answer is invalid.
  Status handle_response(uint32_t producer_index, QueryResponse response);
  void handle_disconnection(uint32_t producer_index);
  void fail_queries(const Error& error);
  /// Retries and expires queries.
  void handle_tick();
  /// Restarts the timeouts of the queries for blocks, headers and history whose answers may be in transit. Call it at
  /// every download_sample_interval with the bytes received from all producers so far, including incomplete messages.
  void record_received_size(uint64_t total_size);

 private:
  struct PendingQuery {
    Query query;
    std::optional<uint32_t> pinned_producer;
    AnswerHandler on_answer;
    Height height_min = 0;
    TimePoint start_time;
    /// The time since start_time that does not count toward query_timeout.
    Duration download_duration{};
    TimePoint next_attempt_time;
    size_t attempt_count = 0;
    /// The producers that were asked and have not answered. A late answer is still accepted.
    std::set<uint32_t> asked_producers;
    /// By producer index. No two confirm each other.
    std::map<uint32_t, Result<Answer>> unconfirmed_answers;
    /// The last answer was "pruned". It directs only one attempt, because it may be a lie.
    bool prefers_archive = false;
    std::optional<Error> last_error;

    /// Returns a negative answer that says nothing about the ledger, such as "forbidden".
    std::optional<Error> find_refusal() const;
  };
  using QueryMap = std::map<uint64_t, PendingQuery>;

  std::vector<uint32_t> list_targets(const PendingQuery& pending) const;
  void send_attempt(uint64_t request_id, PendingQuery& pending);
  void handle_negative_answer(QueryMap::iterator entry, uint32_t producer_index, Result<Answer> answer);
  void handle_statement(QueryMap::iterator entry, uint32_t producer_index, StatementAnswer page);
  /// An open range ends at each producer's final height. This repeats its query with a `last_height` that two have.
  void restart_statement(QueryMap::iterator entry, Height last_height);
  /// Asks another producer unless `is_confirmed`, or the query can go to no other.
  void accept_if_confirmed(QueryMap::iterator entry, uint32_t producer_index, Result<Answer> answer, bool is_confirmed);
  Result<Answer> make_timeout_result(PendingQuery& pending) const;
  void finish_query(QueryMap::iterator entry, Result<Answer> result);

  Scheduler& scheduler_;
  const ClientSettings& settings_;
  ProducerPool& pool_;
  FinalityVerifier& verifier_;
  QueryMap queries_;
  Height verified_height_ = 0;
  uint64_t next_request_id_;
  /// Spreads the first queries of different clients over the producers.
  uint32_t rotation_offset_;
  /// Under the smallest quota, the answered queries leave the token in debt until then.
  TimePoint debt_end_time_;
  /// The last argument of record_received_size(), and its largest increase.
  uint64_t received_size_ = 0;
  uint64_t sample_size_max_ = 0;
};

}  // namespace proofledger
