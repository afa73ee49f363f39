#pragma once

#include "api/messages.hpp"
#include "ledger/executor.hpp"

namespace proofledger {

// These set the currencies of the applied entries. Format 1 signs none, so they are those of the accounts.
void add_currencies(const Executor& executor, OutcomesAnswer& page);
void add_currencies(const Executor& executor, StatementAnswer& page);

}  // namespace proofledger
