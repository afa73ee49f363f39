#pragma once

// An aggregator pushes the leader's ballots to the validators near it, and sums their votes. It has no stake and signs
// nothing, and the relays carry every vote too, so a faulty one costs only its gain.

#include "consensus/settings.hpp"
#include "runtime/node.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// The subdirectory of the headers that an aggregator serves to validators.
inline constexpr const char* header_cache_name = "header-cache";

struct AggregatorOptions {
  uint32_t aggregator_index = 0;
  KeySeed key_seed;
  std::filesystem::path data_directory;
  ConsensusSettings consensus;
};

/// `chain` is the context of epoch 0, and must outlive the node. The key must have `options.aggregator_index` in the
/// latest epoch that the data directory knows.
Result<std::unique_ptr<Node>> create_aggregator(const Runtime& runtime, const ChainContext& chain,
                                                const AggregatorOptions& options);

}  // namespace proofledger
