#pragma once

#include "http_api/http_parameters.hpp"
#include "net/http.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Returns the problem if the chain contradicts `block`. A header that is pruned or unreadable contradicts nothing. One
/// that is not final here may be lost, so it prevents a submission, but no read. Blocking.
std::optional<HttpResponse> check_known_block(const HeaderStore& header_store, const KnownBlock& block,
                                              bool is_submission);

}  // namespace proofledger
