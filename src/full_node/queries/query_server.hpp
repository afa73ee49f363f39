#pragma once

#include "queries/history_queries.hpp"
#include "queries/receipt_lookup.hpp"
#include "sessions/confirmation_queue.hpp"

namespace proofledger {

/// Answers each query exactly once. Reads that may block, and the encoding of large answers, run on reader threads.
class QueryServer {
 public:
  using TransactionCharger = std::function<void(NodeId, const PaymentsQuery&, size_t transaction_count)>;

  QueryServer(const ClientService::Dependencies& dependencies, ClientSessions& sessions, FinalBlockReader& reader,
              ReceiptLookup& lookup, TransactionCharger charge_transactions);

  void answer_query(NodeId client, QueryRequest request);
  void add_status(NodeStatus& status) const;

 private:
  /// Identifies a query.
  struct Ticket {
    NodeId client;
    uint64_t request_id = 0;
  };

  struct ConfirmedQuery : QueryRequest {
    /// Only for a HeadQuery.
    std::optional<ReadCertificate> certificate;
  };

  /// Returns why the client's queries cannot be answered now.
  std::optional<QueryError> find_obstacle(NodeId client) const;
  bool are_pages_cached(const Query& query) const;
  void prefetch_pages(const Query& query, Callback on_done);
  void prefetch_and_confirm_lookup(NodeId client, const std::vector<QueryRequest>& batch);
  /// Enqueues the query once the state is current enough for it.
  void confirm_query(NodeId client, QueryRequest request);
  void enqueue_query(NodeId client, ConfirmedQuery request);
  void send_answer(const Ticket& ticket, Answer answer);
  /// Starts the query, and pauses the queue if the time budget of queries is then exhausted.
  void start_metered_query(NodeId client, const ConfirmedQuery& request);
  /// Reads the pages of the query's ids on a reader thread first, unless they are cached.
  void prefetch_and_start_query(NodeId client, const ConfirmedQuery& request);
  void start_query(NodeId client, const ConfirmedQuery& request);
  Answer read_accounts(const AccountsQuery& query) const;
  const AccessGrant& get_grant(NodeId client) const;
  void prove_account(const Ticket& ticket, const AccountProofQuery& query);
  /// With `certificate`, the answer is a HeadAnswer.
  void prove_registry(const Ticket& ticket, const std::optional<ReadCertificate>& certificate);
  /// Answers with what `make_answer` makes of the proof of an existing account.
  void send_state_proof(const Ticket& ticket, const AccountProofQuery& query,
                        const std::function<Answer(AccountProofAnswer)>& make_answer);
  void look_up_keys(const Ticket& ticket, const BulkLookupQuery& query);
  void look_up_payments(const Ticket& ticket, const PaymentsQuery& query);
  void start_statement(const Ticket& ticket, const StatementQuery& query);
  void start_outcomes(const Ticket& ticket, const OutcomesQuery& query);
  TimeSource get_time_source() const;
  /// Runs `read`, which takes a HistoryReader and returns a Result, once the index has the blocks finalized so far.
  template <typename Read>
  void read_history(const Ticket& ticket, Read read);
  /// The same for a page. With `includes_currencies`, its entries get them on the protocol thread.
  template <typename Read>
  void read_page(const Ticket& ticket, bool includes_currencies, Read read);
  Answer read_headers(Height first_height) const;
  Answer read_header_range(const HeaderRangeQuery& query) const;
  Answer read_block(const HistoryReader& history, Height height) const;

  /// Runs `read_answer` on a reader thread, sends the result and starts the next query.
  void finish_query(const Ticket& ticket, std::function<Answer(HistoryReader&)> read_answer);
  void finish_query(const Ticket& ticket, Answer answer);

  ClientService::Dependencies dependencies_;
  ClientSessions& sessions_;
  FinalBlockReader& reader_;
  ReceiptLookup& lookup_;
  TransactionCharger charge_transactions_;
  JobQueue& job_queue_;
  FairQueue<ConfirmedQuery> queue_;
  /// The single look-ups whose page of ids is read before confirm_query().
  FairQueue<QueryRequest> uncached_lookups_;
  ConfirmationQueue confirmations_;
  uint64_t query_count_ = 0;
};

}  // namespace proofledger
