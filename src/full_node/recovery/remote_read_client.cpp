#include "recovery/remote_read_client.hpp"

#include "availability/holdings.hpp"

namespace proofledger {
namespace {

/// After this time the next holder is asked too.
constexpr Duration failover_timeout = 250ms;
/// A read fails this long after the request to the last holder.
constexpr Duration last_request_timeout = 2s;
constexpr Duration other_domain_penalty = 25ms;
constexpr Duration invalid_response_penalty = 30s;
/// A fetch starts no further request once it has this many unverified bytes.
constexpr size_t received_size_max = size_t{16} << 20;

}  // namespace

RemoteReadClient::RemoteReadClient(const RecoveryContext& context)
    : context_(context), sources_(context.holder), penalty_end_times_(producer_count_max, TimePoint::min()) {}

void RemoteReadClient::fetch_reads(RemoteReadsPtr reads, Callback on_done) {
  const auto fetch = std::make_shared<Fetch>(Fetch{std::move(reads), std::move(on_done)});
  for (auto& [part, read] : fetch->reads->get_reads()) {
    if (!read.is_pending()) continue;
    fetch->waiting_parts.push_back(part);
    const std::optional<uint32_t> index = std::exchange(read.source_index, std::nullopt);
    if (!index) continue;
    read.failed_holders.insert(*index);
    const TimePoint now = context_.holder.get_time();
    if (std::exchange(penalty_end_times_[*index], now + invalid_response_penalty) > now) continue;
    context_.holder.runtime.logger.warn("{} sent data that does not match block {}",
                                        format_node_id(make_producer_id(*index)), part.block.height);
  }
  fetches_.push_back(fetch);
  start_requests();
}

void RemoteReadClient::start_requests() {
  while (requests_.size() < block_part_window_size && !fetches_.empty()) {
    const std::shared_ptr<Fetch> fetch = std::move(fetches_.front());
    fetches_.pop_front();
    if (fetch->waiting_parts.empty()) continue;
    const uint64_t request_id = ++request_count_;
    Request& request = requests_[request_id] = {fetch, fetch->waiting_parts.front()};
    fetch->waiting_parts.pop_front();
    ++fetch->request_count;
    fetches_.push_back(fetch);
    if (!send_request(request_id, request)) finish_request(request_id);
  }
}

bool RemoteReadClient::send_request(uint64_t request_id, Request& request) {
  const HolderContext& holder = context_.holder;
  std::set<uint32_t> asked_holders = request.attempts.asked_holders;
  const auto source_index = sources_.start_attempt(request.attempts, [&](uint32_t index) -> std::optional<Duration> {
    if (asked_holders.contains(index) || request.get_read().failed_holders.contains(index) ||
        !holder.peers.is_connected(index) || !holds_block(holder.peers.get_status(index), request.part.block.height)) {
      return std::nullopt;
    }
    if (holder.get_time() < penalty_end_times_[index] || !holder.peers.is_live(index)) return invalid_response_penalty;
    const uint32_t own_domain = context_.get_holder(holder.self_index).failure_domain;
    return context_.get_holder(index).failure_domain == own_domain ? 0s : other_domain_penalty;
  });
  // The selector forgets the asked holders once it finds no other.
  if (!source_index) request.attempts.asked_holders = std::move(asked_holders);
  if (source_index) context_.send(*source_index, BlockPartRequest{request_id, request.part});
  return source_index.has_value();
}

void RemoteReadClient::handle_response(uint32_t sender_index, BlockPartResponse response) {
  const auto found = requests_.find(response.request_id);
  if (found == requests_.end() || !found->second.attempts.asked_holders.contains(sender_index)) return;
  Request& request = found->second;
  RemoteReads::Read& read = request.get_read();
  if (response.data) {
    if (request.attempts.holder_index == sender_index) sources_.record_delivery(request.attempts);
    request.fetch->received_size += response.data->size();
    if (request.fetch->received_size > received_size_max) request.fetch->waiting_parts.clear();
    read.data = std::move(response.data);
    read.source_index = sender_index;
  } else if (!read.failed_holders.insert(sender_index).second || send_request(response.request_id, request) ||
             !std::ranges::includes(read.failed_holders, request.attempts.asked_holders)) {
    return;
  }
  finish_request(response.request_id);
  start_requests();
}

void RemoteReadClient::update() {
  std::vector<uint64_t> expired_ids;
  for (auto& [request_id, request] : requests_) {
    const Duration age = context_.holder.get_time() - request.attempts.request_time;
    const Duration round_trip = context_.holder.peers.get_base_round_trip(request.attempts.holder_index);
    if (age < failover_timeout + round_trip && !sources_.is_overdue(request.attempts)) continue;
    if (!send_request(request_id, request) && age >= last_request_timeout) expired_ids.push_back(request_id);
  }
  for (const uint64_t request_id : expired_ids) finish_request(request_id);
  start_requests();
}

void RemoteReadClient::finish_request(uint64_t request_id) {
  const Request request = std::move(requests_.extract(request_id).mapped());
  RemoteReads::Read& read = request.get_read();
  read.is_exhausted = !read.data;
  failure_count_ += read.is_exhausted ? 1 : 0;
  if (--request.fetch->request_count == 0 && request.fetch->waiting_parts.empty()) request.fetch->on_done();
}

void RemoteReadClient::add_status(NodeStatus& status) const {
  status.numbers["remote_reads_total"] = request_count_;
  status.numbers["failed_remote_reads_total"] = failure_count_;
}

}  // namespace proofledger
