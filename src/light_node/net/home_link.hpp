#pragma once

#include "net/delay_queue.hpp"

namespace proofledger {

/// Emulates the home broadband link that all connections of one validator share. Thread-safe.
class HomeLink {
 public:
  /// `path` has this validator's round trip to producers.
  explicit HomeLink(const DelayQueue::Path& path) : path_(path) {}

  /// Returns a stream that delays both directions of `socket`. It must not be used after this object is destroyed.
  std::shared_ptr<ByteStream> create_stream(EventLoop& loop, TcpSocket socket);

 private:
  DelayQueue::Path path_;
  LinkCapacity downlink_{50'000'000};
  LinkCapacity uplink_{10'000'000};
};

}  // namespace proofledger
