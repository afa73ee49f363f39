#pragma once

#include "chain/epoch_source.hpp"
#include "execution/pipeline.hpp"
#include "producer/producer.hpp"

namespace proofledger {

/// Which pages of ids the loading of a snapshot reads. A start leaves them to the scrubber, because they can be many.
enum class PageCheck : uint8_t { none, all_pages };

/// Loads the stored snapshot of the final `header`. Quarantines it if it is corrupt, and removes it if it has another
/// state root. Fails with "io_error", and keeps the file, if it is unreadable. Blocking.
Result<LedgerState> load_stored_snapshot(const Runtime& runtime, const EpochSource& epochs,
                                         const ProducerOptions& options, const BlockHeader& header,
                                         PageCheck page_check);

/// Loads the snapshot of the final `header`, or the genesis accounts for height 0, and changes no file. Blocking.
Result<LedgerState> read_ledger_state(FileSystem& file_system, const EpochSource& epochs,
                                      const ProducerOptions& options, const BlockHeader& header);

/// Takes options.standby_state, or loads the newest snapshot that matches its final header, or else the genesis
/// accounts. The producer replays the later blocks. If the genesis accounts are corrupt, the state has no accounts.
/// Blocking.
Result<LedgerState> load_ledger_state(const Runtime& runtime, const EpochSource& epochs, const ProducerOptions& options,
                                      const HeaderStore& header_store, PageCheck page_check);

/// Fails if load_ledger_state() would need the genesis accounts, and could neither load nor fetch them. `chain` is the
/// context of epoch 0. Blocking.
Status check_genesis_accounts(FileSystem& file_system, const ChainContext& chain, const ProducerOptions& options);

inline std::filesystem::path get_snapshot_directory(const ProducerOptions& options) {
  return options.data_directory / "snapshots";
}

}  // namespace proofledger
