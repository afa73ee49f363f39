#pragma once

#include <cstdint>

namespace proofledger {

/// One of `count` processes that divide a job among them.
struct Shard {
  uint32_t index = 0;
  uint32_t count = 1;

  bool contains(uint64_t key) const { return key % count == index; }
};

}  // namespace proofledger
