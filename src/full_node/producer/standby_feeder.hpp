#pragma once

#include <atomic>
#include <thread>

#include "history/outcome_index.hpp"
#include "producer/standby.hpp"

namespace proofledger {

/// Serves the socket of a standby on a thread of its own, until its destruction.
class StandbyFeeder {
 public:
  /// `node` and `index` must outlive it.
  StandbyFeeder(const Runtime& runtime, const LedgerNode& node, const OutcomeIndex& index,
                std::filesystem::path ledger_directory, Descriptor socket);
  StandbyFeeder(const StandbyFeeder&) = delete;
  StandbyFeeder& operator=(const StandbyFeeder&) = delete;
  ~StandbyFeeder();

  /// Returns the height of the standby's state, once it has loaded one.
  std::optional<Height> get_height() const;
  /// Returns true if a header or a block could not be read. The log has the cause.
  bool has_failed() const { return has_failed_; }

 private:
  StandbyStart read_start() const;
  Status send_blocks(const std::stop_token& stop_token);

  Runtime runtime_;
  const LedgerNode& node_;
  const OutcomeIndex& index_;
  const std::filesystem::path ledger_directory_;
  const Descriptor socket_;
  /// 0 until the first request.
  std::atomic<Height> requested_height_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::jthread thread_;
};

}  // namespace proofledger
