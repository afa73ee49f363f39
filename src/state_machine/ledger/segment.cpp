#include "ledger/segment.hpp"

#include <algorithm>
#include <map>

#include "base/assert.hpp"
#include "base/overloaded.hpp"
#include "ledger/application.hpp"
#include "ledger/block_progress.hpp"
#include "ledger/currency_totals.hpp"
#include "ledger/generation_rules.hpp"
#include "ledger/packed_transactions.hpp"
#include "ledger/partial_ids.hpp"
#include "ledger/partial_tree.hpp"
#include "ledger/reservation_rules.hpp"
#include "ledger/segment_split.hpp"
#include "ledger/state_hash.hpp"
#include "ledger/unprovable_transactions.hpp"

namespace proofledger {
namespace {

/// The part of the state that a witness contains, and the accounts that its segment opens.
class PartialState {
 public:
  /// `witness` must have passed check_witness(), and must outlive this object.
  PartialState(const SegmentWitness& witness, PartialIds ids)
      : account_count_(witness.account_count),
        account_ids_(witness.account_ids),
        ids_(std::move(ids)),
        siblings_(witness.state_siblings),
        registry_(witness.registry.value_or(Registry())) {
    for (const Account& account : witness.accounts) {
      entry_counts_.load_count(account_ids_[records_.size()], account.entry_count);
      records_.push_back(nonce_table_.create_record(account));
      keys_.push_back(account.key);
      reservations_.load_set(account_ids_[records_.size() - 1], account.reservations, records_.back());
      controls_.load_controls(account_ids_[records_.size() - 1], account.controls, records_.back());
    }
  }

  ExecutionResult execute(const Transaction& transaction, const BlockDescriptor& descriptor,
                          TransitionContext context) {
    context.account_count = account_count_;
    const auto find = [this](AccountId account_id) { return find_record(account_id); };
    const auto get_key = [this](AccountId account_id) -> const PublicKey& { return keys_[get_index(account_id)]; };
    const auto get_state = [this](AccountId account_id, const PaymentAttempt& payment) {
      return ids_.get_state(account_id, payment);
    };
    const ExecutionResult result = evaluate_transaction(
        transaction, context, {find, get_key, nonce_table_, registry_, reservations_, controls_, get_state});
    if (const auto* outcome = std::get_if<Outcome>(&result)) {
      apply_outcome(transaction, *outcome, descriptor,
                    StateWriter{find, nonce_table_, registry_, ids_, entry_counts_, reservations_, controls_});
      if (const auto rotation = find_rotated_key(transaction, *outcome)) {
        keys_[get_index(rotation->account_id)] = rotation->new_key;
      }
      if (opens_account(transaction, *outcome)) {
        keys_.push_back(get_opened_key(transaction));
        records_.push_back(make_opened_record(transaction, descriptor, account_count_));
        controls_.apply_opening(transaction, descriptor.height, account_count_, records_.back());
        account_ids_.push_back(account_count_++);
      }
    }
    return result;
  }

  /// Must be the last change. The placeholders exist only in compute_root(), so their number costs nothing.
  void execute_generation_start(const SegmentWitness& witness, TransitionContext context) {
    context.account_count = account_count_;
    const GenerationStart* start =
        evaluate_generation_start(witness.descriptor, witness.transactions, context, registry_);
    if (start == nullptr) return;
    apply_generation_start(registry_, *start, witness.descriptor, account_count_);
    placeholder_count_ = start->placeholder_count;
  }

  /// Returns false if the sender's nonce tree omits a nonce that execute() reads.
  bool are_nonces_revealed(const Transaction& transaction) {
    const AccountRecord* sender = find_record(transaction.sender);
    const UsedNonces* set = sender != nullptr ? nonce_table_.find_set(*sender) : nullptr;
    return set == nullptr || transaction.payment ||
           (set->tree.is_nonce_revealed(transaction.nonce) && set->tree.is_nonce_revealed(get_last_nonce(transaction)));
  }

  /// Appending accounts does not change the siblings, because the old last account is among the known leaves.
  Result<Hash> compute_root() const {
    if (account_count_ == 0 && siblings_.empty()) return hash_state_root(0, Hash(), hash_registry(registry_));
    const std::vector<Hash> leaves = compute_leaves();
    const MerkleMultiproof proof{account_count_, account_ids_, leaves, siblings_};
    const std::optional<Hash> tree_root = placeholder_count_ == 0
                                              ? compute_multiproof_root(proof)
                                              : compute_root_with_placeholders(proof, placeholder_count_);
    if (!tree_root) return make_multiproof_error();
    return hash_state_root(account_count_ + placeholder_count_, *tree_root, hash_registry(registry_));
  }

  Result<PartialTree> create_tree() const {
    const std::vector<Hash> leaves = compute_leaves();
    std::optional<PartialTree> tree = PartialTree::create({account_count_, account_ids_, leaves, siblings_});
    if (!tree) return make_multiproof_error();
    return std::move(*tree);
  }

  /// Sets the accounts of `segment`, whose transactions execute next. `tree` is up to date.
  void export_accounts(const PartialTree& tree, SegmentWitness& segment) {
    segment.account_count = account_count_;
    segment.account_ids = list_witness_accounts(segment.transactions, account_count_);
    segment.state_siblings = tree.create_multiproof(segment.account_ids);
    segment.accounts = export_witness_accounts(
        segment, nonce_table_,
        [this](AccountId account_id) -> const AccountRecord& { return *find_record(account_id); });
    ids_.export_ids(segment);
    for (size_t index = 0; index < segment.accounts.size(); ++index) {
      segment.accounts[index].key = keys_[get_index(segment.account_ids[index])];
      segment.accounts[index].entry_count = entry_counts_.get_count(segment.account_ids[index]);
      segment.accounts[index].controls =
          controls_.get_controls(segment.account_ids[index], *find_record(segment.account_ids[index]));
    }
    export_witness_reservations(segment, [this](AccountId account_id) -> const ReservationSet& {
      return reservations_.get_set(account_id, *find_record(account_id));
    });
    export_witness_registry(registry_, hash_registry(registry_), segment);
  }

  /// Brings `tree` up to date after the transactions of `segment` have executed.
  void update_tree(const SegmentWitness& segment, PartialTree& tree) {
    std::vector<AccountId> account_ids = segment.account_ids;
    for (AccountId opened = segment.account_count; opened < account_count_; ++opened) account_ids.push_back(opened);
    std::vector<KeyedRecord> records;
    records.reserve(account_ids.size());
    for (const AccountId account_id : account_ids) {
      const size_t index = get_index(account_id);
      records.push_back({&keys_[index], &records_[index]});
    }
    std::vector<Hash> leaves(records.size());
    hash_account_records(records, nonce_table_, leaves);
    for (size_t index = 0; index < leaves.size(); ++index)
      extend_leaf(account_ids[index], *records[index].record, leaves[index]);
    tree.update_leaves(account_ids, leaves);
  }

  CurrencyTotals compute_totals() const {
    CurrencyTotals totals;
    for (const AccountRecord& record : records_) totals.add_balance(record.currency, record.balance);
    return totals;
  }

  /// Is empty if the witness omits it.
  const Registry& get_registry() const { return registry_; }

 private:
  std::vector<Hash> compute_leaves() const {
    std::vector<Hash> leaves = hash_account_records(keys_, records_, nonce_table_);
    for (size_t index = 0; index < leaves.size(); ++index)
      extend_leaf(account_ids_[index], records_[index], leaves[index]);
    return leaves;
  }

  /// Replaces the base hash of the account in `leaf` by its leaf.
  void extend_leaf(AccountId account_id, const AccountRecord& record, Hash& leaf) const {
    leaf = hash_leaf(leaf, add_salted_sections(ids_.get_sections(account_id), entry_counts_.get_count(account_id),
                                               reservations_.get_set(account_id, record),
                                               controls_.get_controls(account_id, record), record.salt));
  }

  tl::unexpected<Error> make_multiproof_error() const {
    return make_error("witness_invalid", "{} siblings are not a multiproof of {} among {} accounts", siblings_.size(),
                      account_ids_.size(), account_count_);
  }

  /// Only account_count_, which the root binds, decides whether an account exists.
  AccountRecord* find_record(AccountId account_id) {
    return account_id < account_count_ ? &records_[get_index(account_id)] : nullptr;
  }

  size_t get_index(AccountId account_id) const {
    const auto position = std::ranges::lower_bound(account_ids_, account_id);
    PROOFLEDGER_ASSERT(position != account_ids_.end() && *position == account_id, "the witness lacks account {}",
                       account_id);
    return position - account_ids_.begin();
  }

  uint32_t account_count_;
  uint32_t placeholder_count_ = 0;
  std::vector<AccountId> account_ids_;
  std::vector<AccountRecord> records_;
  std::vector<PublicKey> keys_;
  NonceTable nonce_table_;
  PartialIds ids_;
  EntryCounts entry_counts_;
  ReservationTable reservations_;
  ControlTable controls_;
  std::span<const Hash> siblings_;
  Registry registry_;
};

Status check_parent(const ChainContext& chain, const BlockHeader& parent, const BlockDescriptor& descriptor) {
  const bool is_in_epoch = parent.epoch == chain.membership.epoch || parent == chain.base_header;
  if (!is_in_epoch || parent.next_membership_hash != chain.membership_hash) {
    return make_error("witness_invalid", "parent_header of epoch {} does not name the membership of epoch {}",
                      parent.epoch, chain.membership.epoch);
  }
  if (descriptor.height == 0 || descriptor.height - 1 != parent.height ||
      descriptor.parent_ordering_id != parent.ordering_id) {
    return make_error("witness_invalid", "the descriptor of height {} is not the child of parent_header of height {}",
                      descriptor.height, parent.height);
  }
  return {};
}

Status check_position(const SegmentWitness& witness) {
  const uint64_t begin = witness.data_frontier.leaf_count;
  const uint64_t end = begin + witness.transactions.size();
  const uint32_t transaction_count = witness.descriptor.transaction_count;
  if (transaction_count > block_transaction_count_max) {
    return make_error("witness_invalid", "transaction_count {} exceeds the maximum {}", transaction_count,
                      block_transaction_count_max);
  }
  if (end > transaction_count || (begin == end && transaction_count != 0)) {
    return make_error("witness_invalid", "transactions [{}, {}) are not a segment of a block of {}", begin, end,
                      transaction_count);
  }
  if (!witness.data_frontier.is_well_formed() || !witness.outcome_frontier.is_well_formed() ||
      witness.outcome_frontier.leaf_count > begin) {
    return make_error("witness_invalid", "the frontiers of {} transactions and {} outcomes are malformed", begin,
                      witness.outcome_frontier.leaf_count);
  }
  return {};
}

Status check_accounts(const SegmentWitness& witness) {
  const std::vector<AccountId> expected_ids = list_witness_accounts(witness.transactions, witness.account_count);
  if (witness.account_ids != expected_ids || witness.accounts.size() != expected_ids.size()) {
    return make_error("witness_invalid", "{} account_ids and {} accounts differ from the {} that the segment reads",
                      witness.account_ids.size(), witness.accounts.size(), expected_ids.size());
  }
  for (const Account& account : witness.accounts) {
    if (const Status status = validate_account(account); !status) {
      return make_error("witness_invalid", "an account is malformed: {}", status.error().message);
    }
  }
  return {};
}

/// Without a registry_hash there is no generation, so an empty registry retires the same accounts: none.
bool needs_registry(const SegmentWitness& witness) {
  return witness.registry_hash || std::ranges::any_of(witness.transactions, reads_registry);
}

Status check_state(const ChainContext& chain, const SegmentWitness& witness) {
  PROOFLEDGER_RETURN_IF_ERROR(check_accounts(witness));
  PROOFLEDGER_RETURN_IF_ERROR(check_witness_reservations(witness));
  if (witness.registry.has_value() != needs_registry(witness)) {
    return make_error("witness_invalid", "registry must be present exactly if it has a hash or a transaction reads it");
  }
  if (!witness.registry) return {};
  if (!validate_registry(*witness.registry, chain.genesis) ||
      hash_registry(*witness.registry) != witness.registry_hash) {
    return make_error("witness_invalid", "registry is malformed, or does not match registry_hash");
  }
  return {};
}

/// Checks all of `witness` that needs no state root.
Result<PartialIds> check_witness(const ChainContext& chain, const SegmentWitness& witness) {
  PROOFLEDGER_RETURN_IF_ERROR(check_parent(chain, witness.parent_header, witness.descriptor));
  PROOFLEDGER_RETURN_IF_ERROR(check_position(witness));
  PROOFLEDGER_RETURN_IF_ERROR(check_state(chain, witness));
  return PartialIds::create(witness);
}

Result<BlockProgress> derive_initial_progress(const SegmentWitness& witness, const PartialState& state) {
  const Result<Hash> state_root = state.compute_root();
  PROOFLEDGER_RETURN_IF_ERROR(state_root);
  if (witness.data_frontier.leaf_count == 0 && *state_root != witness.parent_header.state_root) {
    return make_error("witness_invalid", "the accounts do not lead to the state root of height {}",
                      witness.parent_header.height);
  }
  if (witness.data_frontier.leaf_count == 0 &&
      witness.next_membership_hash != witness.parent_header.next_membership_hash) {
    return make_error("witness_invalid", "next_membership_hash is not that of height {}", witness.parent_header.height);
  }
  return BlockProgress{witness.data_frontier, witness.outcome_frontier, *state_root, witness.next_membership_hash};
}

Status check_signatures(const ChainContext& chain, const SegmentWitness& witness) {
  const std::vector<uint32_t> invalid_indexes = find_unprovable_transactions(witness.transactions, chain.chain_id);
  if (invalid_indexes.empty()) return {};
  return make_error("signature_invalid",
                    "transaction {} of block {} has an invalid signature or assigns an unusable key",
                    witness.data_frontier.leaf_count + invalid_indexes.front(), witness.descriptor.height);
}

Status check_revealed_nonces(const SegmentWitness& witness, PartialState& state) {
  for (const Transaction& transaction : witness.transactions) {
    if (!state.are_nonces_revealed(transaction)) {
      return make_error("witness_invalid", "the nonce_tree of account {} omits the nonces from {}", transaction.sender,
                        transaction.nonce);
    }
  }
  return {};
}

/// Executes the transactions of `witness` on `state` and advances `progress` past them, apart from its state_root.
Status execute_segment(const ChainContext& chain, const SegmentWitness& witness, PartialState& state,
                       BlockProgress& progress) {
  // Inside a block, the initial root is only a claim, so its balances may be ones that execution never produces.
  CurrencyTotals expected_totals = state.compute_totals();
  if (expected_totals.exceeds_amount_max()) {
    return make_error("witness_invalid", "the balances of a currency sum to more than {}", amount_max);
  }
  const Registry initial_registry = state.get_registry();
  const bool exceeds_supply = expected_totals.exceeds_supply(initial_registry);
  BlockResults results{.initial_account_count = witness.account_count};
  TransitionContext context{.chain_id = chain.chain_id};
  context.set_block(witness.descriptor, compute_lag_max_ms(chain.genesis.proof_profile));
  for (const Transaction& transaction : witness.transactions) {
    if (exceeds_supply && !state.get_registry().roles.empty()) {
      return make_error("witness_invalid", "the balances of a currency sum to more than its supply");
    }
    context.membership = progress.next_membership_hash == chain.membership_hash ? &chain.membership : nullptr;
    results.results.push_back(state.execute(transaction, witness.descriptor, context));
    if (changes_membership(transaction, results.results.back())) {
      progress.next_membership_hash = hash_membership(derive_next_membership(chain.membership, transaction));
    }
  }
  state.execute_generation_start(witness, context);
  expected_totals.add_supply_changes(initial_registry, state.get_registry());
  if (state.compute_totals() != expected_totals) {
    return make_error("supply_not_conserved", "in block {}, the balances and the supply change by different amounts",
                      witness.descriptor.height);
  }
  const std::vector<Hash> hashes = hash_transactions(witness.transactions);
  progress.data_frontier.append(hashes);
  progress.outcome_frontier.append(hash_outcome_records(list_outcome_records(witness.transactions, hashes, results)));
  return {};
}

Result<Checkpoint> derive_end_checkpoint(const ChainContext& chain, const SegmentWitness& witness,
                                         const BlockProgress& progress) {
  if (progress.data_frontier.leaf_count < witness.descriptor.transaction_count) {
    return derive_checkpoint(witness.parent_header, witness.descriptor, progress);
  }
  if (progress.data_frontier.compute_root() != witness.descriptor.data_root) {
    return make_error("witness_invalid", "the transactions do not lead to the data_root of block {}",
                      witness.descriptor.height);
  }
  return make_boundary_checkpoint(
      derive_header(chain.membership.epoch, witness.parent_header, witness.descriptor, progress));
}

}  // namespace

void SegmentWitness::encode_to(Writer& writer) const {
  boost::pfr::for_each_field(
      *this, Overloaded{[&](const std::vector<Transaction>& field) { write_packed_transactions(writer, field); },
                        [&](const auto& field) { writer.write(field); }});
}

void SegmentWitness::decode_from(Reader& reader) {
  transactions.clear();
  boost::pfr::for_each_field(
      *this, Overloaded{[&](std::vector<Transaction>& field) { read_packed_transactions(reader, field); },
                        [&](auto& field) { reader.read(field); }});
}

std::vector<AccountId> list_witness_accounts(std::span<const Transaction> transactions, uint32_t account_count) {
  if (account_count == 0) return {};
  std::vector<AccountId> account_ids;
  for (const Transaction& transaction : transactions) {
    visit_named_accounts(transaction, [&](AccountId account_id) { account_ids.push_back(account_id); });
    if (find_opening(transaction.operation) || find_kind<StartGeneration>(transaction.operation) != nullptr ||
        transaction.sender >= account_count)
      account_ids.push_back(account_count - 1);
  }
  std::erase_if(account_ids, [&](AccountId account_id) { return account_id >= account_count; });
  if (account_ids.empty()) return {account_count - 1};
  std::ranges::sort(account_ids);
  account_ids.erase(std::ranges::unique(account_ids).begin(), account_ids.end());
  return account_ids;
}

std::vector<Account> export_witness_accounts(const SegmentWitness& witness, const NonceTable& nonce_table,
                                             const std::function<const AccountRecord&(AccountId)>& get_record) {
  std::map<AccountId, std::vector<NonceRange>> revealed_nonces;
  for (const Transaction& transaction : witness.transactions) {
    if (transaction.payment || transaction.sender >= witness.account_count) continue;
    if (!get_record(transaction.sender).has_nonce_set) continue;
    std::vector<NonceRange>& ranges = revealed_nonces[transaction.sender];
    ranges.push_back({transaction.nonce, transaction.nonce});
    if (const Nonce last = get_last_nonce(transaction); last != transaction.nonce) ranges.push_back({last, last});
  }
  const PublicKey unset_key;
  std::vector<Account> accounts;
  accounts.reserve(witness.account_ids.size());
  for (const AccountId account_id : witness.account_ids) {
    const AccountRecord& record = get_record(account_id);
    const auto ranges = record.has_nonce_set ? std::span(revealed_nonces[account_id]) : std::span<NonceRange>();
    accounts.push_back(nonce_table.export_account({&unset_key, &record}, ranges));
  }
  return accounts;
}

void export_witness_registry(const Registry& registry, const std::optional<Hash>& registry_hash,
                             SegmentWitness& witness) {
  witness.registry_hash = registry_hash;
  if (needs_registry(witness)) witness.registry = registry;
}

size_t estimate_witness_size(const SegmentWitness& witness) {
  size_t size = sum_weights(witness.transactions) * sizeof(Transaction) + witness.state_siblings.size() * sizeof(Hash);
  for (const Account& account : witness.accounts) {
    size += sizeof(Account) + account.used_nonces.size() * sizeof(NonceRange) + account.nonce_tree.size();
    if (!account.reservations.is_empty()) size += encode(account.reservations).size();
    if (account.controls) size += sizeof(AccountControls);
    if (const SignerState* signers = find_signers(account.controls))
      size += std::span(signers->policy.keys).size_bytes();
  }
  for (const Bytes& id_trie : witness.id_tries) size += id_trie.size();
  if (witness.registry)
    size += std::span(witness.registry->currencies).size_bytes() + std::span(witness.registry->roles).size_bytes();
  return size;
}

Result<std::vector<SegmentWitness>> split_witness(const ChainContext& chain, const SegmentWitness& witness,
                                                  uint32_t segment_count) {
  return split_witness_by_sizes(chain, witness, divide_evenly(witness.transactions.size(), segment_count));
}

std::vector<uint32_t> divide_evenly(size_t transaction_count, uint32_t segment_count) {
  const auto get_boundary = [&](size_t index) {
    return static_cast<uint32_t>(index * transaction_count / segment_count);
  };
  std::vector<uint32_t> sizes(segment_count);
  for (size_t index = 0; index < segment_count; ++index) sizes[index] = get_boundary(index + 1) - get_boundary(index);
  return sizes;
}

Result<std::vector<SegmentWitness>> split_witness_by_sizes(const ChainContext& chain, const SegmentWitness& witness,
                                                           std::span<const uint32_t> segment_sizes) {
  Result<PartialIds> ids = check_witness(chain, witness);
  PROOFLEDGER_RETURN_IF_ERROR(ids);
  PartialState state(witness, std::move(*ids));
  PROOFLEDGER_RETURN_IF_ERROR(check_revealed_nonces(witness, state));
  Result<PartialTree> tree = state.create_tree();
  PROOFLEDGER_RETURN_IF_ERROR(tree);

  BlockProgress progress{witness.data_frontier, witness.outcome_frontier, Hash(), witness.next_membership_hash};
  auto begin = witness.transactions.begin();
  std::vector<SegmentWitness> segments;
  for (const uint32_t size : segment_sizes) {
    if (!segments.empty()) {
      PROOFLEDGER_RETURN_IF_ERROR(execute_segment(chain, segments.back(), state, progress));
      state.update_tree(segments.back(), *tree);
    }
    segments.push_back({.parent_header = witness.parent_header,
                        .descriptor = witness.descriptor,
                        .data_frontier = progress.data_frontier,
                        .outcome_frontier = progress.outcome_frontier,
                        .next_membership_hash = progress.next_membership_hash,
                        .transactions = {begin, begin + size}});
    begin += size;
    state.export_accounts(*tree, segments.back());
  }
  return segments;
}

Result<Statement> replay_segment(const ChainContext& chain, const SegmentWitness& witness) {
  Result<PartialIds> ids = check_witness(chain, witness);
  PROOFLEDGER_RETURN_IF_ERROR(ids);
  PartialState state(witness, std::move(*ids));
  Result<BlockProgress> progress = derive_initial_progress(witness, state);
  PROOFLEDGER_RETURN_IF_ERROR(progress);
  PROOFLEDGER_RETURN_IF_ERROR(check_signatures(chain, witness));
  const Checkpoint begin = derive_checkpoint(witness.parent_header, witness.descriptor, *progress);
  PROOFLEDGER_RETURN_IF_ERROR(check_revealed_nonces(witness, state));
  PROOFLEDGER_RETURN_IF_ERROR(execute_segment(chain, witness, state, *progress));
  PROOFLEDGER_RETURN_IF_ERROR(state.compute_root().map([&](const Hash& root) { progress->state_root = root; }));
  return derive_end_checkpoint(chain, witness, *progress).map([&](const Checkpoint& end) {
    return Statement{make_proof_context(chain), begin, end};
  });
}

}  // namespace proofledger
