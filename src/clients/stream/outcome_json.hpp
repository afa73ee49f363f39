#pragma once

// The form in which webhooks and the Python package present an outcome. docs/use/webhooks.md lists its members.

#include <boost/json/object.hpp>

#include "stream/outcome_stream.hpp"

namespace proofledger {

/// `receipt` must have a proof. Only an applied outcome has postings, so that no consumer books a failed one.
boost::json::object format_outcome_json(const SubmissionResult& receipt, const Registry& registry,
                                        const std::optional<WalletEffect>& effect = {});

/// Returns the text of the receipt file, which verifies against the genesis alone.
std::string format_receipt_text(const Client& client, const SubmissionResult& receipt);

}  // namespace proofledger
