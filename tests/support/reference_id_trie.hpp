#pragma once

// The root of an id trie as docs/reference/formats.md defines it. It shares no logic with src/state_machine/ids.

#include <map>

#include "ledger/attempt.hpp"

namespace proofledger {

/// `attempts` must not be empty.
Hash compute_reference_id_root(const std::map<PaymentAttempt, AttemptState>& attempts);

}  // namespace proofledger
