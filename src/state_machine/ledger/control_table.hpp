#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>

#include "chain/block_descriptor.hpp"
#include "ledger/account_record.hpp"

namespace proofledger {

/// The controls of the accounts that have any, in two versions: current and finalized. It maintains
/// AccountRecord::has_controls, so other accounts cause no search.
class ControlTable {
 public:
  using RecordFinder = std::function<AccountRecord*(AccountId)>;

  /// `listener` receives the account of each later change of the current version, and of each reversal.
  void set_listener(std::function<void(AccountId)> listener) { listener_ = std::move(listener); }
  /// Sets both versions of an account that has no unfinalized change.
  void load_controls(AccountId account_id, const OptionalControls& controls, AccountRecord& record);

  /// Changes the controls for an applied `transaction`: by its kind, or by what its hot keys spend.
  void apply_transaction(const Transaction& transaction, const BlockDescriptor& descriptor,
                         const RecordFinder& find_record);
  /// Undoes the last apply_transaction(), which must be unfinalized.
  void revert_transaction(const Transaction& transaction, const RecordFinder& find_record);
  // The next two do the same for the account that `transaction` opens.
  void apply_opening(const Transaction& transaction, Height height, AccountId account_id, AccountRecord& record);
  void revert_opening(AccountRecord& record);
  void finalize(Height height);

  // The next two take the account's record of the same version. The next non-const call invalidates the reference.
  const OptionalControls& get_controls(AccountId account_id, const AccountRecord& record) const {
    return record.has_controls ? controls_.at(account_id) : no_controls_;
  }
  const OptionalControls& get_finalized_controls(AccountId account_id, const AccountRecord& record) const {
    if (!record.has_controls) return no_controls_;
    const auto entry = finalized_controls_.find(account_id);
    return entry != finalized_controls_.end() ? entry->second.controls : controls_.at(account_id);
  }

 private:
  struct Change {
    Height height = 0;
    AccountId account_id = 0;
    OptionalControls old_controls;
    OptionalControls new_controls;
  };
  struct FinalizedControls {
    OptionalControls controls;
    size_t unfinalized_change_count = 0;
  };

  /// Calls visit(account_id, amount) for each hot key that spends in `transaction`. Its spending does not affect them.
  template <typename Visitor>
  void visit_spending(const Transaction& transaction, const RecordFinder& find_record, const Visitor& visit) const;
  void change_controls(AccountId account_id, AccountControls controls, Height height, AccountRecord& record);
  /// Undoes the last change_controls(), whose account has `record`.
  void revert_change(AccountRecord& record);
  void store_controls(AccountId account_id, const OptionalControls& controls, AccountRecord& record);
  void release_finalized_controls(AccountId account_id);

  OptionalControls no_controls_;
  /// Each has a value.
  boost::unordered_flat_map<AccountId, OptionalControls> controls_;
  std::deque<Change> unfinalized_changes_;
  /// Only for the accounts of `unfinalized_changes_`.
  boost::unordered_flat_map<AccountId, FinalizedControls> finalized_controls_;
  std::function<void(AccountId)> listener_;
};

}  // namespace proofledger
