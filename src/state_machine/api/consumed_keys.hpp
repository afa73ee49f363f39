#pragma once

#include <map>

#include "api/messages.hpp"
#include "ledger/attempt.hpp"

namespace proofledger {

inline TransactionKey make_attempt_key(AccountId account_id, const PaymentAttempt& payment) {
  return {account_id, no_nonce, payment};
}

/// Returns text such as "nonce 5 of sender 7", for error messages.
std::string format_transaction_key(const TransactionKey& key);

/// Calls visit(first_key, last_key) for each inclusive range of keys that `transaction` consumes when it has `outcome`.
template <typename Visitor>
void visit_consumed_keys(const Transaction& transaction, Outcome outcome, const Visitor& visit) {
  if (!transaction.payment) {
    visit(get_transaction_key(transaction), TransactionKey{transaction.sender, get_last_nonce(transaction)});
  }
  visit_used_attempts(transaction, outcome, [&](AccountId account_id, const PaymentAttempt& payment, AttemptState) {
    const TransactionKey key = make_attempt_key(account_id, payment);
    visit(key, key);
  });
}

inline bool consumes_key(const Transaction& transaction, Outcome outcome, const TransactionKey& key) {
  bool is_consumed = false;
  visit_consumed_keys(transaction, outcome, [&](const TransactionKey& first, const TransactionKey& last) {
    is_consumed |= first == key || (!key.payment && first < key && key <= last);
  });
  return is_consumed;
}

/// Finds the value of the transaction that consumed a key. No two of the transactions may consume the same key.
template <typename Value>
class ConsumedKeyMap {
 public:
  void add_transaction(const Transaction& transaction, Outcome outcome, const Value& value) {
    visit_consumed_keys(transaction, outcome, [&](const TransactionKey& first, const TransactionKey& last) {
      entries_.insert(entries_.end(), {last, {first, value}});
    });
  }

  const Value* find_value(const TransactionKey& key) const {
    const auto entry = entries_.lower_bound(key);
    return entry == entries_.end() || entry->second.first > key ? nullptr : &entry->second.second;
  }

 private:
  /// The first key and the value, by the last key.
  std::map<TransactionKey, std::pair<TransactionKey, Value>> entries_;
};

}  // namespace proofledger
