#include "leadership/pacemaker.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr int backoff_exponent_max = 6;
/// A timeout halves after this many of its current durations without expiring.
constexpr int backoff_decay_factor = 4;
/// The 250 ms of the contract, and slack for a busy caller.
constexpr Duration suspicion_lifetime = 300ms;
/// Keeps views from changing as fast as messages travel while every leader fails at once.
constexpr Duration view_duration_min = 100ms;

/// This fraction of the silence timeout suffices while most other producers are heard.
constexpr int relative_silence_divisor = 3;

/// In multiples of estimate_relay_delay(): two for the leader's pacing, and one for the next proposal's transfer.
constexpr int relay_delay_count = 3;

/// After a halt, the progress timeout keeps at least this many times the duration of the first finalizing round.
constexpr int timeout_round_count = 4;

/// The first view certificate waits for the validators' handshakes, their restart challenges, the Join and its
/// repetition with late challenges. Each can take two round trips between sites.
constexpr int progress_round_trip_count = 8;

/// Predicted latencies that differ by at most this much plus an eighth count as equal.
constexpr Duration latency_margin = 30ms;
constexpr int latency_margin_divisor = 8;
/// A working leader is replaced once it has been remote by two margins for this long.
constexpr Duration remote_duration_max = 10s;
constexpr Duration stable_view_duration = 10min;

}  // namespace

int AdaptiveTimeout::get_exponent(TimePoint now) const {
  int exponent = exponent_;
  for (TimePoint time = change_time_; exponent > 0; --exponent) {
    time += base_ * (backoff_decay_factor << exponent);
    if (now < time) break;
  }
  return exponent;
}

void AdaptiveTimeout::back_off(TimePoint now) {
  exponent_ = std::min(get_exponent(now) + 1, backoff_exponent_max);
  change_time_ = now;
}

void AdaptiveTimeout::reduce_to(Duration duration_min, TimePoint now) {
  while (get_exponent(now) > 0 && get_duration(now) >= 2 * duration_min) {
    exponent_ = get_exponent(now) - 1;
    change_time_ = now;
  }
}

Pacemaker::Pacemaker(ConsensusContext& context, const SigningKey& identity_key)
    : context_(context),
      identity_key_(identity_key),
      is_candidate_(!context.chain.membership.producers[context.self.index].is_archive),
      // Every peer gets one timeout to connect before it counts as down.
      peers_(context.chain.membership.producers.size(), Peer{.status_time = context.get_time()}),
      silence_timeout_(context.settings.leader_timeout),
      progress_timeout_(context.settings.progress_timeout),
      view_time_(context.get_time()) {}

void Pacemaker::inherit_state(const Pacemaker& previous) {
  is_starting_ = previous.is_starting_;
  is_draining_ = previous.is_draining_;
  preference_.is_unable_to_lead = previous.preference_.is_unable_to_lead;
  silence_timeout_ = previous.silence_timeout_;
  // Not progress_timeout_: validators that ended an outage in the last block cannot vote in the implicit view.
  replacement_interval_ = previous.replacement_interval_;
  for (NodeId peer = make_producer_id(0); peer.index < peers_.size(); ++peer.index) {
    const ChainContext& previous_chain = previous.context_.chain;
    const bool is_continuing = previous_chain.is_member(peer) &&
                               previous_chain.get_identity_key(peer) == context_.chain.get_identity_key(peer);
    if (!is_continuing || !previous.is_live(peer.index)) peers_[peer.index] = {};
  }
}

Status Pacemaker::handle_status(uint32_t producer_index, const ProducerStatus& status) {
  Peer& peer = peers_[producer_index];
  if (status.view_request && status.view_request != peer.status.view_request) {
    if (status.view_request->producer_index != producer_index) {
      return make_error("view_request_invalid", "producer {} sent the request of producer {}", producer_index,
                        status.view_request->producer_index);
    }
    PROOFLEDGER_RETURN_IF_ERROR(verify_view_request(context_.chain, *status.view_request));
  }
  peer = {context_.get_time(), status, peer.status_time};
  raise_refused_view(status.refused_view);
  return {};
}

void Pacemaker::handle_disconnection(uint32_t producer_index) {
  peers_[producer_index] = {};
}

void Pacemaker::raise_view(View view, std::vector<ViewRequest> view_requests) {
  if (view_requests.empty()) view_limiter_.trust_view(view);
  if (view <= view_) return;
  if (!has_view_finality_ && !timeout_before_halt_) {
    timeout_before_halt_ = progress_timeout_.get_duration(context_.get_time());
  }
  if (suspicion_ && suspicion_->timeout != nullptr) suspicion_->timeout->back_off(context_.get_time());
  const bool has_view_failed = view_ != 0 && !is_view_certified_;
  failed_view_count_ = has_view_failed && view <= find_next_live_view() ? failed_view_count_ + 1 : 0;
  if (has_skipped_rotations_) is_starting_ = false;
  set_view(view, std::move(view_requests));
}

void Pacemaker::return_to_view(View view) {
  if (context_.get_time() < view_time_ + context_.settings.leader_timeout ||
      collect_requests(view_).size() >= get_view_request_threshold(context_.chain)) {
    return;
  }
  context_.runtime.logger.info("returning to view {}: too few producers request view {}", view, view_);
  set_view(view, {});
}

void Pacemaker::set_view(View view, std::vector<ViewRequest> view_requests) {
  if (view != 0) recent_leaders_.insert(context_.chain.get_leader(view));
  remote_start_time_.reset();
  view_ = view;
  view_time_ = context_.get_time();
  is_view_certified_ = false;
  first_certificate_time_.reset();
  has_view_finality_ = false;
  view_requests_ = std::move(view_requests);
  suspicion_.reset();
  reported_reason_end_ = TimePoint::min();
}

void Pacemaker::suspect_leader(std::string_view reason, bool is_permanent) {
  if (reported_reason_end_ == TimePoint::max()) return;
  if (context_.get_time() >= reported_reason_end_) reported_reason_start_ = context_.get_time();
  reported_reason_ = reason;
  reported_reason_end_ = is_permanent ? TimePoint::max() : context_.get_time() + suspicion_lifetime;
}

bool Pacemaker::is_live(uint32_t producer_index) const {
  const std::optional<TimePoint>& status_time = peers_[producer_index].status_time;
  const TimePoint now = context_.get_time();
  if (producer_index == context_.self.index) return true;
  const Duration timeout = silence_timeout_.get_duration(now);
  if (!status_time || now >= *status_time + timeout) return false;
  if (now < *status_time + timeout / relative_silence_divisor || peers_[producer_index].status.view == 0) return true;
  // After a pause of this process or of all, the first statuses arrive in any order. So each peer must send two.
  const size_t heard_count = std::ranges::count_if(context_.chain.leader_candidates, [&](uint32_t index) {
    return peers_[index].previous_status_time > status_time;
  });
  return 2 * heard_count < context_.chain.leader_candidates.size();
}

void Pacemaker::set_preference(LeaderPreference preference) {
  preference_ = std::move(preference);
  std::vector<uint32_t>& indexes = preference_.skipped_indexes;
  indexes.resize(std::min(indexes.size(), get_view_request_threshold(context_.chain) - 1));
}

bool Pacemaker::is_preferred(uint32_t producer_index) const {
  return can_lead(producer_index) && std::ranges::count(preference_.skipped_indexes, producer_index) == 0;
}

bool Pacemaker::is_remote(uint32_t producer_index, int margin_count) const {
  const auto own = preference_.predicted_latencies.find(producer_index);
  if (own == preference_.predicted_latencies.end()) return false;
  return std::ranges::any_of(preference_.predicted_latencies, [&](const auto& other) {
    const auto& [index, latency] = other;
    return own->second > latency + margin_count * (latency_margin + latency / latency_margin_divisor) &&
           index < peers_.size() && !recent_leaders_.contains(index) && is_preferred(index);
  });
}

bool Pacemaker::is_central(uint32_t producer_index) const {
  return is_preferred(producer_index) && !(is_view_certified_ && is_remote(producer_index, 1));
}

void Pacemaker::note_suspect_domain() {
  const std::vector<ProducerMember>& producers = context_.chain.membership.producers;
  const uint32_t domain = producers[context_.chain.get_leader(view_)].failure_domain;
  for (const uint32_t index : context_.chain.leader_candidates) {
    if (producers[index].failure_domain == domain) recent_leaders_.insert(index);
  }
}

bool Pacemaker::update_remoteness() {
  const TimePoint now = context_.get_time();
  if (has_view_finality_ && now >= view_time_ + stable_view_duration) recent_leaders_.clear();
  if (!has_view_finality_ || !is_remote(context_.chain.get_leader(view_), 2)) {
    remote_start_time_.reset();
  } else if (!remote_start_time_) {
    remote_start_time_ = now;
  }
  return remote_start_time_ && now >= *remote_start_time_ + remote_duration_max;
}

bool Pacemaker::can_lead(uint32_t producer_index) const {
  const bool is_self = producer_index == context_.self.index;
  return is_live(producer_index) && !(is_self ? is_draining() : peers_[producer_index].status.is_draining);
}

std::optional<Pacemaker::Suspicion> Pacemaker::find_suspicion(const Progress& progress) {
  if (view_ == 0) return Suspicion{"no view has started"};
  const TimePoint now = context_.get_time();
  const uint32_t leader = context_.chain.get_leader(view_);
  const Peer& peer = peers_[leader];
  if (leader == context_.self.index) {
    if (!progress.is_leading) return Suspicion{"this process does not lead the view"};
  } else if (!peer.status_time) {
    return Suspicion{"the leader is disconnected"};
  } else if (!is_live(leader)) {
    return Suspicion{"the leader is silent", &silence_timeout_};
  } else if (peer.status.view == view_ && !peer.status.is_leading) {
    return Suspicion{"the leader has restarted"};
  }
  if (!can_lead(leader) && can_lead(context_.chain.get_leader(find_next_live_view()))) {
    return Suspicion{"the leader is stopping or unable to lead"};
  }
  if (now < reported_reason_end_ && now >= view_time_ + view_duration_min) {
    if (reported_reason_end_ == TimePoint::max()) return Suspicion{reported_reason_, nullptr, true};
    // The reporters' timeouts are constants. They all back off here, by as much as the progress timeout has.
    const Duration backoff = progress_timeout_.get_duration(now) - context_.settings.progress_timeout;
    if (now >= reported_reason_start_ + backoff) return Suspicion{reported_reason_, &progress_timeout_, true};
  }

  const Duration timeout_min =
      context_.settings.progress_timeout / 2 + progress_round_trip_count * preference_.round_trip;
  const Duration timeout =
      std::max(progress_timeout_.get_duration(now), timeout_min) + relay_delay_count * context_.estimate_relay_delay();
  if (!progress.is_certified && now >= view_time_ + context_.settings.mass_restart_timeout + timeout) {
    return Suspicion{"the view has no certificate", &progress_timeout_};
  }
  if (progress.is_certified && progress.waiting_since && now >= *progress.waiting_since + timeout) {
    return Suspicion{"finality has stalled", &progress_timeout_, true};
  }
  if (progress.is_certified && std::ranges::count(preference_.slow_indexes, leader) != 0 &&
      !replacement_interval_.is_running(now) && is_preferred(context_.chain.get_leader(find_next_live_view()))) {
    return Suspicion{"the leader is slower than its peers", &replacement_interval_};
  }
  if (update_remoteness()) return Suspicion{"another candidate is more central than the leader"};
  return std::nullopt;
}

View Pacemaker::find_next_live_view() const {
  for (const auto is_eligible : {&Pacemaker::is_central, &Pacemaker::can_lead, &Pacemaker::is_live}) {
    for (View step = 1; step <= context_.chain.leader_candidates.size(); ++step) {
      if ((this->*is_eligible)(context_.chain.get_leader(view_ + step))) return view_ + step;
    }
  }
  // An archive leads no view itself, so it may know of no live leader.
  return view_ + 1;
}

// A request also supports every lower view. So one honest request that skips rotations lets f lying producers start all
// their views below it, each before the previous one times out. They must not be able to repeat such a request: it
// takes f + 1 consecutive leaders without a certificate, or the first such timeout of a restarted process.
bool Pacemaker::may_skip_rotations() const {
  if (is_view_certified_) return false;
  return failed_view_count_ + 1 >= get_view_request_threshold(context_.chain) ||
         (is_starting_ && suspicion_ && suspicion_->timeout == &progress_timeout_);
}

View Pacemaker::choose_next_view() const {
  const View view = find_next_live_view();
  if (refused_view_ < view || !may_skip_rotations()) return view;
  // The claim may be a lie, so it moves the view a bounded distance, and by whole rotations to keep the leader.
  const View rotation_length = context_.chain.leader_candidates.size();
  return view + (std::min(refused_view_ - view, view_jump_max / 2) / rotation_length + 1) * rotation_length;
}

void Pacemaker::set_own_request(std::optional<View> view) {
  if (!view) {
    own_request_.reset();
  } else if (!own_request_ || own_request_->view != *view) {
    own_request_ = sign_view_request(context_.chain, context_.self.index, identity_key_, *view);
  }
}

// Views fail because too many nodes are down, or because they are slow. Only a finalizing round shows which. The
// back-off of a view that finalized stays, so the timeout still grows until it suffices for the blocks too.
void Pacemaker::undo_halt_backoff(const Progress& progress) {
  const TimePoint now = context_.get_time();
  if (progress.has_quorum_certificate && !first_certificate_time_) first_certificate_time_ = now;
  has_view_finality_ = progress.has_finality_certificate;
  if (!has_view_finality_ || !timeout_before_halt_) return;
  const Duration round_duration = now - first_certificate_time_.value_or(now);
  progress_timeout_.reduce_to(std::max(*timeout_before_halt_, timeout_round_count * round_duration), now);
  timeout_before_halt_.reset();
}

void Pacemaker::update_view(const Progress& progress) {
  undo_halt_backoff(progress);
  is_view_certified_ = progress.is_certified;
  // Every process of a later epoch holds the certificate of the implicit view, however far the validators have moved.
  if (is_view_certified_ && (view_ != implicit_view || !context_.epoch.base_certificate)) is_starting_ = false;
  if (is_candidate_) {
    const bool was_suspecting = suspicion_.has_value();
    suspicion_ = find_suspicion(progress);
    if (suspicion_) {
      if (suspicion_->implicates_domain) note_suspect_domain();
      set_own_request(choose_next_view());
      if (own_request_->view > find_next_live_view()) has_skipped_rotations_ = true;
      if (!was_suspecting)
        context_.runtime.logger.info("requesting view {}: {}", own_request_->view, suspicion_->reason);
    } else {
      // Repeating the request for an uncertified view brings along the producers that missed the others' requests.
      set_own_request(progress.is_certified ? std::nullopt : std::optional(view_));
    }
  }
  enter_requested_view();
}

std::vector<ViewRequest> Pacemaker::collect_requests(View view_min) const {
  std::vector<ViewRequest> requests;
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    const auto& request = index == context_.self.index ? own_request_ : peers_[index].status.view_request;
    if (request && request->view >= view_min && is_live(index)) requests.push_back(*request);
  }
  return requests;
}

void Pacemaker::enter_requested_view() {
  std::vector<ViewRequest> requests = collect_requests(view_ + 1);
  const size_t threshold = get_view_request_threshold(context_.chain);
  if (requests.size() < threshold) return;
  std::ranges::sort(requests, std::greater(),
                    [](const ViewRequest& request) { return std::pair(request.view, request.producer_index); });
  requests.resize(threshold);
  const View view = view_limiter_.limit_view(requests.back().view, context_.get_time());
  std::ranges::sort(requests, {}, &ViewRequest::producer_index);
  raise_view(view, std::move(requests));
}

}  // namespace proofledger
