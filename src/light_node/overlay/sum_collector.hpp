#pragma once

#include <deque>
#include <functional>
#include <map>

#include "overlay/sum_sampler.hpp"

namespace proofledger {

/// Assembles a collector's quorums from the sums of aggregators, and verifies only the total.
///
/// An invalid total or an overlap of two sums causes an *audit* of those sums. It always removes a cause: an
/// unverified sum is invalid and verification is required, or a verified one is and its aggregator is ignored, or both
/// are valid, and the validators that voted through two aggregators are excluded. The relays complete the ballots
/// meanwhile.
class SumCollector {
 public:
  struct Dependencies {
    Runtime runtime;
    const ChainContext& chain;
    JobQueue& crypto_queue;
    /// Called at most once for a ballot.
    std::function<void(const Hash& digest, const AggregateSignature&)> on_quorum;
  };

  explicit SumCollector(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  /// The caller bounds the number of open ballots. `is_own` means that this producer has sent the ballot.
  void open_ballot(const Hash& digest, bool is_own);
  void close_ballot(const Hash& digest) { ballots_.erase(digest); }
  /// Returns true if its own ballots are frequent, and sums have completed the latest ones in time.
  bool are_sums_sufficient() const;
  /// Notes that the ballot has been open for much longer than a usual round, or that the relays have completed it.
  void note_late_ballot(const Hash& digest);
  /// Fails if `sum` has no signer, or one that is not a validator.
  Status add_sum(uint32_t aggregator_index, VoteSum sum);

  /// Returns the results of the audits. They are cleared an hour after the first.
  const AggregationFaults& get_faults();
  std::optional<SumSample> take_sample() { return sampler_.take_sample(); }
  std::vector<NodeId> list_faulty_aggregators() const;
  uint64_t get_quorum_count() const { return quorum_count_; }

 private:
  struct ReceivedSum {
    uint32_t aggregator_index = 0;
    VoteSum sum;
  };
  using SumList = std::vector<std::shared_ptr<const ReceivedSum>>;

  struct Ballot {
    /// Disjoint.
    SumList sums;
    SignerSet signers;
    uint64_t stake = 0;
    /// The total is being verified, or has been, and no sum has been removed since.
    bool is_checked = false;
    bool has_quorum = false;
    bool is_own = false;
  };

  bool is_faulty(uint32_t aggregator_index) const;
  bool is_refused(uint32_t aggregator_index, const VoteSum& sum) const;
  void accept_sum(Ballot& ballot, std::shared_ptr<const ReceivedSum> received) const;
  void check_quorum(const Hash& digest, Ballot& ballot);
  void audit_sums(SumList sums);
  void exclude_common_signers(const SumList& sums);
  void ignore_aggregator(uint32_t aggregator_index);
  void require_verification();
  /// Removes the sums that the faults exclude from the ballots without a quorum.
  void remove_refused_sums();
  void note_fault();

  Dependencies dependencies_;
  SumSampler sampler_{dependencies_.runtime, dependencies_.chain, [this] { require_verification(); }};
  std::map<Hash, Ballot> ballots_;
  AggregationFaults faults_;
  std::optional<TimePoint> fault_expiry_time_;
  size_t audit_count_ = 0;
  uint64_t quorum_count_ = 0;
  /// Of the latest quorums for its own ballots, since the last late one.
  std::deque<TimePoint> quorum_times_;
};

}  // namespace proofledger
