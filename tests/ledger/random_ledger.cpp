#include "ledger/random_ledger.hpp"

#include <rapidcheck.h>

#include "ledger/cosigner_message.hpp"
#include "ledger/effects.hpp"
#include "ledger/generation_rules.hpp"

namespace proofledger {
namespace {

constexpr CurrencyCode second_currency{'E', 'U', 'R'};
/// Not in the genesis.
constexpr CurrencyCode new_currency{'X', 'X', 'X'};

TestChainOptions make_chain_options(std::span<const Account> accounts) {
  return make_test_chain_options(accounts, {.validator_count = 1,
                                            .governance_key_count = 3,
                                            .currencies = {{.code = second_currency}, {.code = test_currency}}});
}

}  // namespace

RandomLedger::RandomLedger(uint64_t seed, uint32_t account_count, bool draws_controls)
    : random_(seed),
      draws_controls_(draws_controls),
      keys_{make_test_wallet_key(0), make_test_wallet_key(1), make_test_wallet_key(2)},
      initial_accounts_(draw_accounts(account_count)),
      chain_(make_chain_options(initial_accounts_)),
      ledger_(chain_.get_context(), initial_accounts_) {
  models_.emplace_back(initial_accounts_, get_chain());
}

std::vector<Account> RandomLedger::draw_accounts(uint32_t account_count) {
  std::vector<Account> accounts(account_count);
  for (Account& account : accounts) {
    account = {.key = keys_[draw_integer<size_t>(0, keys_.size() - 1)].get_public_key(),
               .balance = draw_integer<Amount>(0, 200),
               .currency = draw_chance(85) ? test_currency : second_currency,
               .is_registrar = draw_chance(70),
               .salt = draw_chance(50) ? random_() : 0,
               .mode = draw_chance(60) ? AccountMode::legacy : AccountMode::ids};
    if (draw_chance(5)) account.entry_count = 7;
    if (draw_chance(10)) account.used_nonces = {{2, 3}, {6, 6}};
  }
  if (account_count > 3 && draw_chance(20)) {
    accounts.back().mode = AccountMode::placeholder;
    accounts.back().entry_count = 0;
  }
  if (account_count > 1 && draw_chance(25)) {
    accounts[1].used_nonces.clear();
    for (Nonce index = 1; index <= nonce_range_count_max; ++index)
      accounts[1].used_nonces.push_back({4 * index, 4 * index});
  }
  // The next range converts these to a tree, with a full block and gaps on both sides of a page boundary.
  if (draw_chance(50)) {
    accounts[0].next_nonce = 1020;
    accounts[0].used_nonces.clear();
    for (Nonce index = 0; index < 32; ++index)
      accounts[0].used_nonces.push_back({1026 + 50 * index, 1026 + 50 * index});
  }
  return accounts;
}

AccountId RandomLedger::draw_account_id(uint32_t account_count) {
  if (draw_chance(40)) return draw_integer<AccountId>(0, 2);
  if (draw_chance(50)) return account_count - draw_integer<AccountId>(0, 3);
  return draw_integer<AccountId>(0, account_count);
}

PublicKey RandomLedger::draw_public_key() {
  return keys_[draw_integer<size_t>(0, keys_.size() - 1)].get_public_key();
}

const SigningKey& RandomLedger::draw_signing_key(const ReferenceModel& model, AccountId account_id) {
  if (account_id >= model.get_account_count() || draw_chance(5)) return keys_.front();
  if (find_signers(model.get_account(account_id).controls) != nullptr && draw_chance(35))
    return keys_[draw_integer<size_t>(0, keys_.size() - 1)];
  return *std::ranges::find(keys_, model.get_account(account_id).key, &SigningKey::get_public_key);
}

CurrencyCode RandomLedger::draw_currency() {
  const std::array currencies{test_currency, test_currency, test_currency, second_currency, new_currency};
  return currencies[draw_integer<size_t>(0, currencies.size() - 1)];
}

Amount RandomLedger::draw_amount() {
  if (draw_chance(4)) return amount_max / 2;
  return draw_integer<Amount>(0, 40) + (draw_chance(5) ? amount_max - 20 : 0);
}

std::vector<Leg> RandomLedger::draw_legs(const ReferenceModel& model) {
  // Few parties, so that a long list can succeed and a leg can depend on an earlier one.
  std::vector<AccountId> parties(draw_integer<size_t>(1, draw_chance(10) ? leg_count_max : 3));
  for (AccountId& party : parties) party = draw_account_id(model.get_account_count());
  const auto draw_party = [&] { return parties[draw_integer<size_t>(0, parties.size() - 1)]; };
  std::vector<Leg> legs(draw_chance(10) ? leg_count_max : draw_integer<size_t>(0, 5));
  for (Leg& leg : legs)
    leg = {draw_party(), draw_party(), draw_chance(20) ? draw_amount() : draw_integer<Amount>(1, 80)};
  return legs;
}

RegistryDelta RandomLedger::draw_delta(const ReferenceModel& model) {
  const Registry& registry = model.get_registry();
  RegistryDelta delta{.epoch = draw_chance(3) ? 1U : 0U, .sequence = registry.sequence};
  if (draw_chance(8)) delta.sequence += draw_integer<uint64_t>(0, 2) - 1;
  if (draw_chance(registry.currencies.size() == 2 ? 60 : 5)) delta.currencies.push_back({new_currency, 2});
  if (draw_chance(15)) {
    delta.currencies.push_back(
        {{'A', 'A', static_cast<char>(draw_integer<int>('W', 'Z' + 1))}, static_cast<uint8_t>(draw_integer(16, 19))});
  }
  std::set<RoleAssignment> assignments;
  for (int count = draw_integer(0, 4); count > 0; --count) {
    RoleAssignment assignment{static_cast<Role>(draw_integer(0, 3) % 3), draw_account_id(model.get_account_count())};
    if (draw_chance(70)) assignment.account_id %= model.get_account_count();
    if ((assignment.role == Role::issuer) != draw_chance(3)) assignment.currency = draw_currency();
    assignments.insert(assignment);
  }
  if (!registry.roles.empty() && draw_chance(20)) assignments.insert(registry.roles.front());
  for (const RoleAssignment& assignment : assignments) {
    const bool is_present = assignment.role == Role::registrar && assignment.account_id < model.get_account_count()
                                ? model.get_account(assignment.account_id).is_registrar
                                : std::ranges::count(registry.roles, assignment) != 0;
    std::vector<RoleAssignment>& list = is_present != draw_chance(3) ? delta.revocations : delta.grants;
    list.insert(draw_chance(3) ? list.begin() : list.end(), assignment);
    if (draw_chance(3)) (draw_chance(50) ? delta.revocations : delta.grants).push_back(assignment);
  }
  return delta;
}

ChangeRegistry RandomLedger::draw_registry_change(const ReferenceModel& model) {
  ChangeRegistry change = make_test_registry_change(get_chain().chain_id, draw_delta(model),
                                                    draw_chance(15) ? draw_integer<uint32_t>(0, 3) : 2);
  if (change.signatures.empty()) return change;
  if (draw_chance(3)) change.signatures.back() = change.signatures.front();
  if (draw_chance(3)) change.signatures.back().signature = change.signatures.front().signature;
  return change;
}

PaymentId RandomLedger::draw_id() {
  if (draw_chance(3)) return replace_payment_number({}, draw_integer<uint32_t>(0, 3));
  PaymentId id;
  id.bytes[3] = static_cast<uint8_t>(draw_integer(0, 2));
  id.bytes[4] = static_cast<uint8_t>(draw_integer(1, 4));
  return replace_payment_number(id, draw_integer<uint32_t>(60, 67) + (draw_chance(2) ? 1U << draw_integer(28, 30) : 0));
}

PaymentAttempt RandomLedger::draw_payment(const ReferenceModel& model, AccountId account_id) {
  // Several draws make retries frequent.
  IdStatus status = model.get_id_status(account_id, draw_id());
  for (int count = draw_integer(0, 8); count > 0 && status.state != AttemptState::failed; --count) {
    status = model.get_id_status(account_id, draw_id());
  }
  const int offset = draw_chance(12) ? draw_integer(-1, 2) : (status.state == AttemptState::failed ? 1 : 0);
  return {status.id, static_cast<uint16_t>(status.attempt + offset)};
}

ImportIds RandomLedger::draw_import() {
  ImportIds import{std::vector<ImportedId>(draw_integer<size_t>(0, draw_chance(30) ? 12 : 3))};
  for (ImportedId& imported : import.ids) {
    imported.id = draw_id();
    if (draw_chance(70)) imported.original = OriginalTransaction{0, random_()};
  }
  return import;
}

void RandomLedger::draw_reservation_kind(const ReferenceModel& model, Transaction& transaction) {
  const auto draw_party = [&] { return draw_account_id(model.get_account_count()); };
  const auto get_currency = [&](AccountId account_id) {
    return account_id < model.get_account_count() ? model.get_account(account_id).currency : test_currency;
  };
  const AccountId payer = transaction.sender;
  const bool has_open = payer < model.get_account_count() && !model.get_reservations(payer).empty();
  if (draw_chance(has_open ? 40 : 80)) {
    transaction.operation =
        Reserve{.recipient = draw_party(),
                .resolver = draw_chance(50) ? payer : draw_party(),
                .amount = draw_amount(),
                .valid_for_ms = draw_integer<uint64_t>(0, 4) + (draw_chance(5) ? reservation_duration_ms_max - 2 : 0),
                .currency = draw_chance(5) ? draw_currency() : get_currency(payer)};
    return;
  }
  if (has_open && draw_chance(85)) {
    const std::vector<OpenReservation>& entries = model.get_reservations(payer);
    last_terms_ = entries[draw_integer<size_t>(0, entries.size() - 1)].reservation;
  }
  Reservation terms = last_terms_;
  if (draw_chance(5)) ++terms.amount;
  if (draw_chance(5)) (draw_chance(50) ? terms.payer : terms.resolver) = draw_party();
  if (draw_chance(35)) {
    const Transaction expiry = make_expiry_transaction(terms);
    transaction.operation = expiry.operation;
    if (draw_chance(95)) transaction.sender = expiry.sender;
    if (draw_chance(95)) transaction.payment = expiry.payment;
    return;
  }
  if (draw_chance(90)) transaction.sender = terms.resolver;
  if (draw_chance(70)) transaction.payment.reset();
  if (transaction.sender < model.get_account_count())
    transaction.nonce = model.get_account(transaction.sender).next_nonce;
  CaptureReservation capture{terms, draw_chance(50) ? terms.amount : draw_integer<Amount>(0, terms.amount + 1)};
  if (draw_chance(50)) capture.legs = draw_legs(model);
  capture.legs.resize(std::min(capture.legs.size(), capture_leg_count_max));
  for (Leg& leg : capture.legs) {
    if (draw_chance(40)) leg.sender = terms.payer;
    leg.currency = get_currency(leg.sender);
  }
  transaction.operation = draw_chance(75) ? Operation(capture) : VoidReservation{terms};
}

void RandomLedger::draw_format_2_fields(const ReferenceModel& model, AccountMode mode, Transaction& transaction) {
  transaction.format = TransactionFormat::version_2;
  transaction.generation = model.get_registry().get_generation() + (draw_chance(3) ? 1 : 0);
  // The timestamp of a test block is its height.
  if (draw_chance(15)) transaction.expiry_time_ms = get_executed_height() + draw_integer<uint64_t>(0, 2);
  transaction.operation = add_test_currencies(transaction.sender, transaction.operation, [&](AccountId account_id) {
    if (draw_chance(1)) return CurrencyCode{'u', 's', 'd'};
    const bool is_random = account_id >= model.get_account_count() || draw_chance(4);
    return is_random ? draw_currency() : model.get_account(account_id).currency;
  });
  if (draw_chance(mode == AccountMode::ids ? 75 : 20)) transaction.payment = draw_payment(model, transaction.sender);
  if (draw_chance(8)) transaction.operation = draw_chance(60) ? Operation(AbortAttempt()) : CancelId();
  if (draw_chance(2)) transaction.operation = EnableEntryCount();
  if (draw_chance(mode == AccountMode::importing ? 50 : 3)) {
    transaction.operation = draw_import();
    transaction.payment = {replace_payment_number({}, draw_integer<uint32_t>(0, 70))};
  } else if (draw_chance(mode == AccountMode::ids ? 3 : 25)) {
    const bool is_beginning = draw_chance(60);
    transaction.operation = is_beginning ? Operation(BeginImport()) : EnableIds();
    if (draw_chance(90)) transaction.payment = {is_beginning != draw_chance(5) ? begin_import_id : enable_ids_id};
  } else if (mode == AccountMode::ids && draw_chance(35)) {
    draw_reservation_kind(model, transaction);
  } else if (draws_controls_ && draw_chance(45)) {
    draw_control_kind(model, transaction);
  }
  if (transaction.payment) transaction.nonce = no_nonce;
}

void RandomLedger::add_signatures(const ReferenceModel& model, Transaction& transaction) {
  const bool is_format_2 = transaction.format == TransactionFormat::version_2;
  const Operation& operation = transaction.operation;
  std::vector<AccountId> cosigner_ids = list_cosigners(transaction.sender, operation);
  if (!cosigner_ids.empty() && draw_chance(8)) cosigner_ids.pop_back();
  const size_t format_1_count_max = find_kind<Issue>(operation) != nullptr ? 0 : 1;
  const size_t count_max =
      is_format_2 || find_kind<AtomicTransfer>(operation) != nullptr ? leg_count_max : format_1_count_max;
  if (cosigner_ids.size() < count_max && draw_chance(is_format_2 ? 35 : 8))
    cosigner_ids.push_back(draw_account_id(model.get_account_count()));

  std::map<AccountId, const SigningKey*> keys;
  for (const AccountId account_id : cosigner_ids) {
    keys[account_id] = &draw_signing_key(model, account_id);
    Cosignature cosignature{account_id, keys[account_id]->get_public_key()};
    if (is_format_2 && draw_chance(50)) cosignature.payment = draw_payment(model, account_id);
    set_cosignature(transaction, cosignature);
  }
  std::vector cosignatures(get_cosignatures(operation).begin(), get_cosignatures(operation).end());
  if (draw_chance(3)) std::ranges::reverse(cosignatures);
  if (!cosignatures.empty() && cosignatures.size() < count_max && draw_chance(3))
    cosignatures.push_back(cosignatures.back());
  transaction.operation = replace_cosignatures(operation, cosignatures);
  if (draws_controls_ && is_format_2) draw_approvals(model, transaction);

  const Hash& chain_id = get_chain().chain_id;
  const SigningKey& sender_key = draw_signing_key(model, transaction.sender);
  transaction.public_key = sender_key.get_public_key();
  for (Cosignature& entry : cosignatures) {
    const Hash message =
        is_format_2 ? compute_signed_message(transaction, chain_id, entry.account_id)
                    : compute_cosigner_message(compute_cosigned_digest(transaction, chain_id), entry.account_id);
    entry.signature = keys.at(entry.account_id)->sign(message.bytes);
  }
  transaction.operation = replace_cosignatures(operation, cosignatures);
  sign_transaction(transaction, chain_id, sender_key);
}

Operation RandomLedger::draw_operation(const ReferenceModel& model, Nonce nonce) {
  const bool has_roles = !model.get_registry().roles.empty();
  if (draw_chance(has_roles ? 8 : 20)) return draw_registry_change(model);
  if (draw_chance(has_roles ? 35 : 5)) {
    const AccountId account_id = draw_account_id(model.get_account_count());
    if (draw_chance(35)) return SetFrozen{draw_chance(30) ? last_terms_.recipient : account_id, draw_chance(50)};
    return draw_chance(50) ? Operation(Issue{account_id, draw_amount()}) : Redeem{account_id, draw_amount()};
  }
  if (draw_chance(20)) return AtomicTransfer{draw_legs(model)};
  if (draw_chance(20)) return OpenAccount{draw_public_key(), draw_currency()};
  if (draw_chance(10)) return RotateKey{draw_public_key()};
  if (draw_chance(8))
    return SaltAccounts{draw_account_id(model.get_account_count()), draw_account_id(model.get_account_count())};
  if (draw_chance(15)) return CancelNonces{nonce + draw_integer<Nonce>(0, 5) - 1};
  return Transfer{.recipient = draw_account_id(model.get_account_count()), .amount = draw_amount()};
}

Transaction RandomLedger::draw_transaction(const ReferenceModel& model) {
  Transaction transaction{.sender = draw_account_id(model.get_account_count())};
  if (const auto& roles = model.get_registry().roles; !roles.empty() && draw_chance(40)) {
    transaction.sender = roles[draw_integer<size_t>(0, roles.size() - 1)].account_id;
  }
  const Account sender =
      transaction.sender < model.get_account_count() ? model.get_account(transaction.sender) : Account();
  // Wraps around to UINT64_MAX for an account without used nonces.
  transaction.nonce = sender.next_nonce + (draw_chance(40) ? 0 : draw_integer<Nonce>(0, 12) - 1);
  transaction.expiry_height = get_executed_height() + (draw_chance(5) ? 0 : 1);
  transaction.operation = draw_operation(model, transaction.nonce);
  if (draw_chance(sender.mode == AccountMode::legacy ? 15 : 95)) draw_format_2_fields(model, sender.mode, transaction);
  add_signatures(model, transaction);
  return transaction;
}

ExecutedBlockPtr RandomLedger::append_random_block() {
  ReferenceModel model = models_.back();
  std::vector<Transaction> transactions(draw_chance(15) ? 0 : draw_integer<size_t>(1, 24));
  std::vector<ExecutionResult> expected_results;
  const RulesVersion rules_version = draw_chance(get_executed_height() == 0 ? 70 : 20)
                                         ? static_cast<RulesVersion>(draw_integer(0, 2))
                                         : current_rules_version;
  const uint32_t certified_count = draw_chance(20) ? model.get_account_count() - 1 : UINT32_MAX;
  const uint64_t paused_ms = draw_integer<uint64_t>(0, 2);
  const uint64_t clock_jump_ms = draw_clock_jump(model);
  const auto make_block = [&](std::vector<Transaction> contents) {
    auto block = std::make_shared<Block>(
        *make_test_block(ledger_.block_keys.back(), std::move(contents), 0, rules_version, certified_count, paused_ms));
    block->descriptor.timestamp_ms += clock_jump_ms;
    block->ordering_id = compute_ordering_id(block->descriptor);
    return block;
  };
  const BlockDescriptor descriptor = make_block({})->descriptor;
  for (Transaction& transaction : transactions) {
    transaction = draw_transaction(model);
    expected_results.push_back(model.execute(transaction, descriptor));
  }
  if (!transactions.empty() && descriptor.certified_account_count == UINT32_MAX) {
    const std::optional<SkipReason> reason =
        ledger_.executor->find_skip_reason(transactions.front(), descriptor.timestamp_ms);
    const auto* expected_reason = std::get_if<SkipReason>(&expected_results.front());
    RC_ASSERT(reason == (expected_reason != nullptr ? std::optional(*expected_reason) : std::nullopt));
  }
  ExecutedBlockPtr executed = ledger_.executor->execute_block(make_block(std::move(transactions)));
  ledger_.committer->append_block(executed);
  ledger_.block_keys.push_back(executed->block->get_key());
  RC_ASSERT(executed->results.results == expected_results);
  RC_ASSERT(executed->results.initial_account_count == models_.back().get_account_count());
  models_.push_back(std::move(model));
  blocks_.push_back(executed->block);
  return executed;
}

void RandomLedger::suspend_payments() {
  StartGeneration operation{.start = {.generation = {.number = get_executed_height() + 1}, .suspends_payments = true}};
  const Hash claim = hash_governance_claim(get_chain().chain_id, operation.start);
  for (uint32_t index = 0; index < get_chain().membership.governance_threshold; ++index) {
    operation.signatures.push_back({index, make_test_governance_key(index).sign(claim.bytes)});
  }
  const ExecutedBlockPtr executed =
      ledger_.append_block({make_generation_transaction(operation, get_chain().chain_id, keys_.front())});
  ReferenceModel model = models_.back();
  model.start_generation(operation.start, executed->block->descriptor);
  models_.push_back(std::move(model));
  blocks_.push_back(executed->block);
}

void RandomLedger::roll_back(Height height) {
  ledger_.roll_back(height);
  models_.erase(models_.begin() + static_cast<ptrdiff_t>(height) + 1, models_.end());
  blocks_.resize(height + 1);
}

ReferenceModel RandomLedger::compute_model(Height height, uint32_t transaction_count) const {
  ReferenceModel model = get_model(height - 1);
  for (uint32_t index = 0; index < transaction_count; ++index)
    model.execute(get_block(height).transactions[index], get_block(height).descriptor);
  return model;
}

}  // namespace proofledger
