#include "ledger/generation_rules.hpp"

#include <map>

#include "ledger/effects.hpp"
#include "ledger/state_hash.hpp"

namespace proofledger {
namespace {

template <typename... Kinds>
bool has_any_kind(const Operation& operation) {
  return ((find_kind<Kinds>(operation) != nullptr) || ...);
}

}  // namespace

Transaction make_generation_transaction(const StartGeneration& operation, const Hash& chain_id, const SigningKey& key) {
  // No account ever has this id.
  Transaction transaction{.sender = UINT32_MAX, .operation = operation, .format = TransactionFormat::version_2};
  sign_transaction(transaction, chain_id, key);
  return transaction;
}

const StartGeneration* find_generation_operation(const BlockDescriptor& descriptor,
                                                 std::span<const Transaction> transactions) {
  if (descriptor.transaction_count != 1 || transactions.empty()) return nullptr;
  return find_kind<StartGeneration>(transactions.front().operation);
}

const GenerationStart* evaluate_generation_start(const BlockDescriptor& descriptor,
                                                 std::span<const Transaction> transactions,
                                                 const TransitionContext& context, const Registry& registry) {
  const StartGeneration* operation = find_generation_operation(descriptor, transactions);
  if (operation == nullptr) return nullptr;
  const GenerationStart& start = operation->start;
  if (start.is_extended() && descriptor.rules_version < RulesVersion::version_4) return nullptr;
  const bool is_valid =
      start.generation.number > registry.get_generation() && registry.generations.size() < generation_count_max &&
      context.account_count != 0 && start.placeholder_count <= UINT32_MAX - context.account_count &&
      context.membership != nullptr && verify_generation_start(context.chain_id, *context.membership, *operation);
  return is_valid ? &start : nullptr;
}

void apply_generation_start(Registry& registry, const GenerationStart& start, const BlockDescriptor& descriptor,
                            uint32_t account_count) {
  ++registry.sequence;
  Generation& generation = registry.generations.emplace_back(start.generation);
  uint32_t& first_account = generation.first_retired_account;
  const auto end_account = static_cast<uint32_t>(
      std::min<uint64_t>(uint64_t{first_account} + generation.retired_account_count, account_count));
  // Only certified accounts have been paid, so a start that comes late retires none that a payer relies on.
  first_account = std::max(first_account, std::min(descriptor.certified_account_count, end_account));
  generation.retired_account_count = end_account - std::min(end_account, first_account);
  if (start.suspends_payments && !registry.are_payments_suspended()) registry.roles.push_back(payment_suspension);
}

void revert_generation_start(Registry& registry, bool were_payments_suspended) {
  if (registry.are_payments_suspended() && !were_payments_suspended) registry.roles.pop_back();
  registry.generations.pop_back();
  --registry.sequence;
}

bool awaits_resumed_payments(const Transaction& transaction) {
  const Operation& operation = transaction.operation;
  // Governance signs these itself.
  if (has_any_kind<ChangeMembership, ChangeRegistry, StartGeneration>(operation)) return false;
  // Of an existing account, these change only salts and the sender's one nonce or id.
  if (has_any_kind<OpenAccount, OpenRecoverableAccount, SaltAccounts, AbortAttempt, CancelId>(operation)) return false;
  if (has_any_kind<CancelNonces>(operation)) return get_last_nonce(transaction) != transaction.nonce;
  // These two are reversible, and prevent a payment or a change of control.
  if (has_any_kind<CancelRecovery>(operation)) return false;
  const auto* freezing = find_kind<SetFrozen>(operation);
  return freezing == nullptr || !freezing->is_frozen;
}

bool has_governance_approval(const Transaction& transaction, const TransitionContext& context) {
  if (context.membership == nullptr) return false;
  const auto is_by_governance = [&](const Approval& approval) {
    return approval.account_id == transaction.sender &&
           std::ranges::count(context.membership->governance_keys, approval.public_key) != 0;
  };
  const auto approval_count = std::ranges::count_if(get_approvals(transaction), is_by_governance);
  return approval_count != 0 && approval_count >= context.membership->governance_threshold;
}

AccountId find_first_target(const Transaction& transaction, AccountId first_account) {
  AccountId target = UINT32_MAX;
  const auto add_account = [&](AccountId account_id) {
    if (account_id >= first_account && account_id != transaction.sender) target = std::min(target, account_id);
  };
  visit_named_accounts(transaction, add_account);
  if (const auto* change = find_kind<ChangeRegistry>(transaction.operation)) {
    for (const RoleAssignment& grant : change->delta.grants) add_account(grant.account_id);
  }
  return target;
}

AccountRecord make_placeholder_record() {
  // It has no secret to hide, and with a salt no proof waits for salt_accounts.
  AccountRecord record{.salt = 1};
  record.set_mode(AccountMode::placeholder);
  return record;
}

Hash compute_root_with_placeholders(const MerkleMultiproof& proof, uint32_t placeholder_count) {
  // By level: the root of a full subtree of placeholders.
  const AccountRecord record = make_placeholder_record();
  std::vector<Hash> uniform_roots = hash_account_records({&placeholder_key, 1}, {&record, 1}, NonceTable());
  while (uniform_roots.size() <= 32)
    uniform_roots.push_back(MerkleTree({uniform_roots.back(), uniform_roots.back()}).get_root());

  // With the old and the new last leaf known, each sibling is an old one or a full subtree of placeholders.
  std::map<std::pair<uint32_t, uint32_t>, Hash> old_siblings;
  for (const auto [level, index] : list_sibling_positions(proof.leaf_count, proof.indexes)) {
    const size_t offset = old_siblings.size();
    old_siblings.emplace(std::pair(level, index), proof.siblings[offset]);
  }
  const uint32_t leaf_count = proof.leaf_count + placeholder_count;
  std::vector<uint32_t> indexes(proof.indexes.begin(), proof.indexes.end());
  std::vector<Hash> leaves(proof.leaves.begin(), proof.leaves.end());
  indexes.push_back(leaf_count - 1);
  leaves.push_back(uniform_roots.front());
  std::vector<Hash> siblings;
  for (const auto [level, index] : list_sibling_positions(leaf_count, indexes)) {
    const auto old_sibling = old_siblings.find({level, index});
    siblings.push_back(old_sibling != old_siblings.end() ? old_sibling->second : uniform_roots[level]);
  }
  return compute_multiproof_root({leaf_count, indexes, leaves, siblings}).value();
}

}  // namespace proofledger
