#pragma once

#include "ledger/account.hpp"
#include "ledger/attempt.hpp"

namespace proofledger {

/// Proves the last used attempt of ids of one account against a state root.
struct IdProof {
  AccountId account_id = 0;
  std::vector<IdStatus> statuses;
  /// The account's leaf without its sections. It hides the balance.
  Hash base_hash;
  AccountSections sections;
  /// Present exactly if `sections` is empty. Without it, any leaf could pass for a base hash.
  std::optional<Account> account;
  /// The encoded PartialIdTrie. It reveals each status' attempt, and the successor of a failed one.
  Bytes id_trie;
  // As in an AccountProof.
  uint32_t account_count = 0;
  std::vector<Hash> siblings;
  std::optional<Hash> registry_hash;
};

/// Returns the slots that a proof of `statuses` reveals.
std::vector<IdSlot> list_proven_slots(std::span<const IdStatus> statuses);

/// `account_proof` has the sections that go with the encoded `id_trie`.
IdProof make_id_proof(AccountProof account_proof, std::vector<IdStatus> statuses, Bytes id_trie);

/// Fails with "id_proof_invalid" unless each of proof.statuses holds in the state of `state_root`.
Status verify_id_proof(const IdProof& proof, const Hash& state_root);

/// Fails with "id_proof_invalid" if `proof` does not cover `id`. It verifies nothing else.
Result<IdStatus> read_id_status(const IdProof& proof, const PaymentId& id);

}  // namespace proofledger
