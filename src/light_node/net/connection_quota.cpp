#include "net/connection_quota.hpp"

#include <algorithm>

namespace proofledger {

std::optional<ConnectionId> ConnectionQuota::add_connection(ConnectionId id, const std::string& source) {
  const auto entry = activities_by_source_.try_emplace(source).first;
  positions_.emplace(id, Position{entry, entry->second.insert(entry->second.end(), {id, next_sequence_++})});
  if (positions_.size() <= count_max_) return std::nullopt;
  // Among sources with equal counts, the least recently active connection is evicted.
  const auto get_priority = [](const auto& candidate) {
    return std::pair(candidate.second.size(), ~candidate.second.front().sequence);
  };
  const ConnectionId evicted_id = std::ranges::max_element(activities_by_source_, {}, get_priority)->second.front().id;
  remove_connection(evicted_id);
  return evicted_id;
}

void ConnectionQuota::mark_active(ConnectionId id) {
  const auto position = positions_.find(id);
  if (position == positions_.end()) return;
  const auto& [source, activity] = position->second;
  activity->sequence = next_sequence_++;
  source->second.splice(source->second.end(), source->second, activity);
}

void ConnectionQuota::remove_connection(ConnectionId id) {
  const auto position = positions_.extract(id);
  if (position.empty()) return;
  const auto& [source, activity] = position.mapped();
  source->second.erase(activity);
  if (source->second.empty()) activities_by_source_.erase(source);
}

}  // namespace proofledger
