#pragma once

// A restore of the cluster can replace final blocks, and so put new outcomes below a stream's position. A cursor
// therefore names the last block that its stream has read.

#include <map>

#include "api/history_messages.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

inline constexpr size_t cursor_hash_digit_count = 16;

struct StreamCursor {
  OutcomePosition position;
  /// Of the header at get_cursor_height(), in hexadecimal. Empty if the cursor is only a position.
  std::string hash_prefix;
};

/// By height, the first `cursor_hash_digit_count` digits of a header's hash.
using HashPrefixes = std::map<Height, std::string>;

/// Returns the height of the last block that begins before `position`.
Height get_cursor_height(const OutcomePosition& position);

/// Reads those of the entries of `page` and of its two cursors, except for headers that are pruned, lost or not final.
/// Blocking.
HashPrefixes read_hash_prefixes(const HeaderStore& header_store, const OutcomePosition& start,
                                const OutcomesAnswer& page);

/// Fails unless `cursor` names no block, or one of this chain. Blocking.
Status check_stream_cursor(const HeaderStore& header_store, const StreamCursor& cursor, Height finalized_height);

}  // namespace proofledger
