#include "wallet/transaction_draft.hpp"

#include "api/batch_json.hpp"
#include "api/json.hpp"
#include "chain/json_codec.hpp"
#include "ledger/authority.hpp"
#include "ledger/effects.hpp"

namespace proofledger {
namespace {

constexpr uint32_t format_version = 1;

/// Returns the cosignatures, followed by an entry for the sender.
std::vector<Cosignature> list_signers(const Transaction& transaction) {
  const std::span<const Cosignature> cosignatures = get_cosignatures(transaction.operation);
  std::vector<Cosignature> signers(cosignatures.begin(), cosignatures.end());
  signers.push_back({transaction.sender, transaction.public_key, transaction.signature, transaction.payment});
  return signers;
}

/// The inverse of list_signers().
void store_signers(Transaction& transaction, std::span<const Cosignature> signers) {
  transaction.operation = replace_cosignatures(transaction.operation, signers.first(signers.size() - 1));
  transaction.public_key = signers.back().public_key;
  transaction.signature = signers.back().signature;
}

bool is_signed(const Cosignature& signer) {
  return signer.signature != Signature();
}

/// Applies `change` to the entry of `account_id`, and removes the signatures that covered its previous value.
void change_signer(Transaction& transaction, AccountId account_id, const std::function<void(Cosignature&)>& change) {
  std::vector<Cosignature> signers = list_signers(transaction);
  const auto signer = std::ranges::find(signers, account_id, &Cosignature::account_id);
  if (signer == signers.end()) return;
  const Cosignature previous = *signer;
  change(*signer);
  if (*signer == previous) return;
  if (signer->payment != previous.payment) set_approvals(transaction, {});
  for (Cosignature& entry : signers) {
    // In format 1, only the sender's signature covers the others' keys.
    if (transaction.format == TransactionFormat::version_2 || entry.account_id == account_id ||
        entry.account_id == transaction.sender) {
      entry.signature = {};
    }
  }
  store_signers(transaction, signers);
}

/// Adds those of `approvals` that `transaction` lacks, and then removes the signatures.
Status merge_approvals(Transaction& transaction, std::span<const Approval> approvals) {
  const size_t previous_count = get_approvals(transaction).size();
  for (const Approval& approval : approvals) {
    if (std::ranges::count(get_approvals(transaction), get_approver(approval), get_approver) == 0)
      add_approval(transaction, approval);
  }
  const size_t count = get_approvals(transaction).size();
  if (count == previous_count) return {};
  std::vector<Cosignature> signers = list_signers(transaction);
  for (Cosignature& signer : signers) signer.signature = {};
  store_signers(transaction, signers);
  if (count <= approval_count_max) return {};
  return make_error("operation_too_large", "the draft has {} approvals, expected at most {}", count,
                    approval_count_max);
}

Status verify_approvals(const TransactionDraft& draft) {
  const Transaction& transaction = draft.transaction;
  if (!has_valid_approvals(transaction))
    return make_error("signature_invalid", "approvals does not ascend, has another wallet or expires too early");
  for (const auto& [account_id, expiry_time_ms, public_key, signature] : get_approvals(transaction)) {
    const Hash message = compute_approval_message(transaction, draft.chain_id, account_id, expiry_time_ms);
    if (!verify_signature(public_key, message.bytes, signature))
      return make_error("signature_invalid", "the transaction was changed after an approval for wallet {}", account_id);
  }
  return {};
}

Status check_party(const TransactionDraft& draft, AccountId account_id) {
  if (account_id == draft.transaction.sender || draft.find_cosignature(account_id) != nullptr) return {};
  return make_error("not_a_signer", "wallet {} is neither the sender nor a cosigner of the transaction", account_id);
}

Status verify_draft(const TransactionDraft& draft) {
  PROOFLEDGER_RETURN_IF_ERROR(verify_approvals(draft));
  const Transaction& transaction = draft.transaction;
  const std::span<const Cosignature> cosignatures = get_cosignatures(transaction.operation);
  if (std::ranges::adjacent_find(cosignatures, std::greater_equal(), &Cosignature::account_id) != cosignatures.end() ||
      draft.find_cosignature(transaction.sender) != nullptr) {
    return make_error("signature_invalid", "cosignatures is not an ascending list of wallets other than the sender");
  }
  for (const Cosignature& signer : list_signers(transaction)) {
    if (is_signed(signer) &&
        !verify_signature(signer.public_key,
                          compute_signed_message(transaction, draft.chain_id, signer.account_id).bytes,
                          signer.signature)) {
      return make_error("signature_invalid", "the transaction was changed after wallet {} signed it",
                        signer.account_id);
    }
  }
  if (!draft.idempotency_key && transaction.payment == find_mode_change_attempt(transaction.operation)) return {};
  const Result<PaymentId> id =
      derive_payment_id(draft.chain_id, transaction.sender, draft.idempotency_key.value_or(""));
  if (id && transaction.payment && *id == transaction.payment->id) return {};
  return make_error("draft_mismatch", "transaction.payment does not have the id of idempotency_key");
}

}  // namespace

std::optional<PaymentAttempt> find_mode_change_attempt(const Operation& operation) {
  if (find_kind<BeginImport>(operation) != nullptr) return PaymentAttempt{begin_import_id};
  if (find_kind<EnableIds>(operation) != nullptr) return PaymentAttempt{enable_ids_id};
  return std::nullopt;
}

Hash TransactionDraft::compute_digest() const {
  std::vector<Cosignature> signers = list_signers(transaction);
  for (Cosignature& signer : signers) signer = {.account_id = signer.account_id};
  Transaction terms = transaction;
  store_signers(terms, signers);
  set_approvals(terms, {});
  return compute_cosigned_digest(terms, chain_id);
}

std::vector<AccountId> TransactionDraft::list_missing_signers() const {
  std::vector<AccountId> account_ids;
  for (const Cosignature& signer : list_signers(transaction)) {
    if (!is_signed(signer)) account_ids.push_back(signer.account_id);
  }
  return account_ids;
}

std::vector<AccountId> TransactionDraft::list_undeclared_signers() const {
  std::vector<AccountId> account_ids;
  for (const Cosignature& signer : list_signers(transaction)) {
    if (transaction.format == TransactionFormat::version_2 && signer.public_key == PublicKey())
      account_ids.push_back(signer.account_id);
  }
  return account_ids;
}

std::map<AccountId, PublicKey> TransactionDraft::list_signer_keys() const {
  std::map<AccountId, PublicKey> keys;
  for (const Cosignature& signer : list_signers(transaction)) {
    if (is_signed(signer)) keys.emplace(signer.account_id, signer.public_key);
  }
  return keys;
}

const Cosignature* TransactionDraft::find_cosignature(AccountId account_id) const {
  const std::span<const Cosignature> cosignatures = get_cosignatures(transaction.operation);
  const auto entry = std::ranges::find(cosignatures, account_id, &Cosignature::account_id);
  return entry != cosignatures.end() ? &*entry : nullptr;
}

void TransactionDraft::set_public_key(AccountId account_id, const PublicKey& key) {
  change_signer(transaction, account_id, [&](Cosignature& signer) { signer.public_key = key; });
}

void TransactionDraft::set_cosigner_payment(AccountId account_id, const std::optional<PaymentAttempt>& payment) {
  change_signer(transaction, account_id, [&](Cosignature& signer) { signer.payment = payment; });
}

Status TransactionDraft::add_signature(AccountId account_id, const SigningKey& key) {
  const bool is_sender = account_id == transaction.sender;
  PROOFLEDGER_RETURN_IF_ERROR(check_party(*this, account_id));
  if (const std::vector<AccountId> missing = list_missing_signers();
      transaction.format == TransactionFormat::version_1 && is_sender && !missing.empty() &&
      missing.front() != account_id) {
    return make_error("cosignature_missing", "wallet {} must sign before the sender, wallet {}", missing.front(),
                      account_id);
  }
  set_public_key(account_id, key.get_public_key());
  if (!list_undeclared_signers().empty() || list_signer_keys().contains(account_id)) return {};
  is_sender ? sign_transaction(transaction, chain_id, key) : cosign_transaction(transaction, chain_id, account_id, key);
  return {};
}

Status TransactionDraft::add_approval(AccountId account_id, const SigningKey& key) {
  PROOFLEDGER_RETURN_IF_ERROR(check_party(*this, account_id));
  if (transaction.format == TransactionFormat::version_1)
    return make_error("format_invalid", "an earlier version wrote this draft, which takes no approval; draft it again");
  const Approval approval = make_approval(transaction, chain_id, account_id, key);
  return merge_approvals(transaction, {&approval, 1});
}

Status TransactionDraft::merge_signatures(TransactionDraft other) {
  if (other.compute_digest() != compute_digest())
    return make_error("draft_mismatch", "the transaction differs from that of the first file");
  PROOFLEDGER_RETURN_IF_ERROR(merge_approvals(transaction, get_approvals(other.transaction)));
  PROOFLEDGER_RETURN_IF_ERROR(merge_approvals(other.transaction, get_approvals(transaction)));
  std::vector<Cosignature> signers = list_signers(transaction);
  const std::vector<Cosignature> other_signers = list_signers(other.transaction);
  const bool is_format_2 = transaction.format == TransactionFormat::version_2;
  // In format 1, the sender's signature covers the cosignatures of its own copy.
  const bool takes_all = !is_format_2 && is_signed(other_signers.back());
  for (size_t index = 0; index < signers.size(); ++index) {
    Cosignature& signer = signers[index];
    const Cosignature& other_signer = other_signers.at(index);
    if ((is_format_2 || (is_signed(signer) && is_signed(other_signer))) &&
        (signer.public_key != other_signer.public_key || signer.payment != other_signer.payment)) {
      return make_error(
          "draft_mismatch",
          "another file has a different public key or idempotency key of wallet {}; sign one file in turn",
          signer.account_id);
    }
    if (takes_all || !is_signed(signer)) signer = other_signer;
  }
  store_signers(transaction, signers);
  return {};
}

std::string format_draft_file(const TransactionDraft& draft) {
  Transaction transaction = draft.transaction;
  if (transaction.format == TransactionFormat::version_1) {
    // The versions that wrote such a draft list only the cosignatures that are present.
    std::vector<Cosignature> cosignatures;
    std::ranges::copy_if(get_cosignatures(transaction.operation), std::back_inserter(cosignatures), is_signed);
    transaction.operation = replace_cosignatures(transaction.operation, cosignatures);
  }
  boost::json::object fields{{"chain_id", format_hex(draft.chain_id)}, {"transaction", to_json(transaction)}};
  if (draft.idempotency_key) fields["idempotency_key"] = *draft.idempotency_key;
  return format_versioned_json(format_version, fields);
}

Result<TransactionDraft> parse_draft_file(std::string_view text, const Hash& chain_id) {
  Result<boost::json::value> json = parse_versioned_json(format_version, text);
  PROOFLEDGER_RETURN_IF_ERROR(json);
  boost::json::object& fields = json->get_object();
  const Result<Hash> file_chain_id = read_json<Hash>(fields["chain_id"], "chain_id");
  PROOFLEDGER_RETURN_IF_ERROR(file_chain_id);
  if (*file_chain_id != chain_id)
    return make_error("chain_mismatch", "chain_id is not {}, that of the genesis", format_hex(chain_id));
  const Result<Transaction> transaction = read_transaction_json(fields["transaction"]);
  PROOFLEDGER_RETURN_IF_ERROR(transaction);
  TransactionDraft draft{chain_id, *transaction};
  if (const boost::json::string* key = fields["idempotency_key"].if_string()) draft.idempotency_key = *key;
  const std::vector<AccountId> debited_cosigners = list_cosigners(transaction->sender, transaction->operation);
  if (transaction->format == TransactionFormat::version_1 &&
      !std::ranges::includes(debited_cosigners, get_cosignatures(transaction->operation), {}, {},
                             &Cosignature::account_id)) {
    return make_error("signature_invalid", "cosignatures is not an ascending list of debited wallets");
  }
  for (const AccountId account_id : debited_cosigners) {
    if (draft.find_cosignature(account_id) == nullptr) set_cosignature(draft.transaction, {.account_id = account_id});
  }
  return verify_draft(draft).map([&] { return draft; });
}

}  // namespace proofledger
