#pragma once

#include <deque>
#include <map>

#include "runtime/runtime.hpp"

namespace proofledger {

/// Shares one job queue among senders, round-robin, so that the backlog of one does not delay the jobs of the others.
class FairJobQueue {
 public:
  /// The jobs of one turn need only one round trip through the protocol thread.
  static constexpr size_t turn_job_count_max = 32;

  explicit FairJobQueue(JobQueue& shared_queue) : shared_queue_(shared_queue) {}

  /// The jobs of one sender run one at a time, in order.
  JobQueue& get_sender_queue(uint32_t sender_index) {
    return sender_queues_.try_emplace(sender_index, shared_queue_).first->second;
  }

 private:
  class SenderQueue final : public JobQueue {
   public:
    explicit SenderQueue(JobQueue& shared_queue) : shared_queue_(shared_queue) {}
    void submit(Callback work, Callback on_done) override;

   private:
    struct Job {
      Callback work;
      Callback on_done;
    };

    void start_turn();

    JobQueue& shared_queue_;
    std::deque<Job> waiting_jobs_;
    bool has_turn_ = false;
  };

  JobQueue& shared_queue_;
  std::map<uint32_t, SenderQueue> sender_queues_;
};

}  // namespace proofledger
