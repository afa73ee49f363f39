#pragma once

#include "node/transport_decorator.hpp"

namespace proofledger {

/// The main function of proofledger-aggregator. Tests pass `decorate_transport` to inject faults.
int run_aggregator_daemon(int argc, const char* const* argv, const TransportDecorator& decorate_transport = {});

}  // namespace proofledger
