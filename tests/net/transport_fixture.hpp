#pragma once

#include <gmock/gmock.h>

#include "net/raw_peer.hpp"
#include "net/test_host.hpp"

namespace proofledger {

inline constexpr NodeId producer_0 = make_producer_id(0);
inline constexpr NodeId producer_1 = make_producer_id(1);
inline constexpr NodeId prover_0 = make_prover_id(0);
/// Has an address.
inline constexpr NodeId relay = make_validator_id(0);
/// Only dials.
inline constexpr NodeId validator_1 = make_validator_id(1);

class TransportFixture : public testing::Test {
 protected:
  /// Makes `dialler` connect, and waits until both ends report their first link.
  static void establish_link(TestHost& dialler, NodeId dialler_id, TestHost& acceptor, NodeId acceptor_id) {
    dialler.connect(acceptor_id);
    ASSERT_TRUE(dialler.wait_for_link_events(acceptor_id, 1));
    ASSERT_TRUE(acceptor.wait_for_link_events(dialler_id, 1));
  }

  /// Returns a connection on which nothing was sent after the TLS handshake.
  std::unique_ptr<RawPeer> dial_raw(NodeId self, NodeId acceptor) const {
    const auto key_seed = self.role == NodeRole::client ? std::nullopt : std::optional(make_test_key_seed(self));
    return std::make_unique<RawPeer>(loopback.get_port(acceptor), key_seed);
  }

  /// Returns a connection after the exchange of hellos.
  std::unique_ptr<RawPeer> open_raw(NodeId self, NodeId acceptor, ConnectionKind kind = ConnectionKind::control) const {
    auto peer = dial_raw(self, acceptor);
    EXPECT_TRUE(peer->exchange_hello({.version = get_protocol_version(self.role, acceptor.role),
                                      .chain_id = chain.chain_id,
                                      .kind = kind,
                                      .session_id = 1}));
    return peer;
  }

  const LoopbackChain loopback{{.relay_indexes = {0}}};
  const ChainContext& chain = loopback.get_context();
};

}  // namespace proofledger
