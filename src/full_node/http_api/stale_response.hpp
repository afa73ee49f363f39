#pragma once

#include "net/http.hpp"

namespace proofledger {

/// Marks the response to a request with `allow_stale`. Its body is a JSON object with at least one member.
inline HttpResponse mark_possibly_stale(HttpResponse response) {
  response.body.insert(1, R"("possibly_stale":true,)");
  return response;
}

}  // namespace proofledger
