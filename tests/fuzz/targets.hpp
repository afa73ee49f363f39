#pragma once

#include <functional>

#include "base/assert.hpp"
#include "fuzz/value_mutator.hpp"

namespace proofledger {

struct FuzzTarget {
  std::string name;
  /// Returns valid inputs.
  std::function<std::vector<Bytes>()> make_seeds;
  /// Returns true if the input was accepted. A violated property aborts or throws.
  std::function<bool(ByteSpan)> run_input;
  /// Optional: changes one field of an input that decodes, and returns other inputs unchanged.
  std::function<Bytes(ValueMutator&, ByteSpan)> mutate_input;
};

std::vector<FuzzTarget> list_message_targets();
std::vector<FuzzTarget> list_membership_targets();
std::vector<FuzzTarget> list_registry_targets();
std::vector<FuzzTarget> list_id_targets();
std::vector<FuzzTarget> list_text_targets();
std::vector<FuzzTarget> list_file_targets();
std::vector<FuzzTarget> list_corporate_file_targets();
std::vector<FuzzTarget> list_object_targets();
std::vector<FuzzTarget> list_service_targets();
std::vector<FuzzTarget> list_state_file_targets();
std::vector<FuzzTarget> list_holder_file_targets();
FuzzTarget make_id_download_target();
/// A running cluster that receives a script of signed messages from one lying peer.
FuzzTarget make_script_target();

/// Returns all of the above.
const std::vector<FuzzTarget>& get_fuzz_targets();

/// Returns a target whose input is the encoding of a `Value`. It also checks that the encoding is canonical.
template <typename Value>
FuzzTarget make_value_target(std::string name, std::function<std::vector<Value>()> make_values,
                             std::function<bool(Value&)> run_value) {
  const auto make_seeds = [make_values = std::move(make_values)] {
    std::vector<Bytes> seeds;
    for (const Value& value : make_values()) seeds.push_back(encode(value));
    return seeds;
  };
  const auto run_input = [run_value = std::move(run_value)](ByteSpan input) {
    auto value = decode<Value>(input);
    if (!value) return false;
    PROOFLEDGER_ASSERT(std::ranges::equal(encode(*value), input), "the encoding is not canonical");
    return run_value(*value);
  };
  const auto mutate_input = [](ValueMutator& mutator, ByteSpan input) {
    auto value = decode<Value>(input);
    if (!value) return Bytes(input.begin(), input.end());
    mutator.collect_samples(*value);
    mutator.mutate_value(*value);
    return encode(*value);
  };
  return {std::move(name), make_seeds, run_input, mutate_input};
}

}  // namespace proofledger
