#pragma once

#include <memory>

#include "chain/block_descriptor.hpp"
#include "crypto/merkle.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// Also the limit of the sum of their weights.
inline constexpr uint32_t block_transaction_count_max = 65536;

/// The input of execution.
struct Block {
  BlockDescriptor descriptor;
  Hash ordering_id;
  std::vector<Transaction> transactions;
  /// Its leaves are the transaction hashes, and its root is descriptor.data_root.
  MerkleTree data_tree;

  BlockKey get_key() const { return {descriptor.height, ordering_id}; }
};
using BlockPtr = std::shared_ptr<const Block>;

/// Why a transaction changes nothing. None of these is an outcome: its nonce is not consumed by it. nonce_used refers
/// to the transaction's own nonce; a cancellation that covers another used nonce has invalid_fields.
enum class SkipReason : uint8_t {
  unknown_sender,
  nonce_used,
  expired,
  wrong_key,
  nonce_ranges_full,
  invalid_fields,
  not_authorized,
  attempt_used,
  /// The attempt is unused, but its predecessor has not failed.
  attempt_not_open,
  wrong_generation,
  /// The transaction has an id, and its sender has not enabled ids.
  import_required,
  /// The transaction has format 1, and its sender is no longer a legacy wallet.
  format_not_accepted,
  /// It names an existing account, other than its sender, at or above the block's certified_account_count.
  account_not_certified,
  /// See awaits_resumed_payments().
  payments_suspended,
};
constexpr SkipReason get_last_enumerator(SkipReason) {
  return SkipReason::payments_suspended;
}

/// Returns the enumerator's name.
const char* get_skip_reason_name(SkipReason reason);

using ExecutionResult = std::variant<Outcome, SkipReason>;

/// What execution did with each transaction of a block.
struct BlockResults {
  std::vector<ExecutionResult> results;
  /// Number of accounts before the block, and so the id of the first account that it opens.
  uint32_t initial_account_count = 0;
};

/// The outcome tree of a block.
struct BlockOutcomes {
  std::vector<OutcomeRecord> records;
  /// For each record, the index of its transaction in the block.
  std::vector<uint32_t> transaction_indexes;
  MerkleTree tree;
};

/// Returns the records of the consecutive `transactions` that consumed a nonce. `transaction_hashes` and `results` have
/// one element for each transaction.
std::vector<OutcomeRecord> list_outcome_records(std::span<const Transaction> transactions,
                                                std::span<const Hash> transaction_hashes, const BlockResults& results);

BlockOutcomes build_block_outcomes(const Block& block, const BlockResults& results);

}  // namespace proofledger
