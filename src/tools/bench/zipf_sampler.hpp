#pragma once

#include <cstdint>
#include <random>

namespace proofledger {

/// Draws ranks from 0 to count - 1 with a probability proportional to (rank + 1)^-exponent, exactly and in constant
/// memory, by rejection-inversion.
class ZipfSampler {
 public:
  /// `count` is positive, and `exponent` is in (0, 1).
  ZipfSampler(uint32_t count, double exponent);

  uint32_t draw_rank(std::mt19937_64& generator) const;
  /// Returns about how many ranks have a higher probability than `probability`.
  uint32_t count_ranks_above(double probability) const;

 private:
  /// An antiderivative of x^-exponent.
  double integrate_density(double position) const;
  double invert_integral(double area) const;

  double count_;
  double exponent_;
  double area_start_;
  double area_end_;
  double accepted_distance_;
};

/// A seeded bijection on 0 to count - 1 that maps neighbouring ranks to distant indexes.
class RankPermutation {
 public:
  RankPermutation(uint32_t count, std::mt19937_64& generator);

  uint32_t get_index(uint32_t rank) const { return static_cast<uint32_t>((rank * multiplier_ + offset_) % count_); }

 private:
  uint64_t count_;
  /// Coprime to count_.
  uint64_t multiplier_;
  uint64_t offset_;
};

}  // namespace proofledger
