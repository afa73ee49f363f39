#include "aggregator/daemon.hpp"

int main(int argc, char** argv) {
  return proofledger::run_aggregator_daemon(argc, argv);
}
