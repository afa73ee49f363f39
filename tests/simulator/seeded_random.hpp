#pragma once

#include <algorithm>
#include <random>

#include "runtime/runtime.hpp"

namespace proofledger {

/// An inclusive range of durations.
struct DurationRange {
  Duration minimum{};
  Duration maximum{};
};

/// Avoids the standard distributions, whose output differs between standard libraries.
class SeededRandom final : public RandomSource {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}

  void fill_bytes(std::span<uint8_t> output) override {
    for (size_t offset = 0; offset < output.size(); offset += sizeof(uint64_t)) {
      const uint64_t word = engine_();
      std::memcpy(output.data() + offset, &word, std::min(sizeof(word), output.size() - offset));
    }
  }

  /// Returns a value below `count`, which must be positive.
  size_t draw_index(size_t count) { return engine_() % count; }
  /// Both bounds are inclusive.
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) { return minimum + draw_index(maximum - minimum + 1); }
  /// Returns true with a probability of `percent` / 100.
  bool draw_chance(unsigned percent) { return draw_index(100) < percent; }
  /// Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  Duration draw_duration(DurationRange range) {
    return Duration(draw_between(range.minimum.count(), range.maximum.count()));
  }
  template <typename Sequence>
  auto& draw_element(Sequence& sequence) {
    return sequence[draw_index(sequence.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace proofledger
