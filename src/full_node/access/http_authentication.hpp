#pragma once

#include "access/policy.hpp"
#include "net/http.hpp"

namespace proofledger {

/// Returns the grant of the request's bearer token or, on a development cluster, of a direct local client. Fails with
/// "unauthenticated" or "tls_required".
Result<GrantPtr> authenticate_http_request(const AccessPolicy& policy, const HttpRequest& request,
                                           uint64_t wall_time_ms);

/// Returns the HTTP status for an error code of access control, and nothing for any other code.
std::optional<unsigned> find_access_status(const ErrorCode& error_code);
/// Returns the response for an error of authenticate_http_request().
HttpResponse make_access_problem(const Error& error);

}  // namespace proofledger
