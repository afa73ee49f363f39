#include "overlay/sum_sampler.hpp"

#include <algorithm>
#include <ranges>

#include "overlay/vote_sum.hpp"

namespace proofledger {
namespace {

constexpr int delay_code_max = 15;
/// About twice the longest round trip between a leader and a home link.
constexpr Duration sample_duration = delay_code_max * sample_delay_unit;
/// The next sample begins after a random part of this, so that no aggregator can tell which ballot it is.
constexpr Duration sample_gap_max = 1s;

}  // namespace

std::optional<Duration> find_vote_delay(const SumSample& sample, uint32_t validator_index) {
  const int code = (sample.delays.at(validator_index / 2) >> (validator_index % 2 * 4)) & delay_code_max;
  return code == 0 ? std::nullopt : std::optional((code - 1) * sample_delay_unit);
}

Duration compute_median_delay(const SumSample& sample) {
  std::vector<Duration> delays;
  for (uint32_t index = 0; index < 2 * sample.delays.size(); ++index) {
    if (const std::optional<Duration> delay = find_vote_delay(sample, index)) delays.push_back(*delay);
  }
  if (delays.empty()) return 0s;
  const auto median = delays.begin() + std::ssize(delays) / 2;
  std::ranges::nth_element(delays, median);
  return *median;
}

void SumSampler::note_ballot(const Hash& digest) {
  if (digest_ || runtime_.scheduler.get_time() < next_start_time_) return;
  digest_ = digest;
  ballot_time_ = runtime_.scheduler.get_time();
  runtime_.scheduler.schedule(sample_duration, [this] { finish_sample(); });
}

void SumSampler::add_sum(uint32_t aggregator_index, const VoteSum& sum) {
  if (sum.digest != digest_) return;
  const auto signature = BlsSignatureSum::deserialize(sum.signature);
  Total& total = totals_[aggregator_index];
  if (!signature ||
      std::ranges::any_of(sum.signers, [&](uint16_t signer) { return total.delay_codes.contains(signer); }))
    return;
  const int64_t unit_count = (runtime_.scheduler.get_time() - ballot_time_) / sample_delay_unit;
  for (const uint16_t signer : sum.signers)
    total.delay_codes[signer] = static_cast<uint8_t>(std::min<int64_t>(1 + unit_count, delay_code_max));
  total.signature.add(*signature);
  total.is_verified = total.is_verified && sum.is_verified;
}

void SumSampler::finish_sample() {
  next_start_time_ = runtime_.scheduler.get_time() + Duration(runtime_.random.draw_uint64() % sample_gap_max.count());
  // The pairings must not delay those of a quorum.
  if (check_queue_ == nullptr) check_queue_ = &runtime_.scheduler.create_job_queue("sum-sample", 1);
  run_job(
      *check_queue_,
      [&chain = chain_, digest = std::exchange(digest_, std::nullopt).value(),
       totals = std::exchange(totals_, {})]() -> std::optional<SumSample> {
        SumSample sample{digest, Bytes(compute_sample_size(chain.voting_keys.size()))};
        for (const auto& [aggregator_index, total] : totals) {
          const auto signers = std::views::keys(total.delay_codes);
          if (!verify_vote_sum(chain, {digest, {signers.begin(), signers.end()}, total.signature.serialize()})) {
            if (total.is_verified) continue;
            return std::nullopt;
          }
          for (const auto& [signer, code] : total.delay_codes) {
            if (!find_vote_delay(sample, signer))
              sample.delays[signer / 2] |= static_cast<uint8_t>(code << (signer % 2 * 4));
          }
        }
        return sample;
      },
      [this](std::optional<SumSample> sample) {
        if (!sample) on_invalid_unverified_sum_();
        sample_ = std::move(sample);
      });
}

}  // namespace proofledger
