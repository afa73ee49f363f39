#pragma once

// No proof shows that a list of outcomes is complete, so every part of it is read from two producers.

#include "client/client.hpp"

namespace proofledger {

using OutcomeVisitor = std::function<void(uint32_t producer_index, const OutcomeEntry&)>;
/// Receives the cause of an omitted range: "unavailable" only if two producers have lost it, and otherwise "pruned" or
/// "answer_unconfirmed".
using GapVisitor = std::function<void(const Error&)>;

/// Visits the outcomes of `account_id` in a final, inclusive range, once or more for each producer that lists them.
/// Fails with "answer_unconfirmed" if fewer than two producers serve a part of the range within `timeout`, and with
/// "timeout" instead of requesting a further page after `deadline`. With `visit_gap`, it omits each range that
/// producers report as missing and no two serve, and continues above it.
Status scan_confirmed_outcomes(Client& client, AccountId account_id, Height first_height, Height last_height,
                               Duration timeout, const OutcomeVisitor& visit,
                               std::optional<std::chrono::steady_clock::time_point> deadline = {},
                               const GapVisitor& visit_gap = {});

}  // namespace proofledger
