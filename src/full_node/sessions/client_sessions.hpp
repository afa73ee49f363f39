#pragma once

#include <deque>
#include <map>

#include "net/time_budget.hpp"
#include "runtime/node.hpp"
#include "runtime/runtime.hpp"
#include "sessions/fair_queue.hpp"
#include "sessions/local_session_events.hpp"
#include "sessions/responses.hpp"

namespace proofledger {

struct SessionIdentity {
  /// The error says why the session is unauthenticated.
  Result<GrantPtr> grant;
  bool has_token = false;
  /// See StaleReadsRequest.
  bool allows_stale_reads = false;
};

/// The connected clients and their outgoing messages. A message for a closed session is discarded. Otherwise it is
/// delivered, or the session is closed, which tells the client to resubmit.
class ClientSessions {
 public:
  explicit ClientSessions(const Runtime& runtime) : runtime_(runtime) {}

  void open_remote_session(NodeId client, SessionIdentity identity);
  NodeId open_local_session(GrantPtr grant, LocalSessionEvents events);
  void close_session(NodeId client);
  void end_local_session(NodeId client);
  /// Disconnects the remote sessions that match. The local ones become unauthenticated, and receive nothing more.
  void end_sessions_if(const std::function<bool(const SessionIdentity&)>& is_invalid);

  /// The session must be open.
  SessionIdentity& get_identity(NodeId client) { return sessions_.at(client).identity; }
  /// Returns the function with which a FairQuota or a FairQueue gives all sessions of one token one share.
  QuotaOwnerLookup get_owner_lookup() const;

  bool is_open(NodeId client) const { return sessions_.contains(client); }
  bool allows_stale_reads(NodeId client) const {
    return is_open(client) && sessions_.at(client).identity.allows_stale_reads;
  }
  /// The session must be open.
  bool is_local(NodeId client) const { return sessions_.at(client).local_events != nullptr; }
  /// Returns true if the client reads too slowly for the transport's queue.
  bool is_congested(NodeId client) const;

  void send_message(NodeId client, SharedBytes message);
  void send_responses(NodeId client, ResponseBatch responses);
  /// The refusals of one protocol event share a notice.
  void send_refusal(NodeId client, const SubmittedTransaction& transaction, RefusalReason reason);
  void send_refusals(NodeId client, std::span<const Transaction> transactions, RefusalReason reason);

  /// The protocol thread's time for starting queries, and for passing their answers to local sessions.
  TimeBudget& get_query_budget() { return query_budget_; }

  void add_status(NodeStatus& status) const;

 private:
  struct Session {
    SessionIdentity identity;
    /// Null for a remote session.
    std::shared_ptr<const LocalSessionEvents> local_events;
    std::vector<Refusal> refusals;
    /// Messages that the transport has not accepted yet.
    std::deque<SharedBytes> backlog;
    /// By get_message_memory_size().
    size_t backlog_size = 0;
  };

  void flush_refusals(NodeId client);
  void deliver_locally(NodeId client, const Bytes& message);
  void schedule_backlog_retry(NodeId client);
  void send_backlog(NodeId client);
  void disconnect_client(NodeId client);
  void disconnect_slowest_client();

  Runtime runtime_;
  std::map<NodeId, Session> sessions_;
  TimeBudget query_budget_{/*share_divisor=*/4, /*burst_window=*/10ms};
  uint32_t next_local_index_ = 0;
  size_t total_backlog_size_ = 0;
  uint64_t slow_client_count_ = 0;
  std::array<uint64_t, static_cast<size_t>(get_last_enumerator(RefusalReason{})) + 1> refusal_counts_{};
};

}  // namespace proofledger
