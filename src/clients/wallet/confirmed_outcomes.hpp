#pragma once

// No proof shows that a list of outcomes is complete, so every part of it is read from two producers.

#include "client/client.hpp"

namespace proofledger {

using OutcomeVisitor = std::function<void(uint32_t producer_index, const OutcomeEntry&)>;

/// An inclusive range that a scan has omitted.
struct OutcomeGap {
  Height first_height = 0;
  Height last_height = 0;
  /// "unavailable" only if two producers have lost the range, and otherwise "pruned" or "answer_unconfirmed".
  Error error;
  /// The range is not lost, and two producers have not reported it as missing.
  bool is_retryable = false;
};
using GapVisitor = std::function<void(const OutcomeGap&)>;

/// Visits the outcomes of `account_id` in a final, inclusive range, once or more for each producer that lists them.
/// Fails with "answer_unconfirmed" if fewer than two producers serve a part of the range within `timeout`, and with
/// "timeout" instead of requesting a further page after `deadline`. With `visit_gap`, it omits each range that
/// producers report as missing and no two serve, and continues above it.
Status scan_confirmed_outcomes(Client& client, AccountId account_id, Height first_height, Height last_height,
                               Duration timeout, const OutcomeVisitor& visit,
                               std::optional<std::chrono::steady_clock::time_point> deadline = {},
                               const GapVisitor& visit_gap = {});

/// Like scan_confirmed_outcomes(), but omits a range that no producer offers, if two report it as lost or all have
/// answered. Fails with "answer_unconfirmed" instead of omitting any other outcome.
Status scan_available_outcomes(Client& client, AccountId account_id, Height first_height, Height last_height,
                               Duration timeout, const OutcomeVisitor& visit);

}  // namespace proofledger
