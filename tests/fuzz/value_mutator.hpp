#pragma once

// Generic traversal and mutation of every type that base/codec.hpp encodes, so a new field is covered without a change.

#include <any>
#include <limits>
#include <map>
#include <typeindex>

#include "base/boxed.hpp"
#include "base/codec.hpp"
#include "ledger/reservation_set.hpp"
#include "ledger/transaction_format.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Calls `visit` for each direct element, field or alternative of `value`. Byte strings have none.
template <typename Value, typename Visitor>
void visit_children(Value& value, const Visitor& visit) {
  using namespace codec_detail;
  if constexpr (is_raw<Value> || std::is_scalar_v<Value> || std::is_same_v<Value, Bytes> ||
                std::is_same_v<Value, std::string>) {
    return;
  } else if constexpr (std::is_same_v<Value, ErrorCode>) {
    std::string name = value.get_name();
    visit(name);
    value = ErrorCode::from_name(name);
  } else if constexpr (std::is_same_v<Value, ReservationSet>) {
    const std::tuple original(value.get_count(), value.get_amount(), value.get_root());
    auto summary = original;
    auto& [count, amount, root] = summary;
    visit(count);
    visit(amount);
    visit(root);
    if (summary != original) value = {std::clamp<uint32_t>(count, 1, open_reservation_count_max), amount, root};
  } else if constexpr (codec_detail::is_instance<Value, Boxed>) {
    auto copy = *value;
    visit(copy);
    value = std::move(copy);
  } else if constexpr (codec_detail::is_instance<Value, HeapOptional>) {
    if (!value) return;
    auto copy = *value;
    visit(copy);
    value = Value(std::move(copy));
  } else if constexpr (is_sequence<Value> || is_array<Value>) {
    for (auto& element : value) visit(element);
  } else if constexpr (is_instance<Value, std::optional>) {
    if (value) visit(*value);
  } else if constexpr (is_instance<Value, std::shared_ptr>) {
    auto copy = std::make_shared<std::remove_const_t<typename Value::element_type>>(*value);
    visit(*copy);
    value = std::move(copy);
  } else if constexpr (is_instance<Value, std::variant>) {
    std::visit(visit, value);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { visit(field); });
  }
}

/// Calls `visit` for `value` and everything in it, children first.
template <typename Value, typename Visitor>
void visit_descendants(Value& value, const Visitor& visit) {
  visit_children(value, [&](auto& child) { visit_descendants(child, visit); });
  visit(value);
}

/// Changes one random part of a value, to a boundary value or to a sample of the same type. The result still decodes.
class ValueMutator {
 public:
  explicit ValueMutator(RandomSource& random) : random_(random) {}

  uint64_t draw_index(uint64_t count) { return random_.draw_uint64() % count; }

  /// Samples the parts of `value`. Real hashes, heights and certificates pass checks that random ones do not.
  template <typename Value>
  void collect_samples(Value& value) {
    visit_descendants(value, [this](auto& part) {
      if (std::any* sample = select_sample_to_replace(typeid(part))) *sample = part;
    });
  }

  template <typename Value>
  void mutate_value(Value& value) {
    if (const std::any* sample = select_sample_to_use(typeid(Value))) {
      value = std::any_cast<const Value&>(*sample);
      return;
    }
    size_t child_count = 0;
    visit_children(value, [&](auto&) { ++child_count; });
    const bool is_struct = std::is_aggregate_v<Value>;
    if (child_count == 0 || (!is_struct && draw_index(codec_detail::is_sequence<Value> ? 3 : 16) == 0)) {
      return mutate_top_level(value);
    }
    size_t remaining_count = draw_index(child_count);
    visit_children(value, [&](auto& child) {
      if (remaining_count-- == 0) this->mutate_value(child);
    });
    if constexpr (requires { check_operation_format(value.operation, value.format); }) {
      if (!check_operation_format(value.operation, TransactionFormat::version_1)) {
        value.format = TransactionFormat::version_2;
      }
    }
  }

 private:
  static constexpr size_t sample_count_max = 16;
  static constexpr size_t grown_element_count_max = 300;

  template <typename Value>
  void mutate_top_level(Value& value) {
    using namespace codec_detail;
    if constexpr (std::is_same_v<Value, bool>) {
      value = !value;
    } else if constexpr (std::is_integral_v<Value>) {
      value = static_cast<Value>(draw_integer(value, std::numeric_limits<Value>::max()));
    } else if constexpr (std::is_enum_v<Value>) {
      value = static_cast<Value>(draw_index(static_cast<uint64_t>(get_last_enumerator(value)) + 1));
    } else if constexpr (is_raw<Value>) {
      mutate_bytes({reinterpret_cast<uint8_t*>(&value), sizeof(value)});
    } else if constexpr (is_sequence<Value>) {
      mutate_sequence(value);
    } else if constexpr (is_instance<Value, std::optional>) {
      value ? value.reset() : mutate_value(value.emplace());
    } else if constexpr (is_instance<Value, HeapOptional>) {
      typename Value::value_type element;
      mutate_value(element);
      value = value ? Value() : Value(std::move(element));
    } else if constexpr (is_instance<Value, std::variant>) {
      constexpr size_t count = std::variant_size_v<Value>;
      boost::mp11::mp_with_index<count>(draw_index(count),
                                        [&](auto index) { this->mutate_value(value.template emplace<index>()); });
    }
  }

  template <typename Sequence>
  void mutate_sequence(Sequence& sequence) {
    if (sequence.empty()) return mutate_value(sequence.emplace_back());
    const auto position = sequence.begin() + draw_index(sequence.size());
    switch (draw_index(6)) {
      case 0:
        return sequence.clear();
      case 1:
        return void(sequence.erase(position));
      case 2:
        return std::iter_swap(position, sequence.begin());
      case 3:
        return mutate_value(*position);
      default:
        const size_t copy_count = draw_index(8) == 0 ? draw_index(grown_element_count_max) : 1;
        if (sequence.size() < grown_element_count_max) sequence.insert(position, copy_count, std::as_const(*position));
    }
  }

  void mutate_sequence(std::string& text) { text.assign(draw_index(grown_element_count_max), '\n'); }

  uint64_t draw_integer(uint64_t value, uint64_t maximum) {
    const uint64_t power = uint64_t{1} << draw_index(64);
    const std::array<uint64_t, 12> candidates{0,           1,      value + 1, value - 1,     value + draw_index(70),
                                              value - 2,   power,  power - 1, value + power, maximum / 2 + 1,
                                              maximum - 1, maximum};
    return candidates.at(draw_index(candidates.size()));
  }

  void mutate_bytes(std::span<uint8_t> bytes) {
    std::ranges::fill(bytes, 0);
    if (draw_index(2) == 0) random_.fill_bytes(bytes);
  }

  std::any* select_sample_to_replace(std::type_index type) {
    std::vector<std::any>& samples = samples_[type];
    if (samples.size() < sample_count_max) return &samples.emplace_back();
    return draw_index(8) == 0 ? &samples[draw_index(samples.size())] : nullptr;
  }

  const std::any* select_sample_to_use(std::type_index type) {
    const std::vector<std::any>& samples = samples_[type];
    return !samples.empty() && draw_index(8) == 0 ? &samples[draw_index(samples.size())] : nullptr;
  }

  RandomSource& random_;
  std::map<std::type_index, std::vector<std::any>> samples_;
};

}  // namespace proofledger
