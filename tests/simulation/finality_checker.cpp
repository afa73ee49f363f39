#include "simulation/finality_checker.hpp"

#include "availability/messages.hpp"
#include "faults/forwarding_transport.hpp"
#include "ledger/transition.hpp"
#include "simulation/check.hpp"

namespace proofledger {

FinalityChecker::FinalityChecker(const Genesis& genesis)
    : lag_max_ms_(compute_lag_max_ms(genesis.proof_profile)), final_account_count_(genesis.account_count) {}

bool FinalityChecker::is_justified(const BlockDescriptor& descriptor) const {
  return descriptor.rules_version < RulesVersion::version_4 ||
         (descriptor.certified_account_count <= final_account_count_ &&
          (final_descriptor_.height == 0 ||
           descriptor.get_active_time_ms() <= final_active_time_max_ms_ + lag_max_ms_));
}

void FinalityChecker::add_final_block(const BlockDescriptor& descriptor, uint32_t account_count) {
  const BlockDescriptor& parent = final_descriptor_;
  const Height height = descriptor.height;
  PROOFLEDGER_CHECK(parent.rules_version < RulesVersion::version_4 || descriptor.rules_version >= parent.rules_version,
                    "the final block at height {} has earlier rules than its parent", height);
  PROOFLEDGER_CHECK(descriptor.certified_account_count >= parent.certified_account_count,
                    "certified_account_count falls at the final height {}", height);
  PROOFLEDGER_CHECK(descriptor.paused_ms >= parent.paused_ms || descriptor.timestamp_ms + 60'000 < parent.timestamp_ms,
                    "paused_ms falls at the final height {}, without a correction of the clocks", height);
  PROOFLEDGER_CHECK(is_justified(descriptor), "the ancestors of the final block at height {} do not justify it",
                    height);
  final_descriptor_ = descriptor;
  final_account_count_ = account_count;
  final_active_time_max_ms_ = std::max(final_active_time_max_ms_, descriptor.get_active_time_ms());
  unjustified_blocks_.erase(unjustified_blocks_.begin(), unjustified_blocks_.lower_bound({.height = height + 1}));
}

void FinalityChecker::observe_order(const SentMessage& message) {
  const auto order = decode_alternative<OrderingMessage, BlockOrder>(*message.bytes);
  if (order && !is_justified(order->manifest.descriptor)) {
    unjustified_blocks_.emplace(order->manifest.compute_key(), order->manifest.descriptor);
  }
}

void FinalityChecker::check_attestations(const SentMessage& message) const {
  const auto list = decode_alternative<OrderingMessage, AttestationList>(*message.bytes);
  for (size_t index = 0; list && index < list->entries.size(); ++index) {
    const auto block = unjustified_blocks_.find(list->entries[index].block);
    PROOFLEDGER_CHECK(block == unjustified_blocks_.end() || is_justified(block->second),
                      "{} attests block {}, which the final blocks up to {} do not justify",
                      format_node_id(message.sender.get_id()), block->first.height, final_descriptor_.height);
  }
}

}  // namespace proofledger
