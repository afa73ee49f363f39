#include "ledger/reference_model.hpp"

#include <bit>

namespace proofledger {
namespace {

void set_account_nonces(Account& account, const std::set<Nonce>& used_nonces) {
  for (const Nonce nonce : used_nonces) {
    if (nonce == account.next_nonce) {
      ++account.next_nonce;
    } else if (used_nonces.contains(nonce - 1)) {
      account.used_nonces.back().last = nonce;
    } else {
      account.used_nonces.push_back({nonce, nonce});
    }
  }
}

template <typename... Values>
void append_values(Bytes& bytes, const Values&... values) {
  (std::ranges::copy(encode(values), std::back_inserter(bytes)), ...);
}

struct ModelNode {
  /// The label and the digest.
  Bytes reference;
  Bytes encoding;
  uint32_t leaf_count = 1;
};

/// `nonces` are ascending and not empty.
ModelNode build_nonce_node(std::span<const Nonce> nonces) {
  uint8_t level = 9;
  while (level < 64 && nonces.front() >> level != nonces.back() >> level) ++level;
  const Nonce first = level == 64 ? 0 : nonces.front() >> level << level;
  const bool is_full = level < 64 && nonces.size() == Nonce{1} << level;
  ModelNode node;
  append_values(node.reference, static_cast<uint8_t>(is_full ? 0 : level == 9 ? 1 : 2), level, first);
  node.encoding = node.reference;
  Hash digest;
  if (!is_full && level == 9) {
    std::array<uint8_t, 64> page{};
    for (const Nonce nonce : nonces) page.at((nonce - first) / 8) |= static_cast<uint8_t>(1U << (nonce % 8));
    append_values(node.encoding, false, page);
    digest = hash_bytes(HashDomain("proofledger nonce page"), page);
  } else if (!is_full) {
    const size_t lower_count = std::ranges::lower_bound(nonces, first + (Nonce{1} << (level - 1))) - nonces.begin();
    append_values(node.encoding, false);
    node.leaf_count = 0;
    Bytes references;
    for (const auto half : {nonces.first(lower_count), nonces.subspan(lower_count)}) {
      const ModelNode child = build_nonce_node(half);
      std::ranges::copy(child.reference, std::back_inserter(references));
      std::ranges::copy(child.encoding, std::back_inserter(node.encoding));
      node.leaf_count += child.leaf_count;
    }
    digest = hash_bytes(HashDomain("proofledger nonce branch"), references);
  }
  append_values(node.reference, digest);
  return node;
}

/// Prepends the leaf count to both byte strings of the root node.
ModelNode build_nonce_tree(const std::set<Nonce>& nonces) {
  ModelNode root = build_nonce_node(std::vector(nonces.begin(), nonces.end()));
  const Bytes count = encode(root.leaf_count);
  for (Bytes* bytes : {&root.reference, &root.encoding}) bytes->insert(bytes->begin(), count.begin(), count.end());
  return root;
}

uint64_t compute_salt(const Transaction& transaction, const BlockDescriptor& descriptor, AccountId account_id) {
  if (descriptor.rules_version == RulesVersion::version_1) return 0;
  const Hash hash = hash_values(HashDomain("proofledger account salt"), transaction.signature,
                                descriptor.batch_list_hash, account_id);
  return std::bit_cast<std::array<uint64_t, 4>>(hash).front();
}

}  // namespace

Hash ReferenceModel::hash_leaf(AccountId account_id) const {
  const Wallet& wallet = wallets_.at(account_id);
  const Account account = get_account(account_id);
  Bytes bytes;
  append_values(bytes, wallet.key, wallet.balance, wallet.has_tree ? 0 : account.next_nonce, wallet.currency,
                wallet.is_registrar, uint32_t{0}, wallet.salt);
  if (wallet.has_tree) {
    append_values(bytes,
                  hash_bytes(HashDomain("proofledger nonce root"), build_nonce_tree(wallet.used_nonces).reference));
    return hash_bytes(HashDomain("proofledger nonce tree account"), bytes);
  }
  for (const NonceRange& range : account.used_nonces) append_values(bytes, range);
  return hash_bytes(HashDomain("proofledger account"), bytes);
}

Hash ReferenceModel::hash_subtree(AccountId first_id, uint32_t account_count) const {
  if (account_count == 0) return {};
  if (account_count == 1) return hash_leaf(first_id);
  const uint32_t left_count = std::bit_floor(account_count - 1);
  return hash_values(HashDomain("proofledger merkle node"), hash_subtree(first_id, left_count),
                     hash_subtree(first_id + left_count, account_count - left_count));
}

ReferenceModel::ReferenceModel(std::span<const Account> accounts, std::set<CurrencyCode> currencies)
    : currencies_(std::move(currencies)) {
  for (const Account& account : accounts) {
    Wallet wallet{account.key, account.balance, account.currency, account.is_registrar, account.salt};
    for (Nonce nonce = 0; nonce < account.next_nonce; ++nonce) wallet.used_nonces.insert(nonce);
    for (const NonceRange& range : account.used_nonces) {
      for (Nonce nonce = range.first; nonce <= range.last; ++nonce) wallet.used_nonces.insert(nonce);
    }
    wallets_.emplace(get_account_count(), std::move(wallet));
  }
}

ExecutionResult ReferenceModel::execute(const Transaction& transaction, const BlockDescriptor& descriptor) {
  if (!wallets_.contains(transaction.sender)) return SkipReason::unknown_sender;
  Wallet& sender = wallets_.at(transaction.sender);
  if (sender.used_nonces.contains(transaction.nonce)) return SkipReason::nonce_used;
  if (descriptor.height > transaction.expiry_height) return SkipReason::expired;
  if (sender.key != transaction.public_key) return SkipReason::wrong_key;
  if (!has_valid_fields(transaction, descriptor.rules_version)) return SkipReason::invalid_fields;

  std::set<Nonce> used_nonces = sender.used_nonces;
  used_nonces.insert(transaction.nonce);
  if (const auto* cancellation = std::get_if<CancelNonces>(&transaction.operation)) {
    for (Nonce nonce = transaction.nonce + 1; nonce <= cancellation->last_nonce; ++nonce) {
      if (!used_nonces.insert(nonce).second) return SkipReason::invalid_fields;
    }
  }
  Account account;
  set_account_nonces(account, used_nonces);
  sender.has_tree |= descriptor.rules_version != RulesVersion::version_1 && account.used_nonces.size() > 32;
  if (!sender.has_tree && account.used_nonces.size() > 1024) return SkipReason::nonce_ranges_full;
  sender.used_nonces = std::move(used_nonces);
  return execute_operation(sender, transaction, descriptor);
}

bool ReferenceModel::has_valid_fields(const Transaction& transaction, RulesVersion rules_version) const {
  if (transaction.nonce == UINT64_MAX) return false;
  const Operation& operation = transaction.operation;
  if (const auto* transfer = std::get_if<Transfer>(&operation)) return static_cast<int64_t>(transfer->amount) > 0;
  if (const auto* salting = std::get_if<SaltAccounts>(&operation)) {
    const int64_t account_count = int64_t{salting->last_account} - salting->first_account + 1;
    return rules_version != RulesVersion::version_1 && account_count >= 1 && account_count <= 32 &&
           wallets_.contains(salting->last_account);
  }
  if (!std::holds_alternative<CancelNonces>(operation)) return true;
  const Nonce last_nonce = std::get<CancelNonces>(operation).last_nonce;
  return last_nonce >= transaction.nonce && last_nonce != UINT64_MAX;
}

Outcome ReferenceModel::execute_operation(Wallet& sender, const Transaction& transaction,
                                          const BlockDescriptor& descriptor) {
  const Operation& operation = transaction.operation;
  if (const auto* transfer = std::get_if<Transfer>(&operation)) {
    if (!wallets_.contains(transfer->recipient)) return Outcome::unknown_recipient;
    Wallet& recipient = wallets_.at(transfer->recipient);
    if (recipient.currency != sender.currency) return Outcome::currency_mismatch;
    if (transfer->amount > sender.balance) return Outcome::insufficient_funds;
    sender.balance -= transfer->amount;
    recipient.balance += transfer->amount;
  } else if (const auto* opening = std::get_if<OpenAccount>(&operation)) {
    if (!sender.is_registrar) return Outcome::not_registrar;
    if (!currencies_.contains(opening->currency)) return Outcome::unknown_currency;
    wallets_.emplace(get_account_count(), Wallet{.key = opening->owner_key,
                                                 .currency = opening->currency,
                                                 .salt = compute_salt(transaction, descriptor, get_account_count())});
  } else if (const auto* rotation = std::get_if<RotateKey>(&operation)) {
    sender.key = rotation->new_key;
  } else if (const auto* salting = std::get_if<SaltAccounts>(&operation)) {
    for (AccountId account_id = salting->first_account; account_id <= salting->last_account; ++account_id) {
      wallets_.at(account_id).salt ^= compute_salt(transaction, descriptor, account_id);
    }
  }
  return Outcome::applied;
}

Account ReferenceModel::get_account(AccountId account_id) const {
  const Wallet& wallet = wallets_.at(account_id);
  Account account{wallet.key, wallet.balance, wallet.currency, wallet.is_registrar};
  account.salt = wallet.salt;
  set_account_nonces(account, wallet.used_nonces);
  return account;
}

bool ReferenceModel::is_consistent_with(AccountId account_id, Account account) const {
  Account expected = get_account(account_id);
  if (expected.used_nonces.size() > 1024) {
    std::set<Nonce> listed_nonces = wallets_.at(account_id).used_nonces;
    std::erase_if(listed_nonces, [&](Nonce nonce) { return account.is_nonce_omitted(nonce); });
    expected.next_nonce = 0;
    expected.used_nonces.clear();
    set_account_nonces(expected, listed_nonces);
    if (expected.used_nonces.size() >= 1024) account.omitted_nonces.clear();
  }
  account.nonce_tree.clear();
  return account == expected;
}

std::vector<Account> ReferenceModel::list_accounts() const {
  std::vector<Account> accounts;
  accounts.reserve(wallets_.size());
  for (const auto& [account_id, wallet] : wallets_) {
    Account& account = accounts.emplace_back(get_account(account_id));
    if (!wallet.has_tree) continue;
    account.next_nonce = 0;
    account.used_nonces.clear();
    account.omitted_nonces = {{0, UINT64_MAX}};
    account.nonce_tree = build_nonce_tree(wallet.used_nonces).encoding;
  }
  return accounts;
}

Hash ReferenceModel::compute_state_root() const {
  return hash_values(HashDomain("proofledger state root"), get_account_count(), hash_subtree(0, get_account_count()));
}

}  // namespace proofledger
