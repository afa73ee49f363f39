#pragma once

#include <map>
#include <set>

#include "node/member_report.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Sends a member's report toward the producers. A validator also forwards those of the validators that it has links
/// to. A producer answers a refused report with its stored one, above which the member signs again, so the report of
/// the running process prevails whatever the member's clock does. Passes all other events to the node.
class ReportSender final : public TransportHandler {
 public:
  struct Dependencies {
    Runtime runtime;
    TransportHandler& node;
    Hash chain_id;
    NodeId self;
    KeySeed key_seed;
    /// Only on a producer. Receives its own reports too. Returns the stored reports to answer with.
    std::function<std::vector<MemberReport>(NodeId sender, std::vector<MemberReport>)> on_reports;
  };

  explicit ReportSender(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  /// Sends what has changed, and everything to new links. Call it about once a second.
  void send_reports(std::vector<ReleaseNumber> ready_releases);

  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;

 private:
  void update_own_report(std::vector<ReleaseNumber> ready_releases);
  void store_report(const MemberReport& report);
  void receive_reports(NodeId peer, std::vector<MemberReport> reports);
  /// Raises time_ms_min_ above `stored` if that is another authentic report of this member.
  void note_stored_report(const MemberReport& stored);
  void send_message(NodeId peer, const std::vector<MemberReport>& reports) const;

  Dependencies dependencies_;
  /// Of this node and of the connected validators.
  std::map<NodeId, MemberReport> reports_;
  /// For each producer and validator with a link: the members whose reports it has not been sent.
  std::map<NodeId, std::set<NodeId>> unsent_ids_;
  TimePoint next_repeat_time_ = TimePoint::min();
  /// The own report is signed again while its time_ms is lower.
  uint64_t time_ms_min_ = 1;
};

}  // namespace proofledger
