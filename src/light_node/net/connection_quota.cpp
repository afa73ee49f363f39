#include "net/connection_quota.hpp"

#include <algorithm>

namespace proofledger {

std::optional<ConnectionId> ConnectionQuota::add_connection(ConnectionId id, const std::string& source) {
  unauthenticated_.insert_connection(source, {id, next_sequence_++});
  const size_t unauthenticated_count = unauthenticated_.positions.size();
  if (unauthenticated_count + authenticated_.positions.size() <= count_max_) return std::nullopt;
  const bool evicts_unauthenticated =
      authenticated_.positions.empty() || unauthenticated_count > std::max<size_t>(count_max_ / 4, 1);
  Group& group = evicts_unauthenticated ? unauthenticated_ : authenticated_;
  // Among sources with equal counts, the least recently active connection is evicted.
  const auto get_priority = [](const auto& candidate) {
    return std::pair(candidate.second.size(), ~candidate.second.front().sequence);
  };
  const ConnectionId evicted_id =
      std::ranges::max_element(group.activities_by_source, {}, get_priority)->second.front().id;
  group.extract_connection(evicted_id);
  return evicted_id;
}

void ConnectionQuota::mark_active(ConnectionId id) {
  for (const Group* group : {&unauthenticated_, &authenticated_}) {
    const auto position = group->positions.find(id);
    if (position == group->positions.end()) continue;
    const auto& [source, activity] = position->second;
    activity->sequence = next_sequence_++;
    source->second.splice(source->second.end(), source->second, activity);
  }
}

void ConnectionQuota::mark_authenticated(ConnectionId id) {
  if (const auto source = unauthenticated_.extract_connection(id)) {
    authenticated_.insert_connection(*source, {id, next_sequence_++});
  }
}

void ConnectionQuota::remove_connection(ConnectionId id) {
  unauthenticated_.extract_connection(id);
  authenticated_.extract_connection(id);
}

void ConnectionQuota::Group::insert_connection(const std::string& source, Activity activity) {
  const auto entry = activities_by_source.try_emplace(source).first;
  positions.emplace(activity.id, Position{entry, entry->second.insert(entry->second.end(), activity)});
}

std::optional<std::string> ConnectionQuota::Group::extract_connection(ConnectionId id) {
  const auto position = positions.extract(id);
  if (position.empty()) return std::nullopt;
  const auto& [entry, activity] = position.mapped();
  std::string source = entry->first;
  entry->second.erase(activity);
  if (entry->second.empty()) activities_by_source.erase(entry);
  return source;
}

}  // namespace proofledger
