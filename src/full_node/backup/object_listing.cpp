#include "backup/object_listing.hpp"

namespace proofledger {
namespace {

/// `segment_prefix` is "DIRECTORY/SEGMENT/". Other keys than "SEGMENT/HEIGHT-HASH" are skipped.
Result<std::vector<HeaderName>> list_names(ObjectStore& store, const std::string& segment_prefix,
                                           ListingExtent extent) {
  const std::string directory = segment_prefix.substr(0, segment_prefix.rfind('/', segment_prefix.size() - 2) + 1);
  const auto texts = extent == ListingExtent::one_segment ? store.list_objects(segment_prefix)
                                                          : store.list_objects_after(directory, segment_prefix);
  PROOFLEDGER_RETURN_IF_ERROR(texts);
  std::vector<HeaderName> names;
  for (const std::string& text : *texts) {
    const auto name = parse_header_name(text.substr(text.find('/') + 1));
    if (name && name->height != 0) names.push_back(*name);
  }
  return names;
}

}  // namespace

Result<ChainObjects> list_chain_objects(const ObjectStores& stores, const ObjectKeys& keys, Height height,
                                        ListingExtent extent) {
  ChainObjects listing{.first_height = round_down_to_object_segment(height - 1) + 1};
  for (const auto& store : stores) {
    const auto names = list_names(*store, keys.get_block_prefix(height), extent);
    PROOFLEDGER_RETURN_IF_ERROR(names);
    for (const auto& [block_height, ordering_id] : *names) listing.blocks.insert({block_height, ordering_id});
  }
  for (const auto& store : stores) {
    const auto names = list_names(*store, keys.get_run_prefix(height), extent);
    PROOFLEDGER_RETURN_IF_ERROR(names);
    for (const HeaderName& name : *names) listing.runs[name].push_back(store);
  }
  return listing;
}

}  // namespace proofledger
