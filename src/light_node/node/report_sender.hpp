#pragma once

#include <map>
#include <set>

#include "node/member_report.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Sends a member's report toward the producers. A validator also forwards those of the validators that it has links
/// to. Passes all other events to the node.
class ReportSender final : public TransportHandler {
 public:
  struct Dependencies {
    Runtime runtime;
    TransportHandler& node;
    Hash chain_id;
    NodeId self;
    KeySeed key_seed;
    /// Only on a producer. Receives its own reports too.
    std::function<void(NodeId sender, std::vector<MemberReport>)> on_reports;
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

  Dependencies dependencies_;
  /// Of this node and of the connected validators.
  std::map<NodeId, MemberReport> reports_;
  /// For each producer and validator with a link: the members whose reports it has not been sent.
  std::map<NodeId, std::set<NodeId>> unsent_ids_;
  TimePoint next_repeat_time_ = TimePoint::min();
};

}  // namespace proofledger
