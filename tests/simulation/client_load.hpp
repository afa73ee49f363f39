#pragma once

#include "api/messages.hpp"
#include "chain/chain_context.hpp"
#include "client/settings.hpp"
#include "ledger/transaction.hpp"
#include "simulator/simulator.hpp"

namespace proofledger {

struct TimedTransfer {
  TimePoint submit_time;
  std::optional<TimePoint> receipt_time;
  AccountId sender = 0;
  /// Of the client.
  uint32_t site = 0;
  /// The last one before the receipt.
  std::optional<RefusalReason> refusal;
};

/// Open-loop transfers through the shipped client library, whose failover is part of the latency under a fault.
class ClientLoad {
 public:
  /// Adds one client host for each failure domain.
  ClientLoad(Simulator& simulator, const ChainContext& chain, uint32_t failure_domain_count,
             ClientSettings settings = {});

  void schedule_transfer(Duration delay);
  void schedule_transfers(uint32_t transfers_per_second, Duration duration);
  /// By default, account 0 sends half of the transfers, and the other senders are uniformly distributed.
  void set_sender_distribution(std::function<AccountId()> draw_sender) { draw_sender_ = std::move(draw_sender); }
  bool is_complete() const;
  ClientStatistics sum_statistics() const;
  uint64_t count_resends() const { return sum_statistics().resend_count; }
  const std::vector<TimedTransfer>& get_transfers() const { return transfers_; }
  const HostList& get_hosts() const { return hosts_; }

  /// Returns a percentile of the latency of the transfers that were submitted since `start_time`. Requires
  /// is_complete().
  Duration get_latency(size_t percentile, TimePoint start_time = {}) const;
  /// Returns the longest interval between two receipts. Requires is_complete().
  Duration get_finality_gap() const;

 private:
  void submit_transfer(size_t transfer_index);

  Simulator& simulator_;
  const ChainContext& chain_;
  HostList hosts_;
  std::vector<Nonce> next_nonces_;
  std::function<AccountId()> draw_sender_;
  std::vector<TimedTransfer> transfers_;
};

}  // namespace proofledger
