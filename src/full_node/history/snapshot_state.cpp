#include "history/snapshot_state.hpp"

#include "base/parallel.hpp"

namespace proofledger {

Result<Hash> load_snapshot_accounts(SnapshotReader& reader, const Genesis& genesis, Executor& executor,
                                    Committer& committer) {
  const uint32_t account_count = reader.get_account_count_max();
  executor.reserve_accounts(account_count);
  committer.reserve_accounts(account_count);
  const std::array<AccountConsumer, 2> consumers{std::bind_front(&Executor::append_accounts, &executor),
                                                 std::bind_front(&Committer::append_accounts, &committer)};
  PROOFLEDGER_RETURN_IF_ERROR(reader.read_accounts(consumers, get_core_count()));
  const Registry registry = reader.get_info().get_registry(genesis);
  executor.set_registry(registry);
  committer.set_registry(registry);
  return committer.compute_initial_root();
}

}  // namespace proofledger
