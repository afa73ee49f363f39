#pragma once

#include <map>
#include <memory>
#include <optional>

#include "chain/chain_context.hpp"
#include "net/http.hpp"
#include "net/site_profile.hpp"
#include "runtime/node.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

struct HostOptions {
  /// A member's id, or the role `client` for a process that only dials producers.
  NodeId self{NodeRole::client, 0};
  /// Derives the TLS key of a member. A client has none.
  std::optional<KeySeed> key_seed;
  /// "host:port" to accept connections on; empty to only dial out.
  std::string listen_address;
  /// For a client: the addresses to dial instead of those in the membership, by producer index. A producer whose
  /// address is empty is not dialled.
  std::vector<std::string> producer_addresses;
  /// For a client of replicas, whose chain lists them as its producers: the transport ignores later memberships.
  bool has_fixed_peers = false;
  /// Producer endpoints for `bootstrap_peer`, besides the addresses in the membership.
  std::vector<std::string> bootstrap_addresses;
  /// What to dial instead of any of these addresses, or of one in the membership.
  std::map<std::string, std::string> moved_addresses;
  /// Threads for TLS and socket I/O, and as many again for an HTTP server; 0 runs them on the protocol thread.
  unsigned network_thread_count = 0;
  /// A rotated file for the log, standard output and standard error; empty to log to standard error.
  std::filesystem::path log_file;
  /// Emulates a home broadband link on all connections of this validator.
  bool emulates_home_link = false;
  /// The share of TCP segments that the emulated link loses in each direction.
  uint32_t link_loss_percent = 0;
  /// Delays each connection that this process dials by the round trip between its site and the peer's.
  SiteProfile site_profile = SiteProfile::none;
  /// Below site_count. A member's site follows from the membership.
  uint32_t client_site = 0;
  /// An idle connection sends a keepalive at this interval. The transport's timeouts are multiples of it.
  Duration keepalive_interval = 1s;
  /// Most accepted connections that are not yet part of a link.
  size_t handshake_count_max = 1024;
  /// At least 1. One more client evicts an idle one.
  size_t client_count_max = 1024;
  /// Optional. Runs on the protocol thread after each message of a client, until it returns true. See ConnectionQuota.
  std::function<bool(NodeId client)> is_client_authenticated;
  /// Optional. Runs on the protocol thread with the error that a peer has sent before closing its connection.
  std::function<void(NodeId peer, const Error& error)> on_peer_error;
  /// Bytes in the send queues of all clients together. It can be exceeded by a quarter and one message.
  size_t client_queued_size_max = size_t{256} << 20;
  /// Optional. Runs before Host::run() waits for the running jobs, and ends those that wait for the network.
  Callback cancel_jobs;
};

/// The Runtime of a real process: an Asio event loop, TLS 1.3 with keys pinned by the membership, threads and files.
class Host {
 public:
  /// Binds the listening address, so an address in use fails here. `chain` must outlive the host.
  static Result<std::unique_ptr<Host>> create(const ChainContext& chain, const HostOptions& options);
  virtual ~Host() = default;

  virtual Runtime get_runtime() = 0;
  /// Binds `address`, and calls `handler` on the protocol thread during run(). A request that it declines gets 404.
  virtual Status serve_http(const std::string& address, const HttpLimits& limits, HttpHandler handler,
                            const HttpSecurity& security) = 0;
  /// Adds the traffic and connections by peer role, and the CPU time of the protocol thread, which must be the caller.
  virtual void add_status(NodeStatus& status) const = 0;
  /// Makes the first SIGINT or SIGTERM call `on_signal` on the protocol thread, and the second one call stop().
  virtual void handle_stop_signals(Callback on_signal) = 0;
  /// Makes the calling thread the protocol thread until stop(). When it returns, all other threads have ended and no
  /// callback will run. It rethrows an exception that escaped a job or callback. No job starts before it, so a node
  /// whose construction throws is destroyed while none of its jobs runs.
  virtual void run() = 0;
  /// Thread-safe.
  virtual void stop() = 0;
  /// Runs `callback` on the protocol thread. Thread-safe.
  virtual void post(Callback callback) = 0;
};

/// Returns the operating system's file system.
FileSystem& get_native_file_system();
/// Returns the operating system's secure random source. Thread-safe.
RandomSource& get_native_random_source();

}  // namespace proofledger
