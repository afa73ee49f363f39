#include "bench/zipf_sampler.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace proofledger {

ZipfSampler::ZipfSampler(uint32_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      area_start_(integrate_density(1.5) - 1),
      area_end_(integrate_density(count_ + 0.5)),
      accepted_distance_(2 - invert_integral(integrate_density(2.5) - std::pow(2, -exponent))) {}

double ZipfSampler::integrate_density(double position) const {
  return std::pow(position, 1 - exponent_) / (1 - exponent_);
}

double ZipfSampler::invert_integral(double area) const {
  return std::pow(area * (1 - exponent_), 1 / (1 - exponent_));
}

// The density is convex, so its area over [k - 0.5, k + 0.5] is at least k^-exponent. A uniform draw from the total
// area selects k, and is accepted if it is in the last k^-exponent of that interval's area.
uint32_t ZipfSampler::draw_rank(std::mt19937_64& generator) const {
  while (true) {
    const double area = std::lerp(area_start_, area_end_, static_cast<double>(generator() >> 11) * 0x1p-53);
    const double position = invert_integral(area);
    const double rank = std::clamp(std::round(position), 1.0, count_);
    // The accepted part of an interval is shortest for k = 2, so most draws need no further power.
    if (rank - position <= accepted_distance_ || area >= integrate_density(rank + 0.5) - std::pow(rank, -exponent_))
      return static_cast<uint32_t>(rank) - 1;
  }
}

uint32_t ZipfSampler::count_ranks_above(double probability) const {
  return static_cast<uint32_t>(std::min(count_, std::pow(probability * (area_end_ - area_start_), -1 / exponent_)));
}

// A multiplier near count / phi spreads every prefix of the ranks evenly over the indexes.
RankPermutation::RankPermutation(uint32_t count, std::mt19937_64& generator)
    : count_(count), multiplier_(static_cast<uint64_t>(count / std::numbers::phi)), offset_(generator() % count) {
  while (std::gcd(multiplier_, count_) != 1) ++multiplier_;
}

}  // namespace proofledger
