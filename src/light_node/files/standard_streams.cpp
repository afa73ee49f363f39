#include "files/standard_streams.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "base/assert.hpp"

namespace proofledger {

void reserve_standard_descriptors() {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    if (::fcntl(descriptor, F_GETFD) >= 0) continue;
    // Read-only, so that a write still fails as it does on a closed descriptor.
    const int opened_descriptor = ::open("/dev/null", O_RDONLY);
    PROOFLEDGER_ASSERT(opened_descriptor == descriptor, "cannot open /dev/null as descriptor {}", descriptor);
  }
}

}  // namespace proofledger
