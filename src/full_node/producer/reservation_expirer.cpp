#include "producer/reservation_expirer.hpp"

namespace proofledger {
namespace {

constexpr Duration submission_interval = 100ms;
/// Bounds the time for which the signatures occupy the protocol thread.
constexpr size_t submission_count_max = 512;
/// A block with a lower timestamp skips an expiry.
constexpr Duration retry_interval = 2s;
constexpr size_t submitted_count_max = submission_count_max * (retry_interval / submission_interval);

}  // namespace

ReservationExpirer::ReservationExpirer(Sequencer& sequencer, std::function<bool()> is_ready)
    : sequencer_(sequencer), is_ready_(std::move(is_ready)) {
  sequencer_.get_context().holder.runtime.scheduler.schedule_periodic(submission_interval,
                                                                      [this] { submit_expiries(); });
}

void ReservationExpirer::submit_expiries() {
  if (!sequencer_.is_leading() || !is_ready_()) return submitted_keys_.clear();
  const ProducerContext& context = sequencer_.get_context();
  const Executor& executor = context.pipeline.get_executor();
  if (executor.get_executed_registry().are_payments_suspended()) return submitted_keys_.clear();
  const TimePoint now = context.holder.get_time();
  if (submitted_keys_.empty() || (now >= retry_time_ && executor.get_executed_height() > retry_height_)) {
    submitted_keys_.clear();
    retry_time_ = now + retry_interval;
    retry_height_ = executor.get_executed_height();
  }
  // Clients keep half of the lane and of its credits. Waiting clients can take every credit, so one expiry needs none.
  const size_t admissible_count =
      std::min(sequencer_.get_lane_capacity(), std::max<size_t>(sequencer_.get_admission_credits(), 1));
  const size_t count_max =
      std::min({submission_count_max, (admissible_count + 1) / 2, submitted_count_max - submitted_keys_.size()});
  if (count_max == 0) return;
  std::vector<Transaction> transactions;
  for (const OpenReservation& entry :
       executor.list_expired_reservations(context.clock.get_median_time_ms(), submitted_keys_.size() + count_max)) {
    if (transactions.size() == count_max) break;
    if (!submitted_keys_.insert(hash_reservation(entry.reservation)).second) continue;
    Transaction& transaction = transactions.emplace_back(make_expiry_transaction(entry.reservation));
    transaction.generation = executor.get_executed_registry().get_generation();
    transaction.expiry_height = UINT64_MAX;
  }
  if (transactions.empty()) return;
  // The signature authorizes nothing, so its seed is public.
  sign_transactions(transactions, context.holder.chain->chain_id, std::vector<KeySeed>(transactions.size()));
  sequencer_.append_to_lane(std::move(transactions));
}

}  // namespace proofledger
