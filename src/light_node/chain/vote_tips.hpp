#pragma once

// The two tips of a vote. The order tip, Vote::tip, is the highest block that the vote orders. It has a header hash
// only if it is proven too. The commit tip is the highest block whose proof and custody the signer has verified.

#include "chain/certificate.hpp"

namespace proofledger {

inline BlockKey get_block_key(const BlockReference& block) {
  return {block.height, block.ordering_id};
}

inline bool has_header_hash(const BlockReference& block) {
  return block.header_hash != Hash();
}

/// It differs from vote.justify_tip only in stored certificates from before proving overlapped voting.
inline const BlockReference& get_commit_tip(const Vote& vote) {
  return has_header_hash(vote.tip) ? vote.tip : vote.justify_tip;
}

}  // namespace proofledger
