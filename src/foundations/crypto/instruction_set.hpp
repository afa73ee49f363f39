#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace proofledger {

/// In ascending order: a processor that supports one supports those before it.
enum class InstructionSet : uint8_t { portable, avx2, avx512_ifma };

std::string_view get_instruction_set_name(InstructionSet instruction_set);
/// Returns those of this processor in ascending order, whatever the limit.
std::vector<InstructionSet> list_supported_instruction_sets();
/// Returns the value of PROOFLEDGER_INSTRUCTION_SET_MAX, by default the highest. Exits if the value is unknown.
InstructionSet get_instruction_set_limit();
/// Returns the highest supported instruction set within the limit.
InstructionSet get_instruction_set();

}  // namespace proofledger
