#include "objects/generation_starts.hpp"

#include "ledger/generation_rules.hpp"

namespace proofledger {

Result<std::optional<Generation>> read_generation_start(const BlockHeader& header, const BlockReader& read_block) {
  if (header.transaction_count != 1 || header.outcome_count != 0) return std::nullopt;
  return read_block({header.height, header.ordering_id}).map([](const OrderedBlockPtr& ordered) {
    const Block& block = *ordered->block;
    const StartGeneration* operation = find_generation_operation(block.descriptor, block.transactions);
    return operation == nullptr ? std::nullopt : std::optional(operation->start.generation);
  });
}

Result<std::optional<Generation>> read_retiring_start(const BlockHeader& header, const BlockReader& read_block) {
  return read_generation_start(header, read_block).map([](const std::optional<Generation>& generation) {
    return generation && generation->retired_account_count != 0 ? generation : std::nullopt;
  });
}

}  // namespace proofledger
