#pragma once

#include "prover/messages.hpp"

namespace proofledger {

/// The positions between which a proof leads: a sealed height and an index in the following block.
using ProofExtent = std::array<std::pair<Height, uint32_t>, 2>;

ProofExtent get_extent(const JobInput& input);

/// Checks that the results of one prover for one job together cover exactly that job.
class ResultCoverage {
 public:
  explicit ResultCoverage(const ProofExtent& job_extent) : job_extent_(job_extent) {}

  /// Fails if `statement` overlaps an earlier one or exceeds the job, or unless the job has a gap exactly if
  /// `is_partial`.
  Status add_result(const Statement& statement, bool is_partial);

 private:
  ProofExtent job_extent_;
  std::vector<ProofExtent> extents_;
};

}  // namespace proofledger
