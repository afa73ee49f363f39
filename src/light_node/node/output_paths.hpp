#pragma once

// Checks of the paths that a node writes to. They change nothing, and fail with "config_invalid".

#include "node/config.hpp"

namespace proofledger {

/// Fails unless data_directory and log_file are writable or can be created.
Status check_output_paths(const NodeConfig& config);

/// Fails unless a validator can write its start_id_file. It first does before a signature, long after the start.
Status check_start_id_file(const NodeConfig& config, bool is_checking);

/// Fails if log_file or start_id_file would overwrite the other, an input or a store of the node, or any key, token or
/// genesis.
Status check_output_conflicts(const NodeConfig& config, const std::filesystem::path& config_file);

}  // namespace proofledger
