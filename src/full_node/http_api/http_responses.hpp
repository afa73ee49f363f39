#pragma once

// The HTTP form of the client protocol's responses; docs/openapi.yaml has the schemas.

#include "http_api/batch_result.hpp"
#include "http_api/stream_cursor.hpp"
#include "net/http.hpp"

namespace proofledger {

/// Holds bulk_row_count_max of the largest atomic transfers, and is one token's share of the unread responses.
inline constexpr size_t response_size_max = size_t{128} << 20;

HttpResponse make_query_error_response(const QueryError& error);
/// For a request whose response would exceed response_size_max.
HttpResponse make_too_large_response();

/// `result` has the one row of `submitted`.
HttpResponse make_submission_response(const Transaction& submitted, const BatchResult& result,
                                      std::string_view pruned_hint);
/// Refuses as not_ready the rows whose receipts would exceed response_size_max.
HttpResponse make_batch_response(BatchResult result);

HttpResponse make_status_response(const StatusRequest& request, const LookupAnswer& answer);
BatchResult make_statuses_result(std::span<const StatusRequest> requests, const BulkLookupAnswer& answer);

/// `result` has one row. The response repeats `key`, if the request has one.
HttpResponse make_payment_response(const std::optional<std::string>& key, const BatchResult& result);
HttpResponse make_lookup_response(const BatchResult& result);

HttpResponse make_cursor_error_response(const CursorError& error);
HttpResponse make_statement_response(AccountId account_id, const StatementAnswer& answer,
                                     const std::optional<std::string>& next_cursor);
HttpResponse make_outcomes_response(const OutcomesAnswer& answer, const HashPrefixes& hash_prefixes,
                                    const CursorGeneration& generation);
HttpResponse make_headers_response(const FinalityProof& finality);
HttpResponse make_block_outcomes_response(Height height, const OutcomesAnswer& answer);
HttpResponse make_registry_response(const RegistryAnswer& answer);
HttpResponse make_head_response(const HeadAnswer& answer);
/// `executed` has the one account that `finalized` proves.

}  // namespace proofledger
