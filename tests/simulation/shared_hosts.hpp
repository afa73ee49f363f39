#pragma once

#include "simulator/simulator.hpp"

namespace proofledger {

struct SharedHostOptions {
  /// The largest share of its time for which a host stalls. Each host keeps its share; the median is a fifth of this.
  double stall_share_max = 0;
  /// Whether execution and the state tree take time, and witnesses have their real size on connections of 150 to 400
  /// Mbit/s.
  bool charges_witnesses = false;
};

/// Makes producers and provers behave like virtual machines whose cores other tenants use too. Each thread of a host
/// stalls independently, for 5 to 30 ms at a time. It must outlive the simulator's processes.
class SharedHosts {
 public:
  /// One transaction stands for `scale` transfers, and a block has `block_size` transfers.
  SharedHosts(Simulator& simulator, const SharedHostOptions& options, uint64_t seed, uint32_t scale,
              uint32_t block_size);

 private:
  struct Connection {
    double bytes_per_second = 0;
    TimePoint busy_until;
  };

  double draw_fraction();
  /// Returns the time between two stalls.
  Duration draw_run_time(double stall_share);
  Duration add_stalls(Duration duration, double stall_share);
  void schedule_stall(SimulatedHost& host, double stall_share);
  Duration compute_job_cost(std::string_view queue_name) const;
  Duration compute_send_delay(const SentMessage& message);

  Simulator& simulator_;
  SharedHostOptions options_;
  SeededRandom random_;
  uint32_t scale_;
  uint32_t block_size_;
  /// By the host indexes of the producer and the prover.
  std::map<std::pair<size_t, size_t>, Connection> connections_;
};

}  // namespace proofledger
