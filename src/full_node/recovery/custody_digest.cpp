#include "recovery/custody_digest.hpp"

namespace proofledger {
namespace {

constexpr HashDomain answer_domain("proofledger custody answer");

}  // namespace

Result<CustodyDigest> compute_custody_digest(const RecoveryContext& context, const CustodyCheck& check) {
  // The nonce is the key. As a prefix it would let a holder keep the inner nodes of BLAKE3's tree in place of the data.
  HashDomain domain = answer_domain;
  domain.key = check.nonce.bytes;
  CustodyDigest result;
  for (const Height height : check.heights) {
    const auto header = context.header_store.read_header(height);
    PROOFLEDGER_RETURN_IF_ERROR(header);
    const BlockKey key{height, header->ordering_id};
    // All holders may use the same object stores, so each answer must stand for three copies by itself.
    if (const auto block = context.block_store.fetch_block(key, block_copy_count_min)) {
      result.digest = hash_values(domain, result.digest, *header, **block);
      result.stored_heights.push_back(height);
    } else if (block.error().code == "io_error") {
      // Unlike a damaged block, it may be the last intact copy, and so must not be deleted unchecked.
      return tl::unexpected(block.error());
    } else {
      result.damaged_blocks.push_back(key);
    }
  }
  return result;
}

Hash bind_custody_digest(const Hash& digest, uint32_t holder_index) {
  return hash_values(answer_domain, digest, holder_index);
}

}  // namespace proofledger
