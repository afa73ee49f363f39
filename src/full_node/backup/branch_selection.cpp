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

Result<HeaderRun> read_run(const ObjectStores& stores, const ObjectKeys& keys, const HeaderName& name) {
  return read_any_copy(stores, keys.get_run_key(name),
                       [&](ByteSpan content) { return decode_header_run(content, name); });
}

bool contains_header(const HeaderRun& run, const HeaderName& name) {
  const Height index = name.height - run.entries.front().header.height;
  return index < run.entries.size() && make_header_name(run.entries[index].header) == name;
}

Result<bool> is_descendant(const ObjectStores& stores, const ObjectKeys& keys, HeaderName name,
                           const HeaderName& ancestor) {
  while (name.height > ancestor.height) {
    const auto run = read_run(stores, keys, name);
    PROOFLEDGER_RETURN_IF_ERROR(run);
    if (contains_header(*run, ancestor)) return true;
    name = run->get_parent_name();
  }
  return name == ancestor;
}

Result<Branch> read_branch(const ObjectStores& stores, const ChainContext& chain, HeaderName name, ChainHeads heads) {
  const ObjectKeys keys(chain.chain_id);
  Branch branch;
  while (name.height != 0) {
    const auto run = read_run(stores, keys, name);
    PROOFLEDGER_RETURN_IF_ERROR(run);
    branch.run_names.push_back(name);
    std::erase_if(heads, [&](const ChainHead& other) { return contains_header(*run, other.name); });
    name = run->get_parent_name();
  }
  if (name != make_header_name(chain.genesis_header))
    return make_error("object_damaged", "the first header is not a child of the genesis");
  std::ranges::reverse(branch.run_names);
  branch.other_heads.assign(heads.begin(), heads.end());
  return branch;
}

// A store can lag behind the state of its holder, so a head is only a prefix of the chain of its generation.
Result<Branch> read_newest_branch(const ObjectStores& stores, const ChainContext& chain, const ChainHeads& heads) {
  const ObjectKeys keys(chain.chain_id);
  for (ChainHeads candidates = heads;;) {
    const ChainHead newest = *candidates.begin();
    auto branch = read_branch(stores, chain, newest.name, heads);
    PROOFLEDGER_RETURN_IF_ERROR(branch);
    ChainHeads descendants;
    for (const ChainHead& other : branch->other_heads) {
      if (!candidates.contains(other)) continue;
      if (other.generation == newest.generation) {
        return make_error("history_forked",
                          "the heads {} and {} conflict, and both have generation {}; select one with --head",
                          format_header_name(newest.name), format_header_name(other.name), newest.generation);
      }
      const Result<bool> extends_newest = is_descendant(stores, keys, other.name, newest.name);
      if (!extends_newest) {
        return make_error(extends_newest.error().code, "{}. So the head {} may extend {}; select one with --head",
                          extends_newest.error().message, format_header_name(other.name),
                          format_header_name(newest.name));
      }
      if (*extends_newest) descendants.insert(other);
    }
    if (descendants.empty()) return branch;
    candidates = std::move(descendants);
  }
}

}  // namespace

Result<Branch> select_branch(const ObjectStores& stores, const ChainContext& chain, std::optional<HeaderName> head) {
  const ObjectKeys keys(chain.chain_id);
  ChainHeads heads;
  const Status listing_status = collect_heads(stores, keys, heads);
  if (head) return read_branch(stores, chain, *head, heads);
  if (!listing_status) {
    return make_error(
        listing_status.error().code, "{}. Without it, the newest head is unknown{}", listing_status.error().message,
        heads.empty() ? ""
                      : "; to take the newest readable one, pass --head " + format_header_name(heads.begin()->name));
  }
  if (heads.empty()) return make_error("history_missing", "no store has an object under {}", keys.get_head_prefix());
  return read_newest_branch(stores, chain, heads);
}

}  // namespace proofledger
