#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>

namespace proofledger {

/// Later connections have higher ids.
using ConnectionId = uint64_t;

/// Orders connections for eviction: first the least recently inserted one of the source address that has the most.
class EvictionOrder {
 public:
  size_t get_size() const { return positions_.size(); }
  size_t count_connections(const std::string& source) const;
  /// These two require a connection.
  ConnectionId get_first_connection() const { return ranking_.begin()->second->front().id; }
  size_t get_largest_source_size() const { return ranking_.begin()->second->size(); }

  void insert_connection(ConnectionId id, const std::string& source);
  /// Returns the source of `id`, if it was present.
  std::optional<std::string> extract_connection(ConnectionId id);

 private:
  struct Entry {
    ConnectionId id = 0;
    uint64_t sequence = 0;
  };
  /// In ascending order of sequence.
  using Entries = std::list<Entry>;
  using EntriesBySource = std::map<std::string, Entries>;
  struct Position {
    EntriesBySource::iterator source;
    Entries::iterator entry;
  };
  using Rank = std::pair<size_t, uint64_t>;

  static Rank get_rank(const Entries& entries) { return {SIZE_MAX - entries.size(), entries.front().sequence}; }

  EntriesBySource entries_by_source_;
  std::map<Rank, const Entries*> ranking_;
  std::unordered_map<ConnectionId, Position> positions_;
  uint64_t next_sequence_ = 0;
};

/// Bounds a set of connections. A new connection is always admitted, at the cost of the least recently active one of
/// the source that has the most, so that a flood from a few addresses displaces only itself. That one is
/// unauthenticated while those exceed a quarter of the limit, and otherwise authenticated, so neither kind locks the
/// other out.
class ConnectionQuota {
 public:
  explicit ConnectionQuota(size_t count_max) : count_max_(count_max) {}

  /// Returns the connection that was removed to stay within the limit, which the caller must close.
  std::optional<ConnectionId> add_connection(ConnectionId id, const std::string& source);
  /// These ignore an `id` that is not in the set.
  void mark_active(ConnectionId id);
  void mark_authenticated(ConnectionId id);
  void remove_connection(ConnectionId id);

 private:
  size_t count_max_;
  EvictionOrder unauthenticated_;
  EvictionOrder authenticated_;
};

}  // namespace proofledger
