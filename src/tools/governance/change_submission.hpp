#pragma once

#include <set>

#include "governance/change_file.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {

/// Returns once client.get_epochs() has every hand-over up to the highest final height that a holder reports.
/// `endpoints` has the addresses of the client's options.
Status synchronize_epochs(Client& client, const ClientOptions& endpoints);

/// Calls draft_change() with the generation of the final state.
Result<ChangeDraft> draft_current_change(Client& client, const MembershipEdit& edit);

/// Fails with "change_already_applied" or "change_outdated" if `epochs` has the end of the delta's epoch.
Status check_epoch_open(const EpochSource& epochs, const MembershipDelta& delta);

/// Submits the change from `wallet`, and returns its verified receipt once the wallet's client has verified the
/// hand-over too. Fails with "change_already_applied" or "change_outdated" if the client knows that the epoch has
/// ended.
Result<Receipt> submit_change(Wallet& wallet, const ChangeDraft& draft);

/// Sets draft.file.offline_members to the members that the serving producers at `urls` report as absent. Fails if no
/// producer that is not an archive answers for the draft's epoch. Members look absent just after a start or a change,
/// so it repeats the query for a few seconds while that would stop the signing.
/// The list includes the running holders that lack history, whose names it returns. For an activation, it also sets
/// draft.file.unready_members.
Result<std::set<std::string>> record_offline_members(ChangeDraft& draft, const std::vector<std::string>& urls);

}  // namespace proofledger
