#include "client/producer_pool.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace proofledger {
namespace {

constexpr Duration penalty_min = 5s;
constexpr Duration penalty_max = 80s;
/// As fractions of attempt_timeout: the quiet time before check_liveness() polls, and the slack of is_silent().
constexpr int liveness_interval_divisor = 20;
constexpr int silence_margin_divisor = 8;
/// Of two transactions that reach healthy producers together, one can be two blocks later, and more behind queues.
constexpr Duration lane_skew_min = 130ms;
constexpr Duration lane_skew_max = 400ms;
constexpr int idle_poll_interval_factor = 8;
/// The smallest sample whose median one lying producer cannot choose.
constexpr size_t height_report_count_min = 3;

}  // namespace

ProducerPool::ProducerPool(Runtime runtime, const ChainContext& chain, const ClientSettings& settings)
    : runtime_(runtime), settings_(settings), producers_(producer_count_max), last_poll_time_(get_time()) {
  set_membership(chain);
}

void ProducerPool::set_membership(const ChainContext& chain) {
  if (settings_.replica_count != 0) return connect_replicas();
  const std::vector<uint32_t>& selection = settings_.producer_indexes;
  indexes_.clear();
  preferred_indexes_.clear();
  archive_indexes_.clear();
  unselected_archive_indexes_.clear();
  for (uint32_t index = 0; index < producer_count_max; ++index) {
    const bool is_member = chain.is_member(make_producer_id(index));
    if (selection.empty() ? !is_member : std::ranges::count(selection, index) == 0) {
      if (is_member && chain.membership.producers[index].is_archive) unselected_archive_indexes_.push_back(index);
      continue;
    }
    indexes_.push_back(index);
    if (!is_member) continue;
    runtime_.transport.connect(make_producer_id(index));
    const ProducerMember& member = chain.membership.producers[index];
    producers_[index].failure_domain = member.failure_domain;
    if (member.is_archive) archive_indexes_.push_back(index);
    if (member.failure_domain == settings_.preferred_failure_domain) preferred_indexes_.push_back(index);
  }
  PROOFLEDGER_ASSERT(!indexes_.empty(), "producer_indexes has no index below {}", producer_count_max);
}

// A replica has all history, and its failure domain is unknown.
void ProducerPool::connect_replicas() {
  for (auto index = static_cast<uint32_t>(indexes_.size()); index < settings_.replica_count; ++index) {
    indexes_.push_back(index);
    producers_[index].failure_domain = index;
    runtime_.transport.connect(make_producer_id(index));
  }
}

void ProducerPool::dial_all_archives() {
  for (const uint32_t index : std::exchange(unselected_archive_indexes_, {})) {
    archive_indexes_.insert(std::ranges::upper_bound(archive_indexes_, index), index);
    runtime_.transport.connect(make_producer_id(index));
  }
}

bool ProducerPool::has_reported_height_below(uint32_t index, Height height) const {
  const auto& status = producers_[index].status;
  return status && status->finalized_height < height;
}

bool ProducerPool::is_responsive(uint32_t index) const {
  const auto& start_time = producers_[index].silence_start_time;
  return !start_time || get_time() - *start_time < settings_.attempt_timeout;
}

bool ProducerPool::is_silent(uint32_t index) const {
  const Producer& producer = producers_[index];
  if (!producer.silence_start_time) return false;
  const Duration timeout_max = settings_.attempt_timeout / 3 + producer.link.get_base();
  const Duration timeout =
      producer.link.find_upper_bound().value_or(timeout_max) + settings_.attempt_timeout / silence_margin_divisor;
  return get_time() - *producer.silence_start_time >= std::min(timeout, timeout_max);
}

Duration ProducerPool::get_usual_lane_skew(uint32_t index) const {
  const Duration round_trip = producers_[index].link.find_upper_bound().value_or(settings_.attempt_timeout);
  return std::min(lane_skew_min + usual_round_trip_ + 2 * round_trip, get_lane_skew_max(index));
}

Duration ProducerPool::get_lane_skew_max(uint32_t index) const {
  return lane_skew_max + 2 * producers_[index].link.get_base();
}

bool ProducerPool::is_healthy(uint32_t index) const {
  const Producer& producer = producers_[index];
  return is_connected(index) && is_responsive(index) && (!producer.status || producer.status->is_ready) &&
         get_time() >= producer.penalty_end_time;
}

std::optional<uint32_t> ProducerPool::find_unhealthy_preferred_producer() const {
  const auto found = std::ranges::find_if(preferred_indexes_, [this](uint32_t index) { return !is_healthy(index); });
  return found == preferred_indexes_.end() ? std::nullopt : std::optional(*found);
}

std::vector<uint32_t> ProducerPool::list_connected() const {
  std::vector<uint32_t> result = indexes_;
  std::erase_if(result, [this](uint32_t index) { return !is_connected(index); });
  return result;
}

std::vector<uint32_t> ProducerPool::list_healthy_outside_domain(uint32_t index) const {
  std::vector<uint32_t> result = indexes_;
  std::erase_if(result, [&](uint32_t other) {
    return producers_[other].failure_domain == producers_[index].failure_domain || !is_healthy(other) ||
           is_silent(other);
  });
  return result;
}

std::vector<uint32_t> ProducerPool::list_healthy_archives() const {
  std::vector<uint32_t> result = archive_indexes_;
  std::erase_if(result, [this](uint32_t index) { return !is_healthy(index); });
  return result;
}

std::vector<uint32_t> ProducerPool::list_candidates(const std::function<bool(uint32_t)>& is_excluded) const {
  const auto list_healthy = [&](std::vector<uint32_t> indexes) {
    std::erase_if(indexes, [&](uint32_t index) { return !is_healthy(index) || (is_excluded && is_excluded(index)); });
    return indexes;
  };
  std::vector<uint32_t> result = list_healthy(preferred_indexes_);
  if (result.empty() || 2 * result.size() < preferred_indexes_.size()) result = list_healthy(indexes_);
  return result.empty() ? list_connected() : result;
}

std::vector<Height> ProducerPool::list_heights(Height StatusAnswer::* height) const {
  std::vector<Height> heights;
  for (const uint32_t index : indexes_) {
    const auto& status = producers_[index].status;
    if (status && status->is_ready && is_connected(index) && is_responsive(index)) heights.push_back((*status).*height);
  }
  std::ranges::sort(heights);
  return heights;
}

std::optional<Height> ProducerPool::get_executed_height() const {
  const std::vector<Height> heights = list_heights(&StatusAnswer::executed_height);
  if (heights.empty()) return std::nullopt;
  if (heights.size() < std::min(height_report_count_min, indexes_.size()) &&
      get_time() - *first_status_time_ < get_poll_interval()) {
    return std::nullopt;
  }
  return heights[heights.size() / 2];
}

bool ProducerPool::send_request(uint32_t index, const ClientRequest& request) {
  return runtime_.transport.send(make_producer_id(index), Channel::client, encode_shared(request));
}

void ProducerPool::penalize(uint32_t index) {
  Producer& producer = producers_[index];
  const TimePoint now = get_time();
  if (now < producer.penalty_end_time) return;
  const bool is_repeated = now - producer.penalty_end_time < penalty_max;
  producer.penalty = is_repeated ? std::clamp(2 * producer.penalty, penalty_min, penalty_max) : penalty_min;
  producer.penalty_end_time = now + producer.penalty;
}

void ProducerPool::set_connected(uint32_t index, bool is_connected) {
  Producer& producer = producers_[index];
  producer.is_connected = is_connected;
  producer.is_confirmed = false;
  producer.status.reset();
  producer.silence_start_time.reset();
  if (!is_connected) return;
  if (!settings_.token.empty()) send_request(index, AuthenticateRequest{settings_.token});
  if (settings_.allows_stale_reads) send_request(index, StaleReadsRequest());
  send_poll(index);
}

void ProducerPool::record_message(uint32_t index) {
  auto& start_time = producers_[index].silence_start_time;
  if (start_time) start_time = get_time();
  producers_[index].message_time = get_time();
}

void ProducerPool::record_poll_answer(uint32_t index, const Answer& answer) {
  Producer& producer = producers_[index];
  if (std::exchange(producer.silence_start_time, std::nullopt))
    producer.link.add_sample(get_time(), get_time() - producer.poll_time);
  if (!std::exchange(producer.is_poll_extra, false)) ++producer.poll_answer_count;
  const auto* status = std::get_if<StatusAnswer>(&answer);
  if (status == nullptr) return;
  producer.status = *status;
  if (status->is_ready && !first_status_time_) first_status_time_ = get_time();
}

void ProducerPool::send_poll(uint32_t index) {
  const bool is_sent = send_request(index, QueryRequest{status_poll_request_id, StatusQuery{}});
  if (is_sent) producers_[index].silence_start_time = producers_[index].poll_time = get_time();
}

void ProducerPool::check_liveness(uint32_t index) {
  Producer& producer = producers_[index];
  if (!producer.is_connected || producer.silence_start_time ||
      get_time() - producer.message_time < settings_.attempt_timeout / liveness_interval_divisor)
    return;
  producer.is_poll_extra = true;
  send_poll(index);
}

Duration ProducerPool::compute_usual_round_trip() const {
  std::vector<Duration> round_trips;
  round_trips.reserve(indexes_.size());
  for (const uint32_t index : indexes_) round_trips.push_back(producers_[index].link.get_base());
  return select_usual_duration(std::move(round_trips));
}

void ProducerPool::poll_producers(bool is_idle) {
  const TimePoint now = get_time();
  const bool is_slowed = is_idle && get_executed_height();
  if (now - last_poll_time_ < get_poll_interval() * (is_slowed ? idle_poll_interval_factor : 1)) return;

  // The answers describe the chain at the previous poll or later. Rounding the two medians apart delays resends.
  const std::vector<Height> executed = list_heights(&StatusAnswer::executed_height);
  const std::vector<Height> finalized = list_heights(&StatusAnswer::finalized_height);
  if (!executed.empty()) {
    polled_height_ = executed[executed.size() / 2];
    loss_detector_.add_sample(last_poll_time_, polled_height_, finalized[(finalized.size() - 1) / 2]);
  }
  last_poll_time_ = now;
  usual_round_trip_ = compute_usual_round_trip();
  for (uint32_t index = 0; index < producers_.size(); ++index) {
    producers_[index].is_poll_extra = false;
    if (producers_[index].is_connected && !producers_[index].silence_start_time) send_poll(index);
  }
}

}  // namespace proofledger
