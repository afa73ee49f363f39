#include "wallet/transaction_draft.hpp"

#include "api/batch_json.hpp"
#include "api/json.hpp"
#include "chain/json_codec.hpp"
#include "ledger/cosigner_message.hpp"
#include "ledger/effects.hpp"

namespace proofledger {
namespace {

constexpr uint32_t format_version = 1;

bool has_sender_signature(const Transaction& transaction) {
  return transaction.signature != Signature();
}

Status verify_present_signatures(const TransactionDraft& draft) {
  const Transaction& transaction = draft.transaction;
  const std::span<const Cosignature> cosignatures = get_cosignatures(transaction.operation);
  const Hash digest = compute_cosigned_digest(transaction, draft.chain_id);
  if (!std::ranges::is_sorted(cosignatures, {}, &Cosignature::account_id) ||
      !std::ranges::includes(list_cosigners(transaction.sender, transaction.operation), cosignatures, {}, {},
                             &Cosignature::account_id)) {
    return make_error("signature_invalid", "cosignatures is not an ascending list of debited wallets");
  }
  for (const Cosignature& cosignature : cosignatures) {
    if (verify_signature(cosignature.public_key, compute_cosigner_message(digest, cosignature.account_id).bytes,
                         cosignature.signature))
      continue;
    return make_error("signature_invalid", "the transaction was changed after wallet {} signed it",
                      cosignature.account_id);
  }
  if (!has_sender_signature(transaction) || find_invalid_signatures({&transaction, 1}, draft.chain_id).empty())
    return {};
  return make_error("signature_invalid", "the transaction was changed after its sender {} signed it",
                    transaction.sender);
}

}  // namespace

std::vector<AccountId> TransactionDraft::list_missing_signers() const {
  std::vector<AccountId> account_ids = list_cosigners(transaction.sender, transaction.operation);
  for (const Cosignature& cosignature : get_cosignatures(transaction.operation))
    std::erase(account_ids, cosignature.account_id);
  if (!has_sender_signature(transaction)) account_ids.push_back(transaction.sender);
  return account_ids;
}

Status TransactionDraft::add_signature(AccountId account_id, const SigningKey& key) {
  if (account_id != transaction.sender) {
    if (!std::ranges::binary_search(list_cosigners(transaction.sender, transaction.operation), account_id)) {
      return make_error("not_a_signer", "the transaction neither debits wallet {} nor uses its nonce", account_id);
    }
    const Operation previous = transaction.operation;
    cosign_transaction(transaction, chain_id, account_id, key);
    if (transaction.operation != previous) transaction.signature = {};
    return {};
  }
  if (const std::vector<AccountId> missing = list_missing_signers();
      !missing.empty() && missing.front() != account_id) {
    return make_error("cosignature_missing", "wallet {} must sign before the sender, wallet {}", missing.front(),
                      account_id);
  }
  sign_transaction(transaction, chain_id, key);
  return {};
}

Status TransactionDraft::merge_signatures(const TransactionDraft& other) {
  if (compute_cosigned_digest(other.transaction, other.chain_id) != compute_cosigned_digest(transaction, chain_id)) {
    return make_error("draft_mismatch", "the transaction differs from that of the first file");
  }
  const std::map<AccountId, PublicKey> keys = list_signer_keys();
  for (const auto& [account_id, key] : other.list_signer_keys()) {
    if (!keys.contains(account_id) || keys.at(account_id) == key) continue;
    return make_error("draft_mismatch", "another file has a signature of wallet {} by a different key", account_id);
  }
  if (has_sender_signature(other.transaction)) transaction = other.transaction;
  if (has_sender_signature(transaction)) return {};
  std::vector<Cosignature> merged;
  std::ranges::set_union(get_cosignatures(transaction.operation), get_cosignatures(other.transaction.operation),
                         std::back_inserter(merged), {}, &Cosignature::account_id, &Cosignature::account_id);
  transaction.operation = replace_cosignatures(transaction.operation, merged);
  return {};
}

std::map<AccountId, PublicKey> TransactionDraft::list_signer_keys() const {
  std::map<AccountId, PublicKey> keys;
  for (const Cosignature& cosignature : get_cosignatures(transaction.operation))
    keys.emplace(cosignature.account_id, cosignature.public_key);
  if (has_sender_signature(transaction)) keys.emplace(transaction.sender, transaction.public_key);
  return keys;
}

void TransactionDraft::remove_signature(AccountId account_id) {
  std::vector<Cosignature> others;
  std::ranges::remove_copy(get_cosignatures(transaction.operation), std::back_inserter(others), account_id,
                           &Cosignature::account_id);
  transaction = {transaction.sender, transaction.nonce, transaction.expiry_height,
                 replace_cosignatures(transaction.operation, others)};
}

std::string format_draft_file(const TransactionDraft& draft) {
  return format_versioned_json(format_version, boost::json::object{{"chain_id", format_hex(draft.chain_id)},
                                                                   {"transaction", to_json(draft.transaction)}});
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
  return verify_present_signatures(draft).map([&] { return draft; });
}

}  // namespace proofledger
