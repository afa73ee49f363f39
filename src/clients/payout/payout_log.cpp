#include "payout/payout_log.hpp"

#include <ranges>
#include <set>

namespace proofledger {
namespace {

constexpr HashDomain skip_domain("proofledger payout skips");
/// There are at most 2^32 - 1 accounts, with ids from 0.
constexpr AccountId log_recipient = UINT32_MAX;
constexpr unsigned row_count_bit_count = 24;
constexpr Amount row_count_mask = (Amount{1} << row_count_bit_count) - 1;
/// One below the first row nonce, so that no entry has the invalid amount 0.
constexpr Nonce row_nonce_origin = payout_row_nonces.first - 1;
/// Above every expiry height that an earlier version has chosen, and exact as a double.
constexpr Height expiry_origin = Height{1} << 48;
/// Replaces expiry_origin if a 12-bit numeral_grouping precedes the checked height. The sum is exact as a double too.
constexpr Height grouped_expiry_origin = Height{1} << 52;
constexpr Height grouping_unit = Height{1} << 40;
/// Earlier versions added it to the executed height.
constexpr Height old_validity_block_count = 12'001;

struct EntryReference {
  PayoutIdentity file;
  /// entry_nonce minus payout_nonce.
  uint16_t payout_distance = 0;
};

struct SkipReference {
  Nonce first_nonce = 0;
  SequenceDigest sequence_digest;
  uint16_t leg_index = 0;
};

std::optional<SkipEntry> decode_skip_entry(const Transaction& transaction) {
  if (!is_log_entry(transaction.nonce, transaction.operation)) return std::nullopt;
  const auto& transfer = std::get<Transfer>(transaction.operation);
  const SkipReference reference = decode<SkipReference>(transfer.reference.bytes).value();
  if (transfer.amount == 0 || transfer.amount > row_count_mask || reference.leg_index >= leg_count_max ||
      reference.first_nonce > nonce_max - (transfer.amount - 1)) {
    return std::nullopt;
  }
  return SkipEntry{reference.sequence_digest,
                   {reference.leg_index, reference.first_nonce, static_cast<uint32_t>(transfer.amount)}};
}

bool contains_nonce(NonceRange range, Nonce nonce) {
  return range.first <= nonce && nonce <= range.last;
}

}  // namespace

Result<Transfer> encode_log_entry(const PayoutBatch& batch) {
  const Nonce payout_distance = batch.entry_nonce - batch.payout_nonce;
  if (!contains_nonce(payout_log_nonces, batch.entry_nonce) || payout_distance > UINT16_MAX ||
      !contains_nonce(payout_row_nonces, batch.first_row_nonce) || batch.row_count > row_count_mask) {
    return make_error("payout_log_full", "nonce {} cannot record {} rows from nonce {} for the payout at nonce {}",
                      batch.entry_nonce, batch.row_count, batch.first_row_nonce, batch.payout_nonce);
  }
  const EntryReference reference{batch.file, static_cast<uint16_t>(payout_distance)};
  return Transfer{.recipient = log_recipient,
                  .amount = (batch.first_row_nonce - row_nonce_origin) << row_count_bit_count | batch.row_count,
                  .reference = decode<ClientReference>(encode(reference)).value()};
}

Height encode_entry_expiry(const PayoutBatch& batch) {
  if (batch.numeral_grouping == 0) return expiry_origin + batch.checked_height;
  return grouped_expiry_origin + (batch.numeral_grouping * grouping_unit) +
         std::min(batch.checked_height, grouping_unit - 1);
}

Transfer encode_skip_entry(const SkipEntry& entry) {
  const SkipReference reference{entry.range.first_nonce, entry.sequence_digest, entry.range.leg_index};
  return {log_recipient, entry.range.nonce_count, decode<ClientReference>(encode(reference)).value()};
}

bool is_log_entry(Nonce nonce, const Operation& operation) {
  const auto* transfer = std::get_if<Transfer>(&operation);
  return transfer != nullptr && transfer->recipient == log_recipient && contains_nonce(payout_log_nonces, nonce);
}

std::optional<PayoutBatch> decode_log_entry(const Transaction& transaction) {
  if (!is_log_entry(transaction.nonce, transaction.operation)) return std::nullopt;
  const auto* transfer = &std::get<Transfer>(transaction.operation);
  const EntryReference reference = decode<EntryReference>(transfer->reference.bytes).value();
  const bool records_skips = transaction.expiry_height >= expiry_origin;
  Height expiry_offset = records_skips ? expiry_origin : old_validity_block_count;
  uint16_t numeral_grouping = 0;
  if (transaction.expiry_height / grouped_expiry_origin == 1) {
    numeral_grouping = static_cast<uint16_t>((transaction.expiry_height - grouped_expiry_origin) / grouping_unit);
    expiry_offset = grouped_expiry_origin + (numeral_grouping * grouping_unit);
  }
  const PayoutBatch batch{.entry_nonce = transaction.nonce,
                          .payout_nonce = transaction.nonce - reference.payout_distance,
                          .file = reference.file,
                          .first_row_nonce = row_nonce_origin + (transfer->amount >> row_count_bit_count),
                          .row_count = static_cast<uint32_t>(transfer->amount & row_count_mask),
                          .checked_height = std::max(transaction.expiry_height, expiry_offset) - expiry_offset,
                          .records_skips = records_skips,
                          .numeral_grouping = numeral_grouping};
  return encode_log_entry(batch) ? std::optional(batch) : std::nullopt;
}

void PayoutLog::add_transaction(const Transaction& transaction, Height height) {
  if (std::optional<PayoutBatch> batch = decode_log_entry(transaction)) {
    batch->checked_height = std::min(batch->checked_height, height - 1);
    batch->skipped_ranges = list_pending_ranges(batch->file.sequence_digest);
    batches.push_back(std::move(*batch));
    skip_entries.clear();
  } else if (const std::optional<SkipEntry> entry = decode_skip_entry(transaction)) {
    skip_entries.push_back(*entry);
  }
  next_entry_nonce = get_last_nonce(transaction) + 1;
}

std::vector<SkippedRange> PayoutLog::list_pending_ranges(const SequenceDigest& sequence_digest) const {
  std::set<SkippedRange> ranges;
  for (const SkipEntry& entry : skip_entries) {
    if (entry.sequence_digest == sequence_digest) ranges.insert(entry.range);
  }
  return {ranges.begin(), ranges.end()};
}

std::vector<PayoutBatch> PayoutLog::find_payout(const PayoutKey& key) const {
  for (const PayoutBatch& batch : std::views::reverse(batches)) {
    if (batch.file.key == key) return list_batches(batch.payout_nonce);
  }
  return {};
}

std::vector<PayoutBatch> PayoutLog::list_batches(Nonce payout_nonce) const {
  std::vector<PayoutBatch> payout;
  std::ranges::copy_if(batches, std::back_inserter(payout),
                       [&](const PayoutBatch& batch) { return batch.payout_nonce == payout_nonce; });
  return payout;
}

const PayoutBatch* PayoutLog::find_batch(Nonce row_nonce) const {
  const auto next = std::ranges::upper_bound(batches, row_nonce, {}, &PayoutBatch::first_row_nonce);
  return next != batches.begin() && contains_nonce(next[-1].get_row_nonces(), row_nonce) ? &next[-1] : nullptr;
}

NonceRange PayoutLog::get_unassigned_row_nonces() const {
  return {batches.empty() ? payout_row_nonces.first : batches.back().get_row_nonces().last + 1, payout_row_nonces.last};
}

NonceSet collect_row_nonces(std::span<const PayoutBatch> batches) {
  NonceSet nonces;
  for (const PayoutBatch& batch : batches) nonces += make_nonce_interval(batch.get_row_nonces());
  return nonces;
}

PaymentSet collect_payments(std::span<const PayoutBatch> batches, const NonceSet& open_nonces) {
  PaymentSet payments = PaymentSet::from_nonces(collect_row_nonces(batches) - open_nonces);
  for (const PayoutBatch& batch : batches) {
    for (const SkippedRange& range : batch.skipped_ranges)
      payments.nonces_by_leg.at(range.leg_index) +=
          NonceInterval(range.first_nonce, range.first_nonce + range.nonce_count);
  }
  return payments;
}

std::vector<SkippedRange> list_skipped_ranges(const PaymentSet& payments) {
  std::vector<SkippedRange> ranges;
  for (size_t leg_index = 0; leg_index < leg_count_max; ++leg_index) {
    for (const NonceInterval& interval : payments.nonces_by_leg[leg_index]) {
      for (Nonce nonce = interval.lower(); nonce < interval.upper(); nonce += ranges.back().nonce_count) {
        ranges.push_back({static_cast<uint16_t>(leg_index), nonce,
                          static_cast<uint32_t>(std::min(interval.upper() - nonce, row_count_mask))});
      }
    }
  }
  return ranges;
}

SequenceDigest compute_sequence_digest(const Hash& sequence_hash, const std::vector<SkippedRange>& skipped_ranges) {
  return truncate_hash<SequenceDigest>(
      skipped_ranges.empty() ? sequence_hash : hash_values(skip_domain, sequence_hash, skipped_ranges));
}

Result<Nonce> choose_first_row_nonce(const NonceSet& unused_nonces, uint32_t row_count) {
  for (const NonceInterval& gap : unused_nonces) {
    if (length(gap) >= row_count) return gap.lower();
  }
  return make_error("payout_log_full", "the wallet has no {} consecutive unused row nonces", row_count);
}

}  // namespace proofledger
