#pragma once

// Messages between a producer and a prover on Channel::proving. This header is all that a producer uses of this module.

#include <variant>

#include "ledger/segment.hpp"
#include "proof/job_size.hpp"
#include "proof/proof.hpp"

namespace proofledger {

struct MergeInput {
  /// Two or more adjacent proofs, in order.
  std::vector<Proof> children;
};

using JobInput = std::variant<SegmentWitness, MergeInput>;

/// Asks for one proof of all of `input`.
struct JobRequest {
  uint64_t job_id = 0;
  JobInput input;
  /// The prover splits a witness into this many segments, which it proves in parallel and merges.
  uint32_t segment_count = 1;
  uint32_t merge_arity = merge_child_count_max;
};

/// Drops the steps of a job that have not started. It is not answered.
struct JobCancellation {
  uint64_t job_id = 0;
};

using ProverRequest = std::variant<JobRequest, JobCancellation>;

/// A prover's first message on every link. A prover that is about to stop sends it again, with 0 threads.
struct ProverCapacity {
  uint32_t thread_count = 0;
};

struct JobResult {
  uint64_t job_id = 0;
  std::variant<Proof, Error> result;
  /// The duration of the prover's recent segments, in percent of their cost in the profile.
  uint16_t pace_percent = 100;
  /// From the arrival of the job to this result.
  uint32_t duration_ms = UINT32_MAX;
  /// For how long the work that the prover had at the arrival of the job would occupy all its slots.
  uint32_t queue_ms = 0;
};

using ProverResponse = std::variant<ProverCapacity, JobResult>;

}  // namespace proofledger
