#pragma once

#include <functional>

#include "ledger/account.hpp"
#include "ledger/block.hpp"
#include "proof/statement.hpp"

namespace proofledger {

struct AccountRecord;
class NonceTable;

/// Everything that a prover needs to execute consecutive transactions of one block. The segment seals the block if it
/// includes the last transaction. Only the one segment of an empty block has no transactions.
struct SegmentWitness {
  BlockHeader parent_header;
  BlockDescriptor descriptor;
  /// Data and outcome trees of the block's transactions before the segment.
  MerkleFrontier data_frontier;
  MerkleFrontier outcome_frontier;
  /// After those transactions. The statement's first checkpoint binds it.
  Hash next_membership_hash;
  std::vector<Transaction> transactions;

  /// The state before the segment: its size, exactly the accounts of list_witness_accounts(), and their multiproof.
  uint32_t account_count = 0;
  std::vector<AccountId> account_ids;
  std::vector<Account> accounts;
  std::vector<Hash> state_siblings;
  /// hash_registry() of that state, and the registry itself exactly if a transaction reads it.
  std::optional<Hash> registry_hash;
  std::optional<Registry> registry;
  /// An encoded PartialIdTrie for each account of list_witness_slots(), which reveals those slots.
  std::vector<Bytes> id_tries;

  /// The transactions are packed.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
};

/// Returns the ascending ids of the accounts that a witness for `transactions` contains: every existing one of
/// visit_named_accounts(), and the last account if a transaction may append one or has no existing sender, or if
/// there is no transaction. The last account's path holds every sibling that appended leaves need.
std::vector<AccountId> list_witness_accounts(std::span<const Transaction> transactions, uint32_t account_count);

/// Returns the accounts with witness.account_ids, without keys, sections, entry counts, reservations and controls.
/// Their nonce trees reveal what witness.transactions read.
std::vector<Account> export_witness_accounts(const SegmentWitness& witness, const NonceTable& nonce_table,
                                             const std::function<const AccountRecord&(AccountId)>& get_record);

/// Sets registry_hash and registry of `witness`, which has its transactions.
void export_witness_registry(const Registry& registry, const std::optional<Hash>& registry_hash,
                             SegmentWitness& witness);

/// Returns about the bytes of memory that `witness` occupies.
size_t estimate_witness_size(const SegmentWitness& witness);

/// Returns the witnesses of `segment_count` nearly equal parts of the untrusted `witness`, which has at least that many
/// transactions. No proof depends on the result: replay_segment() checks each part anew.
Result<std::vector<SegmentWitness>> split_witness(const ChainContext& chain, const SegmentWitness& witness,
                                                  uint32_t segment_count);

/// The program that a segment proof attests. It trusts nothing in `witness`: it derives the initial state root from the
/// multiproof, verifies every signature, executes, checks conservation and, when it seals the block, checks the data
/// against the descriptor and derives the header. A bad signature fails with the code "signature_invalid".
Result<Statement> replay_segment(const ChainContext& chain, const SegmentWitness& witness);

}  // namespace proofledger
