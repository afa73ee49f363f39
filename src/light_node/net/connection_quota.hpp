#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <string>

namespace proofledger {

/// Later connections have higher ids.
using ConnectionId = uint64_t;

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
  struct Activity {
    ConnectionId id = 0;
    uint64_t sequence = 0;
  };
  /// Each list is in ascending order of sequence.
  using ActivitiesBySource = std::map<std::string, std::list<Activity>>;
  struct Position {
    ActivitiesBySource::iterator source;
    std::list<Activity>::iterator activity;
  };
  struct Group {
    ActivitiesBySource activities_by_source;
    std::map<ConnectionId, Position> positions;

    void insert_connection(const std::string& source, Activity activity);
    /// Returns the source of `id`, if the group had it.
    std::optional<std::string> extract_connection(ConnectionId id);
  };

  size_t count_max_;
  uint64_t next_sequence_ = 0;
  Group unauthenticated_;
  Group authenticated_;
};

}  // namespace proofledger
