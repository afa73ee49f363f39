#include "producer/state_loader.hpp"

#include "base/hex.hpp"
#include "history/snapshot.hpp"

namespace proofledger {
namespace {

Result<LedgerState> load_snapshot(FileSystem& file_system, const ChainContext& chain, const std::filesystem::path& path,
                                  const BlockHeader& header) {
  if (!file_system.exists(path)) return make_error("not_found", "{} does not exist", path.string());
  LedgerState state{header, Executor::create(chain, header.height), Committer::create()};
  const Result<SnapshotInfo> info = read_snapshot(file_system, path, [&](std::span<const Account> accounts) {
    state.executor->append_accounts(accounts);
    state.committer->append_accounts(accounts);
  });
  PROOFLEDGER_RETURN_IF_ERROR(info);
  state.executor->set_registry(info->get_registry(chain.genesis));
  state.committer->set_registry(info->get_registry(chain.genesis));
  if (const Hash root = state.committer->compute_initial_root(); root != header.state_root) {
    return make_error("state_root_mismatch", "{} has the state root {}, but block {} has {}", path.string(),
                      format_hex(root), header.height, format_hex(header.state_root));
  }
  state.committer->start_at(header);
  return state;
}

/// A file that is no snapshot at all is a mistake in the configuration instead.
bool has_corrupt_accounts(FileSystem& file_system, const std::filesystem::path& path, const Error& load_error) {
  return load_error.code == "corrupt" && SnapshotReader::open(file_system, path);
}

}  // namespace

Status check_genesis_accounts(FileSystem& file_system, const ChainContext& chain, const ProducerOptions& options) {
  const std::filesystem::path directory = get_snapshot_directory(options);
  if (file_system.exists(directory) && !list_snapshots(file_system, directory).empty()) return {};
  const auto state = load_snapshot(file_system, chain, options.genesis_accounts_path, chain.genesis_header);
  if (state || has_corrupt_accounts(file_system, options.genesis_accounts_path, state.error())) return {};
  return tl::unexpected(state.error());
}

Result<LedgerState> load_stored_snapshot(const Runtime& runtime, const EpochSource& epochs,
                                         const ProducerOptions& options, const BlockHeader& header) {
  const std::filesystem::path path = get_snapshot_path(get_snapshot_directory(options), header.height);
  const auto chain = find_chain_after(epochs, header);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  Result<LedgerState> state;
  try {
    state = load_snapshot(runtime.file_system, **chain, path, header);
  } catch (const IoError& error) {
    // The error may be transient, so the file is not removed.
    return make_error("io_error", "{}", error.what());
  }
  if (!state && (state.error().code == "corrupt" || state.error().code == "state_root_mismatch")) {
    runtime.file_system.remove_file(path);
  }
  return state;
}

Result<LedgerState> load_ledger_state(const Runtime& runtime, const EpochSource& epochs, const ProducerOptions& options,
                                      const HeaderStore& header_store) {
  const std::filesystem::path directory = get_snapshot_directory(options);
  runtime.file_system.create_directories(directory);
  remove_temporary_snapshots(runtime.file_system, directory);
  for (const Height height : list_snapshots(runtime.file_system, directory)) {
    auto state = header_store.read_header(height).and_then(
        [&](const BlockHeader& header) { return load_stored_snapshot(runtime, epochs, options, header); });
    if (state || state.error().code == "format_version_unsupported") return state;
    runtime.logger.warn("skipping the snapshot of height {}: {}", height, state.error().message);
  }
  const std::shared_ptr<const ChainContext> chain = epochs.find_chain(0);
  auto state = load_snapshot(runtime.file_system, *chain, options.genesis_accounts_path, chain->genesis_header);
  if (state || !has_corrupt_accounts(runtime.file_system, options.genesis_accounts_path, state.error())) return state;
  runtime.logger.warn("fetching the genesis accounts from another holder: {}", state.error().message);
  return LedgerState{chain->genesis_header, Executor::create(*chain, 0), Committer::create()};
}

}  // namespace proofledger
