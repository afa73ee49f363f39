#include "chain/epoch_source.hpp"

namespace proofledger {

Result<std::shared_ptr<const ChainContext>> find_chain_after(const EpochSource& epochs, const BlockHeader& header) {
  for (const Epoch epoch : {header.epoch, header.epoch + 1}) {
    auto chain = epochs.find_chain(epoch);
    if (chain && chain->membership_hash == header.next_membership_hash) return chain;
  }
  return make_error("epoch_unknown", "no known hand-over leads to the membership after height {}", header.height);
}

}  // namespace proofledger
