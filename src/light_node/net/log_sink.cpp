#include "net/log_sink.hpp"

#include <fcntl.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <unistd.h>

namespace proofledger {

spdlog::sink_ptr create_log_sink(const std::filesystem::path& path, size_t size_max) {
  if (path.empty()) return std::make_shared<spdlog::sinks::stderr_sink_mt>();
  spdlog::file_event_handlers handlers;
  // A failed assertion prints to standard error, which must follow the rotation. No line may wait in a buffer then.
  handlers.after_open = [](const spdlog::filename_t&, std::FILE* file) {
    std::setvbuf(file, nullptr, _IONBF, 0);
    for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
      if (::fcntl(::fileno(file), F_SETFL, O_APPEND) < 0 || ::dup2(::fileno(file), descriptor) < 0)
        spdlog::throw_spdlog_ex("cannot redirect the output", errno);
    }
  };
  return std::make_shared<spdlog::sinks::rotating_file_sink_mt>(path.string(), size_max, 1, false, handlers);
}

std::filesystem::path get_rotated_log_file(const std::filesystem::path& path) {
  return spdlog::sinks::rotating_file_sink_mt::calc_filename(path.string(), 1);
}

}  // namespace proofledger
