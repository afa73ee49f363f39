#pragma once

#include "audit/overlay_file_system.hpp"
#include "audit/replay.hpp"
#include "history/block_store.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Rebuilds the last final state in the data directory of a stopped holder, from its newest intact snapshot and the
/// later blocks. It verifies them against the genesis, and changes no file.
class DirectoryReplay final : private BlockSource {
 public:
  struct Options {
    std::shared_ptr<const ChainContext> genesis;
    std::optional<PinnedCheckpoint> checkpoint;
    std::filesystem::path data_directory;
    /// Called only if the directory has no usable snapshot.
    std::function<Result<std::filesystem::path>()> find_genesis_accounts;
    /// Gets the reason for each snapshot that is skipped.
    std::function<void(std::string_view)> print_warning;
  };

  DirectoryReplay(FileSystem& file_system, Options options);

  /// Replays up to the last final header whose block is stored. The result must not outlive this object.
  Result<Replay> replay_blocks();
  /// Requires a successful replay_blocks(). A node can have headers without their blocks.
  Height get_last_header_height() const { return header_store_->get_last_header().height; }
  /// Requires a successful replay_blocks(). Returns the height that the node had recorded as final. It
  /// exceeds get_last_header_height() if a later header or certificate is corrupt or missing.
  Height get_final_height() const { return final_height_; }

 private:
  Result<std::vector<BlockHeader>> fetch_final_headers(Height first_height) override;
  Result<BlockData> fetch_block(Height height, std::optional<uint32_t> producer_index) override;
  std::vector<uint32_t> list_holders() const override { return {}; }

  Status open_stores();
  Result<Replay> load_snapshot(Height height);
  Result<Replay> replay_later_blocks(Replay replay);
  Height find_last_stored_height(Height snapshot_height) const;

  const Options options_;
  OverlayFileSystem file_system_;
  EpochHistory epochs_;
  std::unique_ptr<HeaderStore> header_store_;
  std::unique_ptr<BlockStore> block_store_;
  Height final_height_ = 0;
};

}  // namespace proofledger
