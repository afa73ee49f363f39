// Transactions that have cosigners or read the registry, and the files that carry them.

#include "fuzz/targets.hpp"
#include "governance/registry_change.hpp"
#include "ledger/partial_ids.hpp"
#include "payout/payout_approval.hpp"
#include "support/test_ledger.hpp"
#include "wallet/transaction_draft.hpp"

namespace proofledger {
namespace {

constexpr CurrencyCode added_currency{'P', 'H', 'P'};
constexpr uint32_t account_count = 4;

const std::shared_ptr<const ChainContext>& get_chain() {
  static const TestChain chain(make_test_chain_options(make_test_accounts(account_count), {.governance_key_count = 1}));
  return chain.get_shared_context();
}

ChangeRegistry make_change() {
  const RegistryDelta delta{.sequence = 1,
                            .currencies = {{added_currency, 2}},
                            .grants = {{Role::issuer, 0, added_currency}, {Role::registrar, 1}},
                            .revocations = {{Role::registrar, 0}}};
  return make_test_registry_change(get_chain()->chain_id, delta, 1);
}

std::vector<Transaction> make_transactions() {
  const OpenAccount opening{make_test_wallet_key(account_count).get_public_key(), added_currency};
  const std::vector<std::pair<AccountId, Operation>> operations{{0, make_change()},
                                                                {1, opening},
                                                                {0, Issue{account_count, 9}},
                                                                {0, Redeem{account_count, 5}},
                                                                {0, Redeem{2, 5}},
                                                                {0, Issue{3, 7}},
                                                                {1, AtomicTransfer{{{1, 2, 3}, {2, 3, 4}, {3, 0, 5}}}},
                                                                {0, SetFrozen{2, true}}};
  std::vector<Transaction> transactions;
  transactions.reserve(operations.size());
  for (const auto& [sender, operation] : operations) {
    transactions.push_back(cosign_test_transaction(get_chain()->chain_id, {sender, transactions.size(), 9, operation}));
  }
  return transactions;
}

std::vector<Transaction> make_format_2_transactions() {
  const auto make_attempt = [](uint8_t stem, uint16_t attempt = 0) {
    return PaymentAttempt{PaymentId{{stem}}, attempt};
  };
  const std::vector<Cosignature> cosignatures{{.account_id = 0, .payment = make_attempt(4)}};
  const Reserve reserve{2, 0, 3, 60'000, {}, test_currency};
  const auto make_terms = [&](uint8_t stem) { return make_reservation(1, make_attempt(stem).id, reserve); };
  const std::vector<std::tuple<AccountId, PaymentAttempt, Operation>> operations{
      {0, {enable_ids_id}, EnableIds()},
      {1, {begin_import_id}, BeginImport()},
      {1, {replace_payment_number({}, 2)}, ImportIds{{{make_attempt(1).id, OriginalTransaction()}}}},
      {1, {enable_ids_id}, EnableIds()},
      {1, make_attempt(2), AbortAttempt()},
      {1, make_attempt(2, 1), AtomicTransfer{{{1, 2, 3}}, {}, cosignatures}},
      {0, make_attempt(3), Issue{3, 7}},
      {0, make_attempt(5), CancelId()},
      {1, make_attempt(6), reserve},
      {1, make_attempt(7), reserve},
      {0, make_attempt(8), CaptureReservation{make_terms(6), 2, {{0, 3, 1, test_currency}}}},
      {0, make_attempt(9), VoidReservation{make_terms(7)}}};
  std::vector<Transaction> transactions;
  transactions.reserve(operations.size());
  for (const auto& [sender, payment, operation] : operations) {
    transactions.push_back(sign_test_format_2(
        get_chain()->chain_id, {.sender = sender, .expiry_height = 9, .operation = operation, .payment = payment}));
  }
  return transactions;
}

std::vector<Transaction> make_control_transactions() {
  const auto get_key = [](uint32_t index) { return make_test_wallet_key(index).get_public_key(); };
  SetSigners change{{{get_key(8), get_key(9)}, 2, 10, 1000}, get_key(1)};
  std::ranges::sort(change.policy.keys);
  const std::vector<std::pair<AccountId, Operation>> operations{
      {0, OpenRecoverableAccount{get_key(4), test_currency, {2, 1, 1}}},
      {1, SetRecovery{RecoveryPolicy{2, 1, 1}}},
      {1, change},
      {1, Transfer{2, 7}},
      {2, AtomicTransfer{{{1, 2, 3}}}},
      {2, RequestRecovery{1, get_key(7)}},
      {2, CompleteRecovery{1, get_key(7)}},
      {1, CancelRecovery{1}}};
  std::vector<Transaction> transactions;
  transactions.reserve(operations.size());
  for (const auto& [sender, operation] : operations)
    transactions.push_back(sign_test_format_2(get_chain()->chain_id, {sender, transactions.size(), 9, operation}));
  Transaction& approved = transactions.back();
  for (const uint32_t index : {8U, 9U})
    add_approval(approved, make_approval(approved, get_chain()->chain_id, 1, make_test_wallet_key(index)));
  approved = sign_test_format_2(get_chain()->chain_id, approved);
  return transactions;
}

/// Signs each approval again, with one of the two signers of make_control_transactions().
void renew_approvals(Transaction& transaction) {
  std::vector approvals(get_approvals(transaction).begin(), get_approvals(transaction).end());
  for (Approval& approval : approvals) {
    const SigningKey key =
        make_test_wallet_key(approval.public_key == make_test_wallet_key(8).get_public_key() ? 8 : 9);
    const Hash message =
        compute_approval_message(transaction, get_chain()->chain_id, approval.account_id, approval.expiry_time_ms);
    approval = {approval.account_id, approval.expiry_time_ms, key.get_public_key(), key.sign(message.bytes)};
  }
  set_approvals(transaction, std::move(approvals));
}

/// Inside a block, a producer may claim any state.
struct InventedState {
  std::vector<Account> accounts;
  Registry registry;
  std::vector<Transaction> transactions;
};

std::vector<InventedState> make_states() {
  const Registry registry{
      1, get_chain()->genesis.currencies, {{Role::issuer, 0, test_currency}, {Role::compliance_authority, 0}}};
  std::vector<Account> recovering_accounts = make_test_accounts(account_count);
  const RecoveryRequest request{recovering_accounts[0].key};
  recovering_accounts[3].controls =
      OptionalControls({SignerState{{{request.new_key}, 1}}, RecoveryState{{2, 1, 1}, request}});
  std::vector<Transaction> control_transactions = make_control_transactions();
  control_transactions.push_back(
      sign_test_format_2(get_chain()->chain_id, {2, 20, 9, CompleteRecovery{3, request.new_key}}));
  return {{make_test_accounts(account_count), registry, make_transactions()},
          {recovering_accounts, registry, control_transactions},
          {make_test_accounts(account_count), registry, make_format_2_transactions()}};
}

/// Derives all signatures and hashes from `state`, so that a mutated value reaches execution.
SegmentWitness build_witness(const InventedState& state) {
  const ChainContext& chain = *get_chain();
  SegmentWitness witness{.parent_header = chain.genesis_header};
  witness.descriptor = make_test_block({0, chain.genesis_header.ordering_id}, {})->descriptor;
  witness.descriptor.transaction_count = block_transaction_count_max;
  witness.data_frontier.append(std::array{make_test_hash(0)});
  witness.next_membership_hash = chain.membership_hash;
  for (Transaction transaction : state.transactions) {
    if (const auto* change = find_kind<ChangeRegistry>(transaction.operation)) {
      transaction.operation = make_test_registry_change(chain.chain_id, change->delta, 1);
    }
    if (transaction.format == TransactionFormat::version_2) renew_approvals(transaction);
    witness.transactions.push_back(transaction.format == TransactionFormat::version_1
                                       ? cosign_test_transaction(chain.chain_id, transaction)
                                       : sign_test_format_2(chain.chain_id, transaction));
  }
  witness.account_count = static_cast<uint32_t>(state.accounts.size());
  witness.account_ids = list_witness_accounts(witness.transactions, witness.account_count);
  for (const AccountId account_id : witness.account_ids) witness.accounts.push_back(state.accounts[account_id]);
  witness.state_siblings = MerkleTree(std::vector<Hash>(witness.account_count)).create_multiproof(witness.account_ids);
  witness.id_tries.resize(list_witness_slots(witness.transactions, witness.account_count).size(),
                          encode(PartialIdTrie()));
  export_witness_registry(state.registry, hash_registry(state.registry), witness);
  return witness;
}

bool run_state(const InventedState& state) {
  if (state.accounts.empty()) return false;
  const SegmentWitness witness = build_witness(state);
  if (witness.transactions.size() >= 2) std::ignore = split_witness(*get_chain(), witness, 2);
  const std::string code = get_error_code(replay_segment(*get_chain(), witness));
  PROOFLEDGER_ASSERT(code != "supply_not_conserved", "execution changes balances and supply by different amounts");
  return code == "ok";
}

std::vector<Bytes> make_draft_texts() {
  std::vector<Bytes> texts;
  std::vector<Transaction> transactions = make_transactions();
  std::ranges::copy(make_control_transactions(), std::back_inserter(transactions));
  for (Transaction transaction : transactions) {
    for (int copy_index = 0; copy_index < 2; ++copy_index) {
      const std::string text = format_draft_file({get_chain()->chain_id, transaction});
      texts.emplace_back(text.begin(), text.end());
      // The second copy is unsigned, so its mutants are accepted too.
      transaction.signature = {};
      transaction.operation = replace_cosignatures(transaction.operation, {});
    }
  }
  return texts;
}

bool run_draft_text(ByteSpan input) {
  Result<TransactionDraft> draft = parse_draft_file(as_string_view(input), get_chain()->chain_id);
  if (!draft) return false;
  for (const AccountId signer : draft->list_missing_signers())
    draft->set_public_key(signer, make_test_wallet_key(signer).get_public_key());
  for (const AccountId signer : draft->list_undeclared_signers())
    draft->set_public_key(signer, make_test_wallet_key(signer).get_public_key());
  while (!draft->list_missing_signers().empty()) {
    const AccountId signer = draft->list_missing_signers().front();
    const Status status = draft->add_signature(signer, make_test_wallet_key(signer));
    PROOFLEDGER_ASSERT(status.has_value(), "the missing signer {} cannot sign", signer);
  }
  const auto parsed = parse_draft_file(format_draft_file(*draft), draft->chain_id);
  PROOFLEDGER_ASSERT(parsed && decode<Transaction>(encode(parsed->transaction)).value() == draft->transaction,
                     "a signed draft does not survive formatting and encoding");
  return true;
}

std::vector<Bytes> make_approval_files() {
  const std::string content = format_approval_file({.rows = {{{PaymentId{{1}}}}, {{PaymentId{{2}}, 1}}}});
  return {Bytes(content.begin(), content.end())};
}

bool run_approval_file(ByteSpan input) {
  const Result<PayoutApproval> approval = parse_approval_file(as_string_view(input));
  PROOFLEDGER_ASSERT(!approval || format_approval_file(*approval) == as_string_view(input),
                     "an approval has two encodings");
  return approval.has_value();
}

std::vector<Bytes> make_change_texts() {
  const std::string text =
      format_change_file(RegistryChangeFile{get_chain()->chain_id, make_change(), encode(std::vector<Handover>())});
  return {Bytes(text.begin(), text.end())};
}

bool run_change_text(ByteSpan input) {
  const Result<RegistryDraft> draft = parse_registry_change_file(as_string_view(input), get_chain());
  PROOFLEDGER_ASSERT(!draft || decode<Operation>(encode(Operation(draft->file.registry_change))),
                     "a producer cannot decode an accepted change");
  return draft.has_value();
}

}  // namespace

std::vector<FuzzTarget> list_registry_targets() {
  return {make_value_target<InventedState>("invented_state", make_states, run_state),
          {"draft_file", make_draft_texts, run_draft_text},
          {"payout_approval_file", make_approval_files, run_approval_file},
          {"registry_change_file", make_change_texts, run_change_text}};
}

}  // namespace proofledger
