#include "support/reference_model.hpp"

#include <bit>

#include "ledger/generation_rules.hpp"
#include "support/reference_id_trie.hpp"
#include "support/reference_reservations.hpp"
#include "support/test_chain.hpp"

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

struct ModelPosting {
  std::optional<AccountId> debited_id;
  std::optional<AccountId> credited_id;
  Amount amount = 0;
  CurrencyCode currency{};
  bool needs_signature = true;
};

struct ModelPayment {
  std::vector<ModelPosting> postings;
  std::vector<Cosignature> cosignatures;
};

/// Returns nothing for a kind without postings.
std::optional<ModelPayment> find_payment(const Transaction& transaction) {
  const Operation& operation = transaction.operation;
  if (const auto* transfer = find_kind<Transfer>(operation)) {
    return ModelPayment{{{transaction.sender, transfer->recipient, transfer->amount, transfer->currency}}};
  }
  if (const auto* issue = find_kind<Issue>(operation)) {
    return ModelPayment{{{std::nullopt, issue->recipient, issue->amount, issue->currency}}, issue->cosignatures};
  }
  if (const auto* redemption = find_kind<Redeem>(operation)) {
    return ModelPayment{{{redemption->account_id, std::nullopt, redemption->amount, redemption->currency}},
                        redemption->cosignatures};
  }
  const auto add_legs = [](const auto& kind, std::vector<ModelPosting> postings) {
    for (const Leg& leg : kind.legs) postings.push_back({leg.sender, leg.recipient, leg.amount, leg.currency});
    return ModelPayment{postings, kind.cosignatures};
  };
  if (const auto* capture = find_kind<CaptureReservation>(operation)) {
    const Reservation& terms = capture->reservation;
    return add_legs(*capture, {{terms.payer, terms.recipient, capture->amount, terms.currency, false}});
  }
  const auto* transfer = find_kind<AtomicTransfer>(operation);
  return transfer != nullptr ? std::optional(add_legs(*transfer, {})) : std::nullopt;
}

bool is_reserved(const PaymentId& id) {
  return std::count(id.bytes.begin(), id.bytes.begin() + 16, 0) == 16;
}

bool marks_resolution(const PaymentId& id) {
  return (id.bytes.back() & 0xC0) == 0x40;
}

bool is_uppercase(const CurrencyCode& code) {
  return std::ranges::all_of(code, [](char letter) { return letter >= 'A' && letter <= 'Z'; });
}

bool is_well_formed(const ModelPayment& payment, AccountId sender, bool is_format_2) {
  std::set<AccountId> cosigner_ids;
  for (const ModelPosting& posting : payment.postings) {
    if (static_cast<int64_t>(posting.amount) <= 0) return false;
    if (posting.needs_signature && posting.debited_id && posting.debited_id != sender) {
      cosigner_ids.insert(*posting.debited_id);
    }
    if (is_format_2 && !is_uppercase(posting.currency)) return false;
  }
  for (const Cosignature& cosignature : payment.cosignatures) {
    if (is_format_2 && cosignature.account_id != sender) cosigner_ids.insert(cosignature.account_id);
    if (cosignature.payment && (is_reserved(cosignature.payment->id) || marks_resolution(cosignature.payment->id))) {
      return false;
    }
  }
  return !payment.postings.empty() &&
         std::ranges::equal(payment.cosignatures, cosigner_ids, {}, &Cosignature::account_id);
}

}  // namespace

Hash ReferenceModel::hash_base(AccountId account_id) const {
  const Wallet& wallet = wallets_.at(account_id);
  const Account account = get_account(account_id);
  Bytes bytes;
  append_values(bytes, wallet.key, wallet.balance, wallet.has_tree ? 0 : account.next_nonce, wallet.currency,
                static_cast<uint8_t>((wallet.is_registrar ? 1 : 0) + (wallet.is_frozen ? 2 : 0) +
                                     (4 * static_cast<int>(wallet.mode))),
                uint32_t{0}, wallet.salt);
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
  if (account_count == 1) {
    Bytes sections;
    for (const AccountSection& section : compute_sections(first_id)) append_values(sections, section);
    const Wallet& wallet = wallets_.at(first_id);
    if (!wallet.reservations.empty()) {
      append_values(sections, uint8_t{1}, hash_reference_reservations(wallet.reservations, wallet.salt));
    }
    if (const auto& signers = wallet.controls.signers)
      append_values(sections, uint8_t{2}, hash_values(HashDomain("proofledger signers"), wallet.salt, *signers));
    if (const auto& recovery = wallet.controls.recovery)
      append_values(sections, uint8_t{3}, hash_values(HashDomain("proofledger key recovery"), wallet.salt, *recovery));
    if (wallet.entry_count != 0) {
      append_values(sections, uint8_t{4},
                    hash_values(HashDomain("proofledger entry count"), wallet.salt, wallet.entry_count));
    }
    if (sections.empty()) return hash_base(first_id);
    return hash_values(HashDomain("proofledger extended account"), hash_base(first_id),
                       hash_bytes(HashDomain("proofledger account sections"), sections));
  }
  const uint32_t left_count = std::bit_floor(account_count - 1);
  return hash_values(HashDomain("proofledger merkle node"), hash_subtree(first_id, left_count),
                     hash_subtree(first_id + left_count, account_count - left_count));
}

void ReferenceModel::start_generation(const GenerationStart& start, const BlockDescriptor& descriptor) {
  ++registry_.sequence;
  Generation generation = start.generation;
  generation.retired_account_count = 0;
  for (AccountId account_id = generation.first_retired_account; account_id < get_account_count(); ++account_id) {
    if (account_id - start.generation.first_retired_account == start.generation.retired_account_count) break;
    ++(account_id < descriptor.certified_account_count ? generation.first_retired_account
                                                       : generation.retired_account_count);
  }
  if (start.suspends_payments && !registry_.has_role(payment_suspension)) registry_.roles.push_back(payment_suspension);
  registry_.generations.push_back(generation);
  wallets_.resize(wallets_.size() + start.placeholder_count, {.salt = 1, .mode = AccountMode::placeholder});
}

ReferenceModel::ReferenceModel(std::span<const Account> accounts, const ChainContext& chain)
    : registry_{.currencies = chain.genesis.currencies},
      chain_id_(chain.chain_id),
      governance_keys_(chain.membership.governance_keys.begin(), chain.membership.governance_keys.end()),
      governance_threshold_(chain.membership.governance_threshold) {
  for (const Account& account : accounts) {
    Wallet wallet{account.key, account.balance, account.currency, account.is_registrar, account.salt};
    wallet.mode = account.mode;
    wallet.entry_count = account.entry_count;
    if (account.controls) wallet.controls = *account.controls;
    for (Nonce nonce = 0; nonce < account.next_nonce; ++nonce) wallet.used_nonces.insert(nonce);
    for (const NonceRange& range : account.used_nonces) {
      for (Nonce nonce = range.first; nonce <= range.last; ++nonce) wallet.used_nonces.insert(nonce);
    }
    wallets_.push_back(std::move(wallet));
  }
}

AttemptState ReferenceModel::get_attempt_state(AccountId account_id, const PaymentAttempt& payment) const {
  const bool is_used = has_account(account_id) && wallets_[account_id].attempts.contains(payment);
  return is_used ? wallets_[account_id].attempts.at(payment) : AttemptState::unused;
}

IdStatus ReferenceModel::get_id_status(AccountId account_id, const PaymentId& id) const {
  IdStatus status{id};
  for (PaymentAttempt payment{id}; get_attempt_state(account_id, payment) != AttemptState::unused; ++payment.attempt) {
    status = {id, payment.attempt, get_attempt_state(account_id, payment)};
    if (payment.attempt == 65535) break;
  }
  return status;
}

AccountSections ReferenceModel::compute_sections(AccountId account_id) const {
  const auto& attempts = wallets_.at(account_id).attempts;
  return attempts.empty() ? AccountSections() : AccountSections{{0, compute_reference_id_root(attempts)}};
}

bool ReferenceModel::is_open(AccountId account_id, const PaymentAttempt& payment) const {
  const IdStatus status = get_id_status(account_id, payment.id);
  if (status.state == AttemptState::unused) return payment.attempt == 0;
  return status.state == AttemptState::failed && payment.attempt == status.attempt + 1;
}

bool ReferenceModel::has_valid_ids(const Transaction& transaction) const {
  const std::string_view kind = operation_kind_names.at(transaction.operation.index());
  if (kind == "start_generation") return false;
  if (!transaction.payment) return transaction.operation.index() <= 10 || transaction.operation.index() >= 17;
  const PaymentId& id = transaction.payment->id;
  if (marks_resolution(id)) return kind == "expire_reservation";
  if (!is_reserved(id))
    return kind != "cancel_nonces" && kind != "begin_import" && kind != "import_ids" && kind != "enable_ids";
  if (id == PaymentId()) return kind == "begin_import";
  if (id == replace_payment_number({}, 1)) return kind == "enable_ids";
  if (kind != "import_ids" || wallets_.at(transaction.sender).mode != AccountMode::importing) return false;
  std::set<PaymentId> imported_ids;
  for (const ImportedId& imported : find_kind<ImportIds>(transaction.operation)->ids) {
    if (is_reserved(imported.id) || marks_resolution(imported.id)) return false;
    if (!is_open(transaction.sender, {imported.id})) return false;
    if (!imported_ids.insert(imported.id).second) return false;
  }
  return !imported_ids.empty();
}

bool ReferenceModel::can_execute_during_suspension(const Transaction& transaction) const {
  static const std::set<std::string_view> unrestricted_kinds{"open_account",      "open_recoverable_account",
                                                             "change_membership", "salt_accounts",
                                                             "change_registry",   "abort_attempt",
                                                             "cancel_id",         "cancel_recovery"};
  if (transaction.operation == Operation(CancelNonces{transaction.nonce})) return true;
  const auto* freezing = find_kind<SetFrozen>(transaction.operation);
  if (freezing != nullptr && freezing->is_frozen) return true;
  std::set<PublicKey> missing_keys = governance_keys_;
  for (const Approval& approval : get_approvals(transaction)) {
    if (approval.account_id == transaction.sender) missing_keys.erase(approval.public_key);
  }
  return unrestricted_kinds.contains(operation_kind_names.at(transaction.operation.index())) ||
         governance_keys_.size() - missing_keys.size() >= std::max(governance_threshold_, 1U);
}

std::optional<SkipReason> ReferenceModel::find_skip_reason(const Transaction& transaction,
                                                           const BlockDescriptor& descriptor) const {
  if (!has_account(transaction.sender)) return SkipReason::unknown_sender;
  const Wallet& sender = wallets_.at(transaction.sender);
  const std::optional<PaymentAttempt>& payment = transaction.payment;
  const bool is_format_2 = transaction.format == TransactionFormat::version_2;
  if (payment && sender.attempts.contains(*payment)) return SkipReason::attempt_used;
  if (payment && !is_open(transaction.sender, *payment)) return SkipReason::attempt_not_open;
  if (is_format_2 && transaction.generation != registry_.get_generation()) return SkipReason::wrong_generation;
  if (descriptor.height > transaction.expiry_height) return SkipReason::expired;
  if (transaction.expiry_time_ms > 0 && descriptor.timestamp_ms > transaction.expiry_time_ms)
    return SkipReason::expired;
  const auto* expiry = find_kind<ExpireReservation>(transaction.operation);
  if (!can_send(transaction)) return SkipReason::wrong_key;
  if (!is_format_2 && sender.mode != AccountMode::legacy) return SkipReason::format_not_accepted;
  if (payment && !is_reserved(payment->id) && sender.mode != AccountMode::ids) return SkipReason::import_required;
  if (!has_valid_fields(transaction, descriptor.rules_version)) return SkipReason::invalid_fields;
  if (const auto* cancellation = std::get_if<CancelNonces>(&transaction.operation)) {
    const auto used_nonce = sender.used_nonces.upper_bound(transaction.nonce);
    if (used_nonce != sender.used_nonces.end() && *used_nonce <= cancellation->last_nonce)
      return SkipReason::invalid_fields;
  }
  if (descriptor.rules_version >= RulesVersion::version_4 &&
      find_first_target(transaction, descriptor.certified_account_count) < get_account_count()) {
    return SkipReason::account_not_certified;
  }
  if (registry_.has_role(payment_suspension) && !can_execute_during_suspension(transaction)) {
    return SkipReason::payments_suspended;
  }
  if (expiry != nullptr) {
    const OpenReservation* entry = find_open_reservation(expiry->reservation);
    if (entry == nullptr || descriptor.timestamp_ms <= entry->expiry_time_ms) return SkipReason::not_authorized;
  }
  return std::nullopt;
}

ExecutionResult ReferenceModel::execute(const Transaction& transaction, const BlockDescriptor& descriptor) {
  if (has_account(transaction.sender) && wallets_.at(transaction.sender).used_nonces.contains(transaction.nonce)) {
    return SkipReason::nonce_used;
  }
  if (const auto reason = find_skip_reason(transaction, descriptor)) return *reason;

  Wallet& sender = wallets_.at(transaction.sender);
  std::set<Nonce> used_nonces = sender.used_nonces;
  if (!transaction.payment) used_nonces.insert(transaction.nonce);
  if (const auto* cancellation = std::get_if<CancelNonces>(&transaction.operation)) {
    for (Nonce nonce = transaction.nonce + 1; nonce <= cancellation->last_nonce; ++nonce) used_nonces.insert(nonce);
  }
  Account account;
  set_account_nonces(account, used_nonces);
  const bool has_tree =
      sender.has_tree ||
      (!transaction.payment && descriptor.rules_version != RulesVersion::version_1 && account.used_nonces.size() > 32);
  if (!has_tree && account.used_nonces.size() > 1024) return SkipReason::nonce_ranges_full;
  if (const auto* change = find_kind<ChangeRegistry>(transaction.operation)) {
    // is_authorized() checks a signature for generation 0, which is void during a suspension.
    if (!is_authorized(*change) || registry_.has_role(payment_suspension)) return SkipReason::not_authorized;
    if (!is_valid_delta(change->delta)) return SkipReason::invalid_fields;
  }
  sender.has_tree = has_tree;
  sender.used_nonces = std::move(used_nonces);
  return execute_operation(transaction, descriptor);
}

bool ReferenceModel::has_valid_fields(const Transaction& transaction, RulesVersion rules_version) const {
  const bool is_format_2 = transaction.format == TransactionFormat::version_2;
  if (is_format_2 && (rules_version == RulesVersion::version_1 || rules_version == RulesVersion::version_2))
    return false;
  if ((transaction.nonce == UINT64_MAX && !transaction.payment) || !has_valid_ids(transaction)) return false;
  if (!has_valid_terms(transaction) || !has_valid_controls(transaction)) return false;
  const Operation& operation = transaction.operation;
  if (const auto payment = find_payment(transaction)) return is_well_formed(*payment, transaction.sender, is_format_2);
  if (const auto* salting = std::get_if<SaltAccounts>(&operation)) {
    const int64_t account_count = int64_t{salting->last_account} - salting->first_account + 1;
    return rules_version != RulesVersion::version_1 && account_count >= 1 && account_count <= 32 &&
           salting->last_account < get_account_count();
  }
  if (!std::holds_alternative<CancelNonces>(operation)) return true;
  const Nonce last_nonce = std::get<CancelNonces>(operation).last_nonce;
  return last_nonce >= transaction.nonce && last_nonce != UINT64_MAX;
}

bool ReferenceModel::has_role(const RoleAssignment& assignment) const {
  return assignment.role == Role::registrar ? wallets_.at(assignment.account_id).is_registrar
                                            : std::ranges::count(registry_.roles, assignment) != 0;
}

bool ReferenceModel::is_authorized(const ChangeRegistry& change) const {
  const Hash claim = hash_values(HashDomain("proofledger registry change"), chain_id_, change.delta);
  std::optional<uint32_t> previous_index;
  for (const auto& [key_index, signature] : change.signatures) {
    if (key_index <= previous_index || signature != make_test_governance_key(key_index).sign(claim.bytes)) return false;
    previous_index = key_index;
  }
  return change.delta.epoch == 0 && change.delta.sequence == registry_.sequence &&
         change.signatures.size() >= governance_threshold_;
}

bool ReferenceModel::is_valid_delta(const RegistryDelta& delta) const {
  std::set<CurrencyCode> codes;
  for (const Currency& currency : registry_.currencies) codes.insert(currency.code);
  for (const auto& [code, decimal_count] : delta.currencies) {
    if (!is_uppercase(code) || decimal_count > 18 || !codes.insert(code).second) return false;
  }
  auto role_count = std::ssize(registry_.roles);
  for (const bool is_grant : {true, false}) {
    std::optional<RoleAssignment> previous;
    for (const RoleAssignment& assignment : is_grant ? delta.grants : delta.revocations) {
      const auto& [role, account_id, currency] = assignment;
      if (assignment <= std::exchange(previous, assignment)) return false;
      if (currency.has_value() != (role == Role::issuer) || (currency && !codes.contains(*currency))) return false;
      if (role == Role::registrar && !has_account(account_id)) continue;
      if (has_role(assignment) == is_grant) return false;
      if (role != Role::registrar) role_count += is_grant ? 1 : -1;
    }
  }
  return codes.size() <= 512 && role_count <= 1024;
}

Outcome ReferenceModel::apply_delta(const RegistryDelta& delta) {
  ++registry_.sequence;
  std::vector<RoleAssignment> toggled = delta.grants;
  toggled.insert(toggled.end(), delta.revocations.begin(), delta.revocations.end());
  for (const RoleAssignment& assignment : toggled) {
    const bool resumes_payments = assignment == payment_suspension && has_role(assignment);
    if (assignment.account_id >= get_account_count() && !resumes_payments) return Outcome::unknown_account;
  }
  for (const RoleAssignment& grant : delta.grants) {
    if (registry_.is_retired(grant.account_id)) return Outcome::unknown_account;
  }
  for (const RoleAssignment& assignment : toggled) {
    if (assignment.role == Role::registrar) {
      wallets_.at(assignment.account_id).is_registrar = !has_role(assignment);
    } else if (std::erase(registry_.roles, assignment) == 0) {
      registry_.roles.push_back(assignment);
    }
  }
  std::ranges::sort(registry_.roles);
  for (const auto& [code, decimal_count] : delta.currencies) registry_.currencies.push_back({code, decimal_count});
  return Outcome::applied;
}

Outcome ReferenceModel::apply_postings(const Transaction& transaction, const BlockDescriptor& descriptor) {
  const auto [postings, cosignatures] = find_payment(transaction).value();
  const bool is_format_2 = transaction.format == TransactionFormat::version_2;
  for (const Cosignature& cosignature : cosignatures) {
    if (!has_account(cosignature.account_id)) return Outcome::unknown_account;
    if (!can_pay(transaction, cosignature.account_id, cosignature.public_key)) return Outcome::wrong_cosigner_key;
    const AccountMode mode = wallets_.at(cosignature.account_id).mode;
    if (!is_format_2 && mode != AccountMode::legacy) return Outcome::format_not_accepted;
    if (cosignature.payment && mode != AccountMode::ids) return Outcome::import_required;
    if (cosignature.payment && !is_open(cosignature.account_id, *cosignature.payment)) return Outcome::cosigner_id_used;
  }
  // The new value of each balance and supply. They are written only after the last posting.
  std::map<Amount*, Amount> new_values;
  const auto get_new_value = [&](Amount& value) -> Amount& { return new_values.emplace(&value, value).first->second; };
  std::map<AccountId, std::vector<Amount>> signed_debits;
  for (const auto& [debited_id, credited_id, amount, signed_code, needs_signature] : postings) {
    if (debited_id && needs_signature) signed_debits[*debited_id].push_back(amount);
  }
  std::map<AccountId, AccountControls> new_controls;
  for (const auto& [debited_id, credited_id, amount, signed_code, needs_signature] : postings) {
    if (credited_id && (!has_account(*credited_id) || registry_.is_retired(*credited_id)))
      return Outcome::unknown_recipient;
    const CurrencyCode code = wallets_.at(debited_id ? *debited_id : credited_id.value()).currency;
    if (is_format_2 && signed_code != code) return Outcome::currency_mismatch;
    if (credited_id && wallets_.at(*credited_id).currency != code) return Outcome::currency_mismatch;
    if ((!debited_id || !credited_id) && !has_role({Role::issuer, transaction.sender, code}))
      return Outcome::not_issuer;
    if (wallets_.at(transaction.sender).is_frozen || wallets_.at(debited_id.value_or(transaction.sender)).is_frozen) {
      return Outcome::sender_frozen;
    }
    if (credited_id && wallets_.at(*credited_id).is_frozen) return Outcome::recipient_frozen;
    Amount& supply = get_new_value(std::ranges::find(registry_.currencies, code, &Currency::code)->supply);
    if (debited_id) {
      Amount& balance = get_new_value(wallets_.at(*debited_id).balance);
      if (amount > balance - sum_reference_amounts(get_reservations(*debited_id))) return Outcome::insufficient_funds;
      const auto controls =
          charge_hot_key(transaction, *debited_id, signed_debits[*debited_id], descriptor.timestamp_ms);
      if (!controls) return Outcome::hot_key_limit_reached;
      new_controls[*debited_id] = *controls;
      balance -= amount;
      supply -= amount;
    }
    if (credited_id) {
      if (supply + amount > INT64_MAX) return Outcome::supply_limit_reached;
      get_new_value(wallets_.at(*credited_id).balance) += amount;
      supply += amount;
    }
  }
  for (const auto& [address, value] : new_values) *address = value;
  for (const auto& [account_id, controls] : new_controls) wallets_.at(account_id).controls = controls;
  for (const Cosignature& cosignature : cosignatures) {
    if (cosignature.payment) wallets_.at(cosignature.account_id).attempts[*cosignature.payment] = AttemptState::applied;
  }
  return Outcome::applied;
}

Outcome ReferenceModel::execute_operation(const Transaction& transaction, const BlockDescriptor& descriptor) {
  const Outcome outcome = apply_operation(transaction, descriptor);
  count_entries(transaction, outcome);
  if (!transaction.payment) return outcome;
  AttemptState& state = wallets_.at(transaction.sender).attempts[*transaction.payment];
  state = transaction.payment->attempt == 65535 ? AttemptState::cancelled : AttemptState::failed;
  if (outcome == Outcome::cancelled) state = AttemptState::cancelled;
  if (outcome == Outcome::applied || outcome == Outcome::unchanged) state = AttemptState::applied;
  return outcome;
}

void ReferenceModel::count_entries(const Transaction& transaction, Outcome outcome) {
  const Operation& operation = transaction.operation;
  const ModelPayment payment = find_payment(transaction).value_or(ModelPayment());
  std::set<AccountId> account_ids{transaction.sender};
  for (const Cosignature& cosignature : payment.cosignatures) account_ids.insert(cosignature.account_id);
  if (outcome == Outcome::applied) {
    for (const ModelPosting& posting : payment.postings)
      account_ids.insert(posting.credited_id.value_or(transaction.sender));
    if (const auto* reserve = find_kind<Reserve>(operation))
      account_ids.insert({reserve->recipient, reserve->resolver});
    if (const Reservation* terms = find_reference_terms(operation)) {
      account_ids.insert({terms->payer, terms->recipient, terms->resolver});
    }
    if (const RecoveryPolicy* policy = find_recovery_policy(operation)) account_ids.insert(policy->recovery_account);
    if (const auto account_id = find_controlled_account(transaction)) account_ids.insert(*account_id);
    if (const auto* freezing = find_kind<SetFrozen>(operation)) account_ids.insert(freezing->account_id);
    if (const auto* change = find_kind<ChangeRegistry>(operation)) {
      for (const auto& assignments : {change->delta.grants, change->delta.revocations}) {
        for (const RoleAssignment& assignment : assignments) {
          if (assignment.role == Role::registrar) account_ids.insert(assignment.account_id);
        }
      }
    }
  }
  for (const AccountId account_id : account_ids) {
    if (!has_account(account_id)) continue;
    uint64_t& entry_count = wallets_.at(account_id).entry_count;
    if (entry_count != 0 || std::holds_alternative<EnableEntryCount>(operation)) ++entry_count;
  }
}

Outcome ReferenceModel::apply_operation(const Transaction& transaction, const BlockDescriptor& descriptor) {
  const Operation& operation = transaction.operation;
  if (find_kind<Reserve>(operation) != nullptr) return apply_reserve(transaction, descriptor);
  if (find_reference_terms(operation) != nullptr) return apply_resolution(transaction, descriptor);
  if (find_payment(transaction)) return apply_postings(transaction, descriptor);
  if (const auto outcome = apply_control_change(transaction, descriptor)) return *outcome;
  if (const auto* change = find_kind<ChangeRegistry>(operation)) return apply_delta(change->delta);
  Wallet& sender = wallets_.at(transaction.sender);
  if (std::holds_alternative<AbortAttempt>(operation)) return Outcome::aborted;
  if (std::holds_alternative<CancelId>(operation)) return Outcome::cancelled;
  if (std::holds_alternative<BeginImport>(operation)) {
    if (sender.mode != AccountMode::legacy) return Outcome::unchanged;
    sender.mode = AccountMode::importing;
  } else if (std::holds_alternative<EnableIds>(operation)) {
    if (std::exchange(sender.mode, AccountMode::ids) == AccountMode::ids) return Outcome::unchanged;
  } else if (const auto* import = find_kind<ImportIds>(operation)) {
    for (const auto& [id, original] : import->ids) {
      sender.attempts[{id, 0}] = original ? AttemptState::applied : AttemptState::cancelled;
    }
  } else if (const auto* freezing = std::get_if<SetFrozen>(&operation)) {
    if (!has_role({Role::compliance_authority, transaction.sender})) return Outcome::not_compliance_authority;
    if (!has_account(freezing->account_id)) return Outcome::unknown_account;
    const bool was_frozen = std::exchange(wallets_.at(freezing->account_id).is_frozen, freezing->is_frozen);
    if (was_frozen == freezing->is_frozen) return Outcome::unchanged;
  } else if (const auto opening = find_opening(operation)) {
    if (!sender.is_registrar) return Outcome::not_registrar;
    if (std::ranges::count(registry_.currencies, opening->currency, &Currency::code) == 0)
      return Outcome::unknown_currency;
    if (registry_.are_openings_suspended()) return Outcome::account_limit_reached;
    const RecoveryPolicy* policy = find_recovery_policy(operation);
    if (policy != nullptr && (!has_account(policy->recovery_account) || registry_.is_retired(policy->recovery_account)))
      return Outcome::unknown_account;
    wallets_.push_back(Wallet{.key = opening->owner_key,
                              .currency = opening->currency,
                              .salt = compute_salt(transaction, descriptor, get_account_count())});
    if (transaction.format == TransactionFormat::version_2) wallets_.back().mode = AccountMode::ids;
    if (policy != nullptr) wallets_.back().controls.recovery = RecoveryState{*policy};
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
  account.is_frozen = wallet.is_frozen;
  account.mode = wallet.mode;
  account.entry_count = wallet.entry_count;
  if (wallet.controls.signers || wallet.controls.recovery) account.controls = OptionalControls(wallet.controls);
  for (const OpenReservation& entry : wallet.reservations) account.reservations.insert(entry);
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
  account.sections.clear();
  expected.reservations = expected.reservations.extract_paths({});
  return account == expected;
}

std::vector<Account> ReferenceModel::list_accounts() const {
  std::vector<Account> accounts;
  accounts.reserve(wallets_.size());
  for (AccountId account_id = 0; const Wallet& wallet : wallets_) {
    Account& account = accounts.emplace_back(get_account(account_id++));
    if (!wallet.has_tree) continue;
    account.next_nonce = 0;
    account.used_nonces.clear();
    account.omitted_nonces = {{0, UINT64_MAX}};
    account.nonce_tree = build_nonce_tree(wallet.used_nonces).encoding;
  }
  return accounts;
}

Hash ReferenceModel::compute_state_root() const {
  Bytes bytes;
  append_values(bytes, get_account_count(), compute_tree_root());
  if (registry_.sequence != 0) {
    append_values(bytes, hash_values(HashDomain("proofledger registry"), registry_.sequence, registry_.currencies,
                                     registry_.roles));
  }
  return hash_bytes(HashDomain("proofledger state root"), bytes);
}

}  // namespace proofledger
