#pragma once

#include "history/snapshot.hpp"
#include "ledger/committer.hpp"

namespace proofledger {

/// Loads the accounts and the registry of a snapshot, whose ids have been read, into a new executor and committer.
/// Returns the state root, which the caller must compare with a final header. Blocking.
Result<Hash> load_snapshot_accounts(SnapshotReader& reader, const Genesis& genesis, Executor& executor,
                                    Committer& committer);

}  // namespace proofledger
