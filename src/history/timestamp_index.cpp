#include "history/timestamp_index.hpp"

#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr FileFormat timestamp_format{{'P', 'L', 'T', 'S', 'R', 'U', 'N', 'S'}, 1};
constexpr size_t stored_run_count_max = (RecordLog::payload_size_max / sizeof(TimestampRun)) - 1;

}  // namespace

TimestampIndex::TimestampIndex(FileSystem& file_system, std::filesystem::path path, const ChainContext& chain,
                               const HeaderStore& header_store)
    : file_system_(file_system),
      path_(std::move(path)),
      chain_id_(chain.chain_id),
      genesis_ms_(chain.genesis.timestamp_ms),
      header_store_(header_store),
      timestamps_(
          read_value_file<TimestampRuns>(file_system, path_, {timestamp_format, chain_id_}).value_or(TimestampRuns{})) {
  // A producer that has become an archive serves heights that were pruned when the scan began.
  if (!timestamps_.runs.empty() && timestamps_.runs.front().first_height > header_store.get_pruned_height() + 1) {
    timestamps_ = {};
  }
}

Status TimestampIndex::scan_through(Height height) {
  const std::lock_guard lock(mutex_);
  if (const Height pruned_height = header_store_.get_pruned_height(); timestamps_.last_height < pruned_height) {
    timestamps_ = {.last_height = pruned_height};
  }
  for (Height count = 0; timestamps_.last_height < height; ++count) {
    if (count == scan_header_count_max) {
      return make_error("index_lagging", "the timestamps are indexed up to height {}, but the query needs height {}",
                        timestamps_.last_height, height);
    }
    const auto header = header_store_.read_header(timestamps_.last_height + 1);
    if (!header) {
      return make_error("unavailable", "the timestamp at height {} is unavailable here: {}",
                        timestamps_.last_height + 1, header.error().message);
    }
    timestamps_.add_block(header->height, header->timestamp_ms);
    times_.reset();
    if (header->height % scan_header_count_max == 0 && timestamps_.runs.size() <= stored_run_count_max) {
      write_value_file(file_system_, path_, {timestamp_format, chain_id_}, timestamps_);
    }
  }
  return {};
}

Result<std::shared_ptr<const LedgerTimes>> TimestampIndex::read_times(Height height) {
  PROOFLEDGER_RETURN_IF_ERROR(scan_through(height));
  const std::lock_guard lock(mutex_);
  if (!times_) times_ = std::make_shared<const LedgerTimes>(timestamps_, genesis_ms_);
  return times_;
}

}  // namespace proofledger
