#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace proofledger {

/// The table [ingress] of a producer's configuration.
struct IngressSettings {
  /// Threads that verify the signatures of submitted transactions.
  uint32_t verifier_thread_count = 4;
  /// Most signatures in one job. A new client waits for up to four jobs on each thread.
  uint32_t verifier_batch_size = 64;
  /// Threads that read the index and the stores for look-ups and queries.
  uint32_t reader_thread_count = 2;
  /// Accepted transactions that await a receipt, for all clients together. One client gets at most half.
  uint32_t subscription_count_max = 4'000'000;
  /// A transaction that is neither pending nor final after this time is answered with a retryable refusal.
  Duration subscription_timeout = 120s;
  /// Once the nonce trees of all accounts have this many leaves, of about 880 bytes each, only small trees may grow.
  uint64_t nonce_leaf_budget = 1'048'576;
  /// Once all accounts have this many open reservations, of about 700 bytes each, only those with few may add any.
  uint64_t reservation_budget = 1'048'576;
  /// While the holder reads pages of ids faster than this, transactions that need an uncached page are refused. The
  /// default is no limit, because the admission credits follow the disks' measured rate. Lower it for a shared disk.
  /// See journal/decisions/storage/id-read-ahead.md.
  uint32_t id_page_reads_per_second = 100'000'000;

  template <typename Visitor>
  void visit_settings(Visitor&& visit) {
    visit("verifier_thread_count", verifier_thread_count, 1, 1024);
    visit("verifier_batch_size", verifier_batch_size, 8, 4096);
    visit("reader_thread_count", reader_thread_count, 1, 1024);
    visit("subscription_count_max", subscription_count_max, 2);
    visit("subscription_timeout_ms", subscription_timeout);
    visit("nonce_leaf_budget", nonce_leaf_budget);
    visit("reservation_budget", reservation_budget);
    visit("id_page_reads_per_second", id_page_reads_per_second, 100, 100'000'000);
  }
};

}  // namespace proofledger
