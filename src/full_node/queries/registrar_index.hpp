#pragma once

#include "access/opened_accounts.hpp"
#include "queries/receipt_lookup.hpp"

namespace proofledger {

/// Knows which accounts the registrars of tokens have opened. The state does not record that, so it reads each
/// registrar's statement once, follows the final blocks, and stores the result before a snapshot lets them be pruned.
class RegistrarIndex {
 public:
  RegistrarIndex(const ClientService::Dependencies& dependencies, FinalBlockReader& reader, ReceiptLookup& lookup)
      : dependencies_(dependencies), reader_(reader), lookup_(lookup) {}

  /// Starts to follow `scope` if it is new.
  std::shared_ptr<const OpenedAccounts> track_scope(const RegistrarScope& scope);
  /// Returns an error while the accounts of the tracked `scope` may lack one of the finalized state, or if that state
  /// ends before `account_id`, which another node may know as opened.
  std::optional<QueryError> find_uncertainty(const RegistrarScope& scope, std::optional<AccountId> account_id) const;

  void add_final_block(const CommittedBlock& block);
  /// Reads the final blocks that add_final_block() has not received, as after the load of a snapshot.
  void catch_up_scopes();
  /// Calls `on_done` once the accounts are stored.
  void flush_scopes(Callback on_done);

 private:
  struct Tracker {
    RegistrarScope scope;
    std::shared_ptr<OpenedAccounts> accounts = std::make_shared<OpenedAccounts>();
    /// `accounts` has the openings up to this height.
    Height height = 0;
    bool is_reading = false;
    /// While it reads the history: the openings of the later blocks, which are consecutive up to `queued_height`.
    std::vector<AccountId> queued_accounts;
    Height queued_height = 0;
    std::optional<QueryError> read_error;
  };

  /// Reads the history up to the finalized height, unless the tracker is there.
  void catch_up(Tracker& tracker);
  void read_history(Tracker& tracker, Height last_height);
  void retry_later(Tracker& tracker);
  std::filesystem::path get_path(const RegistrarScope& scope) const;
  uint64_t get_generation() const;

  ClientService::Dependencies dependencies_;
  FinalBlockReader& reader_;
  ReceiptLookup& lookup_;
  /// Created for the first scope.
  JobQueue* job_queue_ = nullptr;
  std::map<RegistrarScope, Tracker> trackers_;
};

}  // namespace proofledger
