#include "producer/state_loader.hpp"

#include "base/hex.hpp"
#include "history/snapshot_ids.hpp"
#include "history/snapshot_quarantine.hpp"
#include "history/snapshot_state.hpp"

namespace proofledger {
namespace {

std::shared_ptr<IdPageDirectory> create_page_directory(FileSystem& file_system, const ProducerOptions& options) {
  return std::make_shared<IdPageDirectory>(file_system, get_snapshot_directory(options),
                                           uint64_t{options.producer.id_cache_mib} << 20);
}

LedgerState create_state(const ChainContext& chain, const BlockHeader& header,
                         const std::shared_ptr<IdStore>& id_store) {
  return {header, Executor::create(chain, header.height, id_store), Committer::create(id_store), id_store};
}

Result<LedgerState> load_snapshot(FileSystem& file_system, const ChainContext& chain, const ProducerOptions& options,
                                  const std::filesystem::path& path, const BlockHeader& header, PageCheck page_check) {
  if (!file_system.exists(path)) return make_error("not_found", "{} does not exist", path.string());
  auto reader = SnapshotReader::open(file_system, path);
  PROOFLEDGER_RETURN_IF_ERROR(reader);
  const auto pages = create_page_directory(file_system, options);
  auto tries = read_snapshot_ids(*reader, pages, {.verifies_pages = page_check == PageCheck::all_pages});
  PROOFLEDGER_RETURN_IF_ERROR(tries);
  LedgerState state = create_state(chain, header, std::make_shared<IdStore>(std::move(*tries), pages));
  const Result<Hash> root = load_snapshot_accounts(*reader, chain.genesis, *state.executor, *state.committer);
  PROOFLEDGER_RETURN_IF_ERROR(root);
  if (*root != header.state_root) {
    return make_error("state_root_mismatch", "{} has the state root {}, but block {} has {}", path.string(),
                      format_hex(*root), header.height, format_hex(header.state_root));
  }
  state.committer->start_at(header);
  return state;
}

Result<LedgerState> load_genesis_accounts(FileSystem& file_system, const ChainContext& chain,
                                          const ProducerOptions& options) {
  return load_snapshot(file_system, chain, options, options.genesis_accounts_path, chain.genesis_header,
                       PageCheck::none);
}

/// A file that is no snapshot at all is a mistake in the configuration instead.
bool has_corrupt_accounts(FileSystem& file_system, const std::filesystem::path& path, const Error& load_error) {
  return load_error.code == "corrupt" && SnapshotReader::open(file_system, path);
}

}  // namespace

Status check_genesis_accounts(FileSystem& file_system, const ChainContext& chain, const ProducerOptions& options) {
  const std::filesystem::path directory = get_snapshot_directory(options);
  if (file_system.exists(directory) && !list_snapshots(file_system, directory).empty()) return {};
  const auto state = load_genesis_accounts(file_system, chain, options);
  if (state || has_corrupt_accounts(file_system, options.genesis_accounts_path, state.error())) return {};
  return tl::unexpected(state.error());
}

Result<LedgerState> load_stored_snapshot(const Runtime& runtime, const EpochSource& epochs,
                                         const ProducerOptions& options, const BlockHeader& header,
                                         PageCheck page_check) {
  const std::filesystem::path directory = get_snapshot_directory(options);
  const std::filesystem::path path = get_snapshot_path(directory, header.height);
  const auto chain = find_chain_after(epochs, header);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  Result<LedgerState> state;
  try {
    state = load_snapshot(runtime.file_system, **chain, options, path, header, page_check);
  } catch (const IoError& error) {
    // The error may be transient, so the file is not removed.
    return make_error("io_error", "{}", error.what());
  }
  if (state && page_check == PageCheck::all_pages) {
    remove_quarantined_snapshots(runtime.file_system, directory, header.height);
  }
  if (!state && state.error().code == "corrupt") quarantine_snapshot(runtime.file_system, path);
  if (!state && state.error().code == "state_root_mismatch") runtime.file_system.remove_file(path);
  return state;
}

Result<LedgerState> read_ledger_state(FileSystem& file_system, const EpochSource& epochs,
                                      const ProducerOptions& options, const BlockHeader& header) {
  if (header.height == 0) return load_genesis_accounts(file_system, *epochs.find_chain(0), options);
  const std::filesystem::path path = get_snapshot_path(get_snapshot_directory(options), header.height);
  return find_chain_after(epochs, header).and_then([&](const auto& chain) {
    return load_snapshot(file_system, *chain, options, path, header, PageCheck::none);
  });
}

Result<LedgerState> load_ledger_state(const Runtime& runtime, const EpochSource& epochs, const ProducerOptions& options,
                                      const HeaderStore& header_store, PageCheck page_check) {
  const std::filesystem::path directory = get_snapshot_directory(options);
  runtime.file_system.create_directories(directory);
  remove_temporary_snapshots(runtime.file_system, directory);
  // The predecessor may have deleted page files of this state. They are still open, and the next snapshot copies them.
  if (LedgerState state = options.standby_state ? std::exchange(*options.standby_state, {}) : LedgerState();
      state.executor && header_store.read_header(state.header.height) == state.header) {
    runtime.logger.info("continuing from the standby's state of height {}", state.header.height);
    return state;
  }
  for (const Height height : list_snapshots(runtime.file_system, directory)) {
    auto state = header_store.read_header(height).and_then(
        [&](const BlockHeader& header) { return load_stored_snapshot(runtime, epochs, options, header, page_check); });
    if (state || state.error().code == "format_version_unsupported") return state;
    runtime.logger.warn("skipping the snapshot of height {}: {}", height, state.error().message);
  }
  const std::shared_ptr<const ChainContext> chain = epochs.find_chain(0);
  auto state = load_genesis_accounts(runtime.file_system, *chain, options);
  if (state || !has_corrupt_accounts(runtime.file_system, options.genesis_accounts_path, state.error())) return state;
  runtime.logger.warn("fetching the genesis accounts from another holder: {}", state.error().message);
  return create_state(*chain, chain->genesis_header, std::make_shared<IdStore>());
}

}  // namespace proofledger
