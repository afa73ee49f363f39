#pragma once

// Changes which nodes a cluster directory runs. Neither function changes the chain's membership. Each reloads
// `cluster` under the directory's lock.

#include "crypto/ed25519.hpp"
#include "deployment/cluster.hpp"

namespace proofledger {

/// Writes the key and the configuration of a node whose name is unused, and adds it to the description. Its thread
/// counts are those of the topology's first node with its role.
Status register_node(Cluster& cluster, NodePlan node, const KeySeed& seed);

/// Stops the node, if the directory has it, and removes it from the description. Its files are kept under new names.
Status retire_node(Cluster& cluster, NodeId node);

}  // namespace proofledger
