#include "validator/daemon.hpp"

int main(int argc, char** argv) {
  return proofledger::run_validator_daemon(argc, argv);
}
