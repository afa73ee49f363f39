#include "client/anchor_tracker.hpp"

#include <algorithm>
#include <utility>

namespace proofledger {

void AnchorTracker::record_block(uint64_t connection_id, const FinalityProof& proof,
                                 std::optional<TransactionKey> key) {
  const BlockHeader& header = proof.headers.front();
  if (!is_tracking_ || header.height == 0) return;
  ConnectionAnchors& anchors = anchors_[connection_id];
  ChainAnchor& anchor = key ? anchors.receipt : anchors.header;
  if (header.height > anchor.height) anchor = {header.height, hash_header(header), key, connection_id};
}

void AnchorTracker::record_answer(uint64_t connection_id, const Query& query, const Answer& answer) {
  if (const auto* headers = std::get_if<FinalityProof>(&answer)) {
    record_block(connection_id, *headers, std::nullopt);
  } else if (const auto* account = std::get_if<AccountProofAnswer>(&answer)) {
    record_block(connection_id, account->finality, std::nullopt);
  } else if (const auto* lookup = std::get_if<LookupAnswer>(&answer); lookup != nullptr && lookup->receipt) {
    record_block(connection_id, lookup->receipt->proof.finality, std::get<LookupQuery>(query).key);
  } else if (const auto* bulk = std::get_if<BulkLookupAnswer>(&answer); bulk != nullptr && is_tracking_) {
    const std::vector<TransactionKey>& keys = std::get<BulkLookupQuery>(query).keys;
    for (const BlockReceipts& receipts : bulk->receipts) {
      // A producer can add records of senders that the client's token may not look up.
      const auto record =
          std::ranges::find_first_of(receipts.proof.records, keys, {}, &OutcomeRecord::sender, &TransactionKey::sender);
      if (record != receipts.proof.records.end())
        record_block(connection_id, receipts.proof.finality, TransactionKey{record->sender, record->first_nonce});
    }
  }
}

std::vector<ChainAnchor> AnchorTracker::take_anchors() {
  std::vector<ChainAnchor> anchors;
  for (const auto& [connection_id, highest] : std::exchange(anchors_, {})) {
    if (highest.receipt.height != 0) anchors.push_back(highest.receipt);
    if (highest.header.height > highest.receipt.height) anchors.push_back(highest.header);
  }
  return anchors;
}

}  // namespace proofledger
