#pragma once

// The ids of a witness: the paths of the id tries that its transactions read.

#include <map>

#include "ids/partial_id_trie.hpp"
#include "ledger/attempt.hpp"
#include "ledger/segment.hpp"

namespace proofledger {

/// Fails with "id_trie_invalid" unless the untrusted `bytes` encode the trie whose root `sections` has, or lacks.
Result<PartialIdTrie> decode_id_trie(ByteSpan bytes, const AccountSections& sections);

/// Returns the slots of visit_id_slots() of each account below `account_count` that has any.
std::map<AccountId, std::vector<IdSlot>> list_witness_slots(std::span<const Transaction> transactions,
                                                            uint32_t account_count);

class PartialIds {
 public:
  /// Fails with "witness_invalid" unless witness.id_tries match witness.accounts, which are those of
  /// list_witness_accounts(), and reveal every slot of list_witness_slots().
  static Result<PartialIds> create(const SegmentWitness& witness);

  // The next two take an attempt that the witness names. An account that its segment opens starts without an entry.
  AttemptState get_state(AccountId account_id, const PaymentAttempt& payment);
  void set_state(AccountId account_id, const PaymentAttempt& payment, AttemptState state);

  AccountSections get_sections(AccountId account_id) const;
  /// Sets id_tries and the accounts' sections in `segment`, a part of the witness that executes next.
  void export_ids(SegmentWitness& segment);

 private:
  std::map<AccountId, PartialIdTrie> tries_;
  /// Those before the segment, of the accounts that had any.
  std::map<AccountId, AccountSections> initial_sections_;
};

}  // namespace proofledger
