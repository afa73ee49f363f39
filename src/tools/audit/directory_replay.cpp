#include "audit/directory_replay.hpp"

#include "history/snapshot.hpp"
#include "ids/id_page.hpp"
#include "membership/handover_store.hpp"
#include "membership/messages.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

constexpr size_t header_count_target = 1024;

}  // namespace

DirectoryReplay::DirectoryReplay(FileSystem& file_system, Options options)
    : options_(std::move(options)), file_system_(file_system), epochs_(options_.genesis, options_.checkpoint) {}

Status DirectoryReplay::open_stores() {
  const std::filesystem::path& directory = options_.data_directory;
  const ChainContext& genesis = *options_.genesis;
  if (!file_system_.exists(directory / "headers") || !file_system_.exists(directory / "blocks")) {
    return make_error("data_directory_invalid",
                      "{} lacks headers/ or blocks/; expected a holder's data directory, a replica's chain-N, or the "
                      "subdirectory data of a backup",
                      directory.string());
  }
  const auto handovers = HandoverStore::open(file_system_, directory, genesis);
  PROOFLEDGER_RETURN_IF_ERROR(handovers);
  for (auto batch = (*handovers)->read_handovers(0, handover_batch_size_max); !batch.empty();
       batch = (*handovers)->read_handovers(batch.back().delta.epoch + 1, handover_batch_size_max)) {
    PROOFLEDGER_RETURN_IF_ERROR(epochs_.add_handovers(batch));
  }
  // The copy is written after the headers. In an intact backup of a running node, other records can be ahead of them.
  const std::optional<FinalityCopy> finality_copy = read_finality_copy(file_system_, directory);
  final_height_ = finality_copy ? finality_copy->height : scan_node_finality(file_system_, directory).height;
  auto header_store = HeaderStore::open(file_system_, directory / "headers", genesis);
  PROOFLEDGER_RETURN_IF_ERROR(header_store);
  header_store_ = std::move(*header_store);
  return BlockStore::open(file_system_, directory / "blocks", genesis.chain_id).map([this](auto block_store) {
    block_store_ = std::move(block_store);
  });
}

Result<std::vector<BlockHeader>> DirectoryReplay::fetch_final_headers(Height first_height) {
  auto proof = header_store_->read_finality_proof(first_height, header_count_target);
  PROOFLEDGER_RETURN_IF_ERROR(proof);
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality_linkage(*proof));
  PROOFLEDGER_RETURN_IF_ERROR(epochs_.verify_certificate(proof->certificate));
  return std::move(proof->headers);
}

Result<BlockData> DirectoryReplay::fetch_block(Height height, std::optional<uint32_t> /*producer_index*/) {
  const Result<OrderedBlockPtr> block = header_store_->read_header(height).and_then(
      [&](const BlockHeader& header) { return block_store_->read_block({height, header.ordering_id}); });
  PROOFLEDGER_RETURN_IF_ERROR(block);
  return decode<BlockData>(encode(**block));
}

Result<Replay> DirectoryReplay::load_snapshot(Height height) {
  const auto headers = fetch_final_headers(height);
  PROOFLEDGER_RETURN_IF_ERROR(headers);
  const auto chain = find_chain_after(epochs_, headers->front());
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  return Replay::load_snapshot(*options_.genesis, file_system_, options_.data_directory / "snapshots",
                               {.header = headers->front(),
                                .membership = (*chain)->membership,
                                .base_header = (*chain)->base_header,
                                .checkpoints = {make_pinned_checkpoint(**chain)}});
}

Height DirectoryReplay::find_last_stored_height(Height snapshot_height) const {
  Height height = snapshot_height + 1;
  const auto is_stored = [&](const BlockHeader& header) {
    return block_store_->has_block({height, header.ordering_id});
  };
  // An unreadable header is left for the replay to report.
  for (; height <= get_last_header_height(); ++height) {
    if (!header_store_->read_header(height).map(is_stored).value_or(true)) break;
  }
  return height - 1;
}

Result<Replay> DirectoryReplay::replay_later_blocks(Replay replay) {
  PROOFLEDGER_RETURN_IF_ERROR(replay.run(*this, {.last_height = find_last_stored_height(replay.get_header().height),
                                                 .verifies_signatures = false,
                                                 .id_flush_transaction_count = UINT64_MAX}));
  PROOFLEDGER_RETURN_IF_ERROR(replay.verify_supply());
  return replay;
}

Result<Replay> DirectoryReplay::replay_blocks() {
  PROOFLEDGER_RETURN_IF_ERROR(open_stores());
  const std::filesystem::path directory = options_.data_directory / "snapshots";
  file_system_.create_directories(directory);
  for (const Height height : list_snapshots(file_system_, directory)) {
    std::string reason;
    // Pages of ids are read on demand, so only the replay shows whether it needs a corrupt one.
    try {
      Result<Replay> replay = load_snapshot(height);
      if (replay) return replay_later_blocks(std::move(*replay));
      reason = replay.error().message;
    } catch (const IdPageError& error) {
      reason = error.what();
    }
    options_.print_warning(fmt::format("skipping the snapshot of height {}: {}", height, reason));
  }
  return options_.find_genesis_accounts()
      .and_then([&](const std::filesystem::path& path) {
        return Replay::create(*options_.genesis, file_system_, path, directory);
      })
      .and_then(std::bind_front(&DirectoryReplay::replay_later_blocks, this));
}

}  // namespace proofledger
