#pragma once

#include "node/transport_decorator.hpp"

namespace proofledger {

/// The main function of proofledger-producer. Only test programs pass `decorate_transport`. `reserve_heap` is called
/// before the first state is loaded.
int run_producer_daemon(int argc, const char* const* argv, const TransportDecorator& decorate_transport = {},
                        void (*reserve_heap)(uint32_t genesis_account_count) = nullptr);

}  // namespace proofledger
