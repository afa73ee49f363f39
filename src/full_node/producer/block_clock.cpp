#include "producer/block_clock.hpp"

#include "availability/answer_quorums.hpp"

namespace proofledger {
namespace {

/// The smallest sample whose median one clock cannot choose. Custody needs as many holders.
constexpr size_t clock_count_min = 3;
/// A leader uses its own clock this close to the median, because the others' readings are up to 0.5 s old.
constexpr uint64_t own_clock_margin_ms = 1000;
constexpr uint64_t acceptance_margin_ms = 5000;
constexpr Duration backdating_timeout = 1s;
/// A timestamp this far below the acceptable range is stale.
constexpr uint64_t stale_age_ms = 25'000;
constexpr Duration attestation_timeout = 500ms;
/// Bounds the error of a peer's clock reading. Below acceptance_margin_ms, and above any usable link's round trip.
constexpr uint64_t reading_age_max_ms = 4000;

uint64_t convert_to_ms(TimePoint time) {
  return static_cast<uint64_t>(time.time_since_epoch() / 1ms);
}

/// The arrival time of `status` does not bound its age: it may have been buffered during a pause of either process.
bool has_recent_reading(const HolderStatus& status, uint32_t self_index, TimePoint now) {
  const uint64_t echoed_time_ms = self_index < status.echoed_times_ms.size() ? status.echoed_times_ms[self_index] : 0;
  return echoed_time_ms != 0 && convert_to_ms(now) - echoed_time_ms <= reading_age_max_ms;
}

}  // namespace

void BlockClock::add_clock_reading(HolderStatus& status) const {
  status.wall_time_ms = holder_.runtime.scheduler.get_wall_time_ms();
  status.monotonic_time_ms = convert_to_ms(holder_.get_time());
  status.echoed_times_ms.resize(holder_.peers.get_count());
  for (uint32_t index = 0; index < holder_.peers.get_count(); ++index) {
    status.echoed_times_ms[index] = holder_.peers.get_status(index).monotonic_time_ms;
  }
}

bool BlockClock::sample_clocks() {
  const TimePoint now = holder_.get_time();
  std::vector<uint64_t> wall_times_ms;
  for (uint32_t index = 0; index < holder_.peers.get_count(); ++index) {
    const bool is_self = index == holder_.self_index;
    const HolderStatus& status = holder_.peers.get_status(index);
    if (!is_self && (!holder_.peers.is_live(index) || !has_recent_reading(status, holder_.self_index, now))) continue;
    const uint64_t time_ms = is_self ? holder_.runtime.scheduler.get_wall_time_ms() : status.wall_time_ms;
    wall_times_ms.push_back(std::min(time_ms, ledger_time_max_ms));
  }
  std::ranges::sort(wall_times_ms);
  const bool was_paused = holder_.get_time() - now > holder_status_interval;
  if (wall_times_ms.size() >= clock_count_min && !was_paused) sample_ = {now, std::move(wall_times_ms)};
  return !sample_.wall_times_ms.empty();
}

TimeRange BlockClock::get_range(size_t outlier_count, uint64_t margin_ms) const {
  const std::vector<uint64_t>& times_ms = sample_.wall_times_ms;
  const auto age_ms = static_cast<uint64_t>((holder_.get_time() - sample_.time) / 1ms);
  return {std::max(times_ms[outlier_count] + age_ms, margin_ms) - margin_ms,
          times_ms[times_ms.size() - 1 - outlier_count] + age_ms + margin_ms};
}

TimeRange BlockClock::get_acceptable_range() const {
  const size_t clock_count = sample_.wall_times_ms.size();
  return get_range(std::max<size_t>((clock_count - 1) / 3, 1), acceptance_margin_ms);
}

std::optional<TimeRange> BlockClock::find_clock_range() const {
  return sample_.wall_times_ms.empty() ? std::nullopt : std::optional(get_range(0, 0));
}

uint64_t BlockClock::get_median_time_ms() const {
  const uint64_t own_time_ms = holder_.runtime.scheduler.get_wall_time_ms();
  if (sample_.wall_times_ms.empty()) return own_time_ms;
  const TimeRange median = get_range((sample_.wall_times_ms.size() - 1) / 2, own_clock_margin_ms);
  return std::clamp(own_time_ms, median.earliest_ms, median.latest_ms);
}

bool BlockClock::has_attestation_timed_out(const BlockKey& key) {
  if (std::exchange(awaited_block_, key) != key) attestation_deadline_ = holder_.get_time() + attestation_timeout;
  return holder_.get_time() >= attestation_deadline_;
}

uint64_t BlockClock::get_timestamp(Height height) const {
  if (height == pipeline_.get_finalized_height()) return pipeline_.find_header(height)->timestamp_ms;
  const BlockTree::Entry* entry = tree_.find_entry(tree_.get_key(height));
  return entry != nullptr ? entry->manifest.descriptor.timestamp_ms : 0;
}

std::optional<uint64_t> BlockClock::choose_timestamp() {
  if (!sample_clocks()) return std::nullopt;
  const uint64_t time_ms = get_median_time_ms();
  const uint64_t parent_ms = get_timestamp(tree_.get_tip().height);
  return encode_clock_dispute(parent_ms <= get_acceptable_range().latest_ms ? std::max(time_ms, parent_ms) : time_ms,
                              get_range(0, 0));
}

std::optional<Height> BlockClock::find_acceptable_height(Height certified_height, bool is_leader) {
  if (!sample_clocks()) return std::nullopt;
  const TimeRange range = get_acceptable_range();
  // Each block causes an update, so a full scan in each would be quadratic in the length of a faulty leader's fork.
  if (holder_.get_time() >= next_full_scan_time_ || !tree_.is_on_chain(accepted_tip_)) {
    next_full_scan_time_ = holder_.get_time() + holder_status_interval;
    accepted_tip_ = {};
  }
  timely_blocks_.erase(timely_blocks_.begin(), timely_blocks_.lower_bound({.height = tree_.get_final_height() + 1}));
  const Membership& membership = holder_.chain->membership;
  const size_t faulty_count_max = std::max<size_t>((compute_answer_quorums(membership).holder_count - 1) / 3, 1);
  bool awaits_attestations = false;
  Height height = std::max(certified_height, accepted_tip_.height);
  for (; height < tree_.get_tip().height; ++height) {
    const uint64_t timestamp_ms = get_timestamp(height + 1);
    const bool is_out_of_range =
        timestamp_ms > range.latest_ms || timestamp_ms < std::min(range.earliest_ms, get_timestamp(height));
    const BlockKey key = tree_.get_key(height + 1);
    const BlockTree::Entry* entry = tree_.find_entry(key);
    const RulesVersion version = entry != nullptr ? entry->manifest.descriptor.rules_version : current_rules_version;
    const bool is_stale = timestamp_ms + stale_age_ms < range.earliest_ms;
    // Holders of version 0.2.0 stored blocks before they checked the timestamps, so a stored block is no evidence.
    if (is_out_of_range || (is_stale && version < RulesVersion::version_3)) break;
    if (!is_stale && version == current_rules_version) {
      timely_blocks_.insert(key);
    } else if (const size_t signer_count = custody_.list_attestations(key).size(); signer_count <= faulty_count_max) {
      // The tail from before an outage needs new attestations, but a new block must not pass for a part of it.
      if (!timely_blocks_.contains(key)) break;
      const bool is_first = !std::exchange(awaits_attestations, true);
      if (is_leader && is_first && signer_count != 0 && has_attestation_timed_out(key)) break;
    }
    if (!awaits_attestations) accepted_tip_ = key;
  }
  return height;
}

bool BlockClock::is_leader_backdating(View view) {
  if (std::exchange(sampled_view_, view) != view) backdating_interval_.reset();
  const BlockKey tip = tree_.get_tip();
  if (std::exchange(sampled_tip_, tip) != tip && sample_clocks()) {
    const TimePoint now = holder_.get_time();
    if (get_timestamp(tip.height) >= get_acceptable_range().earliest_ms) {
      backdating_interval_.reset();
    } else {
      backdating_interval_ = {backdating_interval_ ? backdating_interval_->first : now, now};
    }
  }
  return backdating_interval_ && backdating_interval_->second - backdating_interval_->first >= backdating_timeout;
}

}  // namespace proofledger
