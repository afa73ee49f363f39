#pragma once

#include "simulation/shared_cores.hpp"

namespace proofledger {

struct SharedHostOptions {
  /// The largest share of its time for which a host stalls. Each host keeps its share; the median is a fifth of this.
  double stall_share_max = 0;
  /// Whether execution, the state tree and the split of a job take time, and witnesses have their real size on
  /// connections of 600 to 1,400 Mbit/s.
  bool charges_witnesses = false;
};

/// Makes producers and provers behave like virtual machines whose cores other tenants use too. The cores, the protocol
/// thread and the network tunnel of a host stall independently. Default options change nothing. It must outlive the
/// simulator's processes.
class SharedHosts {
 public:
  struct Sizes {
    /// The transfers that one transaction stands for.
    uint32_t scale = 1;
    /// In transfers.
    uint32_t block_size = 0;
    uint32_t core_count = 8;
  };

  SharedHosts(Simulator& simulator, const SharedHostOptions& options, uint64_t seed, const Sizes& sizes);

 private:
  struct Host {
    SharedCores cores;
    StallTimeline protocol_stalls;
    StallTimeline tunnel_stalls;
    /// The transfers in the latest witness that it received.
    size_t witness_size = 0;
    /// When its tunnel has sent all witnesses.
    TimePoint busy_until;
    /// Since its last block, and the moving average of that.
    uint32_t commit_job_count = 0;
    double commit_jobs_per_block = 5;
  };
  struct Connection {
    double bytes_per_second = 0;
    TimePoint busy_until;
  };

  void schedule_stall(SimulatedHost& host);
  Duration compute_job_cost(Host& host, std::string_view queue_name, Duration duration) const;
  Duration compute_send_delay(const SentMessage& message);
  /// Returns when the last byte of a message that leaves at `start_time` is sent to its prover.
  TimePoint send_job(const SentMessage& message, TimePoint start_time);

  Simulator& simulator_;
  SharedHostOptions options_;
  SeededRandom random_;
  Sizes sizes_;
  /// By host index.
  std::map<size_t, Host> hosts_;
  /// By the host indexes of the producer and the prover.
  std::map<std::pair<size_t, size_t>, Connection> connections_;
};

}  // namespace proofledger
