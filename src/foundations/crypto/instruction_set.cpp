#include "crypto/instruction_set.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace proofledger {
namespace {

constexpr std::array<std::string_view, 3> names{"portable", "avx2", "avx512_ifma"};
constexpr const char* limit_variable = "PROOFLEDGER_INSTRUCTION_SET_MAX";

}  // namespace

std::string_view get_instruction_set_name(InstructionSet instruction_set) {
  return names.at(static_cast<size_t>(instruction_set));
}

std::vector<InstructionSet> list_supported_instruction_sets() {
  std::vector<InstructionSet> supported{InstructionSet::portable};
#ifdef __x86_64__
  // A static initializer can call this function before the compiler's own has run.
  __builtin_cpu_init();
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return supported;
  supported.push_back(InstructionSet::avx2);
  if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512ifma"))
    supported.push_back(InstructionSet::avx512_ifma);
#endif
  return supported;
}

InstructionSet get_instruction_set_limit() {
  const char* value = ::secure_getenv(limit_variable);
  if (value == nullptr || *value == '\0') return InstructionSet::avx512_ifma;
  const auto found = std::ranges::find(names, std::string_view(value));
  if (found == names.end()) {
    fmt::print(stderr, "error: {} is '{}', expected {}, {} or {}\n", limit_variable, value, names[0], names[1],
               names[2]);
    std::_Exit(EXIT_FAILURE);
  }
  return static_cast<InstructionSet>(found - names.begin());
}

InstructionSet get_instruction_set() {
  static const InstructionSet selected =
      std::min(list_supported_instruction_sets().back(), get_instruction_set_limit());
  return selected;
}

}  // namespace proofledger
