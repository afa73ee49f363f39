#include "producer/reservation_expirer.hpp"

namespace proofledger {
namespace {

constexpr Duration submission_interval = 100ms;
/// Bounds the time for which the signatures occupy the protocol thread.
constexpr size_t submission_count_max = 512;
/// A block with a lower timestamp skips an expiry.
constexpr Duration retry_interval = 2s;
/// The other producers submit an expiry that the leader has omitted for this long.
constexpr Duration leader_expiry_timeout = 5s;
constexpr size_t submitted_count_max = submission_count_max * (retry_interval / submission_interval);

}  // namespace

ReservationExpirer::ReservationExpirer(Sequencer& sequencer, std::function<bool()> is_ready)
    : sequencer_(sequencer), is_ready_(std::move(is_ready)) {
  Scheduler& scheduler = sequencer_.get_context().holder.runtime.scheduler;
  scheduler.schedule_periodic(submission_interval, [this] { submit_expiries(); });
  scheduler.schedule_periodic(leader_expiry_timeout, [this] { submit_overdue_expiries(); });
}

bool ReservationExpirer::can_submit() const {
  return is_ready_() &&
         !sequencer_.get_context().pipeline.get_executor().get_executed_registry().are_payments_suspended();
}

// Clients keep half of the lane and of its credits. Waiting clients can take every credit, so one expiry needs none.
size_t ReservationExpirer::count_admissible_expiries() const {
  const size_t admissible_count =
      std::min(sequencer_.get_lane_capacity(), std::max<size_t>(sequencer_.get_admission_credits(), 1));
  return std::min(submission_count_max, (admissible_count + 1) / 2);
}

void ReservationExpirer::submit_expiries() {
  if (!sequencer_.is_leading() || !can_submit()) return submitted_keys_.clear();
  const ProducerContext& context = sequencer_.get_context();
  const Executor& executor = context.pipeline.get_executor();
  const TimePoint now = context.holder.get_time();
  if (submitted_keys_.empty() || (now >= retry_time_ && executor.get_executed_height() > retry_height_)) {
    submitted_keys_.clear();
    retry_time_ = now + retry_interval;
    retry_height_ = executor.get_executed_height();
  }
  const size_t count_max = std::min(count_admissible_expiries(), submitted_count_max - submitted_keys_.size());
  if (count_max == 0) return;
  std::vector<Transaction> transactions;
  for (const OpenReservation& entry :
       executor.list_expired_reservations(context.clock.get_median_time_ms(), submitted_keys_.size() + count_max)) {
    if (transactions.size() == count_max) break;
    if (submitted_keys_.insert(hash_reservation(entry.reservation)).second)
      transactions.push_back(make_expiry_transaction(entry.reservation));
  }
  append_expiries(std::move(transactions));
}

// Only the oldest are watched, so a leader that works off a long backlog gets no duplicates.
void ReservationExpirer::submit_overdue_expiries() {
  const std::set<Hash> previous_keys = std::exchange(due_keys_, {});
  if (sequencer_.is_leading() || !can_submit()) return;
  const ProducerContext& context = sequencer_.get_context();
  const Executor& executor = context.pipeline.get_executor();
  if (std::exchange(watched_height_, executor.get_executed_height()) == executor.get_executed_height()) return;
  const size_t count_max = count_admissible_expiries();
  std::vector<Transaction> transactions;
  for (const OpenReservation& entry :
       executor.list_expired_reservations(context.clock.get_median_time_ms(), submission_count_max)) {
    const Hash key = hash_reservation(entry.reservation);
    due_keys_.insert(key);
    if (previous_keys.contains(key) && transactions.size() < count_max)
      transactions.push_back(make_expiry_transaction(entry.reservation));
  }
  append_expiries(std::move(transactions));
}

void ReservationExpirer::append_expiries(std::vector<Transaction> transactions) {
  if (transactions.empty()) return;
  const ProducerContext& context = sequencer_.get_context();
  for (Transaction& transaction : transactions) {
    transaction.generation = context.pipeline.get_executor().get_executed_registry().get_generation();
    transaction.expiry_height = UINT64_MAX;
  }
  // The signature authorizes nothing, so its seed is public.
  sign_transactions(transactions, context.holder.chain->chain_id, std::vector<KeySeed>(transactions.size()));
  sequencer_.append_to_lane(std::move(transactions));
}

}  // namespace proofledger
