#pragma once

#include <cstdint>

namespace proofledger {

/// The table [prover] of a prover's configuration.
struct ProverSettings {
  uint32_t thread_count = 4;

  template <typename Visitor>
  void visit_settings(Visitor&& visit) {
    visit("thread_count", thread_count, 1, 1024);
  }
};

}  // namespace proofledger
