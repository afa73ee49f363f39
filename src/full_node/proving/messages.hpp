#pragma once

// Messages between producers on Channel::proving. prover/messages.hpp has those between a producer and a prover.

#include <variant>

#include "proof/proof.hpp"

namespace proofledger {

/// The transactions [begin, end) of a block. An empty block has the one range [0, 1).
struct ProofRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  uint32_t get_size() const { return end - begin; }
  bool contains(const ProofRange& other) const { return begin <= other.begin && other.end <= end; }
  auto operator<=>(const ProofRange&) const = default;
};

/// The job of a CollectionRequest.
struct CollectionId {
  uint32_t producer_index = 0;
  uint32_t prover_index = 0;
  uint64_t job_id = 0;
};

/// Asks one producer to prove a range and to send the proof, or adjacent proofs of its parts, to all producers.
struct Lease {
  ProofRange range;
  uint32_t producer_index = 0;
  /// The mean weight of a segment of the range. The lessee keeps it within its own limits.
  uint32_t segment_size = 0;
  /// A copy of another lease, which measures the lessee. It runs to its end even if the range is proven meanwhile.
  bool is_probe = false;
  /// ProvingContext::get_extra_weight() of the range, for producers that lack the block.
  uint16_t extra_weight = 0;
  /// Another producer of the lessee's failure domain, whose provers the lessee should use instead of its own.
  std::optional<uint32_t> lender_index;
  /// It gets the proofs too.
  std::optional<CollectionId> collection;

  /// Returns the producer that owns the provers.
  uint32_t get_owner_index() const { return lender_index.value_or(producer_index); }
  uint32_t get_weight() const { return range.get_size() + extra_weight; }
};

/// The leader of `view` sends its leases to all producers, so that any successor knows them.
struct LeaseGrant {
  View view = 0;
  BlockKey block;
  std::vector<Lease> leases;
  /// Every range up to the end of the block at this height is leased or proven, so producers may commit that far.
  Height leased_height = 0;
};

/// What a lessee knows about the provers of one lease.
struct ProverReport {
  /// How long their threads take together, in percent of the cost in the profile. 0 means that there is no report.
  uint16_t pace_percent = 0;
  /// The mean of their JobResult::queue_ms.
  uint32_t queue_ms = 0;
  /// The first transaction of the lease.
  uint32_t lease_begin = 0;
};

/// A proof that the sender made, or checked against its own chain.
struct ProofAnnouncement {
  Proof proof;
  /// Only if this is the last proof of a lease of the sender.
  ProverReport report;
};

/// Tells the leader that the sender has committed the leased blocks up to `height`. See CommitDelayMeter.
struct CommitReport {
  Height height = 0;
};

using ProvingMessage = std::variant<LeaseGrant, ProofAnnouncement, CommitReport>;

}  // namespace proofledger
