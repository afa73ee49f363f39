#pragma once

#include <boost/json/object.hpp>

#include "bench/http_submitter.hpp"
#include "bench/read_checker.hpp"

namespace proofledger {

struct ReadLoadOptions {
  /// Reads per second.
  uint64_t rate = 0;
  ReadKind kind = ReadKind::balance;
  /// Asks the node to omit the finality proof of the last verified height.
  bool omits_known_finality = false;
};

struct ReadLoadResult {
  boost::json::object report;
  /// True if every read has a verified response.
  bool is_complete = false;
};

/// An open-loop load of single HTTP reads over persistent connections. The accounts are the recipients of the reference
/// traffic, so the busiest ones are read most.
class ReadLoad {
 public:
  /// Starts to open the connections. `chain` must outlive the load. `wallet_count` and `seed` are those of the traffic.
  static Result<std::unique_ptr<ReadLoad>> open(const ChainContext& chain, const HttpTargets& targets,
                                                const ReadLoadOptions& options, uint32_t wallet_count, uint64_t seed);
  virtual ~ReadLoad() = default;

  /// Schedules the reads of the next `duration`. Only the first call has an effect.
  virtual void start_reads(Duration duration) = 0;
  /// Waits for the end of the schedule, and a few seconds for the last responses. Call it once, after start_reads().
  virtual ReadLoadResult finish_reads() = 0;
};

}  // namespace proofledger
