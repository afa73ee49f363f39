#include "availability/batch_router.hpp"

#include <map>

namespace proofledger {
namespace {

static_assert(producer_count_max - 1 <= UINT8_MAX);

/// A relay that keeps dropping batches costs each of its recipients one round of fetches in this time.
constexpr Duration direct_duration = 30s;
constexpr Duration request_interval_min = 1s;
/// Every block waits for its slowest relay, and a host that stalls shows a delay in only some of its probes.
constexpr Duration exclusion_duration = 30s;

}  // namespace

std::optional<uint32_t> BatchRouter::find_failure_domain(uint32_t holder_index) const {
  if (!context_.chain->is_member(make_producer_id(holder_index))) return std::nullopt;
  return context_.chain->membership.producers[holder_index].failure_domain;
}

bool BatchRouter::is_relayed(const HashedBatch& batch) const {
  return batch.weight >= relayed_weight_min_ && batch.governance_change_count == 0;
}

bool BatchRouter::needs_direct_copy(uint32_t holder_index) const {
  return holder_index == leader_index_ || context_.get_time() < direct_end_times_[holder_index] ||
         find_failure_domain(holder_index) == find_failure_domain(context_.self_index);
}

BatchRouter::Routes BatchRouter::select_routes(const HashedBatch& batch) {
  const TimePoint now = context_.get_time();
  const PeerTable& peers = context_.peers;
  Routes routes;
  std::map<std::optional<uint32_t>, std::vector<uint8_t>> indexes_by_domain;
  // The lanes of one failure domain use different relays.
  size_t lane_rank = 0;
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    if (index < context_.self_index && find_failure_domain(index) == find_failure_domain(context_.self_index))
      ++lane_rank;
    if (!peers.is_connected(index)) continue;
    if (peers.get_excess_delay(index) > 0s) exclusion_end_times_[index] = now + exclusion_duration;
    if (is_relayed(batch) && !needs_direct_copy(index)) {
      indexes_by_domain[find_failure_domain(index)].push_back(static_cast<uint8_t>(index));
    } else {
      routes.direct_indexes.push_back(index);
    }
  }
  for (auto& [domain, indexes] : indexes_by_domain) {
    std::vector<uint8_t> candidates = indexes;
    std::erase_if(candidates, [&](uint32_t index) {
      return !peers.is_responsive(index) || !peers.is_serving(index) || now < exclusion_end_times_[index];
    });
    if (candidates.empty() || indexes.size() == 1) {
      routes.direct_indexes.insert(routes.direct_indexes.end(), indexes.begin(), indexes.end());
      continue;
    }
    const uint8_t relay_index = candidates[lane_rank % candidates.size()];
    std::erase(indexes, relay_index);
    routes.relays.push_back({relay_index, std::move(indexes)});
  }
  return routes;
}

std::vector<uint32_t> BatchRouter::select_recipients(uint32_t sender_index, const HashedBatch& batch,
                                                     std::span<const uint8_t> recipient_indexes) const {
  std::vector<uint32_t> indexes;
  // So no batch is relayed twice, and no sender can use this holder's links to other failure domains.
  if (sender_index != batch.batch.position.producer_index) return indexes;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    if (std::ranges::count(recipient_indexes, index) != 0 && index != sender_index &&
        find_failure_domain(index) == find_failure_domain(context_.self_index)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

void BatchRouter::request_direct_batches(const HashedBatch& batch) {
  const uint32_t index = batch.batch.position.producer_index;
  const std::optional<uint32_t> domain = find_failure_domain(index);
  if (!is_relayed(batch) || !domain || domain == find_failure_domain(context_.self_index)) return;
  if (context_.get_time() < next_request_times_[index]) return;
  next_request_times_[index] = context_.get_time() + request_interval_min;
  context_.peers.send(index, Channel::bulk, encode_shared<BulkMessage>(DirectBatchRequest{}));
}

void BatchRouter::handle_direct_request(uint32_t sender_index) {
  direct_end_times_[sender_index] = context_.get_time() + direct_duration;
}

}  // namespace proofledger
