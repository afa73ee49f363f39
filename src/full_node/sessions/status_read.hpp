#pragma once

#include <functional>

#include "access/grant.hpp"
#include "api/messages.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// An import records only transactions with the wallet's own nonces.
inline bool may_have_import_records(const std::optional<Account>& account) {
  return !account || account->next_nonce != 0 || !account->used_nonces.empty() || !account->omitted_nonces.empty();
}

/// A PaymentsAnswer without the finality proof of its id proof, which is at transactions.finalized_height.
struct StatusReport {
  BulkLookupAnswer transactions;
  std::optional<IdProof> id_proof;
};

/// Exactly one of its handlers is called, once.
struct StatusRead {
  /// Has no query quota.
  GrantPtr grant;
  /// Has one id.
  PaymentsQuery query;
  /// The ids under which an import would have recorded the key of that id. If one is used, the read is declined.
  std::vector<PaymentId> record_ids;
  /// Called on a reader thread.
  std::function<void(tl::expected<StatusReport, QueryError>)> on_done;
  /// Called on the protocol thread if only the queries of a session can give the answer.
  Callback on_declined;
  /// See StaleReadsRequest.
  bool allows_stale_state = false;
};

/// Every ClientService implements it.
class StatusService {
 public:
  virtual ~StatusService() = default;

  /// Checks the read against the scope of its grant, and serves it without a session.
  virtual void read_status(StatusRead read) = 0;
};

}  // namespace proofledger
