#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

namespace proofledger {

using Callback = std::function<void()>;

/// Runs blocking or CPU-heavy work off the protocol thread. Jobs start in submission order; with one thread they also
/// complete in that order. An exception from a job is fatal to the node. Callers bound the number of queued jobs.
class JobQueue {
 public:
  virtual ~JobQueue() = default;

  /// Runs `work` on a worker thread, then `on_done` on the protocol thread.
  virtual void submit(Callback work, Callback on_done) = 0;
};

/// Submits `work` and passes its return value to `on_done`. Both may be move-only.
template <typename Work, typename OnDone>
void run_job(JobQueue& queue, Work work, OnDone on_done) {
  struct Job {
    Work work;
    OnDone on_done;
    std::optional<std::invoke_result_t<Work&>> result;
  };
  auto job = std::make_shared<Job>(Job{std::move(work), std::move(on_done), std::nullopt});
  queue.submit([job] { job->result.emplace(job->work()); }, [job] { job->on_done(std::move(*job->result)); });
}

}  // namespace proofledger
