#pragma once

#include <boost/json/object.hpp>

#include "api/messages.hpp"

namespace proofledger {

/// Returns the sender and its nonce or attempt, and the fields of a transfer with its amount in minor units.
/// Other kinds, apart from a membership change, have their operation without its signatures.
boost::json::object summarize_transaction(const Transaction& transaction);

/// Returns "cancelled" for a cancellation, whose own outcome would read as that of the payment whose nonce it took.
const char* get_displayed_outcome(const Transaction& transaction, Outcome outcome);

/// Returns the status, outcome and height of a verified receipt, followed by the summary of its transaction.
boost::json::object summarize_receipt(const Receipt& receipt);

}  // namespace proofledger
