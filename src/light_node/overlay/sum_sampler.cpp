#include "overlay/sum_sampler.hpp"

#include <algorithm>

#include "overlay/vote_sum.hpp"

namespace proofledger {
namespace {

/// Twice the longest round trip between a leader and a home link.
constexpr Duration sample_duration = 1s;
/// The next sample begins after a random part of this, so that no aggregator can tell which ballot it is.
constexpr Duration sample_gap_max = 1s;

}  // namespace

void SumSampler::note_ballot(const Hash& digest) {
  if (digest_ || runtime_.scheduler.get_time() < next_start_time_) return;
  digest_ = digest;
  runtime_.scheduler.schedule(sample_duration, [this] { finish_sample(); });
}

void SumSampler::add_sum(uint32_t aggregator_index, const VoteSum& sum) {
  if (sum.digest != digest_) return;
  const auto signature = BlsSignatureSum::deserialize(sum.signature);
  Total& total =
      totals_.try_emplace(aggregator_index, Total{SignerSet::create_empty(chain_.voting_keys.size())}).first->second;
  if (!signature || std::ranges::any_of(sum.signers, [&](uint16_t signer) { return total.signers.contains(signer); }))
    return;
  for (const uint16_t signer : sum.signers) total.signers.insert(signer);
  total.signature.add(*signature);
}

void SumSampler::finish_sample() {
  next_start_time_ = runtime_.scheduler.get_time() + Duration(runtime_.random.draw_uint64() % sample_gap_max.count());
  // The pairings must not delay those of a quorum.
  if (check_queue_ == nullptr) check_queue_ = &runtime_.scheduler.create_job_queue("sum-sample", 1);
  run_job(
      *check_queue_,
      [&chain = chain_, digest = std::exchange(digest_, std::nullopt).value(), totals = std::exchange(totals_, {})] {
        SumSample sample{digest, SignerSet::create_empty(chain.voting_keys.size())};
        for (const auto& [aggregator_index, total] : totals) {
          VoteSum sum{.digest = digest, .signature = total.signature.serialize()};
          for (uint32_t index = 0; index < chain.voting_keys.size(); ++index) {
            if (total.signers.contains(index)) sum.signers.push_back(static_cast<uint16_t>(index));
          }
          if (!verify_vote_sum(chain, sum)) continue;
          for (const uint16_t signer : sum.signers) sample.signers.insert(signer);
        }
        return sample;
      },
      [this](SumSample sample) { sample_ = std::move(sample); });
}

}  // namespace proofledger
