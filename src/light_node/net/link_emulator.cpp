#include "net/link_emulator.hpp"

#include <boost/asio/steady_timer.hpp>

#include "net/home_round_trip.hpp"

namespace proofledger {
namespace {

using Clock = LinkCapacity::Clock;

/// Connections take turns on a home link in units of this size, as TCP flows share a bottleneck.
constexpr size_t home_chunk_size = 16384;
constexpr size_t socket_chunk_size = size_t{256} << 10;
/// The bytes on their way in one direction between two sites, which allows 1.2 Gbit/s over the longest path.
constexpr size_t site_window_size = size_t{16} << 20;

class DelayedStream final : public ByteStream, public std::enable_shared_from_this<DelayedStream> {
 public:
  DelayedStream(EventLoop& loop, TcpSocket socket, LinkCapacity& downlink, LinkCapacity& uplink,
                const DelayQueue::Path& path, Duration home_round_trip)
      : loop_(loop),
        socket_(create_socket_stream(std::move(socket), home_round_trip > 0s ? home_chunk_size : socket_chunk_size)),
        timer_(loop.get_context(), Clock::time_point::max()),
        incoming_(downlink, path, get_native_random_source().draw_uint64()),
        outgoing_(uplink, path, get_native_random_source().draw_uint64()),
        round_trip_(path.round_trip),
        home_round_trip_(home_round_trip) {}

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

  size_t get_chunk_size() const override { return socket_->get_chunk_size(); }
  void set_peer_role(NodeRole role) override { peer_role_ = role; }

 private:
  /// Returns the delay of each direction. Two validators each add half of their own round trip, which sums to the mean.
  Duration get_delay() const {
    return round_trip_ / 2 - (peer_role_ == NodeRole::validator ? home_round_trip_ / 4 : 0s);
  }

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
  /// The part of round_trip_ that is due to the home link.
  const Duration home_round_trip_;
  NodeRole peer_role_ = NodeRole::validator;
  ReadHandler read_handler_;
  WriteHandler write_handler_;
  bool is_socket_reading_ = false;
  bool is_socket_writing_ = false;
  bool is_closed_ = false;
};

}  // namespace

LinkEmulator::LinkEmulator(const Hash& chain_id, const HostOptions& options)
    : self_(options.self),
      site_profile_(options.site_profile),
      client_site_(options.client_site),
      home_round_trip_(options.emulates_home_link ? get_home_round_trip(chain_id, self_.index) : 0s),
      loss_probability_(options.link_loss_percent / 100.0),
      downlink_(options.emulates_home_link ? home_downlink_bits_per_second : 0),
      uplink_(options.emulates_home_link ? home_uplink_bits_per_second : 0) {}

Duration LinkEmulator::get_site_round_trip(const ChainContext& chain, NodeId peer) const {
  const bool is_client = !is_member_role(self_.role);
  if (peer == bootstrap_peer || !chain.is_member(peer) || (!is_client && !chain.is_member(self_))) return 0s;
  return proofledger::get_site_round_trip(site_profile_,
                                          is_client ? client_site_ : get_member_site(chain.membership, self_),
                                          get_member_site(chain.membership, peer));
}

std::shared_ptr<ByteStream> LinkEmulator::create_stream(EventLoop& loop, TcpSocket socket, Duration site_round_trip) {
  DelayQueue::Path path{.round_trip = home_round_trip_ + site_round_trip, .loss_probability = loss_probability_};
  if (path.round_trip == 0s) return create_socket_stream(std::move(socket), socket_chunk_size);
  if (site_round_trip > 0s) path.window_size = site_window_size;
  return std::make_shared<DelayedStream>(loop, std::move(socket), downlink_, uplink_, path, home_round_trip_);
}

}  // namespace proofledger
