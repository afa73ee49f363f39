#include "chain/block_header.hpp"

#include "base/hex.hpp"

namespace proofledger {

Hash hash_header(const BlockHeader& header) {
  return hash_values(HashDomain("proofledger header"), header);
}

BlockReference make_reference(const BlockHeader& header) {
  return {.height = header.height, .header_hash = hash_header(header), .ordering_id = header.ordering_id};
}

Status verify_header_parent(const BlockHeader& parent, const BlockHeader& child) {
  if (child.height == 0 || child.height - 1 != parent.height) {
    return make_error("header_chain_broken", "height {} does not follow height {}", child.height, parent.height);
  }
  if (const Hash parent_hash = hash_header(parent); child.parent_hash != parent_hash) {
    return make_error("header_chain_broken", "parent_hash at height {} is {}, expected {}", child.height,
                      format_hex(child.parent_hash), format_hex(parent_hash));
  }
  return {};
}

Status verify_header_chain(std::span<const BlockHeader> headers) {
  for (size_t index = 1; index < headers.size(); ++index) {
    PROOFLEDGER_RETURN_IF_ERROR(verify_header_parent(headers[index - 1], headers[index]));
  }
  return {};
}

}  // namespace proofledger
