#pragma once

#include <cstddef>
#include <span>

namespace proofledger {

/// Makes the pages of `regions` resident, on all cores, and changes no content. A virtual machine can take over a
/// second to fault in one gigabyte, which a single writer would otherwise wait for. A region under 2 MiB is ignored,
/// and any other must start at a page boundary.
void prefault_regions(std::span<const std::span<const std::byte>> regions);

}  // namespace proofledger
