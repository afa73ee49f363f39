#pragma once

#include "crypto/hash.hpp"
#include "net/http.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Serves /v1/diagnosis: what `diagnose` says when it asks only this producer, which must outlive the handler.
HttpHandler create_diagnosis_handler(NodeId self, const Hash& chain_id, const Node& producer);

}  // namespace proofledger
