#include "membership/bootstrap_dialler.hpp"

#include <gtest/gtest.h>

#include "faults/forwarding_transport.hpp"
#include "simulator/simulator.hpp"

namespace proofledger {
namespace {

/// A member without links, whose bootstrap endpoint responds `response_delay` after each dial.
class DiallingNode final : public ForwardingTransport {
 public:
  DiallingNode(const Runtime& runtime, Duration response_delay)
      : ForwardingTransport(runtime.transport),
        runtime_{runtime.scheduler, *this, runtime.file_system, runtime.random, runtime.cpu_burner, runtime.logger} {
    runtime.scheduler.schedule_periodic(100ms, [this, response_delay] {
      if (dial_time_ && runtime_.scheduler.get_time() >= *dial_time_ + response_delay) {
        has_response = true;
        dialler_.note_response();
      }
      dialler_.update_attempt(false);
    });
  }

  void connect(NodeId) override { dial_time_ = runtime_.scheduler.get_time(); }
  void disconnect(NodeId) override { dial_time_.reset(); }

  bool has_response = false;

 private:
  Runtime runtime_;
  BootstrapDialler dialler_{runtime_, /*is_member=*/true};
  std::optional<TimePoint> dial_time_;
};

/// A response takes three round trips: two handshakes, and the request.
bool gets_response_within_a_minute(Duration round_trip) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.add_host(make_validator_id(0));
  host.start([&](Runtime& runtime) { return std::make_unique<DiallingNode>(runtime, 3 * round_trip); });
  simulator.run_for(60s);
  return host.get_node<DiallingNode>().has_response;
}

TEST(BootstrapDiallerTest, MemberReachesAnEndpointWithALongRoundTrip) {
  for (const Duration round_trip : {750ms, 1500ms, 3000ms}) {
    EXPECT_TRUE(gets_response_within_a_minute(round_trip)) << round_trip / 1ms;
  }
}

}  // namespace
}  // namespace proofledger
