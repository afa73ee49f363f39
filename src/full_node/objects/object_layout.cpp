#include "objects/object_layout.hpp"

#include <charconv>

#include "base/hex.hpp"
#include "history/block_record.hpp"
#include "storage/height_name.hpp"

namespace proofledger {
namespace {

constexpr HashDomain payload_domain("proofledger object payload");

/// Groups the keys of a segment, for stores that keep each prefix in a directory.
std::string format_segment_path(Height height) {
  const Height first_height = round_down_to_object_segment(height - 1) + 1;
  return format_height_name(first_height, "/");
}

}  // namespace

HeaderName make_header_name(const BlockHeader& header) {
  return {header.height, hash_header(header)};
}

std::string format_header_name(const HeaderName& name) {
  return format_height_name(name.height, "-" + format_hex(name.header_hash));
}

std::optional<HeaderName> parse_header_name(std::string_view text) {
  const size_t separator_index = text.find('-');
  if (separator_index == std::string_view::npos) return std::nullopt;
  Height height = 0;
  const std::string_view digits = text.substr(0, separator_index);
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), height);
  const auto hash = parse_fixed_hex<Hash>(text.substr(separator_index + 1));
  if (error != std::errc() || end != digits.data() + digits.size() || !hash) return std::nullopt;
  return HeaderName{height, *hash};
}

ObjectKeys::ObjectKeys(const Hash& chain_id) : root_(format_hex(chain_id) + "/v1/") {}

std::string ObjectKeys::get_block_key(const BlockKey& key) const {
  return get_block_prefix(key.height) + format_header_name({key.height, key.ordering_id});
}

std::string ObjectKeys::get_block_prefix(Height height) const {
  return root_ + "blocks/" + format_segment_path(height);
}

std::string ObjectKeys::get_run_key(const HeaderName& name) const {
  return get_run_prefix(name.height) + format_header_name(name);
}

std::string ObjectKeys::get_run_prefix(Height height) const {
  return root_ + "headers/" + format_segment_path(height);
}

std::string ObjectKeys::get_part_key(const Hash& part_hash) const {
  return root_ + "snapshots/parts/" + format_hex(part_hash);
}

Hash hash_object_payload(ByteSpan payload) {
  return hash_bytes(payload_domain, payload);
}

Bytes seal_object(Bytes payload) {
  const Hash hash = hash_object_payload(payload);
  payload.insert(payload.end(), hash.bytes.begin(), hash.bytes.end());
  return payload;
}

Bytes encode_block_object(const OrderedBlock& ordered) {
  return seal_object(encode_block_record({ordered.block->get_key()}, ordered, packed_block_format));
}

Result<ByteSpan> unseal_object(ByteSpan content) {
  const ByteSpan payload = content.first(content.size() - std::min(content.size(), sizeof(Hash)));
  if (std::ranges::equal(content.subspan(payload.size()), hash_object_payload(payload).bytes)) return payload;
  return make_error("object_damaged", "its {} bytes do not match their checksum", content.size());
}

Status check_snapshot_part(ByteSpan content, const Hash& part_hash) {
  if (hash_object_payload(content) == part_hash) return {};
  return make_error("object_damaged", "its {} bytes do not have the hash in its key", content.size());
}

Result<OrderedBlockPtr> decode_block_object(ByteSpan content, const BlockKey& key) {
  const auto payload = unseal_object(content);
  PROOFLEDGER_RETURN_IF_ERROR(payload);
  auto ordered = decode_block_record(*payload, packed_block_format);
  if (ordered && (*ordered)->block->get_key() == key) return ordered;
  return make_error("object_damaged", "its content is not the final block {}", key.height);
}

Result<HeaderRun> decode_header_run(ByteSpan content, const HeaderName& name) {
  auto run = decode_object<HeaderRun>(content);
  PROOFLEDGER_RETURN_IF_ERROR(run);
  std::vector<BlockHeader> headers(run->entries.size());
  std::ranges::transform(run->entries, headers.begin(), &CertifiedHeader::header);
  const auto is_own_handover = [&](const Handover& handover) {
    return handover.finality.headers.size() == 1 && std::ranges::count(headers, handover.finality.headers[0]) != 0;
  };
  if (!headers.empty() && headers.front().height != 0 && make_header_name(headers.back()) == name &&
      verify_header_chain(headers) && std::ranges::all_of(run->handovers, is_own_handover)) {
    return run;
  }
  return make_error("object_damaged", "its content is not a run of headers that ends at height {}", name.height);
}

}  // namespace proofledger
