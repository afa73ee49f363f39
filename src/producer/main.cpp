#include "producer/daemon.hpp"

#ifdef PROOFLEDGER_USES_JEMALLOC
#include "producer/heap_reserve.hpp"

// All threads and sizes share one arena, and so the reserve. A background thread returns unused memory beyond it.
const char* malloc_conf = "narenas:1,oversize_threshold:0,background_thread:true";
constexpr auto reserve_heap = proofledger::HeapReserve::create_reserve;
#else
constexpr auto reserve_heap = nullptr;
#endif

int main(int argc, char** argv) {
  return proofledger::run_producer_daemon(argc, argv, /*decorate_transport=*/{}, reserve_heap);
}
