#pragma once

#include "chain/release_number.hpp"
#include "deployment/cluster.hpp"

namespace proofledger {

/// Each node has its own, as it would on a machine of its own.
std::filesystem::path get_releases_directory(const ClusterLayout& layout, NodeId node);

/// Links `program_directory` as `release` for the nodes with `names`, or for all local ones if that is empty, in place
/// of an earlier link. Returns their count. Changes nothing if the daemon of one of them is missing.
Result<size_t> install_release(const Cluster& cluster, ReleaseNumber release,
                               const std::filesystem::path& program_directory, const std::vector<std::string>& names);

/// Links for `node`, which is about to be added, each release that another node has and that has a daemon of its role.
/// Fails with "release_missing" if it could then not run `active_release`.
Status install_cluster_releases(const Cluster& cluster, NodeId node, ReleaseNumber active_release);

}  // namespace proofledger
