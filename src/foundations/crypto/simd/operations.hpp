#pragma once

// The functions of a Backend.

#include "crypto/simd/multiples.hpp"
#include "crypto/simd/sha512.hpp"

namespace proofledger::simd {
namespace {

/// Twice as wide as a key's digits, so that both share their doublings.
constexpr Radix base_radix{2 * SlotTable::radix.bit_count};
/// From this number of equations with one key on, a table of that key saves more than it costs.
constexpr size_t key_table_count_min = 16;
constexpr Radix key_table_radix{5};

/// Returns `get_value(index)` for the indexes from `first_index` on. The slots from `count` on repeat the last value.
template <typename Function>
PROOFLEDGER_SIMD Words load_words(size_t first_index, size_t count, Function get_value) {
  std::array<Slots, 4> columns{};
  for (size_t slot = 0; slot < slot_count; ++slot) {
    const auto words = std::bit_cast<std::array<uint64_t, 4>>(get_value(std::min(first_index + slot, count - 1)));
    for (size_t index = 0; index < words.size(); ++index) columns[index][slot] = words[index];
  }
  return {{join_slots(columns[0]), join_slots(columns[1]), join_slots(columns[2]), join_slots(columns[3])}};
}

/// A key that does not decode becomes the identity, which has small order.
PROOFLEDGER_SIMD Point decode_negated_key(Words key) {
  key.words[3] ^= uint64_t{1} << 63;
  return decode_point(key);
}

PROOFLEDGER_SIMD Point broadcast_negated_key(const EncodedPoint& key) {
  return decode_negated_key(load_words(0, 1, [&](size_t) { return key; }));
}

PROOFLEDGER_SIMD std::vector<EncodedPoint> multiply_base_point(std::span<const Scalar> scalars) {
  static const auto& table = *new ConstantTimeBaseTable();
  std::vector<Point> points;
  points.reserve(count_groups(scalars.size()));
  for (size_t first = 0; first < scalars.size(); first += slot_count)
    points.push_back(
        table.compute_multiple(load_words(first, scalars.size(), [&](size_t index) { return scalars[index]; })));
  std::vector<EncodedPoint> encodings = encode_points(points);
  encodings.resize(scalars.size());
  return encodings;
}

/// Evaluates subsets of a list of equations, and encodes all results with one inversion.
class EquationEvaluator {
 public:
  explicit EquationEvaluator(std::span<const Equation> equations) : equations_(equations) {
    points_.reserve(count_groups(equations.size()) + 1);
  }

  PROOFLEDGER_SIMD void evaluate_with_any_keys(std::span<const size_t> indexes) {
    static const auto& base_table = *new PublicTable(make_base_point(), base_radix, 1);
    for (size_t first = 0; first < indexes.size(); first += slot_count) {
      const std::span<const size_t> group = indexes.subspan(first);
      const Point key = decode_negated_key(load_member(group, &Equation::key));
      const Words challenge = load_member(group, &Equation::challenge);
      const Words response = load_member(group, &Equation::response);
      const SlotTable key_table(key);
      Point point = make_identity();
      for (size_t index = SlotTable::radix.get_digit_count(); index-- > 0;) {
        if (index % 2 == 0) base_table.add_digit(point, base_radix.get_digit(response, index / 2), 0);
        key_table.accumulate_digit(point, challenge, index);
      }
      append_results(group, point, find_small_order_slots(key));
    }
  }

  /// Doubles only to build the key's table. The base point's table takes 516 KiB.
  PROOFLEDGER_SIMD void evaluate_with_one_key(std::span<const size_t> indexes) {
    static const auto& base_table = *new PublicTable(make_base_point(), base_radix, base_radix.get_digit_count());
    const Point key = broadcast_negated_key(equations_[indexes.front()].key);
    const Mask rejected_slots = find_small_order_slots(key);
    const PublicTable key_table(key, key_table_radix, key_table_radix.get_digit_count());
    for (size_t first = 0; first < indexes.size(); first += slot_count) {
      const std::span<const size_t> group = indexes.subspan(first);
      Point point = make_identity();
      key_table.add_multiple(point, load_member(group, &Equation::challenge));
      base_table.add_multiple(point, load_member(group, &Equation::response));
      append_results(group, point, rejected_slots);
    }
  }

  PROOFLEDGER_SIMD std::vector<std::optional<EncodedPoint>> encode_results() {
    const std::vector<EncodedPoint> encodings = encode_points(points_);
    std::vector<std::optional<EncodedPoint>> commitments(equations_.size());
    for (const Result& result : results_) commitments[result.equation_index] = encodings[result.encoding_index];
    return commitments;
  }

 private:
  struct Result {
    size_t equation_index;
    size_t encoding_index;
  };

  template <typename Member>
  PROOFLEDGER_SIMD Words load_member(std::span<const size_t> group, Member Equation::* member) const {
    return load_words(0, group.size(), [&](size_t slot) { return equations_[group[slot]].*member; });
  }

  PROOFLEDGER_SIMD void append_results(std::span<const size_t> group, const Point& point, Mask rejected_slots) {
    const Slots is_rejected = split_mask(rejected_slots | find_small_order_slots(point));
    for (size_t slot = 0; slot < std::min(slot_count, group.size()); ++slot) {
      if (is_rejected[slot] == 0) results_.push_back({group[slot], points_.size() * slot_count + slot});
    }
    points_.push_back(point);
  }

  std::span<const Equation> equations_;
  std::vector<Point> points_;
  std::vector<Result> results_;
};

std::vector<std::optional<EncodedPoint>> compute_commitments(std::span<const Equation> equations) {
  // Sorting by a prefix is faster. Different keys with one prefix can only split each other's runs.
  std::vector<std::pair<uint64_t, size_t>> order(equations.size());
  for (size_t index = 0; index < order.size(); ++index)
    order[index] = {std::bit_cast<std::array<uint64_t, 4>>(equations[index].key)[0], index};
  std::ranges::sort(order, {}, &std::pair<uint64_t, size_t>::first);

  EquationEvaluator evaluator(equations);
  std::vector<size_t> run;
  std::vector<size_t> remaining;
  for (size_t rank = 0; rank < order.size(); ++rank) {
    run.push_back(order[rank].second);
    if (rank + 1 < order.size() && equations[order[rank + 1].second].key == equations[run.front()].key) continue;
    if (run.size() >= key_table_count_min) {
      evaluator.evaluate_with_one_key(run);
    } else {
      remaining.insert(remaining.end(), run.begin(), run.end());
    }
    run.clear();
  }
  evaluator.evaluate_with_any_keys(remaining);
  return evaluator.encode_results();
}

PROOFLEDGER_SIMD std::optional<EncodedPoint> compute_torsion(const EncodedPoint& encoded_key) {
  const Point key = broadcast_negated_key(encoded_key);
  if (split_mask(find_small_order_slots(key))[0] != 0) return std::nullopt;
  const Words order = load_words(0, 1, [](size_t) { return base_point_order; });
  const SlotTable key_table(key);
  Point point = make_identity();
  for (size_t index = SlotTable::radix.get_digit_count(); index-- > 0;) key_table.accumulate_digit(point, order, index);
  return encode_points({&point, 1}).front();
}

/// The static tables of these functions are never destroyed, because other threads can use them during exit().
constexpr Backend backend{hash_inputs, multiply_base_point, compute_commitments, compute_torsion};

}  // namespace
}  // namespace proofledger::simd
