#include "runtime/node_id.hpp"

#include <fmt/core.h>

#include <array>

namespace proofledger {

const char* get_role_name(NodeRole role) {
  constexpr std::array names{"producer", "prover", "validator", "aggregator", "replica", "client", "bootstrap"};
  return names.at(static_cast<size_t>(role));
}

std::string format_node_id(NodeId node) {
  if (node.index == unadmitted_index) return fmt::format("{}-unadmitted", get_role_name(node.role));
  return fmt::format("{}-{}", get_role_name(node.role), node.index);
}

}  // namespace proofledger
