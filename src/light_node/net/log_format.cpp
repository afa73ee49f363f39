#include "net/log_format.hpp"

#include <spdlog/pattern_formatter.h>

#include <iterator>

namespace proofledger {
namespace {

class EscapedMessageFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& record, const std::tm&, spdlog::memory_buf_t& output) override {
    for (const char character : record.payload) {
      if (character < ' ' || character > '~') {
        fmt::format_to(std::back_inserter(output), R"(\\x{:02x})", static_cast<uint8_t>(character));
        continue;
      }
      if (character == '"' || character == '\\') output.push_back('\\');
      output.push_back(character);
    }
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<EscapedMessageFlag>(); }
};

}  // namespace

std::unique_ptr<spdlog::formatter> create_json_log_formatter() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<EscapedMessageFlag>('*').set_pattern(
      R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","node":"%n","message":"%*"})");
  return formatter;
}

}  // namespace proofledger
