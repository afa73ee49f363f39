#include "import/old_payouts.hpp"

#include <ranges>

#include "payout/payout_log.hpp"

namespace proofledger {
namespace {

/// The low bits of an entry's amount. The high bits are the offset of the first row's nonce, and 0 in a skip entry.
constexpr unsigned count_bit_count = 24;
constexpr Nonce row_nonce_origin = payout_log_nonces.last + 1;
/// Only the entries of version 0.2.1 have such an expiry height.
constexpr Height recording_expiry_height_min = Height{1} << 48;

using BatchDigest = std::array<uint8_t, 6>;

/// The reference of an entry.
struct EntryFields {
  /// Of a skip entry's payments. The entry of a batch has a hash of the payout's name or rows here.
  Nonce first_skipped_nonce = 0;
  BatchDigest batch_digest{};
  /// From the nonce of the payout's first entry to this one. A skip entry has the index of a leg here.
  uint16_t payout_distance = 0;
};

struct SkipEntry {
  BatchDigest batch_digest{};
  NonceRange nonces;
};

auto list_sent_entries(const WalletHistory& history, NonceRange nonces) {
  const auto first = history.entries.lower_bound({history.account_id, nonces.first});
  const auto end = history.entries.upper_bound({history.account_id, nonces.last});
  return std::ranges::subrange(first, nonces.first <= nonces.last ? end : first) | std::views::values;
}

void add_batch(const WalletHistory& history, NonceRange row_nonces, std::span<const SkipEntry> skip_entries,
               OldPayout& payout) {
  const size_t earlier_count = payout.payments.size();
  for (const HistoryEntry& row : list_sent_entries(history, row_nonces)) {
    if (row.is_applied() && std::holds_alternative<Transfer>(row.operation)) payout.payments.push_back(&row);
  }
  const size_t paid_count = payout.payments.size() - earlier_count;
  payout.open_row_count = static_cast<uint32_t>(row_nonces.last + 1 - row_nonces.first - paid_count);
  for (const SkipEntry& skip_entry : skip_entries) {
    for (const HistoryEntry& payment : list_sent_entries(history, skip_entry.nonces)) {
      if (payment.is_applied()) payout.skipped_payments.push_back(&payment);
    }
  }
}

}  // namespace

std::vector<OldPayout> list_old_payouts(const WalletHistory& history) {
  std::vector<OldPayout> payouts;
  std::map<Nonce, size_t> indexes_by_first_nonce;
  std::vector<SkipEntry> skip_entries;
  for (const HistoryEntry& entry : list_sent_entries(history, payout_log_nonces)) {
    if (!is_log_entry(entry.name.nonce, entry.operation)) continue;
    const auto& transfer = std::get<Transfer>(entry.operation);
    const EntryFields fields = decode<EntryFields>(transfer.reference.bytes).value();
    const auto count = static_cast<uint32_t>(transfer.amount % (Amount{1} << count_bit_count));
    const Nonce row_offset = transfer.amount >> count_bit_count;
    if (row_offset == 0) {
      skip_entries.push_back(
          {fields.batch_digest, {fields.first_skipped_nonce, fields.first_skipped_nonce + count - 1}});
      continue;
    }
    const auto [index, is_first] =
        indexes_by_first_nonce.emplace(entry.name.nonce - fields.payout_distance, payouts.size());
    if (is_first) payouts.push_back({.first_entry = &entry, .row_count = count});
    payouts[index->second].records_skips &= entry.expiry_height >= recording_expiry_height_min;
    // The others are of a run that ended before its batch.
    std::erase_if(skip_entries, [&](const SkipEntry& skip) { return skip.batch_digest != fields.batch_digest; });
    const Nonce first_row_nonce = row_nonce_origin + row_offset;
    add_batch(history, {first_row_nonce, first_row_nonce + count - 1}, std::exchange(skip_entries, {}),
              payouts[index->second]);
  }
  return payouts;
}

std::optional<uint32_t> find_payout_number(std::span<const OldPayout> payouts, const HistoryEntry& payment) {
  const auto get_name = [](const HistoryEntry* entry) { return std::pair(entry->name.sender, entry->name.nonce); };
  for (uint32_t index = 0; index < payouts.size(); ++index) {
    if (std::ranges::binary_search(payouts[index].payments, get_name(&payment), {}, get_name)) return index + 1;
  }
  return std::nullopt;
}

}  // namespace proofledger
