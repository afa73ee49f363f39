#include "overlay/direct_link.hpp"

namespace proofledger {
namespace {

constexpr size_t missing_vote_count_min = 14;
/// A third of the validators is always late, and each refused attempt costs a producer a handshake.
constexpr Duration attempt_interval = 5min;

}  // namespace

void DirectLink::inherit_state(const DirectLink& previous) {
  next_attempt_time_ = previous.next_attempt_time_;
  if (!previous.producer_ || !chain_.is_member(*previous.producer_)) return;
  producer_ = previous.producer_;
  runtime_.transport.connect(*producer_);
}

void DirectLink::note_certificate(bool is_vote_missing) {
  missing_votes_ <<= 1;
  missing_votes_[0] = is_vote_missing;
  const TimePoint now = runtime_.scheduler.get_time();
  if (now < next_attempt_time_ || missing_votes_.count() < missing_vote_count_min) return;
  drop_link();
  const NodeId producer =
      make_producer_id(static_cast<uint32_t>(runtime_.random.draw_uint64() % chain_.membership.producers.size()));
  if (!chain_.is_member(producer) || upstreams_.is_selected(producer)) return;
  next_attempt_time_ = now + attempt_interval;
  producer_ = producer;
  runtime_.transport.connect(producer);
}

void DirectLink::drop_link() {
  const std::optional<NodeId> producer = std::exchange(producer_, std::nullopt);
  if (!producer || upstreams_.is_selected(*producer)) return;
  links_.remove_peer(*producer);
  runtime_.transport.disconnect(*producer);
}

}  // namespace proofledger
