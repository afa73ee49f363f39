#include "availability/freshness_monitor.hpp"

#include <algorithm>

#include "availability/answer_quorums.hpp"

namespace proofledger {
namespace {

/// Bounds the rate of the probes that clients cause. The requests of one interval share a probe.
constexpr Duration probe_interval_min = 2ms;
/// Every holder answers the probes of all replicas.
constexpr Duration replica_probe_interval_min = 5ms;

}  // namespace

FreshnessMonitor::FreshnessMonitor(const HolderContext& context, const HeaderStore& header_store,
                                   const CustodyTracker& custody, const ReleaseTracker& releases)
    : FreshnessMonitor(context, header_store) {
  custody_ = &custody;
  releases_ = &releases;
}

FreshnessMonitor::FreshnessMonitor(const HolderContext& context, const HeaderStore& header_store)
    : context_(context), header_store_(header_store) {
  context.runtime.scheduler.schedule_periodic(holder_status_interval, [this] { send_probe(); });
}

void FreshnessMonitor::request_confirmation(ConfirmationHandler on_done) {
  next_handlers_.push_back(std::move(on_done));
  if (next_handlers_.size() > 1) return;
  const Duration interval = context_.is_member() ? probe_interval_min : replica_probe_interval_min;
  const Duration delay = std::max<Duration>(last_send_time_ + interval - context_.get_time(), 0s);
  context_.runtime.scheduler.schedule(delay, [this, probe_id = next_probe_id_] {
    if (probe_id == next_probe_id_) send_probe();
  });
}

void FreshnessMonitor::request_certificate(const Hash& challenge, CertificateHandler on_done) {
  const bool is_scheduled = challenges_.find_next_round_time().has_value();
  challenges_.add_challenge(challenge, std::move(on_done));
  if (is_scheduled) return;
  context_.runtime.scheduler.schedule(challenges_.find_next_round_time().value() - context_.get_time(), [this] {
    const std::optional<TimePoint> time = challenges_.find_next_round_time();
    if (time && *time <= context_.get_time()) send_probe();
  });
}

void FreshnessMonitor::send_probe() {
  last_send_time_ = context_.get_time();
  OpenProbe& probe = probes_.emplace_back(
      OpenProbe{.id = next_probe_id_++, .send_time = last_send_time_, .handlers = std::exchange(next_handlers_, {})});
  const HeightProbe message{probe.id, challenges_.start_round(probe.id)};
  context_.peers.broadcast(Channel::ordering, encode_shared<OrderingMessage>(message));
  if (context_.is_member()) {
    const HeightReport& report = probe.reports[context_.self_index] = make_report(message);
    if (report.signed_head) challenges_.add_head(probe.id, *report.signed_head);
  }
  challenges_.update_rounds(heights_.finalized);
  while (probes_.front().send_time + freshness_timeout <= last_send_time_) close_oldest_probe(/*is_confirmed=*/false);
  close_deferred_probes();
}

void FreshnessMonitor::set_heights(const Heights& heights) {
  const Heights previous = std::exchange(heights_, heights);
  if (previous.finalized == heights.finalized && previous.finalizable == heights.finalizable) return;
  challenges_.update_rounds(heights.finalized);
  close_deferred_probes();
  for (size_t count = probes_.size(); count > 0; --count) {
    if (evaluate_probe(count - 1)) return;
  }
}

void FreshnessMonitor::start_epoch(std::span<const uint32_t> replaced_indexes) {
  challenges_.start_epoch(replaced_indexes);
  for (OpenProbe& probe : probes_) {
    for (const uint32_t index : replaced_indexes) probe.reports.erase(index);
  }
}

HeightReport FreshnessMonitor::make_report(const HeightProbe& probe) const {
  const std::span<const Height> granted_heights = releases_->get_granted_heights();
  return {.probe_id = probe.id,
          .final_height = heights_.known_final.value_or(UINT64_MAX),
          .change_height = custody_->get_change_height(),
          .granted_heights = {granted_heights.begin(), granted_heights.end()},
          .signed_head = probe.challenge_root ? sign_head(*probe.challenge_root) : std::nullopt};
}

// A release quorum has synced the certificate of every released height, so the last header needs no grants beside it.
std::optional<SignedHead> FreshnessMonitor::sign_head(const Hash& challenge_root) const {
  const BlockHeader header = header_store_.get_last_header();
  if (header.height < heights_.signed_min.value_or(UINT64_MAX)) return std::nullopt;
  SignedHead head{context_.self_index, header.height, custody_->get_change_height()};
  head.signature =
      context_.key.sign(hash_head_claim(context_.chain->chain_id, challenge_root, head, hash_header(header)).bytes);
  return head;
}

void FreshnessMonitor::handle_probe(uint32_t sender_index, const HeightProbe& probe) const {
  if (!heights_.known_final) return;
  context_.peers.send(sender_index, Channel::ordering, encode_shared<OrderingMessage>(make_report(probe)));
}

Status FreshnessMonitor::handle_report(uint32_t sender_index, HeightReport report) {
  if (report.granted_heights.size() > producer_count_max) {
    return make_error("height_report_invalid", "report has {} granted_heights, expected at most {}",
                      report.granted_heights.size(), producer_count_max);
  }
  if (report.signed_head && report.signed_head->holder_index == sender_index) {
    challenges_.add_head(report.probe_id, *report.signed_head);
  }
  if (probes_.empty() || report.probe_id < probes_.front().id || report.probe_id >= next_probe_id_) return {};
  const size_t probe_index = report.probe_id - probes_.front().id;
  if (probes_[probe_index].reports.emplace(sender_index, std::move(report)).second) evaluate_probe(probe_index);
  return {};
}

// A holder that reports a higher height counts like a silent one, so a false report cannot block a confirmation.
std::vector<uint32_t> FreshnessMonitor::list_reached_holders(const OpenProbe& probe, Height height) const {
  if (height < context_.chain->base_header.height) return {};
  const std::vector<ProducerMember>& holders = context_.chain->membership.producers;
  std::vector<uint32_t> indexes;
  for (const auto& [index, report] : probe.reports) {
    if (index < holders.size() && !holders[index].is_vacant() && report.final_height <= height) {
      indexes.push_back(index);
    }
  }
  if (context_.is_member() && !std::ranges::binary_search(indexes, context_.self_index)) return {};
  return indexes;
}

bool FreshnessMonitor::is_keeping_up(const OpenProbe& probe, std::span<const uint32_t> reached_indexes) const {
  const Membership& membership = context_.chain->membership;
  if (2 * reached_indexes.size() > compute_answer_quorums(membership).holder_count) return true;
  // A custody policy can let half of the holders or fewer finalize blocks. They keep admitting transactions.
  std::vector<CustodyAttestation> passed_holders;
  for (const uint32_t index : reached_indexes) {
    if (probe.reports.at(index).final_height < heights_.finalizable)
      passed_holders.push_back({.producer_index = index});
  }
  return passed_holders.size() >= membership.custody_policy.signer_count_min;
}

bool FreshnessMonitor::is_confirmed(const OpenProbe& probe, Height height) const {
  const std::vector<uint32_t> reached_indexes = list_reached_holders(probe, height);
  const Membership& membership = context_.chain->membership;
  const size_t read_count = compute_answer_quorums(membership).read_count;
  // A read quorum intersects the custody certificate of the epoch's last block, so these rule out a later epoch.
  std::vector<const HeightReport*> reports;
  for (const uint32_t index : reached_indexes) {
    const HeightReport& report = probe.reports.at(index);
    if (report.change_height <= heights_.finalized) reports.push_back(&report);
  }
  if (reports.size() < read_count) return false;
  // A reached holder has released no higher block. Any other may have, unless a read quorum has not granted it one.
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (membership.producers[index].is_vacant() || std::ranges::binary_search(reached_indexes, index)) continue;
    const auto excludes_release = [&](const HeightReport* report) {
      return index >= report->granted_heights.size() || report->granted_heights[index] <= height;
    };
    if (std::cmp_less(std::ranges::count_if(reports, excludes_release), read_count)) return false;
  }
  return true;
}

bool FreshnessMonitor::evaluate_probe(size_t probe_index) {
  OpenProbe& probe = probes_[probe_index];
  if (is_keeping_up(probe, list_reached_holders(probe, heights_.finalizable))) {
    freshness_end_time_ = std::max(freshness_end_time_, probe.send_time + freshness_timeout);
  }
  if (!is_confirmed(probe, heights_.finalized)) {
    if (!probe.handlers.empty() && !probe.required_height && is_confirmed(probe, heights_.finalizable)) {
      probe.required_height = heights_.finalizable;
    }
    return false;
  }
  for (size_t index = 0; index <= probe_index; ++index) close_oldest_probe(/*is_confirmed=*/true);
  return true;
}

void FreshnessMonitor::close_oldest_probe(bool is_confirmed) {
  OpenProbe& probe = probes_.front();
  if (!is_confirmed && probe.required_height) {
    deferred_probes_.push_back(
        {*probe.required_height, probe.send_time + certificate_sync_timeout, std::move(probe.handlers)});
  } else {
    schedule_handlers(std::move(probe.handlers), is_confirmed);
  }
  probes_.pop_front();
}

void FreshnessMonitor::close_deferred_probes() {
  for (; !deferred_probes_.empty(); deferred_probes_.pop_front()) {
    DeferredProbe& probe = deferred_probes_.front();
    const bool is_reached = probe.required_height <= heights_.finalized;
    // A holder that is cut off learns of no further sync.
    if (!is_reached && is_fresh() && context_.get_time() < probe.deadline) return;
    schedule_handlers(std::move(probe.handlers), is_reached);
  }
}

// A handler may append to the lane, and the caller may be in the middle of an update.
void FreshnessMonitor::schedule_handlers(std::vector<ConfirmationHandler> handlers, bool is_confirmed) const {
  if (handlers.empty()) return;
  context_.runtime.scheduler.schedule(0s, [handlers = std::move(handlers), is_confirmed] {
    for (const ConfirmationHandler& handler : handlers) handler(is_confirmed);
  });
}

}  // namespace proofledger
