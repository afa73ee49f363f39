#pragma once

#include "deployment/cluster.hpp"

namespace proofledger {

/// Returns true for the cluster that `cluster up` creates without a topology. Only its clients need no token.
bool is_development_cluster(const Cluster& cluster);

/// Writes the HTTPS certificates of a new cluster and, unless it is a development cluster, the operator's token.
Status write_access_files(const Cluster& cluster);

}  // namespace proofledger
