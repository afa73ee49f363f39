#include "objects/chain_heads.hpp"

#include <ranges>

#include "objects/object_reads.hpp"

namespace proofledger {

Result<HeaderRun> read_header_run(const ObjectStores& stores, const ObjectKeys& keys, const HeaderName& name) {
  return read_any_copy(stores, keys.get_run_key(name),
                       [&](ByteSpan content) { return decode_header_run(content, name); });
}

Result<HeadRelation> classify_head(const ObjectStores& stores, const ObjectKeys& keys, const ChainHead& head,
                                   const ChainHead& branch_head, const BranchHeaderReader& read_branch_header) {
  if (head.name.height <= branch_head.name.height) {
    const auto name = read_branch_header(head.name.height).map(make_header_name);
    PROOFLEDGER_RETURN_IF_ERROR(name);
    if (*name == head.name) return HeadRelation::ancestor;
  }
  std::optional<uint64_t> head_timestamp_ms;
  for (HeaderName name = head.name; name.height != 0;) {
    const auto run = read_header_run(stores, keys, name);
    PROOFLEDGER_RETURN_IF_ERROR(run);
    if (!head_timestamp_ms) head_timestamp_ms = run->entries.back().header.timestamp_ms;
    for (const auto& [header, certificate] : run->entries | std::views::reverse) {
      if (header.height > branch_head.name.height) continue;
      const auto branch_header = read_branch_header(header.height);
      PROOFLEDGER_RETURN_IF_ERROR(branch_header);
      if (*branch_header == header) return HeadRelation::descendant;
      // The generation alone does not decide: that of a rehearsal or a rolled-back chain exceeds the live one.
      if (head.generation >= branch_head.generation || branch_header->timestamp_ms <= *head_timestamp_ms)
        return HeadRelation::conflicting;
      if (branch_header->parent_hash == header.parent_hash) return HeadRelation::superseded;
    }
    name = run->get_parent_name();
  }
  return make_error("object_damaged", "the head {} does not descend from the genesis", format_header_name(head.name));
}

}  // namespace proofledger
