#include "diagnosis/history_findings.hpp"

#include <fmt/format.h>

#include <array>

#include "diagnosis/report_fields.hpp"

namespace proofledger {
namespace {

struct HolderCheck {
  std::string_view field_name;
  std::string_view code;
  /// The format of the message, which takes the holders' names.
  std::string_view message_format;
};

constexpr std::array holder_checks{
    HolderCheck{"lagging_holders", "holders_lagging",
                "Holders are behind the chain: {}. If they do not catch up, check their disks, links and logs."},
    HolderCheck{"restoring_holders", "history_restoring",
                "Holders are restoring their history: {}. Stop or erase no other holder until they are ready."},
    HolderCheck{"stalled_holders", "history_stalled",
                "Holders lack history and make no progress: {}. Check their logs, and their links to the holders that "
                "have it. Stop or erase no other holder."}};

}  // namespace

std::vector<Finding> list_history_findings(const NodeReport& producer) {
  std::vector<Finding> findings;
  const uint64_t unavailable_count = get_number(producer, "unavailable_blocks");
  if (unavailable_count != 0) {
    findings.push_back(
        {"blocks_unavailable",
         fmt::format("No running holder offers {} of the final blocks {} to {}. Start a holder that has them, or "
                     "restore a backup of one. Erase no disk: a holder with a damaged header can store blocks that it "
                     "does not offer.",
                     unavailable_count, get_number(producer, "first_unavailable_height"),
                     get_number(producer, "last_unavailable_height"))});
  }
  if (const uint64_t block_count = get_number(producer, "under_replicated_blocks"); block_count > unavailable_count) {
    findings.push_back({"copies_low", fmt::format("Running holders have only one or two copies of {} final blocks. "
                                                  "Stop or erase no other holder.",
                                                  block_count - unavailable_count)});
  } else if (get_number(producer, "block_copy_shortfall") != 0) {
    findings.push_back({"copies_low", fmt::format("Holders proved only {} copies of the last sampled block. Look for "
                                                  "\"failed the custody challenge\" in the producers' logs.",
                                                  get_number(producer, "block_copy_count"))});
  }
  for (const auto& [field_name, code, message_format] : holder_checks) {
    const std::vector<std::string> names = get_node_list(producer, field_name);
    if (names.empty()) continue;
    findings.push_back({std::string(code), fmt::format(fmt::runtime(message_format), format_names(names)), names});
  }
  return findings;
}

}  // namespace proofledger
