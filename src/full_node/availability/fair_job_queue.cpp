#include "availability/fair_job_queue.hpp"

namespace proofledger {

void FairJobQueue::SenderQueue::submit(Callback work, Callback on_done) {
  waiting_jobs_.push_back({std::move(work), std::move(on_done)});
  if (!has_turn_) start_turn();
}

void FairJobQueue::SenderQueue::start_turn() {
  has_turn_ = !waiting_jobs_.empty();
  if (!has_turn_) return;
  const auto jobs = std::make_shared<std::vector<Job>>();
  for (; !waiting_jobs_.empty() && jobs->size() < turn_job_count_max; waiting_jobs_.pop_front()) {
    jobs->push_back(std::move(waiting_jobs_.front()));
  }
  shared_queue_.submit(
      [jobs] {
        for (const Job& job : *jobs) job.work();
      },
      [this, jobs] {
        for (const Job& job : *jobs) job.on_done();
        start_turn();
      });
}

}  // namespace proofledger
