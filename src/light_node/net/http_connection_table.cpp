#include "net/http_connection_table.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// With a smaller reserve, unauthenticated connections can also take unused capacity, up to this number.
constexpr size_t borrowed_count_max = 1024;
constexpr std::chrono::seconds handshake_protection_time{10};

}  // namespace

HttpConnectionTable::HttpConnectionTable(size_t count_max)
    : count_max_(count_max), reserved_count_(std::max<size_t>(count_max / 8, 1)) {}

void HttpConnectionTable::add_connection(ConnectionId id, const std::string& source, Callback on_evicted,
                                         Callback on_preempted) {
  const std::scoped_lock lock(mutex_);
  connections_.emplace(id, Connection{source, std::move(on_evicted), std::move(on_preempted), &unauthenticated_});
  unauthenticated_.idle_connections.insert_connection(id, source);
  const size_t unused_count = std::min(count_max_ - authenticated_.connection_count, borrowed_count_max);
  if (++unauthenticated_.connection_count + preempted_.connection_count <= std::max(reserved_count_, unused_count))
    return;
  // If each new connection of a wave evicted the oldest, none might finish its handshake.
  const EvictionOrder& idle = unauthenticated_.idle_connections;
  const auto& handshake_time = connections_.at(idle.get_first_connection()).handshake_time;
  const bool is_protected = handshake_time &&
                            std::chrono::steady_clock::now() < *handshake_time + handshake_protection_time &&
                            idle.get_largest_source_size() < 2 * idle.count_connections(source) + 1;
  extract_connection(is_protected ? id : idle.get_first_connection())();
}

bool HttpConnectionTable::try_free_connection(const std::string& source, const std::string& owner) {
  const EvictionOrder& idle = authenticated_.idle_connections;
  if (idle.get_size() != 0 && idle.get_largest_source_size() >= idle.count_connections(source) + 2) {
    extract_connection(idle.get_first_connection())();
    return true;
  }
  if (connections_by_owner_.get_largest_source_size() < connections_by_owner_.count_connections(owner) + 2)
    return false;
  const ConnectionId id = connections_by_owner_.get_first_connection();
  if (authenticated_.idle_connections.extract_connection(id)) {
    extract_connection(id)();
    return true;
  }
  if (preempted_.connection_count >= reserved_count_ / 2) return false;
  connections_by_owner_.extract_connection(id);
  --authenticated_.connection_count;
  ++preempted_.connection_count;
  Connection& connection = connections_.at(id);
  connection.pool = &preempted_;
  connection.on_preempted();
  return true;
}

bool HttpConnectionTable::try_authenticate(ConnectionId id, const std::string& owner) {
  const std::scoped_lock lock(mutex_);
  const auto entry = connections_.find(id);
  if (entry == connections_.end()) return false;
  Connection& connection = entry->second;
  if (connection.pool != &unauthenticated_) return true;
  if (authenticated_.connection_count >= std::max<size_t>(count_max_ - reserved_count_, 1) &&
      !try_free_connection(connection.source, owner)) {
    return false;
  }
  connections_by_owner_.insert_connection(id, owner);
  unauthenticated_.idle_connections.extract_connection(id);
  --unauthenticated_.connection_count;
  ++authenticated_.connection_count;
  connection.pool = &authenticated_;
  return true;
}

bool HttpConnectionTable::try_mark_busy(ConnectionId id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = connections_.find(id);
  if (entry == connections_.end()) return false;
  entry->second.pool->idle_connections.extract_connection(id);
  entry->second.handshake_time.reset();
  if (const auto owner = connections_by_owner_.extract_connection(id))
    connections_by_owner_.insert_connection(id, *owner);
  return true;
}

void HttpConnectionTable::mark_in_handshake(ConnectionId id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = connections_.find(id);
  if (entry != connections_.end() && !entry->second.handshake_time)
    entry->second.handshake_time = std::chrono::steady_clock::now();
}

void HttpConnectionTable::mark_idle(ConnectionId id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = connections_.find(id);
  if (entry == connections_.end()) return;
  EvictionOrder& idle = entry->second.pool->idle_connections;
  idle.extract_connection(id);
  idle.insert_connection(id, entry->second.source);
}

void HttpConnectionTable::remove_connection(ConnectionId id) {
  const std::scoped_lock lock(mutex_);
  extract_connection(id);
}

Callback HttpConnectionTable::extract_connection(ConnectionId id) {
  const auto entry = connections_.extract(id);
  if (entry.empty()) return {};
  entry.mapped().pool->idle_connections.extract_connection(id);
  connections_by_owner_.extract_connection(id);
  --entry.mapped().pool->connection_count;
  return std::move(entry.mapped().on_evicted);
}

}  // namespace proofledger
