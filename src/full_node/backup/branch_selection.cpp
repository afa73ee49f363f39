#include "backup/branch_selection.hpp"

#include <set>

#include "objects/object_reads.hpp"

namespace proofledger {
namespace {

using ChainHeads = std::set<ChainHead, std::greater<>>;

/// Adds every readable head to `heads`, and returns the last failure.
Status collect_heads(const ObjectStores& stores, const ObjectKeys& keys, ChainHeads& heads) {
  Status status;
  for (const auto& store : stores) {
    const auto names = store->list_objects(keys.get_head_prefix());
    if (!names) status = tl::unexpected(names.error());
    for (const std::string& name : names.value_or(std::vector<std::string>())) {
      const auto head = read_verified_object(*store, keys.get_head_prefix() + name, decode_object<ChainHead>);
      if (head) {
        heads.insert(*head);
      } else {
        status = tl::unexpected(head.error());
      }
    }
  }
  return status;
}

}  // namespace

Result<Branch> select_branch(const ObjectStores& stores, const ChainContext& chain, std::optional<HeaderName> head) {
  const ObjectKeys keys(chain.chain_id);
  ChainHeads heads;
  const Status listing_status = collect_heads(stores, keys, heads);
  std::optional<ChainHead> newest_head;
  if (!head) {
    if (!listing_status) {
      return make_error(
          listing_status.error().code, "{}. Without it, the newest head is unknown{}", listing_status.error().message,
          heads.empty() ? ""
                        : "; to take the newest readable one, pass --head " + format_header_name(heads.begin()->name));
    }
    if (heads.empty()) return make_error("history_missing", "no store has an object under {}", keys.get_head_prefix());
    newest_head = *heads.begin();
    head = newest_head->name;
  }

  Branch branch;
  while (head->height != 0) {
    const auto run = read_any_copy(stores, keys.get_run_key(*head),
                                   [&](ByteSpan content) { return decode_header_run(content, *head); });
    PROOFLEDGER_RETURN_IF_ERROR(run);
    branch.run_names.push_back(*head);
    std::erase_if(heads, [&](const ChainHead& other) {
      const Height index = other.name.height - run->entries.front().header.height;
      return index < run->entries.size() && make_header_name(run->entries[index].header) == other.name;
    });
    head = run->get_parent_name();
  }
  if (*head != make_header_name(chain.genesis_header))
    return make_error("object_damaged", "the first header is not a child of the genesis");
  if (newest_head && !heads.empty() && heads.begin()->generation == newest_head->generation) {
    return make_error(
        "history_forked", "the heads {} and {} conflict, and both have generation {}; select one with --head",
        format_header_name(newest_head->name), format_header_name(heads.begin()->name), newest_head->generation);
  }
  std::ranges::reverse(branch.run_names);
  branch.other_heads.assign(heads.begin(), heads.end());
  return branch;
}

}  // namespace proofledger
