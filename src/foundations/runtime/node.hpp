#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/duration_histogram.hpp"
#include "runtime/transport.hpp"

namespace proofledger {

/// A member that a producer does not hear from.
struct AbsentMember {
  NodeId id;
  /// 0 unless it is a validator.
  uint64_t stake = 0;
};

/// What a node reports at /v1/status and /metrics. Names are snake_case.
struct NodeStatus {
  /// False until the node has caught up after its start and, if it is a holder, has its history.
  bool is_ready = false;
  /// True for a holder that lacks only its history to be ready.
  bool is_restoring_history = false;
  /// Gauges, and counters with names that end in "_total".
  std::map<std::string, uint64_t> numbers;
  std::map<std::string, std::string> labels;
  /// Only at /v1/status, as comma-separated names.
  std::map<std::string, std::vector<NodeId>> node_lists;
  /// Only at /metrics. Names end in "_seconds".
  std::map<std::string, DurationHistogram> histograms;
  /// Only at /v1/absent-members.
  std::vector<AbsentMember> absent_members;

  bool is_serving() const { return is_ready || is_restoring_history; }
};

/// A producer, prover or validator. Its factory recovers the durable state, with blocking I/O, and starts its timers;
/// the owner then passes it to Transport::start().
class Node : public TransportHandler {
 public:
  virtual NodeStatus get_status() const = 0;
  /// Returns true once a membership change has admitted or removed the node, or changed its own address or role. The
  /// owner then destroys it, and creates the node that the latest membership calls for.
  virtual bool is_slot_outdated() const { return false; }
  /// Makes the node decline new work, and tell its peers to take over its duties. See drain_node().
  virtual void start_draining() {}
  /// Returns true if stopping the draining node now would delay nobody.
  virtual bool is_drained() const { return true; }
};

}  // namespace proofledger
