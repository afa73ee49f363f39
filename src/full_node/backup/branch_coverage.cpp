#include "backup/branch_coverage.hpp"

#include <ranges>

#include "ledger/generation_rules.hpp"
#include "objects/block_shipper.hpp"
#include "objects/object_reads.hpp"

namespace proofledger {
namespace {

class CoverageCheck {
 public:
  CoverageCheck(const ObjectStores& stores, const ObjectKeys& keys, const Branch& branch, const BlockHeader& head,
                Height height_max)
      : stores_(stores), keys_(keys), branch_(branch), head_(head), height_max_(height_max) {}

  Result<BranchCoverage> check_segments() && {
    PROOFLEDGER_RETURN_IF_ERROR(follow_later_blocks());
    PROOFLEDGER_RETURN_IF_ERROR(check_listing(branch_.newest_objects));
    for (Height height = branch_.newest_objects.first_height - 1; height != 0; height -= object_segment_height_count) {
      PROOFLEDGER_RETURN_IF_ERROR(list_chain_objects(stores_, keys_, height, ListingExtent::one_segment)
                                      .and_then(std::bind_front(&CoverageCheck::check_listing, this)));
    }
    return std::move(coverage_);
  }

 private:
  Height get_last_height() const { return head_.height + coverage_.later_blocks.size(); }

  /// Returns `error` for the object at `key`, with the options that select a chain in spite of it.
  tl::unexpected<Error> add_advice(const Error& error, const std::string& key) const {
    if (error.code == "object_store_failed") return tl::unexpected(error);
    return make_error(error.code,
                      "{}. The head {} does not account for {}, so a later head may be lost. Pass that head, or the "
                      "name of another run under headers/, as --head",
                      error.message, format_header_name(branch_.run_names.back()), key);
  }

  Status check_age(uint64_t timestamp_ms, const std::string& key) const {
    if (timestamp_ms < head_.timestamp_ms) return {};
    return add_advice({"history_forked", "the stores have later blocks of another branch, or after a missing one"},
                      key);
  }

  Result<OrderedBlockPtr> read_block(const BlockKey& key) const {
    auto block = read_any_block_copy(stores_, keys_, key);
    return block ? block : add_advice(block.error(), keys_.get_block_key(key));
  }

  /// Returns the listed blocks, and those of the runs after the head, which a shipper may have uploaded between the
  /// two listings.
  std::set<BlockKey> collect_newest_blocks() const {
    std::set<BlockKey> blocks(branch_.newest_objects.blocks.begin(), branch_.newest_objects.blocks.end());
    for (const HeaderName& name : branch_.newest_objects.runs | std::views::keys) {
      if (name.height <= head_.height) break;
      // check_run() reports an unreadable run, and an older one is of a lost branch.
      const auto run = read_header_run(stores_, keys_, name);
      if (!run || check_age(run->entries.back().header.timestamp_ms, keys_.get_run_key(name))) continue;
      for (const auto& [header, certificate] : run->entries) blocks.insert({header.height, header.ordering_id});
    }
    return blocks;
  }

  Status follow_later_blocks() {
    BlockKey parent{head_.height, head_.ordering_id};
    for (const BlockKey& key : collect_newest_blocks()) {
      if (key.height != parent.height + 1 || key.height > height_max_) continue;
      const auto ordered = read_block(key);
      PROOFLEDGER_RETURN_IF_ERROR(ordered);
      const Block& block = *(*ordered)->block;
      if (block.descriptor.parent_ordering_id != parent.ordering_id) continue;
      // It could be a rehearsal's, whose head an operator has deleted.
      if (find_generation_operation(block.descriptor, block.transactions) != nullptr)
        return add_advice({"history_forked", "the stores have the start of a later generation"},
                          keys_.get_block_key(key));
      coverage_.later_blocks.push_back(block.descriptor);
      parent = key;
    }
    return {};
  }

  Result<bool> is_branch_block(const BlockKey& key) const {
    if (key.height > get_last_height()) return false;
    if (key.height > head_.height)
      return compute_ordering_id(coverage_.later_blocks[key.height - head_.height - 1]) == key.ordering_id;
    return read_header_(key.height).map([&](const BlockHeader& header) {
      return header.ordering_id == key.ordering_id;
    });
  }

  Status check_run(const HeaderName& name) {
    if (older_runs_.contains(name)) return {};
    if (name.height <= head_.height) {
      const auto branch_name = read_header_(name.height).map(make_header_name);
      PROOFLEDGER_RETURN_IF_ERROR(branch_name);
      if (*branch_name == name) return {};
    }
    const auto run = read_header_run(stores_, keys_, name);
    if (!run) return name.height > height_max_ ? Status() : add_advice(run.error(), keys_.get_run_key(name));
    const BlockHeader& last_header = run->entries.back().header;
    if (Status status = check_age(last_header.timestamp_ms, keys_.get_run_key(name)); !status) {
      const Result<bool> has_blocks = is_branch_block({last_header.height, last_header.ordering_id});
      PROOFLEDGER_RETURN_IF_ERROR(has_blocks);
      return *has_blocks || name.height > height_max_ ? Status() : status;
    }
    for (const auto& [header, certificate] : run->entries) {
      older_runs_.insert(make_header_name(header));
      older_blocks_.insert({header.height, header.ordering_id});
    }
    return {};
  }

  Status check_block(const BlockKey& key) {
    if (key.height > height_max_ || older_blocks_.contains(key)) return {};
    const Result<bool> is_on_branch = is_branch_block(key);
    PROOFLEDGER_RETURN_IF_ERROR(is_on_branch);
    if (*is_on_branch) return {};
    const auto ordered = read_block(key);
    PROOFLEDGER_RETURN_IF_ERROR(ordered);
    Status status = check_age((*ordered)->block->descriptor.timestamp_ms, keys_.get_block_key(key));
    if (status || key.height <= get_last_height() + 1 || key.height > head_.height + object_step_block_count)
      return status;
    ++coverage_.detached_block_count;
    return {};
  }

  Status check_listing(const ChainObjects& listing) {
    // No run spans two segments.
    older_runs_.clear();
    older_blocks_.clear();
    for (const HeaderName& name : listing.runs | std::views::keys) PROOFLEDGER_RETURN_IF_ERROR(check_run(name));
    for (const BlockKey& key : listing.blocks) PROOFLEDGER_RETURN_IF_ERROR(check_block(key));
    return {};
  }

  const ObjectStores& stores_;
  const ObjectKeys& keys_;
  const Branch& branch_;
  const BlockHeader head_;
  const Height height_max_;
  const BranchHeaderReader read_header_ = make_header_reader(stores_, keys_, branch_);
  /// The content of the runs of older branches in the current listing, which saves reading each of their objects.
  std::set<HeaderName> older_runs_;
  std::set<BlockKey> older_blocks_;
  BranchCoverage coverage_;
};

}  // namespace

Result<BranchCoverage> check_branch_coverage(const ObjectStores& stores, const ObjectKeys& keys, const Branch& branch,
                                             Height height_max) {
  return read_header_run(stores, keys, branch.run_names.back()).and_then([&](const HeaderRun& run) {
    return CoverageCheck(stores, keys, branch, run.entries.back().header, height_max).check_segments();
  });
}

}  // namespace proofledger
