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
  /// If true, a prover that is behind schedule answers with several adjacent proofs, in any order, instead of merging.
  bool accepts_partial_results = false;
};

/// Drops the steps of a job that have not started. It is not answered.
struct JobCancellation {
  uint64_t job_id = 0;
};

/// Starts a job that merges the proofs of the block at `height` as they arrive, until it has the block's proof.
struct CollectionRequest {
  uint64_t job_id = 0;
  Height height = 0;
  uint32_t merge_arity = merge_child_count_max;
};

/// A proof for the job of a CollectionRequest from the producer at `producer_index`. Any producer may send it. It is
/// not answered.
struct CollectionPart {
  uint32_t producer_index = 0;
  uint64_t job_id = 0;
  Proof proof;
};

using ProverRequest = std::variant<JobRequest, JobCancellation, CollectionRequest, CollectionPart>;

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
  /// True if further results of the job follow.
  bool is_partial = false;
  /// As `pace_percent`, for merges. They have priority, so the load of a collection does not change it.
  uint16_t merge_pace_percent = 100;
};

using ProverResponse = std::variant<ProverCapacity, JobResult>;

}  // namespace proofledger
