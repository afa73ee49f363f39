#pragma once

// No proof shows that a list of outcomes is complete, so every part of it is read from two producers.

#include "client/client.hpp"

namespace proofledger {

using OutcomeVisitor = std::function<void(uint32_t producer_index, const OutcomeEntry&)>;

/// Visits the outcomes of `account_id` in a final, inclusive range, once or more for each producer that lists them.
/// Fails with "answer_unconfirmed" if fewer than two producers serve a part of the range within `timeout`, and with
/// "timeout" instead of requesting a further page after `deadline`.
Status scan_confirmed_outcomes(Client& client, AccountId account_id, Height first_height, Height last_height,
                               Duration timeout, const OutcomeVisitor& visit,
                               std::optional<std::chrono::steady_clock::time_point> deadline = {});

}  // namespace proofledger
