#pragma once

#include <memory>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {

struct ChainContext;

/// Selects a message's type family. Messages are ordered within a channel only.
enum class Channel : uint8_t {
  /// Proposals, votes, certificates and headers: with `membership`, the only channel of a validator.
  consensus,
  /// Manifests, attestations and fetch requests between producers.
  ordering,
  /// Leases and proofs between producers; jobs between a producer and a prover.
  proving,
  /// Transaction data between producers. It has its own connection, so that no other channel queues behind it.
  bulk,
  /// Requests of a client, and their responses.
  client,
  /// Snapshot transfer between producers, on the connection of `bulk`.
  snapshot,
  /// Hand-overs and epoch statuses, between any two peers. They are ordered with the messages of `consensus`.
  membership,
  /// Blocks and their release, between a holder and a replica.
  replication,
};
constexpr Channel get_last_enumerator(Channel) {
  return Channel::replication;
}

/// Largest message on any channel. Validators and clients may send less; see docs/internals/network.md.
inline constexpr size_t message_size_max = size_t{16} << 20;

/// Receives the events of a Transport on the protocol thread, never from inside a call to the Transport.
class TransportHandler {
 public:
  virtual ~TransportHandler() = default;

  /// For each peer, on_connected() and on_disconnected() alternate, and messages arrive only between them.
  virtual void on_connected(NodeId peer) = 0;
  virtual void on_disconnected(NodeId peer) = 0;
  /// `peer` is authenticated unless it is a client; `message` is untrusted. An error means that the message was
  /// malformed or not allowed from this peer: the transport reports it to the peer and closes the connection.
  virtual Status on_message(NodeId peer, Channel channel, ByteSpan message) = 0;
};

/// Authenticated, bidirectional message links. A message is lost only if send() returns false or the link breaks.
class Transport {
 public:
  virtual ~Transport() = default;

  /// Starts accepting connections, if the node has a listening address, and delivering events.
  virtual void start(TransportHandler& handler) = 0;
  /// Keeps a link to `peer`, redialling with backoff until disconnect(). Both ends of a link may call this.
  virtual void connect(NodeId peer) = 0;
  /// Closes the link and stops redialling. The peer may dial again.
  virtual void disconnect(NodeId peer) = 0;
  /// Returns false, and drops the message, if there is no link or its bounded queue is full.
  virtual bool send(NodeId peer, Channel channel, SharedBytes message) = 0;
  /// Returns the bytes accepted by send() for the connection of `channel` and not yet written.
  virtual size_t get_queued_size(NodeId peer, Channel channel) const = 0;
  /// Replaces the members' keys and addresses. Closes the links of members that have left or changed their key, after
  /// their queued messages. A vacant slot is not dialled. A transport without a directory of its own ignores the call.
  virtual void set_membership(const std::shared_ptr<const ChainContext>& /*chain*/) {}
};

}  // namespace proofledger
