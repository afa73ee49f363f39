#include "replica/daemon.hpp"

int main(int argc, char** argv) {
  return proofledger::run_replica_daemon(argc, argv);
}
