#include "prover/daemon.hpp"

int main(int argc, char** argv) {
  return proofledger::run_prover_daemon(argc, argv);
}
