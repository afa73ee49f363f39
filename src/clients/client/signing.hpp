#pragma once

// What the senders of format 2 share, with nonces and with ids.

#include <map>

#include "client/client.hpp"

namespace proofledger {

using KeySeeds = std::map<AccountId, KeySeed>;

/// The expiry_height of a transaction that expires by its time.
inline constexpr Height no_expiry_height = UINT64_MAX;

uint64_t get_unix_time_ms();

/// Returns the time `validity` after the local clock or, if that is behind, after the block of `context`.
uint64_t choose_expiry_time_ms(const SigningContext& context, Duration validity);

/// Returns the unsigned transaction that a Payer submits for `payment`.
Transaction make_attempt_transaction(AccountId sender, const PaymentAttempt& payment, const Operation& operation,
                                     uint64_t generation, uint64_t expiry_time_ms);

/// Returns the approvals of an unsigned transaction, for a sender or cosigners that have signers. Any thread may call
/// it.
using ApprovalSource = std::function<Result<std::vector<Approval>>(const Transaction&)>;

/// Returns a source that approves every transaction with each of `key_seeds`, for the account beside it.
ApprovalSource make_key_approver(const Hash& chain_id, std::multimap<AccountId, KeySeed> key_seeds);

/// Replaces the approvals by those of `source`, unless that is empty, and lowers expiry_time_ms to theirs. It precedes
/// every signature.
Status collect_approvals(Transaction& transaction, const ApprovalSource& source);

/// Sets the public keys of the sender and of each cosignature, and signs the cosignatures. The sender signs afterwards.
/// Fails with "cosignature_missing" if `cosigner_key_seeds` lacks an account.
Status sign_cosignatures(Transaction& transaction, const Hash& chain_id, const PublicKey& sender_key,
                         const KeySeeds& cosigner_key_seeds);

/// Returns true if the producers refused the transaction only for its generation or, with `renews_expiry`, its expiry.
/// The same nonce or attempt may then be signed again, after Client::prove_registry().
bool needs_new_signature(const SubmissionResult& result, bool renews_expiry);

}  // namespace proofledger
