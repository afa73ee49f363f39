#include "bench/latency_histogram.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace proofledger {
namespace {

constexpr unsigned mantissa_bit_count = 8;

size_t get_bucket_index(uint64_t value) {
  const uint64_t shift = std::bit_width(value >> (mantissa_bit_count + 1));
  return (shift << mantissa_bit_count) + (value >> shift);
}

uint64_t get_bucket_upper_bound(size_t index) {
  const uint64_t shift = std::max<uint64_t>(index >> mantissa_bit_count, 1) - 1;
  return ((index - (shift << mantissa_bit_count) + 1) << shift) - 1;
}

uint64_t& get_bucket(LatencyHistogram& histogram, size_t index) {
  std::vector<uint64_t>& counts = histogram.bucket_counts;
  if (counts.empty() || index < histogram.first_bucket_index) {
    counts.insert(counts.begin(), counts.empty() ? 0 : histogram.first_bucket_index - index, 0);
    histogram.first_bucket_index = static_cast<uint32_t>(index);
  }
  const size_t offset = index - histogram.first_bucket_index;
  if (offset >= counts.size()) counts.resize(offset + 1);
  return counts[offset];
}

}  // namespace

void LatencyHistogram::add_sample(Duration latency) {
  const auto value = static_cast<uint64_t>(std::max(latency, Duration::zero()).count());
  ++get_bucket(*this, get_bucket_index(value));
  ++finite_count;
  finite_max_us = std::max(finite_max_us, value);
}

void LatencyHistogram::merge_from(const LatencyHistogram& other) {
  for (size_t offset = 0; offset < other.bucket_counts.size(); ++offset) {
    get_bucket(*this, other.first_bucket_index + offset) += other.bucket_counts[offset];
  }
  finite_count += other.finite_count;
  infinite_count += other.infinite_count;
  finite_max_us = std::max(finite_max_us, other.finite_max_us);
}

std::optional<Duration> LatencyHistogram::get_quantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(finite_count + infinite_count)));
  if (rank > finite_count) return std::nullopt;
  uint64_t cumulative_count = 0;
  for (size_t offset = 0; offset < bucket_counts.size(); ++offset) {
    cumulative_count += bucket_counts[offset];
    if (cumulative_count < rank) continue;
    return Duration(std::min(get_bucket_upper_bound(first_bucket_index + offset), finite_max_us));
  }
  return Duration::zero();
}

bool LatencyHistogram::is_valid() const {
  return first_bucket_index + bucket_counts.size() <= get_bucket_index(INT64_MAX) + 1 &&
         std::reduce(bucket_counts.begin(), bucket_counts.end()) == finite_count;
}

}  // namespace proofledger
