#include "backup/branch_selection.hpp"

#include <set>

#include "objects/chain_heads.hpp"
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

bool contains_header(const HeaderRun& run, const HeaderName& name) {
  const Height index = name.height - run.entries.front().header.height;
  return index < run.entries.size() && make_header_name(run.entries[index].header) == name;
}

/// The result keeps the last run that it has read, and refers to the arguments.
BranchHeaderReader make_header_reader(const ObjectStores& stores, const ObjectKeys& keys, const Branch& branch) {
  return [&, run = HeaderRun()](Height height) mutable -> Result<BlockHeader> {
    if (run.entries.empty() || height - run.entries.front().header.height >= run.entries.size()) {
      const auto name = std::ranges::lower_bound(branch.run_names, height, {}, &HeaderName::height);
      auto next_run = read_header_run(stores, keys, *name);
      PROOFLEDGER_RETURN_IF_ERROR(next_run);
      if (height < next_run->entries.front().header.height)
        return make_error("object_damaged", "{} was replaced during the download", keys.get_run_key(*name));
      run = std::move(*next_run);
    }
    return run.entries[height - run.entries.front().header.height].header;
  };
}

/// Returns the name of `head`, with what an operator needs to choose between two heads.
std::string describe_head(const ObjectStores& stores, const ObjectKeys& keys, const ChainHead& head) {
  const auto timestamp = read_header_run(stores, keys, head.name).map([](const HeaderRun& run) {
    return fmt::format(", timestamp_ms {}", run.entries.back().header.timestamp_ms);
  });
  return fmt::format("{} (generation {}{})", format_header_name(head.name), head.generation, timestamp.value_or(""));
}

Result<Branch> read_branch(const ObjectStores& stores, const ChainContext& chain, HeaderName name, ChainHeads heads) {
  const ObjectKeys keys(chain.chain_id);
  Branch branch;
  while (name.height != 0) {
    const auto run = read_header_run(stores, keys, name);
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
    const BranchHeaderReader read_header = make_header_reader(stores, keys, *branch);
    ChainHeads descendants;
    for (const ChainHead& other : branch->other_heads) {
      if (!candidates.contains(other)) continue;
      const Result<HeadRelation> relation = classify_head(stores, keys, other, newest, read_header);
      if (!relation) {
        return make_error(relation.error().code, "{}. So the head {} may be later than {}; select one with --head",
                          relation.error().message, format_header_name(other.name), format_header_name(newest.name));
      }
      if (*relation == HeadRelation::conflicting) {
        return make_error("history_forked",
                          "the heads {} and {} conflict, and neither branch began after the other had ended, in a "
                          "later generation. Select the live chain with --head; a rehearsal or a rolled-back chain "
                          "can have the higher generation",
                          describe_head(stores, keys, newest), describe_head(stores, keys, other));
      }
      if (*relation == HeadRelation::descendant) descendants.insert(other);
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
    std::string advice;
    if (!heads.empty()) {
      const auto branch = read_newest_branch(stores, chain, heads);
      advice = branch ? "; to take the newest readable one, pass --head " + format_header_name(branch->run_names.back())
                      : ". Among the others, " + branch.error().message;
    }
    return make_error(listing_status.error().code, "{}. Without it, the newest head is unknown{}",
                      listing_status.error().message, advice);
  }
  if (heads.empty()) return make_error("history_missing", "no store has an object under {}", keys.get_head_prefix());
  return read_newest_branch(stores, chain, heads);
}

}  // namespace proofledger
