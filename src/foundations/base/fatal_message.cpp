#include "base/fatal_message.hpp"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

namespace proofledger {

void write_fatal_message(std::string_view text) {
  constexpr int timeout_ms = 5000;
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0};
  while (!text.empty() && ::poll(&request, 1, timeout_ms) > 0) {
    // A writable pipe has space for PIPE_BUF bytes.
    const ssize_t written_size = ::write(STDERR_FILENO, text.data(), std::min<size_t>(text.size(), PIPE_BUF));
    if (written_size <= 0) return;
    text.remove_prefix(written_size);
  }
}

}  // namespace proofledger
