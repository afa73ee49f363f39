#pragma once

namespace proofledger {

/// The main function of proofledger-prover.
int run_prover_daemon(int argc, const char* const* argv);

}  // namespace proofledger
