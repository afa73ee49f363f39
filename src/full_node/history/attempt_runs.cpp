#include "history/attempt_runs.hpp"

#include <boost/endian/conversion.hpp>

#include "history/block_summary.hpp"
#include "ledger/attempt.hpp"

namespace proofledger {

AttemptPosition locate_attempt(AccountId account_id, const PaymentAttempt& payment) {
  const IdSlot slot = derive_id_slot(payment);
  return {{account_id, boost::endian::load_big_u32(slot.bytes.data()),
           boost::endian::load_big_u64(&slot.bytes[sizeof(SlotPrefix::time)])},
          static_cast<uint8_t>(get_state_index(payment.id))};
}

std::vector<AttemptRun> list_attempt_runs(const CommittedBlock& block) {
  const BlockOutcomes& outcomes = block.outcomes;
  std::vector<AttemptRun> runs;
  // The attempt that continues the last run, which spares the hash of its slot.
  PaymentAttempt successor;
  for (uint32_t index = 0; index < outcomes.records.size(); ++index) {
    const auto chunk_index = static_cast<uint16_t>(index / chunk_record_count);
    const auto add_attempt = [&](AccountId account_id, const PaymentAttempt& payment, AttemptState) {
      if (!runs.empty() && payment == successor && get_state_index(payment.id) != 0 &&
          runs.back().slot.account_id == account_id && runs.back().chunk_index == chunk_index) {
        ++runs.back().last_index;
      } else {
        const auto [slot, state_index] = locate_attempt(account_id, payment);
        runs.push_back({slot, state_index, state_index, chunk_index});
      }
      successor = {replace_payment_number(payment.id, get_payment_number(payment.id) + 1), payment.attempt};
    };
    visit_used_attempts(block.executed->block->transactions[outcomes.transaction_indexes[index]],
                        outcomes.records[index].outcome, add_attempt);
  }
  std::ranges::sort(runs, {}, &AttemptRun::slot);
  runs.shrink_to_fit();
  return runs;
}

}  // namespace proofledger
