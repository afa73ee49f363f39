#include "replication/holder_links.hpp"

#include "api/messages.hpp"
#include "history/ledger_times.hpp"
#include "net/frame.hpp"

namespace proofledger {
namespace {

constexpr Duration probe_interval = 1s;
/// The smallest sample whose median one clock cannot choose.
constexpr size_t clock_count_min = 3;

uint64_t encode_time(TimePoint time) {
  return static_cast<uint64_t>(time.time_since_epoch() / Duration(1));
}

}  // namespace

HolderLinks::HolderLinks(const HolderContext& context, std::string token)
    : context_(context), token_(std::move(token)) {
  context.runtime.scheduler.schedule_periodic(
      probe_interval, [this] { context_.peers.broadcast(Channel::replication, encode_probe()); });
}

void HolderLinks::connect_holders() const {
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    context_.runtime.transport.connect(make_producer_id(index));
  }
}

void HolderLinks::handle_connect(uint32_t index) {
  links_[index] = {.number = ++link_count_};
  const PeerTable& peers = context_.peers;
  if (!token_.empty()) peers.send(index, Channel::client, encode_shared<ClientRequest>(AuthenticateRequest{token_}));
  peers.send(index, Channel::replication,
             encode_shared<ReplicationMessage>(ReplicaSubscription{node_protocol_version}));
  peers.send(index, Channel::replication, encode_probe());
}

SharedBytes HolderLinks::encode_probe() const {
  return encode_shared<ReplicationMessage>(DelayProbe{encode_time(context_.get_time())});
}

void HolderLinks::handle_probe_response(uint32_t index, const DelayProbe& probe) {
  const uint64_t now = encode_time(context_.get_time());
  const Duration sample(static_cast<Duration::rep>(now - std::min(now, probe.id)));
  std::array<Duration, 2>& samples = links_[index].round_trips;
  samples = {samples.back() == Duration::zero() ? sample : samples.back(), sample};
}

std::vector<uint32_t> HolderLinks::list_live_holders() const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    if (context_.peers.is_live(index)) indexes.push_back(index);
  }
  return indexes;
}

Duration HolderLinks::get_median_round_trip() const {
  std::vector<Duration> round_trips;
  for (const uint32_t index : list_live_holders()) round_trips.push_back(get_round_trip(index));
  std::ranges::sort(round_trips);
  return round_trips.empty() ? Duration() : round_trips[(round_trips.size() - 1) / 2];
}

std::vector<uint64_t> HolderLinks::list_wall_times_ms() const {
  std::vector<uint64_t> times_ms;
  for (const uint32_t index : list_live_holders()) {
    times_ms.push_back(std::min(context_.peers.get_status(index).wall_time_ms, ledger_time_max_ms));
  }
  std::ranges::sort(times_ms);
  if (times_ms.size() < clock_count_min) times_ms.clear();
  return times_ms;
}

std::optional<TimeRange> HolderLinks::find_clock_range() const {
  const std::vector<uint64_t> times_ms = list_wall_times_ms();
  return times_ms.empty() ? std::nullopt : std::optional(TimeRange{times_ms.front(), times_ms.back()});
}

uint64_t HolderLinks::get_median_time_ms() const {
  const uint64_t own_time_ms = context_.runtime.scheduler.get_wall_time_ms();
  const std::vector<uint64_t> times_ms = list_wall_times_ms();
  if (times_ms.empty()) return own_time_ms;
  // The own clock is more exact than a status, which is up to a second old.
  const uint64_t median_ms = times_ms[times_ms.size() / 2];
  return std::clamp(own_time_ms, median_ms, median_ms + 1000);
}

}  // namespace proofledger
