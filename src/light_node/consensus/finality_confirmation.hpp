#pragma once

// A lying leader can finalize a block with the validators alone, and reads at honest holders then omit it. So a
// validator shows a height as final only once a release quorum has signed that it has released it. Every read quorum
// has an honest one of those holders. See journal/bugs/api/validator-ahead-of-reads.md.

#include "chain/chain_context.hpp"

namespace proofledger {

/// A holder's statement that it has released `height`: the block is final, and has enough copies.
struct FinalityConfirmation {
  uint32_t holder_index = 0;
  Height height = 0;
  /// Also covers the view, so that it does not count after a recovery has lowered the final height.
  Signature signature;

  bool operator==(const FinalityConfirmation&) const = default;
};

FinalityConfirmation sign_finality_confirmation(const ChainContext& chain, View view, uint32_t holder_index,
                                                Height height, const SigningKey& key);

/// Returns those of a release quorum with the highest heights, or none. It ignores an entry whose signature is invalid,
/// or whose holder has a higher entry.
std::vector<FinalityConfirmation> select_confirmation_quorum(const ChainContext& chain, View view,
                                                             std::vector<FinalityConfirmation> confirmations);

/// Returns the highest height that a release quorum has confirmed, or 0.
Height find_confirmed_height(const ChainContext& chain, View view,
                             const std::vector<FinalityConfirmation>& confirmations);

}  // namespace proofledger
