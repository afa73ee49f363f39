#pragma once

#include <map>

#include "chain/chain_context.hpp"
#include "overlay/messages.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Records, for a random one of the leader's ballots at a time, whose valid votes the aggregators deliver, also after
/// the quorum. Validators so learn that their aggregator drops votes. See journal/decisions/network/aggregators.md.
class SumSampler {
 public:
  SumSampler(const Runtime& runtime, const ChainContext& chain) : runtime_(runtime), chain_(chain) {}

  void note_ballot(const Hash& digest);
  /// The signers of `sum` must be distinct validators.
  void add_sum(uint32_t aggregator_index, const VoteSum& sum);
  /// Returns each finished sample once.
  std::optional<SumSample> take_sample() { return std::exchange(sample_, std::nullopt); }

 private:
  /// The sums of one aggregator.
  struct Total {
    SignerSet signers;
    BlsSignatureSum signature;
  };

  void finish_sample();

  Runtime runtime_;
  const ChainContext& chain_;
  JobQueue* check_queue_ = nullptr;
  TimePoint next_start_time_ = TimePoint::min();
  /// Of the ballot whose sums are being recorded.
  std::optional<Hash> digest_;
  /// By aggregator index.
  std::map<uint32_t, Total> totals_;
  std::optional<SumSample> sample_;
};

}  // namespace proofledger
