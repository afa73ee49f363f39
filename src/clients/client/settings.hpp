#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "api/messages.hpp"
#include "base/time.hpp"
#include "chain/epoch_history.hpp"

namespace proofledger {

struct ClientSettings {
  /// The API token, which goes only to producers that have proved their key in the genesis. Empty for none.
  std::string token;
  /// The producers and archives to connect to. Empty selects all of the membership. Any archive may be asked for pruned
  /// data.
  std::vector<uint32_t> producer_indexes;
  /// If not 0, the peers with a lower index are replicas, and the client uses no producer. Client::create() sets it.
  uint32_t replica_count = 0;
  /// While at least half of the producers in this failure domain are healthy, only those are used.
  std::optional<uint32_t> preferred_failure_domain;
  /// Upper bound on submissions without a result, and so on memory: each takes about 350 bytes.
  size_t in_flight_count_max = 2'000'000;
  /// A submission without a receipt or a confirmed refusal after this time ends as `timed_out`.
  Duration submission_timeout = 60s;
  /// Upper bound on queries without an answer.
  size_t query_count_max = 4096;
  /// A query fails if no producer has answered it after this time.
  Duration query_timeout = 10s;
  /// The time that one producer gets for an answer. A submission is hedged at another after two-thirds of it, or
  /// sooner if the producer is late compared with the others.
  Duration attempt_timeout = 1500ms;
  /// A height that the caller knows to be final, for example from a validator. No read of the current state is below
  /// it, or below a header that the client had verified before the query.
  Height read_height_min = 0;
  /// Reads the last final state of the reachable nodes, which may be old, also during a halt. Proofs are still
  /// verified. Such a client submits nothing.
  bool allows_stale_reads = false;
  /// Rejects every certificate of an earlier epoch, and a chain that does not lead to it. See
  /// docs/operate/membership.md.
  std::optional<PinnedCheckpoint> checkpoint;
};

/// Returns a time within which a working cluster delivers a receipt: a minute, plus a deep tree of merged proofs.
inline Duration choose_receipt_timeout(const ProofProfile& profile) {
  return 60s + 40 * Duration(profile.merged_child_cpu_us);
}

struct ClientStatistics {
  /// Transactions sent again, for any reason.
  uint64_t resend_count = 0;
  /// Messages that were malformed or failed verification.
  uint64_t invalid_response_count = 0;
  uint64_t certificate_verification_count = 0;
  /// Indexed by RefusalReason.
  std::array<uint64_t, static_cast<size_t>(get_last_enumerator(RefusalReason{})) + 1> refusal_counts{};

  void merge_from(const ClientStatistics& other) {
    resend_count += other.resend_count;
    invalid_response_count += other.invalid_response_count;
    certificate_verification_count += other.certificate_verification_count;
    for (size_t index = 0; index < refusal_counts.size(); ++index) refusal_counts[index] += other.refusal_counts[index];
  }
};

}  // namespace proofledger
