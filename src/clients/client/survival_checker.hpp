#pragma once

#include "client/query_dispatcher.hpp"

namespace proofledger {

/// Holds a response back until the client's verifier can tell whether a generation has lost its blocks.
///
/// An outcome waits for a head, which lists the generations. A header with Survival::unconfirmed waits until another
/// producer has the same one, or until its own producer links it to a confirmed header. If no other producer has its
/// height, FinalityVerifier::is_far_below_locks() replaces that link.
///
/// A rollback that no generation declares voids no certificate. So the receipt of a submission or of a LookupQuery also
/// waits for other producers if it is not above the first head, and is discarded if they have only another header.
class SurvivalChecker {
 public:
  /// Limits the download for one link to about 20 MB.
  static constexpr size_t linked_header_count_max = 65536;

  struct Dependencies {
    Runtime runtime;
    const ClientSettings& settings;
    const EpochHistory& epochs;
    ProducerPool& pool;
    // The client's.
    FinalityVerifier& verifier;
    QueryDispatcher& queries;
    /// Receives each response at most once. If its check has failed, `verifier` rejects it.
    std::function<void(uint32_t producer_index, ClientResponse)> on_response;
  };

  explicit SurvivalChecker(Dependencies dependencies);

  /// Starts a HeadQuery, unless one is running or the last head is still valid.
  void request_head();
  /// Returns a handler that records the answer to a HeadQuery which starts now, and then calls `on_answer`.
  AnswerHandler observe_head(AnswerHandler on_answer);

  /// Takes `response` and returns true if it must wait. It is dropped if too many bytes are waiting.
  bool defer_response(uint32_t producer_index, ClientResponse& response, size_t encoded_size);
  /// Takes the answers from survival_check_first_request_id on. Fails if one is invalid.
  Status handle_answer(uint32_t producer_index, QueryResponse response);
  /// Passes on the responses that wait no longer, and continues the checks of the others.
  void release_responses();
  void handle_disconnection(uint32_t producer_index);
  void handle_tick();

 private:
  /// One attempt to confirm headers of a response.
  struct Check {
    /// The header hashes by height.
    std::map<Height, Hash> targets;
    size_t pending_query_count = 0;
    /// Of the queries to other producers.
    TimePoint deadline;
    /// From the first target on. It is empty while other producers are asked.
    std::vector<Hash> linked_hashes;
    /// Another producer has another header at the height of a target.
    bool is_contradicted = false;
  };
  struct DeferredResponse {
    ClientResponse response;
    size_t encoded_size = 0;
    std::shared_ptr<Check> check;
    /// For find_old_receipt_block(). Several responses share it.
    std::shared_ptr<Check> receipt_check;
  };
  struct ResponseQueue {
    std::deque<DeferredResponse> responses;
    size_t encoded_size = 0;
  };

  void query_head(AnswerHandler on_answer);
  bool needs_head(const ClientResponse& response) const;
  std::map<Height, Hash> list_unconfirmed_headers(const ClientResponse& response) const;
  /// Returns null unless the response has a receipt whose header other producers must be asked for.
  const BlockReference* find_old_receipt_block(const ClientResponse& response) const;
  /// Returns the result for the first response of `queue`, which is `unconfirmed` while it waits.
  Survival advance_receipt_check(uint32_t producer_index, ResponseQueue& queue);
  /// Returns true if `deferred` waits no longer.
  bool advance_check(uint32_t producer_index, DeferredResponse& deferred);
  std::shared_ptr<Check> ask_other_producers(uint32_t producer_index, const std::map<Height, Hash>& headers);
  /// Returns true if it has confirmed a header.
  bool confirm_locked_headers(const ClientResponse& response);
  /// Renews the head first if the first of `targets` is above it.
  std::shared_ptr<Check> start_link(uint32_t producer_index, const std::map<Height, Hash>& targets);
  void extend_link(uint32_t producer_index, const std::shared_ptr<Check>& check);

  Dependencies dependencies_;
  /// It has no head, so it accepts every certificate of the headers that the checks read.
  FinalityVerifier header_verifier_;
  QueryDispatcher header_queries_;
  /// By producer index.
  std::map<uint32_t, ResponseQueue> queues_;
  bool has_head_ = false;
  /// Of the head that set has_head_.
  Height first_head_height_ = 0;
  bool is_head_requested_ = false;
  /// Counts the times that over a third of the connections were lost.
  uint64_t outage_count_ = 0;
  /// Since the last outage.
  std::set<uint32_t> disconnected_producers_;
};

}  // namespace proofledger
