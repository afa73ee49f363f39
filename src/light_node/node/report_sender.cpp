#include "node/report_sender.hpp"

#include "base/version.hpp"

namespace proofledger {
namespace {

/// A producer drops a report if it lacks the hand-over that admitted the member.
constexpr Duration repeat_interval = 300s;

}  // namespace

void ReportSender::send_reports(std::vector<ReleaseNumber> ready_releases) {
  update_own_report(std::move(ready_releases));
  for (auto& [peer, ids] : unsent_ids_) {
    std::vector<MemberReport> reports;
    for (const NodeId id : std::exchange(ids, {})) {
      const auto entry = reports_.find(id);
      const bool is_due = entry != reports_.end() && (id == dependencies_.self || peer.role == NodeRole::producer);
      if (is_due && reports.size() < relayed_report_count_max) reports.push_back(entry->second);
    }
    send_message(peer, reports);
  }
}

void ReportSender::send_message(NodeId peer, const std::vector<MemberReport>& reports) const {
  if (!reports.empty()) dependencies_.runtime.transport.send(peer, Channel::membership, encode_report_message(reports));
}

void ReportSender::update_own_report(std::vector<ReleaseNumber> ready_releases) {
  const Scheduler& scheduler = dependencies_.runtime.scheduler;
  ready_releases.resize(std::min(ready_releases.size(), ready_release_count_max));
  MemberReport& report = reports_[dependencies_.self];
  if (report.time_ms < time_ms_min_ || report.ready_releases != ready_releases) {
    report = {dependencies_.self, std::max({scheduler.get_wall_time_ms(), report.time_ms + 1, time_ms_min_}),
              std::string(get_version()), std::move(ready_releases)};
    sign_member_report(dependencies_.chain_id, SigningKey(dependencies_.key_seed), report);
  } else if (scheduler.get_time() < next_repeat_time_) {
    return;
  }
  next_repeat_time_ = scheduler.get_time() + repeat_interval;
  store_report(report);
  if (!dependencies_.on_reports) return;
  for (const MemberReport& stored : dependencies_.on_reports(dependencies_.self, {report})) note_stored_report(stored);
}

void ReportSender::note_stored_report(const MemberReport& stored) {
  const auto own_report = reports_.find(dependencies_.self);
  if (own_report == reports_.end() || stored.time_ms < std::max(time_ms_min_, own_report->second.time_ms) ||
      stored == own_report->second)
    return;
  // Ed25519 is deterministic, so only an authentic report is unchanged by signing it.
  MemberReport signed_report = stored;
  sign_member_report(dependencies_.chain_id, SigningKey(dependencies_.key_seed), signed_report);
  if (signed_report == stored) time_ms_min_ = stored.time_ms + 1;
}

void ReportSender::receive_reports(NodeId peer, std::vector<MemberReport> reports) {
  if (const auto own = std::ranges::find(reports, dependencies_.self, &MemberReport::node); own != reports.end()) {
    note_stored_report(*own);
  }
  if (dependencies_.on_reports) return send_message(peer, dependencies_.on_reports(peer, std::move(reports)));
  if (peer.role != NodeRole::producer) {
    if (reports.size() == 1 && reports.front().node == peer) store_report(reports.front());
    return;
  }
  for (const MemberReport& stored : reports) {
    if (stored.node != dependencies_.self && reports_.contains(stored.node)) send_message(stored.node, {stored});
  }
}

void ReportSender::store_report(const MemberReport& report) {
  reports_[report.node] = report;
  for (auto& [peer, ids] : unsent_ids_) ids.insert(report.node);
}

void ReportSender::on_connected(NodeId peer) {
  if (peer.role == NodeRole::producer ||
      (peer.role == NodeRole::validator && dependencies_.self.role == NodeRole::validator)) {
    std::set<NodeId>& ids = unsent_ids_[peer];
    for (const auto& [id, report] : reports_) ids.insert(id);
  }
  dependencies_.node.on_connected(peer);
}

void ReportSender::on_disconnected(NodeId peer) {
  unsent_ids_.erase(peer);
  reports_.erase(peer);
  dependencies_.node.on_disconnected(peer);
}

Status ReportSender::on_message(NodeId peer, Channel channel, ByteSpan message) {
  if (!is_report_message(channel, message)) return dependencies_.node.on_message(peer, channel, message);
  return decode_report_message(peer, message).map([&](std::vector<MemberReport> reports) {
    receive_reports(peer, std::move(reports));
  });
}

}  // namespace proofledger
