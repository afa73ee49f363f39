#pragma once

#include <map>

#include "chain/chain_context.hpp"
#include "overlay/messages.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

inline constexpr Duration sample_delay_unit = 64ms;

/// Returns the size of SumSample::delays.
constexpr size_t compute_sample_size(size_t validator_count) {
  return (validator_count + 1) / 2;
}
/// Returns the time from the ballot to the arrival of the validator's vote, rounded down, or nothing without that vote.
std::optional<Duration> find_vote_delay(const SumSample& sample, uint32_t validator_index);
/// Returns 0 for a sample without votes.
Duration compute_median_delay(const SumSample& sample);

/// Records, for a random one of the leader's ballots at a time, when the aggregators deliver whose valid votes, also
/// after the quorum. Validators so learn that their aggregator drops or delays votes. See
/// journal/decisions/network/aggregators.md.
class SumSampler {
 public:
  /// `on_invalid_unverified_sum` replaces a sample in which one invalid vote may have hidden the valid ones.
  SumSampler(const Runtime& runtime, const ChainContext& chain, Callback on_invalid_unverified_sum)
      : runtime_(runtime), chain_(chain), on_invalid_unverified_sum_(std::move(on_invalid_unverified_sum)) {}

  void note_ballot(const Hash& digest);
  /// The signers of `sum` must be distinct validators.
  void add_sum(uint32_t aggregator_index, const VoteSum& sum);
  /// Returns each finished sample once.
  std::optional<SumSample> take_sample() { return std::exchange(sample_, std::nullopt); }

 private:
  /// The sums of one aggregator.
  struct Total {
    /// By signer, as in SumSample::delays.
    std::map<uint16_t, uint8_t> delay_codes;
    BlsSignatureSum signature;
    bool is_verified = true;
  };

  void finish_sample();

  Runtime runtime_;
  const ChainContext& chain_;
  Callback on_invalid_unverified_sum_;
  JobQueue* check_queue_ = nullptr;
  TimePoint next_start_time_ = TimePoint::min();
  /// Of the ballot whose sums are being recorded.
  std::optional<Hash> digest_;
  TimePoint ballot_time_;
  /// By aggregator index.
  std::map<uint32_t, Total> totals_;
  std::optional<SumSample> sample_;
};

}  // namespace proofledger
