#pragma once

#include <variant>

#include "chain/block_descriptor.hpp"

namespace proofledger {

/// Shows that one ordering id extends another: the hash of the child's descriptor, which says nothing about its
/// transactions. The ordering id of a block of RulesVersion::version_1 needs the whole descriptor.
using BlockLink = std::variant<Hash, BlockDescriptor>;

BlockLink make_block_link(const BlockDescriptor& descriptor);
/// Returns the key of the child of `parent` that `link` describes.
BlockKey compute_child_key(const BlockKey& parent, const BlockLink& link);
/// Returns `first`, followed by the keys of the descendants that `links` describe.
std::vector<BlockKey> list_linked_keys(const BlockKey& first, std::span<const BlockLink> links);

}  // namespace proofledger
