#pragma once

#include "http_api/http_exchange.hpp"
#include "http_api/http_parameters.hpp"

namespace proofledger {

// The routes that submit. Each returns the error of its parameters, or else finishes the exchange later.

Status submit_transaction(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);
Status submit_batch(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);

}  // namespace proofledger
