#include "import/unmatched_records.hpp"

#include "client/operation_reference.hpp"
#include "payout/payout_log.hpp"

namespace proofledger {
namespace {

/// Only the commands generated references, and used the nonces from the payout log on.
bool may_have_sdk_key(const HistoryEntry& entry) {
  return is_repeatable_kind(entry.operation) && entry.name.nonce < payout_log_nonces.first &&
         !has_generated_reference(entry.operation);
}

}  // namespace

std::vector<ImportedId> list_unmatched_records(const WalletHistory& history, const KeyMatches& matches,
                                               const std::set<PaymentId>& recorded_ids) {
  KeyMatches::Originals originals;
  for (const auto& [name, entry] : history.entries) {
    if (entry.name.sender != history.account_id || !may_have_sdk_key(entry) || matches.has_key(entry.name)) continue;
    const auto add_id = [&](const PaymentId& id) {
      std::optional<OriginalTransaction>& original = originals[id];
      if (!original && entry.is_applied()) original = entry.name;
    };
    add_id(derive_tagged_id(entry.operation, entry.get_key_tag()));
    if (entry.is_applied()) add_id(derive_tag_id(entry.get_key_tag()));
    if (const auto reference = find_reference(entry.operation)) add_id(derive_reference_id(*reference));
  }
  if (!originals.empty()) originals.try_emplace(get_unmatched_marker_id());
  std::vector<ImportedId> records;
  for (const auto& [id, original] : originals) {
    if (!recorded_ids.contains(id)) records.push_back({id, original});
  }
  return records;
}

}  // namespace proofledger
