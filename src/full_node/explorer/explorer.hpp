#pragma once

#include "net/http.hpp"

namespace proofledger {

/// Serves the explorer's page at "/" and its files under "/explorer/", and passes other requests to `next_handler`.
/// The files are constant and public. The page reads everything else from the HTTP API, with the user's token.
HttpHandler create_explorer_handler(HttpHandler next_handler);

}  // namespace proofledger
