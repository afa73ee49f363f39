#pragma once

#include <atomic>
#include <chrono>

#include "bench/connection_load.hpp"
#include "bench/run_recorder.hpp"
#include "bench/traffic_generator.hpp"
#include "client/client.hpp"

namespace proofledger {

/// What a generated load and a trace replay have in common.
struct BenchContext {
  /// At least one. A generated load is spread over all of them, because each is limited by its one protocol thread.
  /// Their submission_timeout should exceed the length of the run: a transfer that times out leaves a gap in the
  /// nonces.
  std::vector<std::shared_ptr<Client>> clients;
  /// See derive_development_key().
  KeySeed wallet_seed;
  /// The wallets have the ids 0 to wallet_count - 1.
  uint32_t wallet_count = 0;
  unsigned signer_thread_count = 1;
  /// The run gives up once it has waited this long without any result.
  Duration stall_timeout = 60s;
  /// Called about once a second, on the thread of the run.
  std::function<void(const BenchProgress&)> on_progress;
  /// If it has URLs, a generated load is submitted to these producers as HTTP batches.
  HttpTargets http_targets;
  /// If set, it submits a generated load instead.
  std::shared_ptr<ConnectionLoad> connections;

  Client& get_first_client() const { return *clients.front(); }
};

/// How often a run sends the transfers that are due.
inline constexpr Duration send_interval = 2ms;

/// The wall clock of a run, as an offset from its start.
class RunClock {
 public:
  RunClock() = default;
  /// The run starts `delay` from now.
  explicit RunClock(Duration delay) { start_time_ += delay; }

  Duration get_time() const {
    return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_time_);
  }

  /// Returns true once in each second.
  bool poll_progress_timer() {
    const int64_t second = get_time() / 1s;
    return std::exchange(last_progress_second_, second) != second;
  }

 private:
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  int64_t last_progress_second_ = 0;
};

/// Signs transfers with development keys. Thread-safe.
class TransferSigner {
 public:
  /// Chooses an expiry height far beyond `schedule_length`.
  static Result<TransferSigner> create(const BenchContext& context, Duration schedule_length);

  /// The reference holds `index` and a random id of the run, so no two transfers are the same payment.
  Transaction make_transfer(const PlannedTransfer& transfer, uint64_t index) const;
  /// Turns a transfer into three legs: to the provider, from the provider to the recipient, and a fee.
  void convert_to_exchange(Transaction& transfer) const;
  /// Adds the provider's cosignatures too.
  void sign_transfers(std::span<Transaction> transactions) const;
  /// Reads the chain's generation, which all copies of this signer then use, and signs `submissions` again in it.
  /// Their nonces and ids stay, so each executes at most once.
  Status renew_signatures(Client& client, std::span<Submission> submissions) const;

 private:
  TransferSigner(const BenchContext& context, Height expiry_height, uint64_t generation);
  void cosign_exchanges(std::span<Transaction> transactions) const;

  Hash chain_id_;
  KeySeed wallet_seed_;
  PublicKey provider_key_;
  Height expiry_height_;
  std::shared_ptr<std::atomic<uint64_t>> generation_;
  uint64_t run_id_;
};

}  // namespace proofledger
