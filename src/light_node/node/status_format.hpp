#pragma once

#include <string>

#include "crypto/hash.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Returns the body of /v1/status: one flat object.
std::string format_status_json(NodeId self, const Hash& chain_id, const NodeStatus& status);

/// Returns the body of /v1/absent-members: the stake of each, by name.
std::string format_absent_members(const NodeStatus& status);

/// Returns the body of /metrics in the Prometheus text format. The labels are those of the gauge proofledger_node_info.
std::string format_status_metrics(NodeId self, const Hash& chain_id, const NodeStatus& status);

}  // namespace proofledger
