#pragma once

#include "sessions/client_service.hpp"

namespace proofledger {

/// Returns the service that checks each request's access and passes it to admission or to the query server.
std::unique_ptr<ClientService> create_client_service(const ClientService::Dependencies& dependencies);

}  // namespace proofledger
