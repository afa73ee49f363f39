#pragma once

// The functions of a Backend.

#include "base/shared_lru_cache.hpp"
#include "crypto/simd/batch_check.hpp"
#include "crypto/simd/sha512.hpp"

namespace proofledger::simd {
namespace {

/// The base point's digits are twice as wide as a key's, so that both share their doublings.
static_assert(wide_radix.bit_count == 2 * SlotTable::radix.bit_count);
/// From this number of equations with one key on, a table for this list alone saves more than it costs.
constexpr size_t key_table_count_min = 16;
constexpr Radix key_table_radix{5};
/// The same for a wide table, which is cached. So a list that evicts one costs no more than others.
constexpr size_t wide_table_count_min = 64;
constexpr size_t cached_table_count = 16;
constexpr size_t member_table_count = 256;
/// From this number of equations on, one sum is faster than one for each.
constexpr size_t batch_check_count_min = 40;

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
  explicit EquationEvaluator(std::span<const Equation> equations)
      : equations_(equations), commitments_(equations.size()) {
    points_.reserve(count_groups(equations.size()) + 1);
  }

  /// Removes those from `indexes` whose claimed commitments one sum confirms.
  PROOFLEDGER_SIMD void confirm_claims(std::vector<size_t>& indexes) {
    const std::vector<bool> is_confirmed = confirm_commitments(copy_equations(indexes));
    std::vector<size_t> remaining;
    for (size_t rank = 0; rank < indexes.size(); ++rank) {
      if (is_confirmed[rank]) {
        commitments_[indexes[rank]] = equations_[indexes[rank]].claimed_commitment;
      } else {
        remaining.push_back(indexes[rank]);
      }
    }
    indexes = std::move(remaining);
  }

  PROOFLEDGER_SIMD void evaluate_with_any_keys(std::span<const size_t> indexes) {
    static const auto& base_table = *new PublicTable(make_base_point(), wide_radix, 1);
    const std::vector<Equation> equations = copy_equations(indexes);
    for (size_t first = 0; first < indexes.size(); first += slot_count) {
      const std::span<const Equation> group = std::span(equations).subspan(first);
      const Point key = decode_negated_key(load_member(group, &Equation::key));
      const Words challenge = load_member(group, &Equation::challenge);
      const Words response = load_member(group, &Equation::response);
      const SlotTable key_table(key);
      Point point = make_identity();
      for (size_t index = SlotTable::radix.get_digit_count(); index-- > 0;) {
        if (index % 2 == 0) base_table.add_digit(point, wide_radix.get_digit(response, index / 2), 0);
        key_table.accumulate_digit(point, challenge, index);
      }
      append_results(indexes.subspan(first), point, find_small_order_slots(key));
    }
  }

  /// `key_table` is that of the negated key, which is not rejected.
  PROOFLEDGER_SIMD void evaluate_with_one_key(std::span<const size_t> indexes, const PublicTable& key_table) {
    const std::vector<Equation> equations = copy_equations(indexes);
    for (size_t first = 0; first < indexes.size(); first += slot_count) {
      const std::span<const Equation> group = std::span(equations).subspan(first);
      Point point = make_identity();
      key_table.add_multiple(point, load_member(group, &Equation::challenge));
      get_base_table().add_multiple(point, load_member(group, &Equation::response));
      append_results(indexes.subspan(first), point, Mask{});
    }
  }

  PROOFLEDGER_SIMD std::vector<std::optional<EncodedPoint>> encode_results() && {
    if (results_.empty()) return std::move(commitments_);
    const std::vector<EncodedPoint> encodings = encode_points(points_);
    for (const Result& result : results_) commitments_[result.equation_index] = encodings[result.encoding_index];
    return std::move(commitments_);
  }

 private:
  struct Result {
    size_t equation_index;
    size_t encoding_index;
  };

  std::vector<Equation> copy_equations(std::span<const size_t> indexes) const {
    std::vector<Equation> equations(indexes.size());
    std::ranges::transform(indexes, equations.begin(), [this](size_t index) { return equations_[index]; });
    return equations;
  }

  PROOFLEDGER_SIMD void append_results(std::span<const size_t> group, const Point& point, Mask rejected_slots) {
    const Slots is_rejected = split_mask(rejected_slots | find_small_order_slots(point));
    for (size_t slot = 0; slot < std::min(slot_count, group.size()); ++slot) {
      if (is_rejected[slot] == 0) results_.push_back({group[slot], points_.size() * slot_count + slot});
    }
    points_.push_back(point);
  }

  std::span<const Equation> equations_;
  std::vector<std::optional<EncodedPoint>> commitments_;
  std::vector<Point> points_;
  std::vector<Result> results_;
};

/// Returns a table of the negated key, or null if the key is rejected.
PROOFLEDGER_SIMD std::shared_ptr<const PublicTable> build_key_table(const EncodedPoint& encoded_key, Radix radix) {
  const Point key = broadcast_negated_key(encoded_key);
  if (split_mask(find_small_order_slots(key))[0] != 0) return nullptr;
  return std::make_shared<const PublicTable>(key, radix, radix.get_digit_count());
}

/// Returns a table of the negated key for `equation_count` equations. Returns null if the key is rejected, or if no
/// table is worth its cost.
PROOFLEDGER_SIMD std::shared_ptr<const PublicTable> select_key_table(const EncodedPoint& encoded_key,
                                                                     size_t equation_count) {
  static auto& cache = *new SharedLruCache<EncodedPoint, PublicTable>(cached_table_count);
  // A table fills all slots with one key.
  if (2 * equation_count <= slot_count) return nullptr;
  std::shared_ptr<const PublicTable> table = cache.find_value(encoded_key);
  if (table || equation_count < key_table_count_min) return table;
  if (equation_count < wide_table_count_min) return build_key_table(encoded_key, key_table_radix);
  table = build_key_table(encoded_key, wide_radix);
  if (table) cache.insert_value(encoded_key, table);
  return table;
}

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
    const EncodedPoint& key = equations[run.front()].key;
    if (rank + 1 < order.size() && equations[order[rank + 1].second].key == key) continue;
    if (const std::shared_ptr<const PublicTable> table = select_key_table(key, run.size())) {
      evaluator.evaluate_with_one_key(run, *table);
    } else {
      remaining.insert(remaining.end(), run.begin(), run.end());
    }
    run.clear();
  }
  if (remaining.size() >= batch_check_count_min) evaluator.confirm_claims(remaining);
  evaluator.evaluate_with_any_keys(remaining);
  return std::move(evaluator).encode_results();
}

std::optional<EncodedPoint> compute_member_commitment(const Equation& equation) {
  static auto& cache = *new SharedLruCache<EncodedPoint, PublicTable>(member_table_count);
  std::shared_ptr<const PublicTable> table = cache.find_value(equation.key);
  if (!table) {
    table = build_key_table(equation.key, key_table_radix);
    if (!table) return std::nullopt;
    cache.insert_value(equation.key, table);
  }
  EquationEvaluator evaluator({&equation, 1});
  evaluator.evaluate_with_one_key(std::array<size_t, 1>{0}, *table);
  return std::move(evaluator).encode_results().front();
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
constexpr Backend backend{hash_inputs, multiply_base_point, compute_commitments, compute_member_commitment,
                          compute_torsion};

}  // namespace
}  // namespace proofledger::simd
