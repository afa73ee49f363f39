#pragma once

namespace proofledger {

/// The main function of proofledger-replica. See run_daemon().
int run_replica_daemon(int argc, const char* const* argv);

}  // namespace proofledger
