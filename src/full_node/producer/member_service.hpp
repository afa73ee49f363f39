#pragma once

#include <set>

#include "net/http.hpp"
#include "producer/member_table.hpp"
#include "producer/producer.hpp"

namespace proofledger {

/// Keeps a holder's MemberTable: fills it, shares the reports with the other holders, stores it in the file `members`,
/// and serves it over HTTP. Passes all transport events to the node.
class MemberService final : public TransportHandler {
 public:
  MemberService(const Runtime& runtime, const LedgerNode& node, std::shared_ptr<TransportHandler> node_handler,
                const std::filesystem::path& data_directory);

  /// Returns the stored reports that supersede some of `reports`, for their members to sign above them.
  std::vector<MemberReport> add_reports(NodeId sender, std::vector<MemberReport> reports);
  /// Serves GET /v1/members and GET /metrics/validators.
  bool handle_request(const HttpRequest& request, const HttpResponder& respond) const;
  /// Stores the table now. A validator that lacks the next release cannot repeat its report. The node must have
  /// stopped.
  void prepare_switch() const { make_store_job()(); }
  /// Adds the totals of the table.
  void add_status(NodeStatus& status) const { status.numbers.insert(totals_.begin(), totals_.end()); }

  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return node_handler_->on_message(peer, channel, message);
  }

 private:
  void run_tick();
  void verify_reports();
  void send_table(NodeId holder) const;
  void store_table();
  Callback make_store_job() const;

  Runtime runtime_;
  const LedgerNode& node_;
  const std::shared_ptr<TransportHandler> node_handler_;
  const std::filesystem::path path_;
  JobQueue& queue_;
  MemberTable table_;
  std::map<std::string, uint64_t> totals_;
  /// By sender, and then by member.
  std::map<NodeId, std::map<NodeId, MemberReport>> unverified_reports_;
  /// The connected holders, each with whether it has been sent the table.
  std::map<NodeId, bool> holders_;
  TimePoint next_store_time_;
  bool is_verifying_ = false;
  bool is_storing_ = false;
};

}  // namespace proofledger
