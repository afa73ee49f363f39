#pragma once

// A deal is a redemption or a cosigned atomic transfer that has a reference of its caller. Its content determines a
// sequence of nonces, and the sender of an atomic transfer. A deal is signed only for a nonce of that sequence whose
// predecessors other transactions or failed attempts have used, so the ledger's nonce rule applies it at most once.

#include "wallet/wallet.hpp"

namespace proofledger {

/// Above the nonces of payouts. The range is small enough to occupy at most an eighth of a nonce tree's leaves.
inline constexpr Nonce first_draft_nonce = Nonce{3} << 62;
inline constexpr Nonce draft_nonce_count = Nonce{1} << 22;
inline constexpr uint32_t nonce_attempt_count_max = 64;

bool is_deal(const Transaction& transaction);
/// Also true for the legs of a single debited wallet, which are a deal if another wallet sends them.
bool can_repeat_deal(const Transaction& transaction);
/// Removes what differs between the attempts of one deal: the cosignatures and the order of the legs.
Operation normalize_deal(const Operation& operation);
bool is_same_deal(const Operation& left, const Operation& right);

/// Returns the lowest debited wallet of an atomic transfer, and the issuer of a redemption.
AccountId get_deal_sender(const Transaction& transaction);
/// Returns the index of transaction.nonce in the deal's sequence, or nothing for another nonce or sender.
std::optional<uint32_t> find_deal_attempt(const Transaction& transaction);
/// Returns the sender of the first leg, unless `transfer` is a deal and `nonce` is absent or in its sequence.
AccountId choose_default_sender(const AtomicTransfer& transfer, std::optional<Nonce> nonce);

/// Returns whether a proof shows that the nonce is used. Fails with "possible_duplicate" if it applied `deal`.
Result<bool> prove_attempt_used(Wallet& sender, const Operation& deal, Nonce nonce);
/// Returns the first nonce of the sequence of `deal` for which `is_used` returns false.
Result<Nonce> find_next_deal_nonce(const Operation& deal, const std::function<Result<bool>(Nonce)>& is_used);

/// Has the code "possible_duplicate".
Error make_applied_deal_error(Height height, const TransactionKey& key);

}  // namespace proofledger
