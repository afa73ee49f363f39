#pragma once

#include "chain/genesis.hpp"
#include "deployment/cluster.hpp"

namespace proofledger {

/// Parses overrides of the form "TABLE.KEY=VALUE" into Cluster::settings, with the checks of the daemons.
Result<std::map<std::string, std::string>> parse_setting_overrides(const std::vector<std::string>& overrides);

/// Returns the TOML tables with those of `settings` that apply to `role`.
std::string format_settings_tables(NodeRole role, const std::map<std::string, std::string>& settings);

/// Returns the TOML configuration of `node`, with paths relative to its file.
std::string format_node_config(const Cluster& cluster, const NodePlan& node);

/// Returns the cluster's built-in profile with its `proof_profile.*` settings applied. If there are any, the name gets
/// the suffix "-modified", so that no report attributes a figure to the built-in profile.
Result<ProofProfile> make_proof_profile(const Cluster& cluster);

}  // namespace proofledger
