#include "ledger/finalized_tree.hpp"

#include "ledger/state_hash.hpp"

namespace proofledger {
namespace {

constexpr uint32_t subtree_account_count = uint32_t{1} << FinalizedTree::subtree_level;

void append_siblings(std::vector<Hash> leaves, uint32_t index, std::vector<Hash>& siblings) {
  const std::vector<Hash> proof = MerkleTree(std::move(leaves)).create_multiproof({&index, 1});
  siblings.insert(siblings.end(), proof.begin(), proof.end());
}

}  // namespace

FinalizedTree::Update FinalizedTree::create_update(const StateTree& tree, const ExecutedBlock& executed) {
  const std::span<const Hash> roots = tree.get_level(subtree_level);
  Update update{.subtree_count = roots.size()};
  // A large block changes most subtrees, and copying all roots is cheaper than reading its transactions again.
  if (executed.block->transactions.size() > roots.size() / 2 || executed.generation_start != nullptr) {
    update.changed_roots.resize(roots.size());
    for (uint32_t index = 0; index < roots.size(); ++index) update.changed_roots[index] = {index, roots[index]};
    return update;
  }
  std::vector<bool> is_listed(roots.size());
  const auto list_subtree = [&](AccountId account_id) {
    const uint32_t index = account_id / subtree_account_count;
    if (index >= roots.size() || is_listed[index]) return;
    is_listed[index] = true;
    update.changed_roots.emplace_back(index, roots[index]);
  };
  AccountId next_account_id = executed.results.initial_account_count;
  get_executed_span(executed).visit_outcomes([&](const Transaction& transaction, Outcome outcome) {
    visit_modified_accounts(transaction, outcome, list_subtree);
    // A failure changes the entry counts of its cosigners, which need not exist.
    for (const Cosignature& cosignature : get_cosignatures(transaction.operation)) list_subtree(cosignature.account_id);
    if (opens_account(transaction, outcome)) list_subtree(next_account_id++);
  });
  return update;
}

void FinalizedTree::reset_roots(const StateTree& tree) {
  const std::span<const Hash> roots = tree.get_level(subtree_level);
  subtree_roots_.assign(roots.begin(), roots.end());
}

void FinalizedTree::apply_update(const Update& update) {
  subtree_roots_.resize(update.subtree_count);
  for (const auto& [index, root] : update.changed_roots) subtree_roots_[index] = root;
}

std::vector<Hash> FinalizedTree::create_proof(const AccountStore& store, const IdTrieView& ids,
                                              AccountId account_id) const {
  const uint32_t leaf_index = account_id % subtree_account_count;
  const AccountId first_id = account_id - leaf_index;
  std::vector<const AccountRecord*> records(
      std::min(subtree_account_count, store.get_finalized_account_count() - first_id));
  for (uint32_t index = 0; index < records.size(); ++index)
    records[index] = &store.get_finalized_record(first_id + index);
  std::vector<Hash> leaves(records.size());
  hash_account_records(records, store.get_nonce_table(), leaves);
  for (uint32_t index = 0; index < leaves.size(); ++index) {
    const AccountSections sections =
        add_entry_count(make_sections(ids.get_finalized_root(first_id + index)),
                        store.get_entry_counts().get_finalized_count(first_id + index), records[index]->salt);
    leaves[index] = hash_leaf(leaves[index], sections);
  }

  std::vector<Hash> siblings;
  append_siblings(std::move(leaves), leaf_index, siblings);
  append_siblings(subtree_roots_, account_id / subtree_account_count, siblings);
  return siblings;
}

}  // namespace proofledger
