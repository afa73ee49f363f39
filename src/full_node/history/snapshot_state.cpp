#include "history/snapshot_state.hpp"

namespace proofledger {

Result<Hash> load_snapshot_accounts(SnapshotReader& reader, const Genesis& genesis, Executor& executor,
                                    Committer& committer) {
  PROOFLEDGER_RETURN_IF_ERROR(reader.read_accounts([&](std::span<const Account> accounts) {
    executor.append_accounts(accounts);
    committer.append_accounts(accounts);
  }));
  const Registry registry = reader.get_info().get_registry(genesis);
  executor.set_registry(registry);
  committer.set_registry(registry);
  return committer.compute_initial_root();
}

}  // namespace proofledger
