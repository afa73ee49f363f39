#pragma once

#include "history/snapshot_limits.hpp"
#include "recovery/messages.hpp"
#include "runtime/transport.hpp"

namespace proofledger {

/// A chunk ends with the record that reaches transfer_chunk_size.
inline constexpr size_t transfer_chunk_size_max = transfer_chunk_size + snapshot_record_size_max;

/// Applies to every RecoveryMessage but a BlockPartResponse. The largest is a SnapshotChunk with a full registry.
inline constexpr size_t recovery_message_size_max = transfer_chunk_size_max + sizeof(SnapshotChunk) +
                                                    (registry_currency_count_max * sizeof(Currency)) +
                                                    (registry_role_count_max * sizeof(RoleAssignment));
static_assert(recovery_message_size_max <= message_size_max);
static_assert(sizeof(ResultsResponse) + (block_transaction_count_max * sizeof(ExecutionResult)) <=
              recovery_message_size_max);

/// The most runs in a TimestampsResponse.
inline constexpr size_t transferred_run_count_max =
    (recovery_message_size_max - sizeof(TimestampsResponse)) / sizeof(TimestampRun);

}  // namespace proofledger
