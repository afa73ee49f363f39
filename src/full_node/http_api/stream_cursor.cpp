#include "http_api/stream_cursor.hpp"

#include <boost/algorithm/string/split.hpp>
#include <set>

#include "base/hex.hpp"
#include "chain/json_codec.hpp"

namespace proofledger {
namespace {

CursorError make_lost_block_error(std::string_view cause, Height height, std::optional<Height> surviving_height) {
  std::string message =
      fmt::format("{} block {} of cursor, as after a restore of the cluster. The outcomes of lost blocks are void. ",
                  cause, height);
  if (!surviving_height) return {{"parameter_invalid", message + "Resume from an earlier cursor"}};
  message += fmt::format("Both chains are equal up to height {}: resume with from_height={}", *surviving_height,
                         *surviving_height + 1);
  return {{"parameter_invalid", message}, surviving_height};
}

/// Returns 0 without generations.
Height find_lowest_lock(std::span<const Generation> generations) {
  return generations.empty() ? 0 : std::ranges::min(generations, {}, &Generation::lock_height).lock_height;
}

}  // namespace

CursorGeneration make_cursor_generation(std::span<const Generation> generations) {
  return {generations.empty() ? 0 : generations.back().number, find_lowest_lock(generations)};
}

bool is_hash_prefix(std::string_view text) {
  return text.size() == cursor_hash_digit_count && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

std::optional<StreamCursor> parse_stream_cursor(std::string_view text) {
  std::vector<std::string> fields;
  boost::split(fields, text, [](char character) { return character == '-'; });
  CursorOrigin origin;
  for (const auto& [prefix, value] :
       {std::pair('l', &origin.generation.lowest_lock_height), std::pair('g', &origin.generation.number)}) {
    if (fields.size() <= 2 || !fields.back().starts_with(prefix)) continue;
    const auto number = parse_decimal(std::string_view(fields.back()).substr(1));
    if (!number) return std::nullopt;
    *value = *number;
    fields.pop_back();
  }
  if (fields.size() == 3 && is_hash_prefix(fields.back())) {
    origin.hash_prefix = fields.back();
    fields.pop_back();
  }
  if (fields.size() != 2) return std::nullopt;
  const auto height = parse_decimal(fields[0]);
  const auto index = parse_decimal(fields[1]);
  if (!height || *height == 0 || !index || *index > UINT32_MAX) return std::nullopt;
  return StreamCursor{{*height, static_cast<uint32_t>(*index)}, origin};
}

std::optional<StatementPageCursor> parse_statement_cursor(std::string_view text) {
  const size_t separator_offset = text.rfind('-');
  if (separator_offset == std::string_view::npos) return std::nullopt;
  const auto start = parse_stream_cursor(text.substr(0, separator_offset));
  const auto last_height = parse_decimal(text.substr(separator_offset + 1));
  if (!start || !last_height) return std::nullopt;
  return StatementPageCursor{{start->position, *last_height}, start->origin};
}

std::string format_stream_cursor(const StreamCursor& cursor) {
  std::string text = fmt::format("{}-{}", cursor.position.height, cursor.position.index);
  if (!cursor.origin.hash_prefix.empty()) text += "-" + cursor.origin.hash_prefix;
  const auto& [number, lowest_lock_height] = cursor.origin.generation;
  if (number != 0) text += fmt::format("-g{}", number);
  if (lowest_lock_height != 0) text += fmt::format("-l{}", lowest_lock_height);
  return text;
}

std::string format_statement_cursor(const HeaderStore& header_store, const StatementCursor& cursor,
                                    const CursorGeneration& generation) {
  const CursorOrigin origin{read_hash_prefix(header_store, cursor.last_height).value_or(""), generation};
  return fmt::format("{}-{}", format_stream_cursor(shorten_cursor({cursor.position, origin})), cursor.last_height);
}

Height get_cursor_height(const OutcomePosition& position) {
  return position.index == 0 ? position.height - 1 : position.height;
}

StreamCursor make_resume_cursor(const OutcomePosition& position, const HashPrefixes& hash_prefixes,
                                const CursorGeneration& generation) {
  const auto prefix = hash_prefixes.find(get_cursor_height(position));
  return {position, {prefix != hash_prefixes.end() ? prefix->second : "", generation}};
}

StreamCursor shorten_cursor(StreamCursor cursor) {
  if (cursor.origin.generation.number == 0) cursor.origin.hash_prefix.clear();
  return cursor;
}

Result<std::string> read_hash_prefix(const HeaderStore& header_store, Height height) {
  return header_store.read_header(height).map(
      [](const BlockHeader& header) { return format_hex(hash_header(header)).substr(0, cursor_hash_digit_count); });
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

std::optional<Height> find_surviving_height(std::span<const Generation> generations,
                                            const CursorGeneration& generation) {
  if (generation.number != 0 && std::ranges::count(generations, generation.number, &Generation::number) == 0) {
    // A restore has lost the cursor's generation. Each chain has the blocks of generation 0 up to its lowest lock.
    return std::min(generation.lowest_lock_height, find_lowest_lock(generations));
  }
  const auto later = std::ranges::upper_bound(generations, generation.number, {}, &Generation::number);
  if (later == generations.end()) return std::nullopt;
  return find_lowest_lock({later, generations.end()});
}

std::optional<CursorError> check_cursor(const HeaderStore& header_store, std::span<const Generation> generations,
                                        const CursorOrigin& origin, Height height, Height finalized_height) {
  std::optional<Height> surviving_height = find_surviving_height(generations, origin.generation);
  if (surviving_height && height <= *surviving_height) surviving_height.reset();
  if (origin.hash_prefix.empty()) {
    if (!surviving_height) return std::nullopt;
    return make_lost_block_error("the chain may no longer have", height, surviving_height);
  }
  if (height > finalized_height) {
    if (surviving_height) return make_lost_block_error("the chain no longer has", height, surviving_height);
    return CursorError{
        {"not_found", fmt::format("block {} of cursor is above the finalized height {}: this node lags, or a "
                                  "restore of the cluster has lost that block",
                                  height, finalized_height)}};
  }
  const Result<std::string> prefix = read_hash_prefix(header_store, height);
  if (!prefix && prefix.error().code == "pruned") return CursorError{prefix.error()};
  if (!prefix) {
    return CursorError{
        {"unavailable", fmt::format("header {} of cursor is unreadable: {}", height, prefix.error().message)}};
  }
  if (*prefix == origin.hash_prefix) return std::nullopt;
  return make_lost_block_error("the chain no longer has", height, surviving_height);
}

}  // namespace proofledger
