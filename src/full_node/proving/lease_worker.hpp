#pragma once

#include "proving/proving_context.hpp"

namespace proofledger {

/// Proves the ranges that are leased to this producer: splits each into jobs for single provers, builds their
/// witnesses, has them proven and merged, and publishes the result.
class LeaseWorker {
 public:
  using InvalidSignatureHandler = std::function<void(OrderedBlockPtr, const ProofRange&)>;

  /// Receives the arguments of LeaseTable::handle_announcement().
  using ProofHandler = std::function<void(Height height, uint32_t begin, const ProverReport& report)>;

  /// Calls `on_proven` for each lease whose proof it publishes.
  LeaseWorker(const ProvingContext& context, InvalidSignatureHandler on_invalid_signature, ProofHandler on_proven)
      : context_(context), on_invalid_signature_(std::move(on_invalid_signature)), on_proven_(std::move(on_proven)) {}

  /// The block need not be executed yet.
  void add_lease(const BlockKey& block, const Lease& lease);
  /// Starts the leases whose blocks are executed, and cancels those whose proof the leader has or whose blocks were
  /// dropped or are final.
  void update();
  /// Drops the leases that have not started, so that a former leader leaves no more work than is running.
  void start_view(uint32_t leader_index);

  /// Returns the lowest height with a lease whose witnesses are not requested yet. Committing that block first would
  /// move the state tree's cursor forward and back again.
  std::optional<Height> find_first_waiting_height() const;
  /// Returns how long the oldest running lease has run; zero if there is none.
  Duration get_longest_running_time() const;
  bool has_leases() const { return !tasks_.empty(); }

 private:
  struct TaskKey {
    BlockKey block;
    ProofRange range;

    auto operator<=>(const TaskKey&) const = default;
  };
  struct Task {
    uint32_t segment_size = 0;
    uint32_t owner_index = 0;
    /// 0 until the task starts.
    TaskId id = 0;
    TimePoint grant_time;
    TimePoint start_time;
    std::optional<CollectionId> collection;
    /// Set if the proofs of the jobs are published without a merge.
    PartialProofCallback on_partial;
    /// Cancels the witnesses that are not built yet.
    std::stop_source witness_stop_source;
  };

  bool is_on_other_fork(const BlockKey& block) const;
  bool is_obsolete(const TaskKey& key, const Task& task) const;
  /// Returns true if the leader has a proof of the range, or has now been sent one. Another lessee's proof may have
  /// reached this producer but not the leader.
  bool deliver_existing_proof(const TaskKey& key) const;
  bool is_running(const TaskKey& key, TaskId id) const;
  void start_task(const TaskKey& key, Task& task);
  /// Calls `on_done` only while the task runs.
  void prove_range(const TaskKey& key, TaskId id, const ProofRange& range, const std::vector<JobPlan>& jobs,
                   ProofCallback on_done);
  void start_job(const TaskKey& key, TaskId id, const ProofRange& range, const JobPlan& plan,
                 const ProofCallback& on_done);
  void finish_task(const TaskKey& key, Result<Proof> proof);
  void publish_proof(Proof proof, const std::optional<CollectionId>& collection, const ProverReport& report = {});

  const ProvingContext& context_;
  InvalidSignatureHandler on_invalid_signature_;
  ProofHandler on_proven_;
  std::map<TaskKey, Task> tasks_;
  /// The latest probe.
  TaskKey probe_key_;
  uint32_t leader_index_ = 0;
};

}  // namespace proofledger
