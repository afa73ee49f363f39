#include "diagnosis/history_findings.hpp"

#include <fmt/format.h>

#include <array>
#include <set>

#include "diagnosis/report_fields.hpp"
#include "net/printable.hpp"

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

/// The same as in the alert ProofledgerShippingBehind.
constexpr uint64_t shipping_lag_max_ms = 10'000;

/// The stores for which some holder's status has a number above a limit.
struct AffectedStores {
  std::set<std::string> store_names;
  std::vector<std::string> holder_names;
};

AffectedStores find_affected_stores(std::span<const NodeReport> reports, std::string_view total_name,
                                    std::string_view suffix, uint64_t value_max) {
  constexpr std::string_view prefix = "object_store_";
  AffectedStores result;
  for (const NodeReport& holder : reports) {
    if (get_number(holder, total_name) > value_max) result.holder_names.push_back(get_node_name(holder));
    for (const auto& field : holder.status) {
      const std::string_view name = field.key();
      if (!name.starts_with(prefix) || !name.ends_with(suffix) || get_number(holder, name) <= value_max) continue;
      result.store_names.insert(
          make_printable(name.substr(prefix.size(), name.size() - prefix.size() - suffix.size())));
    }
  }
  return result;
}

}  // namespace

std::vector<Finding> list_object_store_findings(std::span<const NodeReport> reports) {
  const AffectedStores lag = find_affected_stores(reports, "shipping_lag_ms", "_lag_ms", shipping_lag_max_ms);
  const AffectedStores damage = find_affected_stores(reports, "unrepaired_object_height", "_unrepaired_height", 0);
  const AffectedStores fork = find_affected_stores(reports, "conflicting_object_heads", "_conflicting_heads", 0);
  uint64_t damaged_height = 0;
  for (const NodeReport& report : reports)
    damaged_height = std::max(damaged_height, get_number(report, "unrepaired_object_height"));
  std::vector<Finding> findings{
      {"shipping_behind",
       fmt::format(
           "Object stores have been behind the chain, unreadable or under repair for over {} s: {}. The logs of "
           "{} name any failure. Until that ends, a restore from them loses more blocks, or fails.",
           shipping_lag_max_ms / 1000, fmt::join(lag.store_names, ", "), format_names(lag.holder_names)),
       lag.holder_names},
      {"objects_damaged",
       fmt::format("An object of height {} is missing or damaged, and {} cannot replace it. Damaged stores: {}. Bring "
                   "back the other stores, or copy the object from one that has it. Erase no disk or backup.",
                   damaged_height, format_names(damage.holder_names), fmt::join(damage.store_names, ", ")),
       damage.holder_names},
      {"object_heads_conflict",
       fmt::format("A download would fail, because stores have a head that is unreadable or conflicts with this chain: "
                   "{}. The logs of {} name it. If it is from a rehearsal, delete that object. Otherwise blocks may "
                   "have been lost: download it with --head, and reconcile first.",
                   fmt::join(fork.store_names, ", "), format_names(fork.holder_names)),
       fork.holder_names}};
  std::erase_if(findings, [](const Finding& finding) { return finding.nodes.empty(); });
  return findings;
}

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
