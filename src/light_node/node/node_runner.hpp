#pragma once

#include "membership/member_slot.hpp"
#include "net/host.hpp"
#include "node/daemon.hpp"

namespace proofledger {

/// Makes SIGINT and SIGTERM end the process at once with exit code 0, until a node runs. A node that is starting has no
/// work to hand over, and its files tolerate a crash at any point.
void exit_on_stop_signals();

/// Fails if the key belongs to a member with another role, which no waiting would cure.
Result<std::optional<MemberSlot>> find_own_slot(const NodeEnvironment& environment, const ChainContext& chain);

/// Runs whichever node the latest stored membership calls for, and the next one each time that changes. If it
/// names another release, that release's program continues the process.
Status run_nodes(const DaemonDefinition& definition, const NodeEnvironment& environment,
                 const HttpsContext& https_context);

}  // namespace proofledger
