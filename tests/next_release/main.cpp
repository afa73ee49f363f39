// Runs as the daemon and the release that its path names: .../MAJOR.MINOR/proofledger-ROLE.

#include <cerrno>
#include <filesystem>

#include "aggregator/daemon.hpp"
#include "base/version.hpp"
#include "producer/daemon.hpp"
#include "prover/daemon.hpp"
#include "replica/daemon.hpp"
#include "validator/daemon.hpp"

#ifdef PROOFLEDGER_USES_JEMALLOC
#include "producer/heap_reserve.hpp"

const char* malloc_conf = proofledger::HeapReserve::allocator_options;
constexpr auto reserve_heap = proofledger::HeapReserve::create_reserve;
#else
constexpr auto reserve_heap = nullptr;
#endif

std::string_view proofledger::get_version() {
  static const std::string version =
      std::filesystem::path(program_invocation_name).parent_path().filename().string() + ".0";
  return version;
}

int main(int argc, char** argv) {
  using namespace proofledger;
  const std::string_view name = program_invocation_short_name;
  if (name.ends_with("producer")) return run_producer_daemon(argc, argv, /*decorate_transport=*/{}, reserve_heap);
  if (name.ends_with("replica")) return run_replica_daemon(argc, argv);
  if (name.ends_with("prover")) return run_prover_daemon(argc, argv);
  return name.ends_with("aggregator") ? run_aggregator_daemon(argc, argv) : run_validator_daemon(argc, argv);
}
