#pragma once

// The payout log is a list of transactions in the sender's own nonces, so the ledger is the only journal. Each entry
// assigns consecutive nonces to the unpaid rows of a file, before any of them is sent. A nonce is consumed once, so two
// writers cannot both append an entry, and whoever appends one has read all earlier ones. docs/payouts.md has the
// format.

#include <optional>

#include "wallet/nonce_set.hpp"

namespace proofledger {

/// Other senders take the lowest unused nonce, and so never reach these.
inline constexpr NonceRange payout_log_nonces{Nonce{1} << 63, (Nonce{1} << 63) + (Nonce{1} << 32) - 1};
inline constexpr NonceRange payout_row_nonces{payout_log_nonces.last + 2, payout_log_nonces.last + (Nonce{1} << 39)};

/// Recognizes a file: the hash of the payout's name or, without a name, of its rows in any order.
using PayoutKey = FixedBytes<8, struct PayoutKeyTag>;
/// The hash of the rows in their order.
using SequenceDigest = FixedBytes<6, struct SequenceDigestTag>;

struct PayoutIdentity {
  PayoutKey key;
  SequenceDigest sequence_digest;

  bool operator==(const PayoutIdentity&) const = default;
};

/// One entry. A payout is a first batch and the batches that retry or amend it.
struct PayoutBatch {
  Nonce entry_nonce = 0;
  /// The entry_nonce of the payout's first batch.
  Nonce payout_nonce = 0;
  PayoutIdentity file;
  Nonce first_row_nonce = 0;
  uint32_t row_count = 0;

  /// Is empty, with `last` below `first`, if row_count is 0.
  NonceRange get_row_nonces() const { return {first_row_nonce, first_row_nonce + row_count - 1}; }
  bool operator==(const PayoutBatch&) const = default;
};

/// The batches of one payout, oldest first.
using Payout = std::vector<PayoutBatch>;

/// Returns a transfer to an id that no account can have, so it moves no money. Fails with "payout_log_full" if a field
/// is out of range.
Result<Transfer> encode_log_entry(const PayoutBatch& batch);
/// Returns true for a transfer to that id with a nonce of the log. Its amount is not money.
bool is_log_entry(Nonce nonce, const Operation& operation);
/// Returns nothing for any other transaction.
std::optional<PayoutBatch> decode_log_entry(const Transaction& transaction);

/// A prefix of the log.
struct PayoutLog {
  /// The first nonce that has not been read.
  Nonce next_entry_nonce = payout_log_nonces.first;
  std::vector<PayoutBatch> batches;

  /// Takes the transaction that consumed next_entry_nonce.
  void add_transaction(const Transaction& transaction);
  /// Returns the batches of the payout that has the latest entry with `key`, or none.
  std::vector<PayoutBatch> find_payout(const PayoutKey& key) const;
  std::vector<PayoutBatch> list_batches(Nonce payout_nonce) const;
  /// Returns the batch that assigns `row_nonce`, or null.
  const PayoutBatch* find_batch(Nonce row_nonce) const;
  /// Returns the row nonces above all batches.
  NonceRange get_unassigned_row_nonces() const;
};

NonceSet collect_row_nonces(std::span<const PayoutBatch> batches);

/// Returns the lowest of `row_count` consecutive nonces in `unused_nonces`, or fails with "payout_log_full".
Result<Nonce> choose_first_row_nonce(const NonceSet& unused_nonces, uint32_t row_count);

}  // namespace proofledger
