#pragma once

// What the daemons of the nodes that serve clients share.

#include "node/daemon.hpp"
#include "producer/producer.hpp"

namespace proofledger {

/// Returns the defaults for this CPU.
IngressSettings make_native_ingress_settings();

/// Returns the `access_policy` of a new process. It must outlive the nodes, because the process can create several.
std::optional<AccessPolicy> make_initial_access_policy();

using LedgerNodeFactory = std::function<Result<std::unique_ptr<LedgerNode>>(OutcomeIndex&)>;

/// Opens the index in `ledger_directory`, creates the node, and gives it the tokens, the HTTP API and the explorer.
Result<DaemonNode> create_ledger_daemon_node(const Runtime& runtime, const NodeEnvironment& environment,
                                             const std::filesystem::path& ledger_directory,
                                             std::optional<AccessPolicy>& access_policy,
                                             const LedgerNodeFactory& create_node);

/// Implements DaemonDefinition::run_standby: sets options.standby_state and `access_policy`.
Status run_ledger_standby(const NodeEnvironment& environment, const Descriptor& block_socket, ProducerOptions& options,
                          std::optional<AccessPolicy>& access_policy);

}  // namespace proofledger
