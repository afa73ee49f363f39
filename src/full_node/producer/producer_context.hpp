#pragma once

#include "availability/batch_exchange.hpp"
#include "availability/block_writer.hpp"
#include "availability/custody_tracker.hpp"
#include "availability/delay_meter.hpp"
#include "execution/pipeline.hpp"
#include "leadership/producer_consensus.hpp"
#include "producer/block_clock.hpp"
#include "producer/change_guard.hpp"
#include "producer/epoch_end.hpp"
#include "producer/finality_guard.hpp"
#include "producer/generation_guard.hpp"
#include "producer/settings.hpp"
#include "producer/tail_limit.hpp"

namespace proofledger {

/// What the leader and follower roles of a producer work on.
struct ProducerContext {
  const HolderContext& holder;
  const ProducerSettings& settings;
  BlockTree& tree;
  BatchPool& pool;
  BlockWriter& writer;
  const BatchExchange& exchange;
  const CustodyTracker& custody;
  const Pipeline& pipeline;
  BlockClock& clock;
  FinalityGuard& finality_guard;
  ChangeGuard& change_guard;
  const DelayMeter& delay_meter;
  const RecoveryFence& fence;
  const GenerationGuard& generation_guard;
  Duration leader_timeout;
  /// Both follow the prover threads that the producers report.
  uint64_t tail_size_max = compute_tail_size_max(settings);
  uint64_t tail_weight_max = compute_tail_weight_max(settings);

  bool is_tip_executed() const { return pipeline.get_key(pipeline.get_executed_height()) == tree.get_tip(); }

  bool is_epoch_ending() const { return proofledger::is_epoch_ending(pipeline, holder.get_epoch()); }

  /// Returns how many more plain transfers the leader may order.
  uint64_t get_tail_capacity() const {
    if (pipeline.get_executed_height() - pipeline.get_finalized_height() >= tail_block_count_max) return 0;
    return std::min(tail_size_max - std::min(tail_size_max, pipeline.count_transactions()),
                    tail_weight_max - std::min(tail_weight_max, pipeline.get_resource_weight()));
  }

  /// Returns the shortest interval between two blocks that are not full.
  Duration get_block_interval() const {
    // Proofs of small blocks are not worth merging when a merge is slow, and a long tail gains nothing from small
    // blocks.
    const auto tail_block_count =
        static_cast<int64_t>(pipeline.get_executed_height() - pipeline.get_finalized_height());
    return std::max({settings.block_interval, Duration(holder.chain->genesis.proof_profile.merged_child_cpu_us),
                     std::min<Duration>(tail_block_count * 250us, 1s)});
  }
};

}  // namespace proofledger
