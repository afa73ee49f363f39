#include "payout/payout_log.hpp"

#include <ranges>

namespace proofledger {
namespace {

/// There are at most 2^32 - 1 accounts, with ids from 0.
constexpr AccountId log_recipient = UINT32_MAX;
constexpr unsigned row_count_bit_count = 24;
constexpr Amount row_count_mask = (Amount{1} << row_count_bit_count) - 1;
/// One below the first row nonce, so that no entry has the invalid amount 0.
constexpr Nonce row_nonce_origin = payout_row_nonces.first - 1;

struct EntryReference {
  PayoutIdentity file;
  /// entry_nonce minus payout_nonce.
  uint16_t payout_distance = 0;
};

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

bool is_log_entry(Nonce nonce, const Operation& operation) {
  const auto* transfer = std::get_if<Transfer>(&operation);
  return transfer != nullptr && transfer->recipient == log_recipient && contains_nonce(payout_log_nonces, nonce);
}

std::optional<PayoutBatch> decode_log_entry(const Transaction& transaction) {
  if (!is_log_entry(transaction.nonce, transaction.operation)) return std::nullopt;
  const auto* transfer = &std::get<Transfer>(transaction.operation);
  const EntryReference reference = decode<EntryReference>(transfer->reference.bytes).value();
  const PayoutBatch batch{.entry_nonce = transaction.nonce,
                          .payout_nonce = transaction.nonce - reference.payout_distance,
                          .file = reference.file,
                          .first_row_nonce = row_nonce_origin + (transfer->amount >> row_count_bit_count),
                          .row_count = static_cast<uint32_t>(transfer->amount & row_count_mask)};
  return encode_log_entry(batch) ? std::optional(batch) : std::nullopt;
}

void PayoutLog::add_transaction(const Transaction& transaction) {
  if (const std::optional<PayoutBatch> batch = decode_log_entry(transaction)) batches.push_back(*batch);
  next_entry_nonce = get_last_nonce(transaction) + 1;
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

Result<Nonce> choose_first_row_nonce(const NonceSet& unused_nonces, uint32_t row_count) {
  for (const NonceInterval& gap : unused_nonces) {
    if (length(gap) >= row_count) return gap.lower();
  }
  return make_error("payout_log_full", "the wallet has no {} consecutive unused row nonces", row_count);
}

}  // namespace proofledger
