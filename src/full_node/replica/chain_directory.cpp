#include "replica/chain_directory.hpp"

#include <fmt/core.h>

#include "chain/json_codec.hpp"
#include "membership/abandoned_marker.hpp"

namespace proofledger {
namespace {

constexpr std::string_view name_prefix = "chain-";

}  // namespace

ChainDirectory find_chain_directory(const FileSystem& file_system, const std::filesystem::path& data_directory) {
  const auto get_path = [&](uint64_t number) { return data_directory / fmt::format("{}{}", name_prefix, number); };
  uint64_t number = 0;
  if (file_system.exists(data_directory)) {
    for (const std::string& name : file_system.list_directory(data_directory)) {
      if (!name.starts_with(name_prefix)) continue;
      number = std::max(number, parse_decimal(name.substr(name_prefix.size())).value_or(0));
    }
  }
  if (file_system.exists(get_path(number) / abandoned_marker_name)) ++number;
  return {.number = number,
          .path = get_path(number),
          .marker_path = get_path(number) / abandoned_marker_name,
          .previous_marker_path = number == 0 ? "" : get_path(number - 1) / abandoned_marker_name};
}

}  // namespace proofledger
