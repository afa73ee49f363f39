#pragma once

// Explains the state of a ledger from what its nodes report over HTTP. One producer that answers is enough: it knows
// which validators vote, and which holders and provers are up.

#include <boost/json/object.hpp>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace proofledger {

struct NodeReport {
  /// The body of /v1/status; empty if the node did not answer.
  boost::json::object status;
  /// The body of /v1/absent-members; empty unless the node is a producer.
  boost::json::object absent_members;
  /// In hexadecimal, by height: the hash of the node's last final header, and of some at other nodes' last heights.
  std::map<uint64_t, std::string> header_hashes;
  /// Of a request that got no answer although /v1/status did; empty if the report is complete.
  std::string failed_path;
};

/// Queries the nodes at `urls`, such as "http://192.0.2.1:8000", in parallel.
std::vector<NodeReport> fetch_node_reports(std::span<const std::string> urls);

struct Finding {
  std::string code;
  /// Complete sentences: what is wrong, and what to do.
  std::string message;
  /// Names of the nodes concerned.
  std::vector<std::string> nodes;
};

struct MissingValidator {
  std::string name;
  uint64_t stake = 0;
  /// Of all stake.
  double percent = 0;
};

struct Diagnosis {
  /// "healthy" if there is no finding; otherwise "degraded", "stalled" or "unreachable".
  std::string state;
  std::string summary;
  /// Causes come before their effects.
  std::vector<Finding> findings;
  /// By descending stake.
  std::vector<MissingValidator> missing_validators;
  /// Of the producer that knows most.
  uint64_t finalized_height = 0;
  uint64_t executed_height = 0;
};

inline constexpr Duration default_stall_duration = 10s;

/// Finality counts as stalled, and proving as behind, after `stall_duration`.
Diagnosis diagnose_ledger(std::span<const NodeReport> reports, Duration stall_duration);

}  // namespace proofledger
