#include "net/connection_quota.hpp"

#include <algorithm>

namespace proofledger {

size_t EvictionOrder::count_connections(const std::string& source) const {
  const auto entries = entries_by_source_.find(source);
  return entries == entries_by_source_.end() ? 0 : entries->second.size();
}

void EvictionOrder::insert_connection(ConnectionId id, const std::string& source) {
  const auto [source_entry, is_new] = entries_by_source_.try_emplace(source);
  Entries& entries = source_entry->second;
  if (!is_new) ranking_.erase(get_rank(entries));
  positions_.emplace(id, Position{source_entry, entries.insert(entries.end(), Entry{id, next_sequence_++})});
  ranking_.emplace(get_rank(entries), &entries);
}

std::optional<std::string> EvictionOrder::extract_connection(ConnectionId id) {
  const auto position = positions_.extract(id);
  if (position.empty()) return std::nullopt;
  const auto& [source_entry, entry] = position.mapped();
  std::string source = source_entry->first;
  Entries& entries = source_entry->second;
  ranking_.erase(get_rank(entries));
  entries.erase(entry);
  if (entries.empty()) {
    entries_by_source_.erase(source_entry);
  } else {
    ranking_.emplace(get_rank(entries), &entries);
  }
  return source;
}

std::optional<ConnectionId> ConnectionQuota::add_connection(ConnectionId id, const std::string& source) {
  unauthenticated_.insert_connection(id, source);
  const size_t unauthenticated_count = unauthenticated_.get_size();
  if (unauthenticated_count + authenticated_.get_size() <= count_max_) return std::nullopt;
  const bool evicts_unauthenticated =
      authenticated_.get_size() == 0 || unauthenticated_count > std::max<size_t>(count_max_ / 4, 1);
  EvictionOrder& order = evicts_unauthenticated ? unauthenticated_ : authenticated_;
  const ConnectionId evicted_id = order.get_first_connection();
  order.extract_connection(evicted_id);
  return evicted_id;
}

void ConnectionQuota::mark_active(ConnectionId id) {
  for (EvictionOrder* order : {&unauthenticated_, &authenticated_}) {
    if (const auto source = order->extract_connection(id)) order->insert_connection(id, *source);
  }
}

void ConnectionQuota::mark_authenticated(ConnectionId id) {
  if (const auto source = unauthenticated_.extract_connection(id)) authenticated_.insert_connection(id, *source);
}

void ConnectionQuota::remove_connection(ConnectionId id) {
  unauthenticated_.extract_connection(id);
  authenticated_.extract_connection(id);
}

}  // namespace proofledger
