#include "base/thread_priority.hpp"

#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace proofledger {

void lower_thread_priority() {
  constexpr int nice_increment = 10;
  // From Linux 6.12 on, a waking thread preempts one that has a longer time slice. Older kernels ignore the value.
  constexpr unsigned time_slice_ns = 10'000'000;
  const sched_attr attributes{.size = sizeof(sched_attr),
                              .sched_policy = SCHED_BATCH,
                              .sched_nice = getpriority(PRIO_PROCESS, getpid()) + nice_increment,
                              .sched_runtime = time_slice_ns};
  // The priority affects only speed, so a failure is ignored.
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace proofledger
