#pragma once

#include <map>

#include "http_api/batch_result.hpp"
#include "ledger/executor.hpp"

namespace proofledger {

/// The governance changes that the rows of a look-up name, by row index.
using NamedChanges = std::map<size_t, Operation>;

template <typename Request>
NamedChanges list_named_changes(const std::vector<Request>& requests) {
  NamedChanges changes;
  for (size_t index = 0; index < requests.size(); ++index) {
    const std::optional<Operation>& operation = requests[index].operation;
    if (operation && is_governance_change(*operation)) changes.emplace(index, *operation);
  }
  return changes;
}

/// Recognizes the governance changes that a final state has made void. It copies that state, so any thread may use it.
class VoidChangeFilter {
 public:
  VoidChangeFilter(const Hash& chain_id, const Executor& executor);

  /// Sets is_void in each row of `result` whose key is unused, and whose change is void.
  BatchResult mark_void_rows(const NamedChanges& changes, BatchResult result) const;

 private:
  /// Returns true if `operation` is a change of an earlier epoch or sequence, or one of the current epoch whose first
  /// signature is not for the current generation. It verifies at most that signature.
  bool is_void(const Operation& operation) const;
  template <typename Change>
  bool is_void_change(const Change& change) const;

  Hash chain_id_;
  HashedMembershipPtr membership_;
  uint64_t sequence_;
  uint64_t generation_;
};

}  // namespace proofledger
