#include "ledger/id_proof.hpp"

#include "crypto/merkle.hpp"
#include "ledger/partial_ids.hpp"
#include "ledger/state_hash.hpp"

namespace proofledger {
namespace {

/// Calls visit(payment, state) for each state from which `status` follows.
template <typename Visitor>
void visit_proven_attempts(const IdStatus& status, const Visitor& visit) {
  visit(PaymentAttempt{status.id, status.attempt}, status.state);
  if (status.state == AttemptState::failed && status.attempt != attempt_max) {
    visit(PaymentAttempt{status.id, static_cast<uint16_t>(status.attempt + 1)}, AttemptState::unused);
  }
}

Hash compute_base_hash(Account account) {
  account.sections.clear();
  account.entry_count = 0;
  account.reservations = {};
  account.controls = {};
  return hash_accounts({&account, 1}).front();
}

Status check_leaf(const IdProof& proof, const Hash& state_root) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_sections(proof.sections));
  if (proof.account.has_value() != proof.sections.empty()) {
    return make_error("id_proof_invalid", "account must be present exactly if sections is empty");
  }
  if (proof.account) {
    PROOFLEDGER_RETURN_IF_ERROR(validate_proven_account(*proof.account));
    if (!proof.account->list_all_sections().empty() || compute_base_hash(*proof.account) != proof.base_hash) {
      return make_error("id_proof_invalid", "account does not match base_hash and sections");
    }
  }
  const Hash leaf = hash_leaf(proof.base_hash, proof.sections);
  const std::optional<Hash> tree_root =
      compute_multiproof_root({proof.account_count, {&proof.account_id, 1}, {&leaf, 1}, proof.siblings});
  if (tree_root && hash_state_root(proof.account_count, *tree_root, proof.registry_hash) == state_root) return {};
  return make_error("id_proof_invalid", "the leaf does not lead to the state root");
}

Status check_statuses(const IdProof& proof) {
  const Result<PartialIdTrie> trie = decode_id_trie(proof.id_trie, proof.sections);
  PROOFLEDGER_RETURN_IF_ERROR(trie);
  for (size_t index = 0; index < proof.statuses.size(); ++index) {
    const IdStatus& status = proof.statuses[index];
    // An unused later attempt says nothing about the earlier ones.
    bool is_proven = status.state != AttemptState::unused || status.attempt == 0;
    visit_proven_attempts(status, [&](const PaymentAttempt& payment, AttemptState state) {
      const IdSlot slot = derive_id_slot(payment);
      is_proven &= trie->is_revealed(slot) && trie->get_state(slot, get_state_index(payment.id)) == state;
    });
    if (!is_proven) return make_error("id_proof_invalid", "id_trie does not show statuses[{}]", index);
  }
  return {};
}

}  // namespace

std::vector<IdSlot> list_proven_slots(std::span<const IdStatus> statuses) {
  std::vector<IdSlot> slots;
  for (const IdStatus& status : statuses) {
    visit_proven_attempts(
        status, [&](const PaymentAttempt& payment, AttemptState) { slots.push_back(derive_id_slot(payment)); });
  }
  return slots;
}

IdProof make_id_proof(AccountProof account_proof, std::vector<IdStatus> statuses, Bytes id_trie) {
  IdProof proof{.account_id = account_proof.account_id,
                .statuses = std::move(statuses),
                .base_hash = compute_base_hash(account_proof.account),
                .sections = account_proof.account.list_all_sections(),
                .id_trie = std::move(id_trie),
                .account_count = account_proof.account_count,
                .siblings = std::move(account_proof.siblings),
                .registry_hash = account_proof.registry_hash};
  if (proof.sections.empty()) proof.account = std::move(account_proof.account);
  return proof;
}

Status verify_id_proof(const IdProof& proof, const Hash& state_root) {
  const Status status = check_leaf(proof, state_root).and_then([&] { return check_statuses(proof); });
  if (status) return {};
  return make_error("id_proof_invalid", "the id proof of account {} is invalid: {}", proof.account_id,
                    status.error().message);
}

Result<IdStatus> read_id_status(const IdProof& proof, const PaymentId& id) {
  const auto status = std::ranges::find(proof.statuses, id, &IdStatus::id);
  if (status != proof.statuses.end()) return *status;
  return make_error("id_proof_invalid", "the id proof of account {} omits a requested id", proof.account_id);
}

}  // namespace proofledger
