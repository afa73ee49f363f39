#pragma once

#include <functional>

#include "access/grant.hpp"
#include "api/messages.hpp"
#include "ledger/account_prover.hpp"

namespace proofledger {

/// Both states of one account.
struct AccountReport {
  FinalAccountProof finalized;
  /// Never below the height of the proof.
  Height executed_height = 0;
  /// Without the fields that only a proof needs.
  Account executed;
};

struct AccountRead {
  GrantPtr grant;
  AccountProofQuery query;
  /// Called once, on a reader thread.
  std::function<void(const tl::expected<AccountReport, QueryError>&)> on_done;
  /// See StaleReadsRequest.
  bool allows_stale_state = false;
};

}  // namespace proofledger
