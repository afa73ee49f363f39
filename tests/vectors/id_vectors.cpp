// The vectors of a state with ids: receipts, account proofs and id proofs.

#include "chain/json_codec.hpp"
#include "ids/id_view.hpp"
#include "ledger/state_hash.hpp"
#include "vectors/vector_chain.hpp"

namespace proofledger {
namespace {

/// It has a trie with branches, and two open reservations.
constexpr AccountId payer = 1;
constexpr AccountId cosigner = 2;
/// It is importing, and has a trie of one leaf.
constexpr AccountId importer = 0;
/// It is a legacy wallet.
constexpr AccountId yen_account = 4;
/// It is opened in format 2, and has no section.
constexpr AccountId opened_account = 6;
/// It has signers, and a request of its recovery account.
constexpr AccountId treasury = 5;

class IdVectorSource {
 public:
  IdVectorSource() {
    add_transaction(payer, EnableIds(), PaymentAttempt{enable_ids_id});
    add_transaction(cosigner, EnableIds(), PaymentAttempt{enable_ids_id});
    add_transaction(payer, Transfer{2, 1250}, make_payment("invoice-1042"));
    add_transaction(payer, Transfer{2, amount_max}, make_payment("invoice-1043"));
    add_transaction(payer, AbortAttempt(), make_payment("corrected"));
    add_transaction(payer, Transfer{2, 7, {}, {'J', 'P', 'Y'}}, make_payment("corrected", 1));
    add_transaction(payer, Transfer{2, 7}, make_payment("corrected", 2));
    add_transaction(payer, CancelId(), make_payment("cancelled"));
    const PaymentAttempt sale = make_test_payment(chain_id_, cosigner, "sale-1");
    for (const auto& [key, account_id] :
         {std::pair("deal-1", cosigner), std::pair("deal-2", cosigner), std::pair("deal-3", yen_account)}) {
      add_transaction(payer, AtomicTransfer{{{payer, cosigner, 5}}, {}, {{.account_id = account_id, .payment = sale}}},
                      make_payment(key));
    }
    add_transaction(importer, OpenAccount{make_key(9).get_public_key(), test_currency}, std::nullopt);
    add_transaction(importer, BeginImport(), PaymentAttempt{begin_import_id});
    add_transaction(importer,
                    ImportIds{{{make_test_payment(chain_id_, importer, "customer-1").id, OriginalTransaction{0, 0}},
                               {make_test_payment(chain_id_, importer, "customer-2").id}}},
                    PaymentAttempt{replace_payment_number({}, 2)});
    add_transaction(cosigner, EnableEntryCount(), std::nullopt);
    const Reserve reserve{cosigner, cosigner, 300, 60'000, {{'R'}}, test_currency};
    std::vector<Reservation> reservations;
    for (const char* key : {"payout-1", "payout-2", "payout-3", "payout-4"}) {
      add_transaction(payer, reserve, make_payment(key));
      reservations.push_back(make_reservation(payer, make_payment(key).id, reserve));
    }
    const auto add_resolution = [&](const Operation& operation) {
      add_transaction(cosigner, operation,
                      make_test_payment(chain_id_, cosigner, std::to_string(transactions_.size())));
    };
    add_resolution(CaptureReservation{reservations[0], 200, {{payer, cosigner, 3, test_currency}}});
    add_resolution(VoidReservation{reservations[0]});
    add_resolution(VoidReservation{reservations[1]});
    add_control_transactions();
    receipt_count_ = static_cast<uint32_t>(transactions_.size());
    for (int index = 0; index < 40; ++index) {
      add_transaction(payer, Transfer{2, 1}, make_payment(fmt::format("order/{}/fee", index)));
    }
    source_.ledger.append_block(transactions_, RulesVersion::version_3);
    block_ = source_.ledger.committer->commit_block(2);
    source_.ledger.finalize(2);
    finality_ = source_.chain.make_finality_proof({block_->header});
  }

  boost::json::array make_receipts() const {
    boost::json::array vectors;
    const auto add_vector = [&](const std::string& name, bool is_valid, const Receipt& receipt) {
      vectors.push_back(
          {{"name", name}, {"valid", is_valid}, {"receipt", parse_json(format_receipt_file(receipt, {})).value()}});
    };
    for (uint32_t index = 0; index < receipt_count_; ++index) {
      add_vector(fmt::format("{}: {} {}", index, operation_kind_names.at(transactions_[index].operation.index()),
                             get_outcome_name(block_->outcomes.records.at(index).outcome)),
                 true, make_receipt(index));
    }
    const auto add_invalid = [&](const std::string& name, const std::function<void(Receipt&)>& modify) {
      Receipt receipt = make_receipt(2);
      modify(receipt);
      add_vector(name, false, receipt);
    };
    add_invalid("other id", [&](Receipt& receipt) { receipt.transaction.payment = make_payment("invoice-1044"); });
    add_invalid("other attempt",
                [&](Receipt& receipt) { receipt.transaction.payment = make_payment("invoice-1042", 1); });
    add_invalid("other generation", [](Receipt& receipt) { ++receipt.transaction.generation; });
    add_invalid("other outcome", [](Receipt& receipt) { receipt.proof.records[0].outcome = Outcome::cancelled; });
    Receipt approved = make_receipt(receipt_count_ - 1);
    set_approvals(approved.transaction, {});
    add_vector("omitted approval", false, approved);
    return vectors;
  }

  boost::json::array make_account_proofs() const {
    boost::json::array vectors;
    const auto add_vector = [&](std::string_view name, bool is_valid, AccountId account_id,
                                const std::function<void(Account&)>& modify = {}) {
      AccountProofAnswer answer{source_.ledger.committer->prove_finalized_account(account_id, 0), finality_};
      if (modify) modify(answer.proof.account);
      vectors.push_back({{"name", name}, {"valid", is_valid}, {"account_proof", to_json(answer)}});
    };
    add_vector("ids and a section", true, payer);
    add_vector("importing", true, importer);
    add_vector("entry count", true, cosigner);
    add_vector("other entry count", false, cosigner, [](Account& account) { --account.entry_count; });
    add_vector("entry count as a section", false, cosigner, [](Account& account) {
      account.sections = account.list_all_sections();
      account.entry_count = 0;
    });
    add_vector("other reserved amount", false, payer, [](Account& account) {
      account.reservations = {account.reservations.get_count(), 1, account.reservations.get_root()};
    });
    add_vector("reservations as a section", false, payer, [](Account& account) {
      account.sections = account.list_all_sections();
      account.reservations = {};
    });
    add_vector("signers and recovery", true, treasury);
    add_vector("omitted recovery request", false, treasury, [](Account& account) {
      AccountControls controls = *account.controls;
      controls.recovery.value().request.reset();
      account.controls = OptionalControls(controls);
    });
    add_vector("controls as sections", false, treasury, [](Account& account) {
      account.sections = account.list_all_sections();
      account.controls = {};
    });
    add_vector("ids without a section", true, opened_account);
    add_vector("legacy beside accounts with sections", true, yen_account);
    add_vector("other mode", false, importer, [](Account& account) { account.mode = AccountMode::ids; });
    add_vector("omitted mode", false, opened_account, [](Account& account) { account.mode = AccountMode::legacy; });
    add_vector("omitted section", false, payer, [](Account& account) { account.sections.clear(); });
    add_vector("other section type", false, payer, [](Account& account) { account.sections[0].type = 5; });

    const auto add_sections = [&](std::string_view name, bool is_valid, const AccountSections& sections) {
      Account account = source_.accounts[0];
      account.sections = sections;
      BlockHeader header = block_->header;
      header.state_root = hash_state_root(1, hash_accounts({&account, 1}).front(), std::nullopt);
      const AccountProofAnswer answer{{0, account, 1}, source_.chain.make_finality_proof({header})};
      vectors.push_back({{"name", name}, {"valid", is_valid}, {"account_proof", to_json(answer)}});
    };
    add_sections("unknown section type", true, {{0, make_test_hash(1)}, {5, make_test_hash(2)}});
    add_sections("repeated section type", false, {{0, make_test_hash(1)}, {0, make_test_hash(2)}});
    return vectors;
  }

  boost::json::array make_id_proofs() const {
    boost::json::array vectors;
    const auto add_vector = [&](std::string_view name, bool is_valid, AccountId account_id,
                                const std::vector<std::string>& keys,
                                const std::function<void(IdProof&)>& modify = {}) {
      IdProof proof = prove_keys(account_id, keys);
      if (modify) modify(proof);
      vectors.push_back({{"name", name},
                         {"valid", is_valid},
                         {"keys", write_json(keys)},
                         {"id_proof", {{"proof", to_json(proof)}, {"finality", get_finality_json()}}}});
    };
    add_vector("applied", true, payer, {"invoice-1042"});
    add_vector("failed", true, payer, {"invoice-1043"});
    add_vector("unused in a used slot", true, payer, {"invoice-1044"});
    add_vector("unused slots", true, payer, {"absent", "01926f3a-7b2c-7d4e-8f10-1a2b3c4d5e6f"});
    add_vector("applied in attempt 2, and cancelled", true, payer, {"corrected", "cancelled"});
    add_vector("used as a cosigner", true, cosigner, {"sale-1"});
    add_vector("imported", true, importer, {"customer-1", "customer-2", "customer-3"});
    add_vector("account without a section", true, opened_account, {"absent"});
    add_vector("legacy account with a nonce tree", true, 3, {"absent"});

    const auto set_status = [](uint16_t attempt, AttemptState state) {
      return [=](IdProof& proof) { proof.statuses[0] = {proof.statuses[0].id, attempt, state}; };
    };
    add_vector("applied claimed unused", false, payer, {"invoice-1042"}, set_status(0, AttemptState::unused));
    add_vector("unused claimed applied", false, payer, {"invoice-1044"}, set_status(0, AttemptState::applied));
    add_vector("unused attempt after a failed one", false, payer, {"invoice-1043"},
               set_status(1, AttemptState::unused));
    const auto claim_failure = [&](const std::vector<uint16_t>& revealed_attempts) {
      return [&, revealed_attempts](IdProof& proof) {
        std::vector<IdSlot> slots;
        slots.reserve(revealed_attempts.size());
        for (const uint16_t attempt : revealed_attempts)
          slots.push_back(derive_id_slot(make_payment("corrected", attempt)));
        proof.statuses[0] = {proof.statuses[0].id, 1, AttemptState::failed};
        proof.id_trie = encode(IdTrieView(source_.ledger.id_store).extract_finalized_paths(payer, slots));
      };
    };
    add_vector("failure whose successor is applied", false, payer, {"corrected"}, claim_failure({1, 2}));
    add_vector("failure whose successor is hidden", false, payer, {"corrected"}, claim_failure({1}));
    const auto claim_unused = [&](IdProof& proof) {
      set_status(0, AttemptState::unused)(proof);
      proof.id_trie = encode(PartialIdTrie());
    };
    add_vector("hidden slot", false, payer, {"invoice-1042"}, [&](IdProof& proof) {
      claim_unused(proof);
      proof.id_trie = prove_keys(payer, {}).id_trie;
    });
    add_vector("empty trie for a section", false, payer, {"invoice-1042"}, claim_unused);
    const auto claim_no_section = [&](IdProof& proof) {
      claim_unused(proof);
      proof.base_hash = hash_leaf(proof.base_hash, std::exchange(proof.sections, {}));
    };
    add_vector("leaf as the base hash", false, payer, {"invoice-1042"}, claim_no_section);
    add_vector("leaf as the base hash, with the account", false, payer, {"invoice-1042"}, [&](IdProof& proof) {
      claim_no_section(proof);
      proof.account = source_.ledger.executor->find_finalized_account(payer);
    });
    add_vector("leaf as the base hash, with an account without sections", false, payer, {"invoice-1042"},
               [&](IdProof& proof) {
                 claim_no_section(proof);
                 proof.account = source_.ledger.executor->find_finalized_account(opened_account);
               });
    add_vector("trailing byte in the trie", false, payer, {"invoice-1042"},
               [](IdProof& proof) { proof.id_trie.push_back(0); });
    add_vector("proof of another account", false, cosigner, {"absent"},
               [](IdProof& proof) { proof.account_id = payer; });
    return vectors;
  }

 private:
  static SigningKey make_key(AccountId account_id) { return SigningKey(make_vector_wallet_seed(account_id)); }

  PaymentAttempt make_payment(std::string_view key, uint16_t attempt = 0) const {
    return make_test_payment(chain_id_, payer, key, attempt);
  }

  void add_transaction(AccountId sender, const Operation& operation, const std::optional<PaymentAttempt>& payment) {
    const Transaction transaction{
        .sender = sender, .nonce = 2, .expiry_height = 30, .operation = operation, .payment = payment};
    transactions_.push_back(sign_test_format_2(chain_id_, transaction, make_key));
  }

  /// The last one has an approval.
  void add_control_transactions() {
    const auto get_key = [](AccountId account_id) { return make_key(account_id).get_public_key(); };
    const auto add_step = [&](AccountId sender, const Operation& operation) {
      const Nonce nonce = 100 + transactions_.size();
      transactions_.push_back(sign_test_format_2(chain_id_, {sender, nonce, 30, operation}, make_treasury_key));
    };
    add_step(importer, OpenRecoverableAccount{get_key(9), test_currency, {payer, 60'000, 12}});
    add_step(treasury, SetRecovery{RecoveryPolicy{importer, 86'400'000, 17'280}});
    add_step(treasury, CancelRecovery{treasury});
    add_step(importer, RequestRecovery{treasury, get_key(10)});
    add_step(importer, CompleteRecovery{treasury, get_key(10)});
    SetSigners change{{{get_key(9), get_key(11)}, 2, 500, 3'600'000}, get_key(9)};
    std::ranges::sort(change.policy.keys);
    add_step(treasury, change);
    add_step(importer, Transfer{treasury, 2000});
    for (const Amount amount : {400, 101, 1000}) add_step(treasury, Transfer{payer, amount});
    Transaction& approved = transactions_.back();
    add_approval(approved, make_approval(approved, chain_id_, treasury, make_key(11)));
    sign_transaction(approved, chain_id_, make_treasury_key(treasury));
  }

  /// The treasury was opened with the key 9.
  static SigningKey make_treasury_key(AccountId account_id) {
    return make_key(account_id == treasury ? 9 : account_id);
  }

  Receipt make_receipt(uint32_t index) const {
    return {transactions_.at(index),
            {{index},
             {block_->outcomes.records.at(index)},
             block_->outcomes.tree.create_multiproof({&index, 1}),
             finality_}};
  }

  boost::json::value get_finality_json() const { return to_json(AccountProofAnswer{{}, finality_}).at("finality"); }

  IdProof prove_keys(AccountId account_id, const std::vector<std::string>& keys) const {
    std::vector<PaymentId> ids;
    ids.reserve(keys.size());
    for (const std::string& key : keys) ids.push_back(make_test_payment(chain_id_, account_id, key).id);
    return source_.ledger.committer->prove_finalized_ids(account_id, ids);
  }

  VectorChain source_;
  Hash chain_id_ = source_.chain.get_context().chain_id;
  std::vector<Transaction> transactions_;
  /// The number of leading transactions whose receipts are published.
  uint32_t receipt_count_ = 0;
  CommittedBlockPtr block_;
  FinalityProof finality_;
};

}  // namespace

std::map<std::string, boost::json::array> make_id_vector_sections() {
  const IdVectorSource source;
  return {{"id_account_proofs", source.make_account_proofs()},
          {"id_proofs", source.make_id_proofs()},
          {"id_receipts", source.make_receipts()}};
}

}  // namespace proofledger
