#pragma once

#include "faults/faults.hpp"

namespace proofledger {

/// Returns a transport that has `fault` while `trigger_file` exists, and is otherwise honest. A benchmark can so
/// make a running leader faulty, and time that fault apart from the view change that made it the leader.
std::unique_ptr<Transport> create_triggered_fault(const Fault& fault, const FaultContext& context,
                                                  std::filesystem::path trigger_file);

}  // namespace proofledger
