#pragma once

#include "api/payment_status.hpp"
#include "http_api/http_exchange.hpp"
#include "http_api/http_parameters.hpp"

namespace proofledger {

// The routes that read. Each returns the error of its parameters, or else finishes the exchange later.

Status get_transaction(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);
Status get_transaction_statuses(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);
Status get_registry(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);
Status get_payment(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);
Status get_payment_statuses(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);
Status get_headers(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);
Status report_conflict(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);
Status get_statement(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);
Status get_block_outcomes(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);

/// Those of get_payment().
struct PaymentParameters {
  PaymentRequest request;
  ProofScope proof_scope = ProofScope::none;
};
PaymentParameters take_payment_parameters(HttpParameters& parameters, const Hash& chain_id);

}  // namespace proofledger
