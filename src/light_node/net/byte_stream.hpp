#pragma once

#include "base/bytes.hpp"
#include "net/socket.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {

/// A connected stream, used on one event loop. At most one read and one write are outstanding. A handler never runs
/// inside the call that starts its operation, and may not run at all after close().
class ByteStream {
 public:
  /// The bytes are valid until the handler returns or starts the next read.
  using ReadHandler = std::function<void(SystemErrorCode, ByteSpan)>;
  using WriteHandler = std::function<void(SystemErrorCode)>;

  virtual ~ByteStream() = default;

  virtual void read(ReadHandler handler) = 0;
  virtual void write(Bytes bytes, WriteHandler handler) = 0;
  virtual void close() = 0;
  /// Returns the preferred size of a write.
  virtual size_t get_chunk_size() const = 0;
  /// The delay of an emulated link depends on it.
  virtual void set_peer_role(NodeRole) {}
};

/// `chunk_size` also limits the size of a read.
std::shared_ptr<ByteStream> create_socket_stream(TcpSocket socket, size_t chunk_size);

}  // namespace proofledger
