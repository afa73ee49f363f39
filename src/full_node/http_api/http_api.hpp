#pragma once

#include "net/http.hpp"
#include "sessions/client_service.hpp"

namespace proofledger {

/// Returns the handler of the client API in docs/openapi.yaml. It must be called on the protocol thread.
HttpHandler create_client_api_handler(Scheduler& scheduler, ClientService& service);

}  // namespace proofledger
