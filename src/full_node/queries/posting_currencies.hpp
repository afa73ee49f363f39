#pragma once

#include "api/messages.hpp"
#include "ledger/executor.hpp"

namespace proofledger {

// These set the currencies of the applied entries. Format 1 signs none, so they are those of the accounts.
// They return false if the executor lacks one, as while it loads a snapshot.
bool try_add_currencies(const Executor& executor, OutcomesAnswer& page);
bool try_add_currencies(const Executor& executor, StatementAnswer& page);

}  // namespace proofledger
