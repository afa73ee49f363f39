#include "client/submission_sender.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace proofledger {
namespace {

/// Transactions in a congested connection's queue cannot move to another producer, so that queue is kept short.
constexpr size_t transport_queue_size_max = size_t{1} << 20;
/// The budget of each producer for attempts that are merely old, with no evidence of a loss: 50 a second, 32 at once.
constexpr Duration hedge_interval = 20ms;
constexpr int hedge_burst_count = 32;
/// A second faulty producer would lose a resent attempt again. The budget for spare copies: 50 a second, 64 at once.
constexpr Duration spare_interval = 20ms;
constexpr int spare_burst_count = 64;
/// The attempts of a failed producer are resent this many times as fast as they were sent, so that the oldest do not
/// wait in one large block with the newest.
constexpr int resend_speed_factor = 4;
/// The usual round trips that a transfer takes at most: ordering, proving, two vote rounds through relays, and release.
constexpr int transfer_round_trip_count = 8;
/// A few submissions leave the preferred failure domain, so that a late domain is seen to be late. They are at least
/// this far apart, in time and in sequence numbers.
constexpr Duration reference_interval = 100ms;
constexpr int64_t reference_sequence_interval = 8;
/// A busy client sends them more often, while they stay far below 1% of its submissions.
constexpr Duration busy_reference_interval = 20ms;
constexpr int64_t busy_reference_sequence_interval = 256;
/// If more than one in this many attempts shows another sender to be refused, the producer refuses regardless of
/// sender.
constexpr size_t attempts_per_throttle = 32;
constexpr size_t throttle_credit_max = 2048 * attempts_per_throttle;
constexpr Duration unroutable_delay = 100ms;

/// `entry` must be among the attempts of a link.
TimePoint get_send_time(const SubmissionEntry& entry) {
  return TimePoint(TimePoint::duration(entry.queue_key));
}

size_t hash_route(const Transaction& transaction) {
  const uint64_t value =
      transaction.payment ? TransactionKeyHash()(get_transaction_key(transaction)) : transaction.nonce;
  return boost::hash_value(std::pair(transaction.sender, value));
}

}  // namespace

SubmissionSender::SubmissionSender(Runtime runtime, const ClientSettings& settings, ProducerPool& pool,
                                   ClientStatistics& statistics)
    : runtime_(runtime),
      settings_(settings),
      pool_(pool),
      statistics_(statistics),
      links_(producer_count_max),
      routing_offset_(static_cast<uint32_t>(runtime.random.draw_uint64())) {}

void SubmissionSender::enqueue_entry(SubmissionEntry& entry) {
  end_attempt(entry);
  queued_.push_entry(entry, entry.sequence);
}

void SubmissionSender::delay_entry(SubmissionEntry& entry, Duration delay) {
  end_attempt(entry);
  delayed_.push_entry(entry, runtime_.scheduler.get_time() + delay);
}

void SubmissionSender::end_attempt(SubmissionEntry& entry) {
  if (!std::exchange(entry.is_sent, false)) return;
  throttles_.remove_attempt(entry.submission.transaction.sender, *entry.producer_index);
}

bool SubmissionSender::has_capacity(AccountId sender, uint32_t producer_index, TimePoint now) const {
  return links_[producer_index].congestion.can_send(now) && throttles_.can_send(sender, producer_index);
}

bool SubmissionSender::is_available(uint32_t producer_index, TimePoint now) const {
  return links_[producer_index].congestion.can_send(now) &&
         runtime_.transport.get_queued_size(make_producer_id(producer_index), Channel::client) <=
             transport_queue_size_max;
}

std::vector<uint32_t> SubmissionSender::list_available_producers(TimePoint now) const {
  std::vector<uint32_t> available =
      pool_.list_candidates([this](uint32_t index) { return links_[index].awaits_probe(); });
  std::erase_if(available, [&](uint32_t index) { return !is_available(index, now); });
  return available;
}

std::optional<uint32_t> SubmissionSender::choose_producer(const SubmissionEntry& entry,
                                                          std::span<const uint32_t> available, TimePoint now) const {
  const Transaction& transaction = entry.submission.transaction;
  const uint64_t route =
      (hash_route(transaction) >> 8) + routing_offset_ + (entry.submission.uses_alternate_producer ? 1 : 0);
  if (!entry.producer_index) return available[route % available.size()];

  // A later retry takes the next producer after the previous one, so that it visits all of them in turn.
  const auto find_successor = [&](std::span<const uint32_t> indexes) -> std::optional<uint32_t> {
    const size_t start = std::ranges::upper_bound(indexes, *entry.producer_index) - indexes.begin();
    for (size_t offset = 0; offset < indexes.size(); ++offset) {
      const uint32_t index = indexes[(start + offset) % indexes.size()];
      if (!entry.has_claim_from(index) && has_capacity(transaction.sender, index, now)) return index;
    }
    return std::nullopt;
  };
  // The refusal may be a lie, so after an archive's refusal the usual order resumes.
  if (entry.refusal == RefusalReason::pruned &&
      std::ranges::count(pool_.get_archive_indexes(), *entry.producer_index) == 0) {
    if (const std::optional<uint32_t> archive = find_successor(pool_.list_healthy_archives())) return archive;
  }
  // The whole failure domain may be at fault.
  if (entry.leaves_domain) {
    if (const auto other = choose_outside_domain(entry, *entry.producer_index, now)) return other;
  }
  // First retries are spread, because all those of one producer could overload a single successor.
  const uint32_t routed = available[route / producer_count_max % available.size()];
  if (!entry.is_resent && routed != entry.producer_index) return routed;
  // A producer that holds other attempts of the sender gives it a share. Trying all others would only move the
  // overload.
  if (entry.refusal == RefusalReason::overloaded && !entry.has_abandoned_attempt && !entry.has_claim_from(routed) &&
      throttles_.get_attempt_count(transaction.sender, routed) > 0) {
    return routed;
  }
  const std::optional<uint32_t> successor = find_successor(available);
  if (successor && successor != entry.producer_index) return successor;
  // The only healthy producer may be the one that lies, so unhealthy ones are tried as well.
  return find_successor(pool_.list_connected());
}

void SubmissionSender::send_queued_entries() {
  if (is_stopped_ || queued_.get_front() == nullptr) return;
  const TimePoint now = runtime_.scheduler.get_time();
  std::vector<uint32_t> available = list_available_producers(now);
  auto& throttles = throttles_.get_throttles();
  while (!available.empty() && queued_.get_front() != nullptr) {
    SubmissionEntry& entry = *queued_.get_front();
    if (const auto throttle = throttles.find(entry.submission.transaction.sender); throttle != throttles.end()) {
      throttle->second.backlog.push_entry(entry, entry.sequence);
    } else {
      send_entry(entry, available, now);
      if (available.empty()) available = list_available_producers(now);
    }
  }
  for (uint32_t index = 0; index < links_.size(); ++index) send_batch(index);
}

void SubmissionSender::send_throttled_entries() {
  if (is_stopped_ || throttles_.get_throttles().empty()) return;
  const TimePoint now = runtime_.scheduler.get_time();
  send_backlogs(list_available_producers(now), now);
  // Lanes get equal shares, so the other preferred producers cannot take the share of one that has failed.
  if (const std::optional<uint32_t> failed_index = pool_.find_unhealthy_preferred_producer()) {
    std::vector<uint32_t> others = pool_.list_healthy_outside_domain(*failed_index);
    std::erase_if(others, [&](uint32_t index) { return links_[index].awaits_probe() || !is_available(index, now); });
    send_backlogs(others, now);
  }
}

void SubmissionSender::send_backlogs(const std::vector<uint32_t>& producers, TimePoint now) {
  for (auto& [sender, throttle] : throttles_.get_throttles()) {
    if (throttle.backlog.get_front() == nullptr) continue;
    std::vector<uint32_t> available = producers;
    std::erase_if(available, [&](uint32_t index) { return !has_capacity(sender, index, now); });
    while (!available.empty() && throttle.backlog.get_front() != nullptr) {
      send_entry(*throttle.backlog.get_front(), available, now);
    }
  }
  for (uint32_t index = 0; index < links_.size(); ++index) send_batch(index);
}

std::optional<uint32_t> SubmissionSender::take_reference_producer(const SubmissionEntry& entry, uint32_t routed_index,
                                                                  TimePoint now) {
  const auto is_due = [&](Duration interval, int64_t sequence_interval) {
    return now >= reference_time_ + interval && entry.sequence >= reference_sequence_ + sequence_interval;
  };
  if (!settings_.preferred_failure_domain || entry.producer_index ||
      !(is_due(reference_interval, reference_sequence_interval) ||
        is_due(busy_reference_interval, busy_reference_sequence_interval)) ||
      links_[routed_index].attempts.get_front_before(now - pool_.get_usual_lane_skew(routed_index)) == nullptr) {
    return std::nullopt;
  }
  reference_time_ = now;
  reference_sequence_ = entry.sequence;
  return choose_outside_domain(entry, routed_index, now);
}

std::optional<uint32_t> SubmissionSender::choose_outside_domain(const SubmissionEntry& entry, uint32_t producer_index,
                                                                TimePoint now) const {
  std::vector<uint32_t> others = pool_.list_healthy_outside_domain(producer_index);
  std::erase_if(others, [&](uint32_t index) {
    return entry.has_claim_from(index) || links_[index].awaits_probe() ||
           !has_capacity(entry.submission.transaction.sender, index, now);
  });
  // A sample for reference must arrive, so it does not probe a suspected producer while there is another.
  const auto is_suspected = [this](uint32_t index) { return links_[index].is_suspected; };
  if (!entry.producer_index && !std::ranges::all_of(others, is_suspected)) std::erase_if(others, is_suspected);
  if (others.empty()) return std::nullopt;
  return others[runtime_.random.draw_uint64() % others.size()];
}

void SubmissionSender::send_entry(SubmissionEntry& entry, std::vector<uint32_t>& available, TimePoint now) {
  std::optional<uint32_t> index = choose_producer(entry, available, now);
  if (!index) return delay_entry(entry, unroutable_delay);
  index = take_reference_producer(entry, *index, now).value_or(*index);
  const AccountId sender = entry.submission.transaction.sender;
  entry.is_resent = entry.producer_index.has_value();
  if (entry.is_resent) ++statistics_.resend_count;
  const std::optional<uint32_t> previous_index = std::exchange(entry.producer_index, index);
  if (entry.leaves_domain && entry.has_abandoned_attempt) send_spare_copy(entry, previous_index.value(), now);
  entry.is_sent = true;
  entry.leaves_domain = false;
  entry.height_at_send = pool_.get_polled_height();
  throttles_.add_attempt(sender, *index);
  Link& link = links_[*index];
  link.attempts.push_entry(entry, now);
  link.batch.push_back(&entry);
  link.congestion.record_submission();
  if (link.throttle_credit < throttle_credit_max && !throttles_.is_throttled(sender)) ++link.throttle_credit;
  const Transaction& transaction = entry.submission.transaction;
  link.batch_weight +=
      is_governance_change(transaction.operation) ? submit_transaction_count_max : get_weight(transaction);
  if (link.batch_weight >= submit_transaction_count_max) send_batch(*index);
  if (!has_capacity(sender, *index, now) || link.awaits_probe()) std::erase(available, *index);
}

void SubmissionSender::send_spare_copy(const SubmissionEntry& entry, uint32_t failed_index, TimePoint now) {
  spare_budget_time_ = std::max(spare_budget_time_, now - spare_burst_count * spare_interval);
  // Neither a crash nor an overload suggests a second fault.
  if (spare_budget_time_ >= now || !pool_.is_connected(failed_index) ||
      links_[failed_index].last_overload_time >= now - settings_.attempt_timeout)
    return;
  const std::vector<uint32_t> allowed = pool_.list_healthy_outside_domain(failed_index);
  std::vector<uint32_t> others = pool_.list_healthy_outside_domain(*entry.producer_index);
  std::erase_if(others,
                [&](uint32_t index) { return std::ranges::count(allowed, index) == 0 || !is_available(index, now); });
  if (others.empty()) return;
  spare_budget_time_ += spare_interval;
  ++statistics_.resend_count;
  pool_.send_request(others[runtime_.random.draw_uint64() % others.size()],
                     SubmitRequest{{entry.submission.transaction}});
}

void SubmissionSender::send_batch(uint32_t producer_index) {
  std::vector<SubmissionEntry*>& batch = links_[producer_index].batch;
  if (batch.empty()) return;
  SubmitRequest request;
  request.transactions.reserve(batch.size());
  for (const SubmissionEntry* entry : batch) request.transactions.push_back(entry->submission.transaction);
  if (!pool_.send_request(producer_index, std::move(request))) {
    throttle_producer(producer_index, client_tick_interval);
    for (SubmissionEntry* entry : batch) enqueue_entry(*entry);
  }
  batch.clear();
  links_[producer_index].batch_weight = 0;
}

void SubmissionSender::throttle_producer(uint32_t producer_index, Duration delay) {
  links_[producer_index].congestion.record_refusal(runtime_.scheduler.get_time(), delay);
}

void SubmissionSender::handle_overload(const SubmissionEntry& entry, Duration delay) {
  const TimePoint now = runtime_.scheduler.get_time();
  const uint32_t index = *entry.producer_index;
  const AccountId sender = entry.submission.transaction.sender;
  Link& link = links_[index];
  link.last_overload_time = now;
  if (!throttles_.is_throttled(sender)) {
    if (link.throttle_credit < attempts_per_throttle) return throttle_producer(index, delay);
    link.throttle_credit -= attempts_per_throttle;
  }
  throttles_.record_refusal(sender, index, now, delay);
}

void SubmissionSender::record_receipt(uint32_t producer_index, const SubmissionEntry& entry, Height height) {
  if (!entry.is_sent || entry.producer_index != producer_index) return;
  Link& link = links_[producer_index];
  link.congestion.record_receipt();
  // A producer that orders nothing still sends the receipts of duplicates, which other producers ordered.
  const bool is_due_to_attempt = !entry.has_abandoned_attempt && height > entry.height_at_send;
  if (is_due_to_attempt) frontier_.record_delivery(pool_.get_failure_domain(producer_index), get_send_time(entry));
  if (is_due_to_attempt || entry.queue_key == link.attempts.get_front()->queue_key) {
    link.last_delivery_time = last_delivery_time_ = runtime_.scheduler.get_time();
    link.is_suspected = false;
  }
}

void SubmissionSender::handle_disconnection(uint32_t producer_index) {
  links_[producer_index].congestion.record_disconnection();
  links_[producer_index].hedged_send_time = TimePoint::max();
  requeue_attempts(producer_index, TimePoint::max());
}

void SubmissionSender::requeue_attempts(uint32_t producer_index, TimePoint time, size_t count_max) {
  std::optional<TimePoint> first_send_time;
  for (size_t count = 0; count < count_max; ++count) {
    SubmissionEntry* entry = links_[producer_index].attempts.get_front_before(time);
    if (entry == nullptr) break;
    entry->has_abandoned_attempt = true;
    entry->leaves_domain = true;
    if (!first_send_time) first_send_time = get_send_time(*entry);
    // After a long halt, the pace must not add to it.
    const Duration offset = std::min<Duration>(get_send_time(*entry) - *first_send_time, settings_.attempt_timeout / 3);
    if (offset < resend_speed_factor * client_tick_interval) {
      enqueue_entry(*entry);
    } else {
      delay_entry(*entry, offset / resend_speed_factor);
    }
  }
}

TimePoint SubmissionSender::get_lateness_cutoff(uint32_t producer_index) const {
  return std::max(frontier_.get_send_time() - pool_.get_lane_skew_max(producer_index),
                  frontier_.get_confirmed_send_time() - pool_.get_usual_lane_skew(producer_index));
}

bool SubmissionSender::is_outlier(uint32_t producer_index, TimePoint now) {
  Link& link = links_[producer_index];
  const bool is_silent = !link.attempts.is_empty() && pool_.is_silent(producer_index);
  const TimePoint cutoff_time = get_lateness_cutoff(producer_index);
  if (!is_silent && link.hedged_send_time >= cutoff_time && link.attempts.get_front_before(cutoff_time) == nullptr) {
    return false;
  }
  size_t healthy_count = 0;
  for (const uint32_t index : pool_.get_indexes()) {
    if (index == producer_index) continue;
    // Under overload every producer is late at times, and moving its attempts would add load. A producer
    // whose own lane is stuck refuses too, but delivers nothing.
    const Link& other = links_[index];
    if (!is_silent && other.last_overload_time >= now - settings_.attempt_timeout &&
        other.last_delivery_time >= last_delivery_time_ - pool_.get_lane_skew_max(index))
      return false;
    if (pool_.is_healthy(index) && !pool_.is_silent(index)) ++healthy_count;
  }
  return healthy_count > 0 && 3 * healthy_count >= 2 * (pool_.get_indexes().size() - 1);
}

void SubmissionSender::abandon_producer(uint32_t producer_index) {
  pool_.penalize(producer_index);
  links_[producer_index].is_suspected = true;
  links_[producer_index].hedged_send_time = TimePoint::max();
  requeue_attempts(producer_index, TimePoint::max());
}

void SubmissionSender::hedge_old_attempts(uint32_t producer_index, TimePoint now) {
  Link& link = links_[producer_index];
  const Duration latency_max = settings_.attempt_timeout / 2 + transfer_round_trip_count * pool_.get_usual_round_trip();
  const TimePoint cutoff_time = now - std::max(settings_.attempt_timeout * 2 / 3, latency_max);
  link.hedge_budget_time = std::max(link.hedge_budget_time, now - hedge_burst_count * hedge_interval);
  while (link.hedge_budget_time < now && link.attempts.get_front_before(cutoff_time) != nullptr) {
    link.hedge_budget_time += hedge_interval;
    link.hedged_send_time = std::min(link.hedged_send_time, get_send_time(*link.attempts.get_front()));
    requeue_attempts(producer_index, cutoff_time, 1);
  }
}

void SubmissionSender::detect_losses(uint32_t producer_index, TimePoint now) {
  Link& link = links_[producer_index];
  const TimePoint overdue_time = now - settings_.attempt_timeout;
  if (link.attempts.get_front_before(overdue_time) == nullptr) return;

  const bool is_delivering = link.last_delivery_time > overdue_time;
  // A producer that still delivers may only have a long queue, so it gets one more attempt_timeout.
  const TimePoint cutoff_time = is_delivering
                                    ? pool_.get_loss_cutoff_time() - settings_.attempt_timeout
                                    : std::max(pool_.get_loss_cutoff_time(), get_lateness_cutoff(producer_index));
  const bool has_losses = link.attempts.get_front_before(cutoff_time) != nullptr;
  const bool has_failed = !pool_.is_responsive(producer_index) || (has_losses && !is_delivering);
  const bool has_alternative = std::ranges::any_of(
      pool_.get_indexes(), [&](uint32_t index) { return index != producer_index && pool_.is_healthy(index); });

  if (has_failed && has_alternative) {
    abandon_producer(producer_index);
  } else if (has_losses) {
    requeue_attempts(producer_index, cutoff_time);
  }
}

void SubmissionSender::handle_tick() {
  const TimePoint now = runtime_.scheduler.get_time();
  while (SubmissionEntry* entry = delayed_.get_front_before(now)) enqueue_entry(*entry);
  frontier_.handle_tick(now);
  for (uint32_t index = 0; index < links_.size(); ++index) {
    Link& link = links_[index];
    link.congestion.handle_tick(now, pool_.get_poll_answer_count(index));
    if (!link.attempts.is_empty()) pool_.check_liveness(index);
    if (is_outlier(index, now)) abandon_producer(index);
    detect_losses(index, now);
    hedge_old_attempts(index, now);
  }
  throttles_.handle_tick(now);
  send_queued_entries();
  send_throttled_entries();
}

}  // namespace proofledger
