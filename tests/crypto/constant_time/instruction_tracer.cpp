#include "crypto/constant_time/instruction_tracer.hpp"

#include <fmt/format.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/assert.hpp"

namespace proofledger {
namespace {

constexpr int run_count = 3;
constexpr size_t step_count_max = size_t{1} << 22;
constexpr greg_t trap_flag = 0x100;
constexpr int vector_register = -1;
/// In the order of the REG_ constants.
constexpr std::array<std::string_view, 16> register_names{"r8",  "r9",  "r10", "r11", "r12", "r13", "r14", "r15",
                                                          "rdi", "rsi", "rbp", "rbx", "rdx", "rax", "rcx", "rsp"};

struct Step {
  uint64_t instruction_address;
  /// Of the stack pointer and the registers of the instruction's memory operands.
  uint64_t operand_hash;

  bool operator==(const Step&) const = default;
};

/// In memory that the child processes share. The first run records the steps, and the others compare theirs.
struct Trace {
  size_t step_index;
  bool is_recorded;
  uint64_t differing_address;
  std::array<Step, step_count_max> steps;
};

using RegistersByAddress = std::unordered_map<uint64_t, std::vector<int>>;

uint64_t get_load_address() {
  uint64_t address = 0;
  // The first object is the program.
  const auto store_address = [](dl_phdr_info* object, size_t, void* output) {
    *static_cast<uint64_t*>(output) = object->dlpi_addr;
    return 1;
  };
  dl_iterate_phdr(store_address, &address);
  return address;
}

/// `instruction` has AT&T syntax, in which a memory operand has its registers in parentheses.
std::vector<int> parse_address_registers(std::string_view instruction) {
  instruction = instruction.substr(0, instruction.find_first_of("#<"));
  if (instruction.starts_with("lea") || instruction.find("nop") != std::string_view::npos) return {};
  std::vector<int> registers;
  for (size_t begin = 0; (begin = instruction.find('(', begin)) != std::string_view::npos; ++begin) {
    const std::string_view operand = instruction.substr(begin, instruction.find(')', begin) - begin);
    for (int index = 0; index < std::ssize(register_names); ++index) {
      if (operand.find(register_names.at(index)) != std::string_view::npos) registers.push_back(index);
    }
    if (operand.find("mm") != std::string_view::npos) registers.push_back(vector_register);
  }
  return registers;
}

RegistersByAddress disassemble_program() {
  const std::string command = fmt::format("'{}' --disassemble --no-show-raw-insn /proc/{}/exe", OBJDUMP_PATH, getpid());
  FILE* output = popen(command.c_str(), "r");  // NOLINT(bugprone-command-processor, cert-env33-c)
  PROOFLEDGER_ASSERT(output != nullptr, "cannot run {}", command);
  const uint64_t load_address = get_load_address();
  RegistersByAddress registers;
  for (std::array<char, 4096> line{}; fgets(line.data(), line.size(), output) != nullptr;) {
    char* end = nullptr;
    const uint64_t address = strtoull(line.data(), &end, 16);
    if (!std::string_view(end).starts_with(":\t")) continue;
    registers[load_address + address] = parse_address_registers(end + 2);
  }
  const int exit_status = pclose(output);
  PROOFLEDGER_ASSERT(exit_status == 0 && !registers.empty(), "{} failed with status {}", command, exit_status);
  return registers;
}

// For the signal handler.
const RegistersByAddress* address_registers = nullptr;
Trace* trace = nullptr;

void handle_step(int, siginfo_t*, void* context) {
  const greg_t* values = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  Step step{static_cast<uint64_t>(values[REG_RIP]), static_cast<uint64_t>(values[REG_RSP])};
  if (const auto entry = address_registers->find(step.instruction_address); entry != address_registers->end()) {
    for (const int index : entry->second) {
      const uint64_t value = index == vector_register ? trace->is_recorded : values[index];
      step.operand_hash = step.operand_hash * 0x9e3779b97f4a7c15 + value;
    }
  }
  const size_t index = trace->step_index++;
  if (index == step_count_max) _exit(1);
  Step& recorded = trace->steps[index];
  if (!trace->is_recorded) recorded = step;
  if (step == recorded) return;
  const bool is_branch = step.instruction_address != recorded.instruction_address && index > 0;
  trace->differing_address = trace->steps[is_branch ? index - 1 : index].instruction_address;
  _exit(0);
}

/// The trap flag takes effect when the handler returns.
void start_stepping(int, siginfo_t*, void* context) {
  static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_EFL] |= trap_flag;
}

void install_handler(int signal_number, void (*handler)(int, siginfo_t*, void*)) {
  struct sigaction action{};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO;
  sigaction(signal_number, &action, nullptr);
}

[[noreturn]] void run_stepped(const std::function<void()>& function) {
  install_handler(SIGTRAP, handle_step);
  install_handler(SIGUSR1, start_stepping);
  raise(SIGUSR1);
  function();
  _exit(0);
}

}  // namespace

std::optional<uint64_t> find_secret_dependent_instruction(const std::function<void()>& draw_secrets,
                                                          const std::function<void()>& function) {
  static const RegistersByAddress registers = disassemble_program();
  address_registers = &registers;
  void* memory = mmap(nullptr, sizeof(Trace), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  PROOFLEDGER_ASSERT(memory != MAP_FAILED, "cannot map {} bytes", sizeof(Trace));
  trace = static_cast<Trace*>(memory);
  // Builds the static tables, which would only lengthen the trace.
  draw_secrets();
  function();
  // Each child starts with the same heap, so equal allocations have equal addresses.
  for (int run = 0; run < run_count && trace->differing_address == 0; ++run) {
    draw_secrets();
    trace->step_index = 0;
    const pid_t child = fork();
    if (child == 0) run_stepped(function);
    int status = -1;
    waitpid(child, &status, 0);
    PROOFLEDGER_ASSERT(status == 0 && trace->step_index > 0, "the traced process ended with status {} after {} steps",
                       status, trace->step_index);
    trace->is_recorded = true;
  }
  const uint64_t address = trace->differing_address;
  munmap(memory, sizeof(Trace));
  return address == 0 ? std::nullopt : std::optional(address - get_load_address());
}

}  // namespace proofledger
