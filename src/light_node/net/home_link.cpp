#include "net/home_link.hpp"

#include <boost/asio/steady_timer.hpp>

#include "net/host.hpp"

namespace proofledger {
namespace {

using Clock = LinkCapacity::Clock;

/// Connections take turns in units of this size, as TCP flows share a bottleneck.
constexpr size_t chunk_size = 16384;

class DelayedStream final : public ByteStream, public std::enable_shared_from_this<DelayedStream> {
 public:
  DelayedStream(EventLoop& loop, TcpSocket socket, LinkCapacity& downlink, LinkCapacity& uplink,
                const DelayQueue::Path& path)
      : loop_(loop),
        socket_(create_socket_stream(std::move(socket), chunk_size)),
        timer_(loop.get_context(), Clock::time_point::max()),
        incoming_(downlink, path, get_native_random_source().draw_uint64()),
        outgoing_(uplink, path, get_native_random_source().draw_uint64()),
        round_trip_(path.round_trip) {}

  void read(ReadHandler handler) override {
    read_handler_ = std::move(handler);
    advance();
  }

  void write(Bytes bytes, WriteHandler handler) override {
    outgoing_.push_chunk({.bytes = std::move(bytes)}, get_delay(), Clock::now());
    write_handler_ = std::move(handler);
    advance();
  }

  void close() override {
    is_closed_ = true;
    read_handler_ = nullptr;
    write_handler_ = nullptr;
    timer_.cancel();
    socket_->close();
  }

  size_t get_chunk_size() const override { return chunk_size; }
  void set_peer_role(NodeRole role) override { peer_role_ = role; }

 private:
  /// Returns the delay of each direction. Two validators each add half of their own round trip, which sums to the mean.
  Duration get_delay() const { return peer_role_ == NodeRole::validator ? round_trip_ / 4 : round_trip_ / 2; }

  /// Starts each operation that is due, and sets the timer for the earliest other one.
  void advance() {
    if (is_closed_) return;
    const auto now = Clock::now();
    auto next_time = Clock::time_point::max();
    const auto is_due = [&](Clock::time_point time) {
      if (time > now) next_time = std::min(next_time, time);
      return time <= now;
    };
    if (!is_socket_reading_ && is_due(incoming_.get_push_time())) read_socket();
    if (!is_socket_writing_ && is_due(outgoing_.get_pop_time())) write_socket();
    if (read_handler_ && is_due(incoming_.get_pop_time())) complete_read();
    if (write_handler_ && is_due(outgoing_.get_push_time())) {
      loop_.post([handler = std::exchange(write_handler_, nullptr)] { handler({}); });
    }
    if (next_time < timer_.expiry()) start_timer(next_time);
  }

  void start_timer(Clock::time_point time) {
    timer_.expires_at(time);
    timer_.async_wait([this, self = shared_from_this()](SystemErrorCode error) {
      if (error) return;
      timer_.expires_at(Clock::time_point::max());
      advance();
    });
  }

  void read_socket() {
    is_socket_reading_ = true;
    socket_->read([this, self = shared_from_this()](SystemErrorCode error, ByteSpan bytes) {
      incoming_.push_chunk({{bytes.begin(), bytes.end()}, error}, get_delay(), Clock::now());
      // After an error the flag stays set, so that no further read starts.
      is_socket_reading_ = error.failed();
      advance();
    });
  }

  // A failed write needs no handling: the next read reports the broken connection.
  void write_socket() {
    is_socket_writing_ = true;
    socket_->write(outgoing_.pop_chunk().bytes, [this, self = shared_from_this()](SystemErrorCode) {
      is_socket_writing_ = false;
      advance();
    });
  }

  void complete_read() {
    loop_.post([handler = std::exchange(read_handler_, nullptr), chunk = incoming_.pop_chunk()] {
      handler(chunk.error, chunk.bytes);
    });
  }

  EventLoop& loop_;
  std::shared_ptr<ByteStream> socket_;
  asio::steady_timer timer_;
  DelayQueue incoming_;
  DelayQueue outgoing_;
  const Duration round_trip_;
  NodeRole peer_role_ = NodeRole::validator;
  ReadHandler read_handler_;
  WriteHandler write_handler_;
  bool is_socket_reading_ = false;
  bool is_socket_writing_ = false;
  bool is_closed_ = false;
};

}  // namespace

std::shared_ptr<ByteStream> HomeLink::create_stream(EventLoop& loop, TcpSocket socket) {
  return std::make_shared<DelayedStream>(loop, std::move(socket), downlink_, uplink_, path_);
}

}  // namespace proofledger
