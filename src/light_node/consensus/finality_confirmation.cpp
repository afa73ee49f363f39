#include "consensus/finality_confirmation.hpp"

#include <algorithm>

#include "chain/release_quorum.hpp"

namespace proofledger {
namespace {

constexpr HashDomain confirmation_domain("proofledger confirmation");

Hash hash_confirmation(const ChainContext& chain, View view, Height height) {
  return hash_values(confirmation_domain, chain.chain_id, chain.membership.epoch, view, height);
}

bool is_confirmation_valid(const ChainContext& chain, View view, const FinalityConfirmation& confirmation) {
  const NodeId holder = make_producer_id(confirmation.holder_index);
  return chain.is_member(holder) &&
         verify_signature(chain.get_identity_key(holder), hash_confirmation(chain, view, confirmation.height).bytes,
                          confirmation.signature);
}

}  // namespace

FinalityConfirmation sign_finality_confirmation(const ChainContext& chain, View view, uint32_t holder_index,
                                                Height height, const SigningKey& key) {
  return {holder_index, height, key.sign(hash_confirmation(chain, view, height).bytes)};
}

std::vector<FinalityConfirmation> select_confirmation_quorum(const ChainContext& chain, View view,
                                                             std::vector<FinalityConfirmation> confirmations) {
  std::ranges::stable_sort(confirmations, std::greater(), &FinalityConfirmation::height);
  std::vector<FinalityConfirmation> quorum;
  for (const FinalityConfirmation& confirmation : confirmations) {
    const bool is_repeated = std::ranges::count(quorum, confirmation.holder_index, &FinalityConfirmation::holder_index);
    if (is_repeated || !is_confirmation_valid(chain, view, confirmation)) continue;
    quorum.push_back(confirmation);
    if (quorum.size() == compute_release_count(chain.membership)) return quorum;
  }
  return {};
}

Height find_confirmed_height(const ChainContext& chain, View view,
                             const std::vector<FinalityConfirmation>& confirmations) {
  // This bounds the signature checks that a leader can cause.
  if (confirmations.size() != compute_release_count(chain.membership)) return 0;
  const std::vector<FinalityConfirmation> quorum = select_confirmation_quorum(chain, view, confirmations);
  return quorum.empty() ? 0 : quorum.back().height;
}

}  // namespace proofledger
