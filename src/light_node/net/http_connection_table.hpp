#pragma once

#include <chrono>
#include <mutex>

#include "net/connection_quota.hpp"
#include "runtime/job_queue.hpp"

namespace proofledger {

/// Bounds the connections of an HTTP server, and never evicts a busy one. An eighth of the limit is for connections
/// that have not authenticated, so neither kind can lock the other out. Thread-safe.
class HttpConnectionTable {
 public:
  explicit HttpConnectionTable(size_t count_max);

  /// Adds an idle, unauthenticated connection, and evicts one such if they exceed their limit. That is the new one if
  /// all others are busy, or if it would undo the recent handshake of a source that has at most twice as many.
  /// `on_evicted` runs on any thread, and must not call the table.
  void add_connection(ConnectionId id, const std::string& source, Callback on_evicted);
  /// Returns false if the authenticated connections are at their limit, unless another source has at least two more
  /// idle ones, of which it then evicts one. The connection must be busy.
  bool try_authenticate(ConnectionId id);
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
    Pool* pool = nullptr;
    /// Of the first step, until the first request.
    std::optional<std::chrono::steady_clock::time_point> handshake_time;
  };

  /// Returns the connection's `on_evicted`, if it was present.
  Callback extract_connection(ConnectionId id);

  const size_t count_max_;
  const size_t reserved_count_;
  std::mutex mutex_;
  std::unordered_map<ConnectionId, Connection> connections_;
  Pool unauthenticated_;
  Pool authenticated_;
};

}  // namespace proofledger
