#pragma once

#include <chrono>
#include <mutex>

#include "net/connection_quota.hpp"
#include "runtime/job_queue.hpp"

namespace proofledger {

/// Bounds the connections of an HTTP server, and never evicts a busy one. An eighth of the limit is for connections
/// that have not authenticated, so neither kind can lock the other out. At the limit, a token can take
/// connections from one that has more, so no token locks another out. Thread-safe.
class HttpConnectionTable {
 public:
  explicit HttpConnectionTable(size_t count_max);

  /// Adds an idle, unauthenticated connection, and evicts one such if they exceed their limit. That is the new one if
  /// all others are busy, or if it would undo the recent handshake of a source that has at most twice as many.
  /// `on_preempted` must make a busy connection answer its request early, and close after that. Both callbacks run on
  /// any thread, and must not call the table.
  void add_connection(ConnectionId id, const std::string& source, Callback on_evicted, Callback on_preempted = {});
  /// Returns false if the authenticated connections are at their limit, and it can free none. It evicts an idle one of
  /// a source with at least two more idle ones. Otherwise it takes the least recently active one of an owner with at
  /// least two more connections than `owner`, and evicts or preempts that. The connection must be busy.
  bool try_authenticate(ConnectionId id, const std::string& owner = {});
  /// Returns false if the connection has been evicted.
  bool try_mark_busy(ConnectionId id);
  /// These ignore a connection that has been evicted.
  void mark_idle(ConnectionId id);
  void mark_in_handshake(ConnectionId id);
  void remove_connection(ConnectionId id);

 private:
  struct Pool {
    size_t connection_count = 0;
    EvictionOrder idle_connections;
  };
  struct Connection {
    std::string source;
    Callback on_evicted;
    Callback on_preempted;
    Pool* pool = nullptr;
    /// Of the first step, until the first request.
    std::optional<std::chrono::steady_clock::time_point> handshake_time;
  };

  bool try_free_connection(const std::string& source, const std::string& owner);
  /// Returns the connection's `on_evicted`, if it was present.
  Callback extract_connection(ConnectionId id);

  const size_t count_max_;
  const size_t reserved_count_;
  std::mutex mutex_;
  std::unordered_map<ConnectionId, Connection> connections_;
  Pool unauthenticated_;
  Pool authenticated_;
  /// Until they close, they take up to half of the unauthenticated connections' reserve.
  Pool preempted_;
  /// All of `authenticated_`, idle or busy, with the owner as the source.
  EvictionOrder connections_by_owner_;
};

}  // namespace proofledger
