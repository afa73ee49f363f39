#include "http_api/stream_cursor.hpp"

#include <set>

#include "base/hex.hpp"

namespace proofledger {
namespace {

Result<std::string> read_hash_prefix(const HeaderStore& header_store, Height height) {
  return header_store.read_header(height).map(
      [](const BlockHeader& header) { return format_hex(hash_header(header)).substr(0, cursor_hash_digit_count); });
}

}  // namespace

Height get_cursor_height(const OutcomePosition& position) {
  return position.index == 0 ? position.height - 1 : position.height;
}

HashPrefixes read_hash_prefixes(const HeaderStore& header_store, const OutcomePosition& start,
                                const OutcomesAnswer& page) {
  std::set<Height> heights{get_cursor_height(start), get_cursor_height(page.next_position)};
  for (const OutcomeEntry& entry : page.entries) heights.insert(entry.position.height);
  HashPrefixes prefixes;
  for (const Height height : heights) {
    if (height > page.finalized_height) break;
    if (auto prefix = read_hash_prefix(header_store, height)) prefixes.emplace(height, std::move(*prefix));
  }
  return prefixes;
}

Status check_stream_cursor(const HeaderStore& header_store, const StreamCursor& cursor, Height finalized_height) {
  if (cursor.hash_prefix.empty()) return {};
  const Height height = get_cursor_height(cursor.position);
  if (height > finalized_height) {
    return make_error("not_found",
                      "block {} of cursor is above the finalized height {}: this node lags, or a restore of the "
                      "cluster has lost that block",
                      height, finalized_height);
  }
  const Result<std::string> prefix = read_hash_prefix(header_store, height);
  if (!prefix && prefix.error().code == "pruned") return tl::unexpected(prefix.error());
  if (!prefix)
    return make_error("unavailable", "header {} of cursor is unreadable: {}", height, prefix.error().message);
  if (*prefix == cursor.hash_prefix) return {};
  return make_error("parameter_invalid",
                    "the chain no longer has block {} of cursor, as after a restore of the cluster. The outcomes of "
                    "lost blocks are void. Resume from an earlier cursor",
                    height);
}

}  // namespace proofledger
