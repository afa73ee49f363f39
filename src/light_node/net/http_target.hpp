#pragma once

#include "net/http.hpp"

namespace proofledger {

/// Returns a request with the percent-decoded path and query of a target such as "/a?b=c". Fails with "target_invalid".
Result<HttpRequest> parse_request_target(std::string_view target);

}  // namespace proofledger
