#pragma once

#include <cstdint>
#include <functional>
#include <optional>

namespace proofledger {

/// Runs `function` several times, each in a child process after `draw_secrets`, which must not allocate. It
/// single-steps the real machine code, so unlike Valgrind it covers AVX-512.
///
/// Returns the address, as objdump prints it, of the first instruction whose successor or whose memory address differs
/// between two runs. Memory addresses are compared only in the program itself, not in shared libraries. A gather or a
/// scatter always counts as a difference.
std::optional<uint64_t> find_secret_dependent_instruction(const std::function<void()>& draw_secrets,
                                                          const std::function<void()>& function);

}  // namespace proofledger
