#pragma once

// The payout log is a list of transactions in the sender's own nonces, so the ledger is the only journal. Each entry
// assigns consecutive nonces to the unpaid rows of a file, before any of them is sent. A nonce is consumed once, so two
// writers cannot both append an entry, and whoever appends one has read all earlier ones. docs/payouts.md has the
// format.

#include <optional>

#include "payout/payment_set.hpp"

namespace proofledger {

/// No other sender takes one of these by default.
inline constexpr NonceRange payout_log_nonces{Nonce{1} << 63, (Nonce{1} << 63) + (Nonce{1} << 32) - 1};
inline constexpr NonceRange payout_row_nonces{payout_log_nonces.last + 2, payout_log_nonces.last + (Nonce{1} << 39)};

/// Recognizes a file: the hash of the payout's name or, without a name, of its rows in any order.
using PayoutKey = FixedBytes<8, struct PayoutKeyTag>;
/// The hash of the rows in their order, and of the batch's skipped ranges.
using SequenceDigest = FixedBytes<6, struct SequenceDigestTag>;

template <typename Prefix>
Prefix truncate_hash(const Hash& hash) {
  Prefix prefix;
  std::copy_n(hash.bytes.begin(), prefix.bytes.size(), prefix.bytes.begin());
  return prefix;
}

/// Payments outside a payout's nonces that count for its rows: one leg of each of `nonce_count` consecutive nonces.
struct SkippedRange {
  uint16_t leg_index = 0;
  Nonce first_nonce = 0;
  uint32_t nonce_count = 0;

  auto operator<=>(const SkippedRange&) const = default;
};

/// Takes effect only if the next batch of the log has `sequence_digest`, so a batch and its ranges commit atomically.
struct SkipEntry {
  SequenceDigest sequence_digest;
  SkippedRange range;
};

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
  /// The rows were compared with the wallet's transactions up to this height.
  Height checked_height = 0;
  /// Ascending.
  std::vector<SkippedRange> skipped_ranges;
  /// False for an entry of an earlier version, whose --skip-paid may have counted payments without a skip entry.
  bool records_skips = true;
  /// compute_numeral_grouping() of the payout's name or, without a name, compute_layout_digest() of its file. It is
  /// unknown unless records_skips is true.
  uint16_t numeral_grouping = 0;

  /// Is empty, with `last` below `first`, if row_count is 0.
  NonceRange get_row_nonces() const { return {first_row_nonce, first_row_nonce + row_count - 1}; }
  bool operator==(const PayoutBatch&) const = default;
};

/// The batches of one payout, oldest first.
using Payout = std::vector<PayoutBatch>;

/// Returns a transfer to an id that no account can have, so it moves no money. Fails with "payout_log_full" if a field
/// is out of range.
Result<Transfer> encode_log_entry(const PayoutBatch& batch);
/// Returns the expiry height of the entry of a new batch, which encodes its checked_height and that it records_skips.
Height encode_entry_expiry(const PayoutBatch& batch);
/// Like encode_log_entry(), for a skip entry, which earlier versions ignore.
Transfer encode_skip_entry(const SkipEntry& entry);
/// Returns true for a transfer to that id with a nonce of the log. Its amount is not money.
bool is_log_entry(Nonce nonce, const Operation& operation);
/// Returns nothing for any other transaction.
std::optional<PayoutBatch> decode_log_entry(const Transaction& transaction);

/// A prefix of the log.
struct PayoutLog {
  /// The first nonce that has not been read.
  Nonce next_entry_nonce = payout_log_nonces.first;
  std::vector<PayoutBatch> batches;
  /// Those after the last batch.
  std::vector<SkipEntry> skip_entries;

  /// Takes the transaction that consumed next_entry_nonce in the block at `height`.
  void add_transaction(const Transaction& transaction, Height height);
  /// Returns the skipped_ranges that a next batch with `sequence_digest` would have.
  std::vector<SkippedRange> list_pending_ranges(const SequenceDigest& sequence_digest) const;
  /// Returns the batches of the payout that has the latest entry with `key`, or none.
  std::vector<PayoutBatch> find_payout(const PayoutKey& key) const;
  std::vector<PayoutBatch> list_batches(Nonce payout_nonce) const;
  /// Returns the batch that assigns `row_nonce`, or null.
  const PayoutBatch* find_batch(Nonce row_nonce) const;
  /// Returns the row nonces above all batches.
  NonceRange get_unassigned_row_nonces() const;
};

NonceSet collect_row_nonces(std::span<const PayoutBatch> batches);
/// Returns the payments that `batches` count: those at their row nonces except `open_nonces`, and the skipped ones.
PaymentSet collect_payments(std::span<const PayoutBatch> batches, const NonceSet& open_nonces = {});
std::vector<SkippedRange> list_skipped_ranges(const PaymentSet& payments);
SequenceDigest compute_sequence_digest(const Hash& sequence_hash, const std::vector<SkippedRange>& skipped_ranges);

/// Returns the lowest of `row_count` consecutive nonces in `unused_nonces`, or fails with "payout_log_full".
Result<Nonce> choose_first_row_nonce(const NonceSet& unused_nonces, uint32_t row_count);

}  // namespace proofledger
