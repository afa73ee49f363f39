#pragma once

// A restore of the cluster can replace final blocks, and so put new outcomes below a cursor's position. A cursor
// therefore names the last block that it depends on, or at least the generation in which it was issued.

#include <map>

#include "api/history_messages.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

inline constexpr size_t cursor_hash_digit_count = 16;

/// What a cursor records of the generations of its chain.
struct CursorGeneration {
  uint64_t number = 0;
  /// The lowest lock of the chain's generations. Up to it, the chain has the blocks of generation 0.
  Height lowest_lock_height = 0;
};

/// The chain that a cursor was issued on.
struct CursorOrigin {
  /// Of the last header that the cursor depends on, in hexadecimal. It may be empty.
  std::string hash_prefix;
  CursorGeneration generation;
};

/// Its text is HEIGHT-INDEX, then -HASH_PREFIX unless that is empty, then -gGENERATION and -lLOWEST_LOCK_HEIGHT, each
/// unless it is 0.
struct StreamCursor {
  OutcomePosition position;
  /// Its block is that at get_cursor_height().
  CursorOrigin origin;
};

/// Its text is that of a StreamCursor, then -LAST_HEIGHT.
struct StatementPageCursor {
  StatementCursor cursor;
  /// Its block is that at cursor.last_height.
  CursorOrigin origin;
};

struct CursorError {
  Error cause;
  /// The cursor's chain and this one have the same blocks up to this height. Empty if no generation explains the error.
  std::optional<Height> last_common_height;
};

/// By height, the first `cursor_hash_digit_count` digits of a header's hash.
using HashPrefixes = std::map<Height, std::string>;

CursorGeneration make_cursor_generation(std::span<const Generation> generations);
bool is_hash_prefix(std::string_view text);
std::optional<StreamCursor> parse_stream_cursor(std::string_view text);
std::optional<StatementPageCursor> parse_statement_cursor(std::string_view text);
std::string format_stream_cursor(const StreamCursor& cursor);
/// Blocking.
std::string format_statement_cursor(const HeaderStore& header_store, const StatementCursor& cursor,
                                    const CursorGeneration& generation);

/// Returns the height of the last block that begins before `position`.
Height get_cursor_height(const OutcomePosition& position);
StreamCursor make_resume_cursor(const OutcomePosition& position, const HashPrefixes& hash_prefixes,
                                const CursorGeneration& generation);
/// Removes the hash prefix in generation 0, where check_cursor() detects the next declared restore without it.
StreamCursor shorten_cursor(StreamCursor cursor);

/// Blocking, like the next two.
Result<std::string> read_hash_prefix(const HeaderStore& header_store, Height height);
/// Reads those of the entries of `page` and of its two cursors, except for headers that are pruned, lost or not final.
HashPrefixes read_hash_prefixes(const HeaderStore& header_store, const OutcomePosition& start,
                                const OutcomesAnswer& page);

/// Returns the height up to which the chain of `generation` has certainly survived, or nothing if it is the current
/// one.
std::optional<Height> find_surviving_height(std::span<const Generation> generations,
                                            const CursorGeneration& generation);

/// Returns an error unless this chain has the cursor's block at `height`. Without a hash_prefix, only a block that no
/// restore can have replaced counts as present.
std::optional<CursorError> check_cursor(const HeaderStore& header_store, std::span<const Generation> generations,
                                        const CursorOrigin& origin, Height height, Height finalized_height);

}  // namespace proofledger
