#pragma once

// The JSON forms of batches and pages, in the manner of api/json.hpp. Too many rows fail with "batch_too_large".

#include <boost/json/value.hpp>

#include "api/payment_status.hpp"

namespace proofledger {

boost::json::value to_json(const Operation& operation);
boost::json::value to_json(const OutcomeProof& proof);
boost::json::value to_json(const FinalityProof& finality);

Result<Transaction> read_transaction_json(const boost::json::value& json);
Result<OutcomeProof> read_outcome_proof_json(const boost::json::value& json);

std::string format_batch_json(std::span<const Transaction> transactions);
Result<std::vector<Transaction>> parse_batch_json(std::string_view text);
Result<std::vector<StatusRequest>> parse_status_requests_json(std::string_view text);
/// Derives the ids of the rows that have a key.
Result<std::vector<PaymentRequest>> parse_payment_requests_json(const Hash& chain_id, std::string_view text);
Result<ConflictReport> parse_conflict_report_json(std::string_view text);

}  // namespace proofledger
