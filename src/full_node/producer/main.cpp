#include "producer/daemon.hpp"

#ifdef PROOFLEDGER_USES_JEMALLOC
#include "producer/heap_reserve.hpp"

const char* malloc_conf = proofledger::HeapReserve::allocator_options;
constexpr auto reserve_heap = proofledger::HeapReserve::create_reserve;
#else
constexpr auto reserve_heap = nullptr;
#endif

int main(int argc, char** argv) {
  return proofledger::run_producer_daemon(argc, argv, /*decorate_transport=*/{}, reserve_heap);
}
