#pragma once

#include "net/http.hpp"
#include "node/release_switch.hpp"
#include "producer/standby_feeder.hpp"

namespace proofledger {

/// Runs the standby of a holder or a replica, from the request of a signed activation until the switch, the end of the
/// epoch or a timeout. So an installed release takes no memory while it awaits its activation.
class StandbyService {
 public:
  struct Dependencies {
    Runtime runtime;
    ReleaseSwitch& releases;
    LedgerNode& node;
    OutcomeIndex& index;
    std::filesystem::path ledger_directory;
  };

  explicit StandbyService(Dependencies dependencies);
  StandbyService(const StandbyService&) = delete;
  StandbyService& operator=(const StandbyService&) = delete;
  ~StandbyService() { stop_standby(); }

  /// Serves POST /v1/standby.
  bool handle_request(const HttpRequest& request, const HttpResponder& respond);
  /// Ends the standby's blocks, and makes the index durable up to the last of them. The node must have stopped.
  void prepare_switch();
  void add_status(NodeStatus& status) const;

 private:
  Status start_standby(std::string_view request_body);
  void stop_standby();
  void monitor_standby();
  bool is_standby_ready() const;

  Dependencies dependencies_;
  std::optional<StandbyFeeder> feeder_;
  /// Of the activation.
  MembershipDelta delta_;
  TimePoint start_time_;
  /// Why the last standby has ended. It is the answer to the next request, and the one after that starts another.
  std::optional<Error> failure_;
  bool is_flushing_ = false;
};

}  // namespace proofledger
