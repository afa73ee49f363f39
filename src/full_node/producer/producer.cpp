#include "producer/producer.hpp"

#include "objects/offloading_block_store.hpp"
#include "producer/finality_evidence.hpp"
#include "producer/producer_node.hpp"
#include "producer/state_loader.hpp"
#include "storage/pruned_height_file.hpp"

namespace proofledger {
namespace {

ProducerOptions limit_intervals(const Runtime& runtime, ProducerOptions options) {
  const auto limit_interval = [&](std::string_view key, Duration& interval) {
    constexpr Duration interval_max = 5s;
    if (interval <= interval_max) return;
    runtime.logger.warn("producer.{} is {}, using the maximum of {}", key, interval / 1ms, interval_max / 1ms);
    interval = interval_max;
  };
  // Only new blocks show that an idle ledger works, and 10 s without one count as a stall.
  limit_interval("idle_block_interval_ms", options.producer.idle_block_interval);
  // A transaction in an unsealed batch times out while empty blocks become final.
  limit_interval("batch_interval_ms", options.producer.batch_interval);
  return options;
}

Status validate_offloading(const ProducerOptions& options) {
  const uint64_t block_count = options.producer.objects.local_block_count;
  if (block_count == 0) return {};
  if (options.producer.unsharded_block_count != 0) {
    return make_error(
        "config_invalid",
        "producer.local_block_count is {} and producer.unsharded_block_count is {}, expected one of them to be 0",
        block_count, options.producer.unsharded_block_count);
  }
  const size_t domain_count = count_failure_domains(options.object_stores);
  if (domain_count >= block_copy_count_min) return {};
  return make_error(
      "config_invalid",
      "producer.local_block_count is {}, which needs stores in {} failure domains, but object_stores_file has {}",
      block_count, block_copy_count_min, domain_count);
}

Status validate_settings(const ProducerOptions& options) {
  const ProducerSettings& settings = options.producer;
  if (settings.merge_arity == 1 || settings.merge_arity > merge_child_count_max) {
    return make_error("config_invalid", "producer.merge_arity is {}, expected 0 or 2 to {}", settings.merge_arity,
                      merge_child_count_max);
  }
  if (settings.retention_archive_count < block_copy_count_min) {
    return make_error("config_invalid", "producer.retention_archive_count is {}, expected at least {}",
                      settings.retention_archive_count, block_copy_count_min);
  }
  if (settings.retention_block_count != 0 && settings.unsharded_block_count != 0) {
    return make_error(
        "config_invalid",
        "producer.retention_block_count is {} and producer.unsharded_block_count is {}, expected one of them to be 0",
        settings.retention_block_count, settings.unsharded_block_count);
  }
  return validate_offloading(options);
}

void warn_if_archives_are_missing(const Runtime& runtime, const ChainContext& chain, const ProducerSettings& settings) {
  std::set<uint32_t> failure_domains;
  for (const ProducerMember& member : chain.membership.producers) {
    if (member.is_archive) failure_domains.insert(member.failure_domain);
  }
  if (settings.retention_block_count == 0 || failure_domains.size() >= settings.retention_archive_count) return;
  runtime.logger.warn(
      "nothing is pruned while archives span {} failure domains: producer.retention_archive_count is {}",
      failure_domains.size(), settings.retention_archive_count);
}

/// Lowers a pruned height of the headers that would delete blocks whose pruning this holder has not verified.
Status limit_pruned_height(FileSystem& file_system, const std::filesystem::path& data_directory, const Hash& chain_id,
                           const BlockStore& block_store) {
  const auto header_height = read_pruned_height(file_system, data_directory / "headers", chain_id);
  PROOFLEDGER_RETURN_IF_ERROR(header_height);
  const auto verified_height = read_pruned_height(file_system, data_directory, chain_id);
  PROOFLEDGER_RETURN_IF_ERROR(verified_height);
  if (*header_height <= *verified_height) return {};
  const std::vector<BlockKey> keys = block_store.list_next_blocks(*verified_height + 1);
  if (!keys.empty() && keys.front().height <= *header_height) {
    write_pruned_height(file_system, data_directory / "headers", chain_id, keys.front().height - 1);
  }
  return {};
}

}  // namespace

Status Producer::check_options(FileSystem& file_system, const ChainContext& chain, const ProducerOptions& options) {
  return validate_settings(options).and_then([&] { return check_genesis_accounts(file_system, chain, options); });
}

Result<std::unique_ptr<Producer>> Producer::create(const Runtime& runtime, const ChainContext& chain,
                                                   const ProducerOptions& options, OutcomeIndex& outcome_index) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_settings(options));
  auto handover_store = HandoverStore::open(runtime.file_system, options.data_directory, chain);
  PROOFLEDGER_RETURN_IF_ERROR(handover_store);
  std::unique_ptr<HandoverStore> epochs = std::move(*handover_store);
  warn_if_archives_are_missing(runtime, *epochs->get_chain(), options.producer);
  const std::filesystem::path header_directory = options.data_directory / "headers";
  // An archive fetches what it has pruned while it was a producer.
  if (epochs->get_chain()->membership.producers.at(options.producer_index).is_archive) {
    remove_pruned_height(runtime.file_system, header_directory);
  }
  auto block_store = BlockStore::open(runtime.file_system, options.data_directory / "blocks", chain.chain_id,
                                      options.producer.block_segment_height_count);
  PROOFLEDGER_RETURN_IF_ERROR(block_store);
  PROOFLEDGER_RETURN_IF_ERROR(
      limit_pruned_height(runtime.file_system, options.data_directory, chain.chain_id, **block_store));
  auto header_store =
      HeaderStore::open(runtime.file_system, header_directory, chain, options.consensus.header_segment_height_count);
  PROOFLEDGER_RETURN_IF_ERROR(header_store);
  PROOFLEDGER_RETURN_IF_ERROR(attach_finality_evidence(runtime.file_system, options.data_directory, chain.chain_id,
                                                       **block_store, outcome_index, **header_store));
  if (!options.object_stores.empty()) {
    block_store = OffloadingBlockStore::open(
        {std::move(*block_store), options.object_stores, runtime.file_system, options.data_directory, chain.chain_id},
        (*header_store)->get_last_header().height);
    PROOFLEDGER_RETURN_IF_ERROR(block_store);
  }
  // If the pruned height has fallen, queries would take the index's missing rows for an absence of transactions.
  outcome_index.discard_if_pruned_above((*header_store)->get_pruned_height());
  const TimePoint load_start_time = runtime.scheduler.get_time();
  auto state = load_ledger_state(runtime, *epochs, options, **header_store, PageCheck::none);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  ProducerOptions node_options = limit_intervals(runtime, options);
  node_options.state_load_duration = runtime.scheduler.get_time() - load_start_time;
  runtime.logger.info("loaded {} accounts at height {}; the last final header has height {}",
                      state->executor->get_account_count(), state->header.height,
                      (*header_store)->get_last_header().height);
  return std::make_unique<ProducerNode>(
      runtime, chain, std::move(node_options),
      ReplicaStores{std::move(epochs), std::move(*header_store), std::move(*block_store), outcome_index},
      std::move(*state));
}

}  // namespace proofledger
