#pragma once

// The rules of start_generation. It acts on a whole block, of which it must be the only transaction. It needs no
// account, so it has no outcome: the rules for single transactions skip it, and no client ever decodes it.

#include "crypto/merkle.hpp"
#include "ledger/transition.hpp"

namespace proofledger {

/// Keeps the registry, which each proof of it carries, under 60 KiB more.
inline constexpr size_t generation_count_max = 1024;

/// Returns a transaction that provers accept. `key` is any key.
Transaction make_generation_transaction(const StartGeneration& operation, const Hash& chain_id, const SigningKey& key);

/// Returns the operation of the only transaction of a block, or null. `transactions` are any of that block.
const StartGeneration* find_generation_operation(const BlockDescriptor& descriptor,
                                                 std::span<const Transaction> transactions);

/// Returns the start that the block applies to `registry`, or null. It points into `transactions`.
const GenerationStart* evaluate_generation_start(const BlockDescriptor& descriptor,
                                                 std::span<const Transaction> transactions,
                                                 const TransitionContext& context, const Registry& registry);

// The caller also appends or removes start.placeholder_count copies of make_placeholder_record(), which
// `account_count` excludes.
void apply_generation_start(Registry& registry, const GenerationStart& start, const BlockDescriptor& descriptor,
                            uint32_t account_count);
void revert_generation_start(Registry& registry, bool were_payments_suspended);

/// Returns true if `transaction` needs has_governance_approval() while payments are suspended, because a lost block may
/// have revoked the sender's key or role. That is every kind but the listed ones, which move no funds and change the
/// control or mode of no existing account.
bool awaits_resumed_payments(const Transaction& transaction);
/// Returns true if the threshold of the block's governance keys is among the approvals for the sender of `transaction`,
/// which has passed has_valid_approvals().
bool has_governance_approval(const Transaction& transaction, const TransitionContext& context);

/// Returns the lowest id from `first_account` on, other than the sender's, that `transaction` affects if it applies, or
/// UINT32_MAX. A sender proves by its key which account it means; any other account is named only by its id.
AccountId find_first_target(const Transaction& transaction, AccountId first_account);

AccountRecord make_placeholder_record();
inline constexpr PublicKey placeholder_key{};

/// Returns the root of the tree of `proof` after `placeholder_count` placeholders are appended, in logarithmic time.
/// `proof` is valid and has the last leaf, and `placeholder_count` is not 0.
Hash compute_root_with_placeholders(const MerkleMultiproof& proof, uint32_t placeholder_count);

}  // namespace proofledger
