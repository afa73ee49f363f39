#include "membership/bootstrap_dialler.hpp"

#include "faults/forwarding_transport.hpp"
#include "simulator/simulator.hpp"
#include "support/known_failure.hpp"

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
  ASSERT_TRUE(gets_response_within_a_minute(750ms));
  const bool has_response = gets_response_within_a_minute(1500ms);
  expect_known_failure("the attempt of a member ends after 3 s", [&] { EXPECT_TRUE(has_response); });
}

}  // namespace
}  // namespace proofledger
