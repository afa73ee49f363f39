#pragma once

#include "node/transport_decorator.hpp"

namespace proofledger {

/// The main function of proofledger-validator. Only test programs pass `decorate_transport`.
int run_validator_daemon(int argc, const char* const* argv, const TransportDecorator& decorate_transport = {});

}  // namespace proofledger
