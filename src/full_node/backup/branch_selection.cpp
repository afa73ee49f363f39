#include "backup/branch_selection.hpp"

#include <set>

#include "objects/generation_starts.hpp"
#include "objects/object_reads.hpp"

namespace proofledger {
namespace {

using ChainHeads = std::set<ChainHead, std::greater<>>;

/// Adds every readable head to `heads`, and each store that answers to `listed_stores`. Returns the last failure.
Status collect_heads(const ObjectStores& stores, const ObjectKeys& keys, ChainHeads& heads,
                     ObjectStores& listed_stores) {
  Status status;
  for (const auto& store : stores) {
    const auto names = store->list_objects(keys.get_head_prefix());
    if (names) {
      listed_stores.push_back(store);
    } else {
      status = tl::unexpected(names.error());
    }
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

/// Returns the names of the runs that lead from `head` to `name`, ascending, or none if `name` is on another branch or
/// a generation starts between them. Those runs could be a rehearsal's, whose head an operator has deleted.
Result<std::vector<HeaderName>> trace_continuation(const ObjectStores& stores, const ObjectKeys& keys,
                                                   const HeaderName& head, HeaderName name) {
  const BlockReader read_block = [&](const BlockKey& key) { return read_any_block_copy(stores, keys, key); };
  std::vector<HeaderName> names;
  for (bool has_reached_head = false; !has_reached_head;) {
    if (name.height <= head.height) return {};
    const auto run = read_header_run(stores, keys, name);
    PROOFLEDGER_RETURN_IF_ERROR(run);
    for (const auto& [header, certificate] : run->entries) {
      if (header.height <= head.height) continue;
      const auto start = read_generation_start(header, read_block);
      PROOFLEDGER_RETURN_IF_ERROR(start);
      if (*start) return {};
    }
    names.push_back(name);
    name = run->get_parent_name();
    has_reached_head = name == head || contains_header(*run, head);
  }
  std::ranges::reverse(names);
  return names;
}

/// Returns false if the run `name` has a split marker, and no store of `run_stores` has had a head that names it.
Result<bool> can_end_download(const ObjectStores& run_stores, const ObjectKeys& keys, const HeaderName& name) {
  bool has_split_marker = false;
  for (const auto& store : run_stores) {
    Result<bool> is_published = store->has_object(keys.get_published_key(name));
    if (!is_published || *is_published) return is_published;
    const Result<bool> is_marked = store->has_object(keys.get_split_key(name));
    PROOFLEDGER_RETURN_IF_ERROR(is_marked);
    has_split_marker |= *is_marked;
  }
  return !has_split_marker;
}

/// A shipper writes a run before its head, and a store can lose or hide a head.
Result<Branch> follow_unlisted_runs(const ObjectStores& stores, const ObjectKeys& keys, Branch branch) {
  const HeaderName head = branch.run_names.back();
  auto listing = list_chain_objects(stores, keys, head.height, ListingExtent::all_later_segments);
  PROOFLEDGER_RETURN_IF_ERROR(listing);
  branch.newest_objects = std::move(*listing);
  const auto read_timestamp = [&](const HeaderName& name) {
    return read_header_run(stores, keys, name).map([](const HeaderRun& run) {
      return run.entries.back().header.timestamp_ms;
    });
  };
  const Result<uint64_t> head_timestamp_ms = read_timestamp(head);
  PROOFLEDGER_RETURN_IF_ERROR(head_timestamp_ms);
  for (const auto& [name, run_stores] : branch.newest_objects.runs) {
    if (name.height <= head.height) break;
    const auto add_advice = [&, text = format_header_name(name)](const Error& error) {
      return make_error(error.code, "{}. No head names the run {}; select it or the head {} with --head", error.message,
                        text, format_header_name(head));
    };
    const Result<uint64_t> timestamp_ms = read_timestamp(name);
    if (!timestamp_ms) return add_advice(timestamp_ms.error());
    // Such as one of a chain that a restore has lost.
    if (*timestamp_ms < *head_timestamp_ms) continue;
    const Result<bool> can_end = can_end_download(run_stores, keys, name);
    PROOFLEDGER_RETURN_IF_ERROR(can_end);
    if (!*can_end) continue;
    const auto names = trace_continuation(stores, keys, head, name);
    if (!names) return add_advice(names.error());
    if (names->empty())
      return add_advice({"history_forked", "the stores have later blocks of another branch or generation"});
    std::ranges::copy(*names, std::back_inserter(branch.run_names));
    break;
  }
  return branch;
}

}  // namespace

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

Result<Branch> select_branch(const ObjectStores& stores, const ChainContext& chain, std::optional<HeaderName> head) {
  const ObjectKeys keys(chain.chain_id);
  ChainHeads heads;
  ObjectStores listed_stores;
  const Status listing_status = collect_heads(stores, keys, heads, listed_stores);
  if (head) return read_branch(stores, chain, *head, heads);
  const auto find_newest_branch = [&] {
    return read_newest_branch(stores, chain, heads).and_then([&](Branch branch) {
      return follow_unlisted_runs(listed_stores, keys, std::move(branch));
    });
  };
  std::string advice = "; --head takes the name of any run under headers/";
  if (!listing_status) {
    if (!heads.empty()) {
      const auto branch = find_newest_branch();
      advice = branch ? "; to take the newest readable one, pass --head " + format_header_name(branch->run_names.back())
                      : ". Among the others, " + branch.error().message;
    }
    return make_error(listing_status.error().code, "{}. Without it, the newest head is unknown{}",
                      listing_status.error().message, advice);
  }
  if (heads.empty())
    return make_error("history_missing", "no store has an object under {}{}", keys.get_head_prefix(), advice);
  return find_newest_branch();
}

}  // namespace proofledger
