#include "stream/outcome_cursor.hpp"

#include "base/hex.hpp"
#include "chain/json_codec.hpp"
#include "client/chain_check.hpp"

namespace proofledger {

std::string format_outcome_cursor(const OutcomeCursor& cursor) {
  return fmt::format("{}.{}.{}.{}", cursor.position.height, cursor.position.index, cursor.generation,
                     cursor.header_hash ? format_hex(*cursor.header_hash) : "");
}

Result<OutcomeCursor> parse_outcome_cursor(std::string_view text) {
  const auto error = make_error("cursor_invalid", "{:?} is no cursor of a stream", std::string(text.substr(0, 120)));
  std::array<uint64_t, 3> numbers{};
  for (uint64_t& number : numbers) {
    const size_t size = text.find('.');
    const auto value = parse_decimal(text.substr(0, size));
    if (size == std::string_view::npos || !value) return error;
    number = *value;
    text.remove_prefix(size + 1);
  }
  const auto [height, index, generation] = numbers;
  if (height == 0 || index > UINT32_MAX) return error;
  OutcomeCursor cursor{.position = {height, static_cast<uint32_t>(index)}, .generation = generation};
  if (text.empty() && index == 0) return cursor;
  const Result<Hash> header_hash = parse_fixed_hex<Hash>(text);
  if (!header_hash) return error;
  cursor.header_hash = *header_hash;
  return cursor;
}

Status check_outcome_cursor(Client& client, const RegistryAnswer& head, const OutcomeCursor& cursor) {
  const Height height = cursor.position.height - (cursor.position.index == 0 ? 1 : 0);
  if (!cursor.header_hash || height == 0) return {};
  if (height <= head.finality.headers.back().height) {
    const Result<BlockHeader> header = client.fetch_header(height);
    PROOFLEDGER_RETURN_IF_ERROR(header);
    if (hash_header(*header) == *cursor.header_hash) return {};
  }
  const Height kept_height = find_kept_height(head.proof.registry, cursor.generation);
  return make_error("chain_mismatch",
                    "the chain lacks the cursor's block at height {}, so the cluster was restored, or the cursor is of "
                    "another chain; the last common height is {}. Read again from the next height, and compare",
                    height, kept_height < height ? kept_height : 0);
}

}  // namespace proofledger
