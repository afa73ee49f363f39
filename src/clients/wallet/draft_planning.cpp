#include "wallet/draft_planning.hpp"

#include <set>

#include "ledger/effects.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

/// Above the nonces of payouts. The range is small enough to occupy at most an eighth of a nonce tree's leaves.
constexpr Nonce first_draft_nonce = Nonce{3} << 62;
constexpr Nonce draft_nonce_count = Nonce{1} << 22;
constexpr uint32_t nonce_attempt_count_max = 64;
/// Equal drafts with one nonce differ only in their expiry heights.
constexpr Height expiry_jitter_count = 256;
constexpr Height sampled_block_count = 32;

bool is_deal(const Transaction& transaction) {
  return has_caller_reference(transaction.operation) &&
         !list_cosigners(transaction.sender, transaction.operation).empty();
}

/// Removes what differs between the drafts of one deal: the cosignatures and the order of the legs.
Operation normalize_deal(const Operation& operation) {
  const auto* transfer = find_kind<AtomicTransfer>(operation);
  if (transfer == nullptr) return replace_cosignatures(operation, {});
  std::vector<Leg> legs = transfer->legs;
  std::ranges::sort(legs, {}, [](const Leg& leg) { return std::tuple(leg.sender, leg.recipient, leg.amount); });
  return AtomicTransfer{legs, transfer->reference};
}

AccountId find_lowest_sender(const AtomicTransfer& transfer) {
  return std::ranges::min(transfer.legs, {}, &Leg::sender).sender;
}

/// Signers on other machines and of other versions must get the same result.
Nonce derive_deal_nonce(const Operation& operation, uint32_t attempt) {
  const Hash hash = hash_values(HashDomain("proofledger deal nonce"), normalize_deal(operation), attempt);
  return first_draft_nonce + (Reader(hash.bytes).read<uint64_t>() % draft_nonce_count);
}

Status make_applied_deal_error(Height height, AccountId sender, Nonce nonce) {
  return make_error("possible_duplicate",
                    "this operation and reference were applied at height {}, with nonce {} of wallet {}; a further "
                    "deal needs its own reference",
                    height, nonce, sender);
}

Status check_deal_unapplied(Wallet& sender, const Operation& operation, Nonce used_nonce) {
  const auto consumers = sender.fetch_transactions({&used_nonce, 1});
  PROOFLEDGER_RETURN_IF_ERROR(consumers);
  const FinalTransaction& consumer = consumers->front();
  const bool is_same_deal =
      is_same_operation(normalize_deal(consumer.transaction.operation), normalize_deal(operation));
  if (consumer.outcome != Outcome::applied || !is_same_deal) return {};
  return make_applied_deal_error(consumer.height, sender.get_id(), used_nonce);
}

Result<Nonce> choose_draft_nonce(Wallet& sender, const Transaction& transaction) {
  for (uint32_t attempt = 0; attempt < nonce_attempt_count_max; ++attempt) {
    const Nonce nonce = is_deal(transaction)
                            ? derive_deal_nonce(transaction.operation, attempt)
                            : first_draft_nonce + (get_native_random_source().draw_uint64() % draft_nonce_count);
    const Result<NonceSet> used = sender.prove_used_nonces({nonce, nonce});
    // A cosigner's token need not cover the sender. If the nonce is used, the draft cannot execute.
    if (!used && used.error().code == "forbidden" && is_deal(transaction)) return nonce;
    PROOFLEDGER_RETURN_IF_ERROR(used);
    if (used->empty()) return nonce;
    if (is_deal(transaction)) PROOFLEDGER_RETURN_IF_ERROR(check_deal_unapplied(sender, transaction.operation, nonce));
  }
  return make_error("nonces_exhausted", "wallet {} has used most nonces for drafts; give --nonce", sender.get_id());
}

/// Fails with "possible_duplicate" if the deal was applied, unless `may_be_retry` and transaction.nonce is used.
Status check_statement_for_deal(Wallet& wallet, const Transaction& transaction, bool may_be_retry) {
  const Operation deal = normalize_deal(transaction.operation);
  const bool is_redemption = find_kind<Redeem>(deal) != nullptr;
  Status status;
  bool is_nonce_used = false;
  const auto check_entry = [&](const OutcomeEntry& entry) {
    if (entry.record.sender == transaction.sender) {
      is_nonce_used |= entry.record.first_nonce == transaction.nonce;
      // A redemption without a cosigner is no deal, and signers confirm another nonce of the same issuer.
      if (is_redemption) return;
    }
    if (entry.record.outcome == Outcome::applied && is_same_operation(normalize_deal(entry.operation), deal))
      status = make_applied_deal_error(entry.position.height, entry.record.sender, entry.record.first_nonce);
  };
  PROOFLEDGER_RETURN_IF_ERROR(scan_whole_statement(wallet, check_entry));
  return may_be_retry && is_nonce_used ? Status() : status;
}

/// Finds an applied draft whose sender is a cosigner of `transaction`. Needs no statement.
Status check_cosigner_nonces(Client& client, const Transaction& transaction, Duration timeout) {
  for (const AccountId account_id : list_cosigners(transaction.sender, transaction.operation)) {
    Wallet wallet(client, account_id, std::nullopt, timeout);
    const Result<NonceSet> used = wallet.prove_used_nonces({transaction.nonce, transaction.nonce});
    if (used ? used->empty() : used.error().code == "forbidden") continue;
    PROOFLEDGER_RETURN_IF_ERROR(used);
    PROOFLEDGER_RETURN_IF_ERROR(check_deal_unapplied(wallet, transaction.operation, transaction.nonce));
  }
  return {};
}

/// The genesis has no issuer, so a registry with at most one change lists every issuer that the chain has had.
bool was_always_sole_issuer(Client& client, AccountId issuer, Height height_min) {
  const Result<RegistryAnswer> answer = client.prove_registry();
  if (!answer || answer->finality.headers.front().height < height_min) return false;
  const Registry& registry = answer->proof.registry;
  return registry.sequence <= 1 && std::ranges::none_of(registry.roles, [&](const RoleAssignment& assignment) {
           return assignment.role == Role::issuer && assignment.account_id != issuer;
         });
}

Status check_other_issuers(Client& client, const Transaction& transaction, Duration timeout) {
  if (find_kind<Redeem>(transaction.operation) == nullptr || !has_caller_reference(transaction.operation)) return {};
  if (transaction.nonce < first_draft_nonce) return {};
  const std::vector<AccountId> cosigners = list_cosigners(transaction.sender, transaction.operation);
  Wallet wallet(client, cosigners.empty() ? transaction.sender : cosigners.front(), std::nullopt, timeout);
  Status status = check_statement_for_deal(wallet, transaction, /*may_be_retry=*/true);
  if (status || status.error().code == "possible_duplicate") return status;
  // The redeemed wallet signs too, and its token may read the statement.
  if (status.error().code == "forbidden") return {};
  if (wallet.get_observed_height() != 0 &&
      was_always_sole_issuer(client, transaction.sender, wallet.get_observed_height()))
    return {};
  return make_error(status.error().code,
                    "cannot check the statement of wallet {} for this redemption, so this command sent nothing: {}; if "
                    "no issuer has applied it, draft and sign it with an unused --nonce below {}",
                    wallet.get_id(), status.error().message, first_draft_nonce);
}

/// Reads no account, so that any token suffices.
Result<Height> extrapolate_height(Client& client, Duration validity) {
  const Result<RegistryAnswer> answer = client.prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  const auto& last = answer->finality.headers.front();
  if (last.height <= sampled_block_count) return last.height;
  const Result<FinalityProof> first = client.fetch_headers(last.height - sampled_block_count);
  // That header may be pruned, or precede the checkpoint.
  if (!first) return last.height;
  return last.height + extrapolate_block_count(validity, last.timestamp_ms - first->headers.front().timestamp_ms);
}

}  // namespace

Height extrapolate_block_count(Duration validity, uint64_t sample_duration_ms) {
  // Timestamps stand still after clocks are set back, and then do not show the block rate.
  if (sample_duration_ms <= sampled_block_count) return 0;
  constexpr uint64_t block_interval_min_ms = 5;
  return static_cast<Height>(validity / 1ms) * sampled_block_count * 3 / 2 /
         std::max(sample_duration_ms, sampled_block_count * block_interval_min_ms);
}

Result<Transaction> plan_draft(Wallet& sender, const OperationRequest& request) {
  const Result<Height> default_height = sender.get_client().choose_expiry_height(request.validity);
  PROOFLEDGER_RETURN_IF_ERROR(default_height);
  const Result<Height> extrapolated_height = extrapolate_height(sender.get_client(), request.validity);
  PROOFLEDGER_RETURN_IF_ERROR(extrapolated_height);
  const Height height = std::max(*default_height, *extrapolated_height);
  if (request.nonce) {
    return Transaction{request.sender, *request.nonce, encode_nonce_origin(height, NonceOrigin::caller),
                       request.operation};
  }
  const Height jitter = get_native_random_source().draw_uint64() % expiry_jitter_count;
  Transaction transaction{.sender = request.sender,
                          .expiry_height = encode_nonce_origin(height + jitter, NonceOrigin::client),
                          .operation = request.generates_reference
                                           ? replace_reference(request.operation, generate_reference())
                                           : request.operation};
  return choose_draft_nonce(sender, transaction).map([&](Nonce nonce) {
    transaction.nonce = nonce;
    return transaction;
  });
}

bool may_repeat_deal(const Transaction& transaction) {
  if (!is_deal(transaction)) return false;
  const auto* transfer = find_kind<AtomicTransfer>(transaction.operation);
  return transaction.nonce != derive_deal_nonce(transaction.operation, 0) ||
         (transfer != nullptr && transaction.sender != find_lowest_sender(*transfer));
}

AccountId choose_default_sender(const AtomicTransfer& transfer, std::optional<Nonce> nonce, bool is_draft) {
  const Transaction transaction{.sender = transfer.legs.front().sender, .operation = transfer};
  if (!is_deal(transaction)) return transaction.sender;
  bool uses_deal_nonce = is_draft && !nonce;
  for (uint32_t attempt = 0; nonce && attempt < nonce_attempt_count_max; ++attempt)
    uses_deal_nonce |= *nonce == derive_deal_nonce(transaction.operation, attempt);
  return uses_deal_nonce ? find_lowest_sender(transfer) : transaction.sender;
}

Status scan_whole_statement(Wallet& wallet, const std::function<void(const OutcomeEntry&)>& visit) {
  return wallet.wait_for_executed_transactions().and_then(
      [&] { return wallet.scan_statement(1, wallet.get_observed_height(), visit); });
}

Status check_earlier_deals(Client& client, const Transaction& transaction, Duration timeout, bool may_be_retry) {
  const auto* transfer = find_kind<AtomicTransfer>(transaction.operation);
  if (transfer == nullptr) return check_other_issuers(client, transaction, timeout);
  // The signers confirm any other sender or nonce.
  if (!is_deal(transaction) || may_repeat_deal(transaction)) return {};
  std::set<AccountId> parties;
  for (const Leg& leg : transfer->legs) parties.insert({leg.sender, leg.recipient});
  for (const AccountId account_id : parties) {
    Wallet wallet(client, account_id, std::nullopt, timeout);
    Status status = check_statement_for_deal(wallet, transaction, may_be_retry);
    if (status || status.error().code == "possible_duplicate" || status.error().code == "timeout") return status;
    if (status.error().code != "forbidden") return check_cosigner_nonces(client, transaction, timeout);
  }
  return {};
}

}  // namespace proofledger
