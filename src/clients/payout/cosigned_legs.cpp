#include "payout/cosigned_legs.hpp"

namespace proofledger {

CosignedLegs::CosignedLegs(Wallet& wallet, AnchorSource& anchors, const std::filesystem::path& cache_directory)
    : wallet_(wallet),
      anchors_(anchors),
      cache_{cache_directory, wallet.get_client().get_chain().chain_id, wallet.get_id(), "-legs"} {}

Result<std::vector<PaidTransfer>> CosignedLegs::fetch_legs(Height first_height) {
  Result<CosignedLegRange> range = range_.end_height == 0 ? cache_.load_value(anchors_.get_verifier()) : range_;
  PROOFLEDGER_RETURN_IF_ERROR(range);
  if (range->end_height == 0 || first_height < range->first_height)
    range = CosignedLegRange{first_height, first_height};
  if (const Height last_height = wallet_.get_observed_height(); last_height != 0 && range->end_height <= last_height) {
    PROOFLEDGER_RETURN_IF_ERROR(wallet_.scan_statement(range->end_height, last_height, [&](const OutcomeEntry& entry) {
      const OutcomeRecord& record = entry.record;
      const auto* atomic = find_kind<AtomicTransfer>(entry.operation);
      if (atomic == nullptr || record.sender == wallet_.get_id() || record.outcome != Outcome::applied) return;
      for (const Leg& leg : atomic->legs) {
        if (leg.sender != wallet_.get_id()) continue;
        range->legs.push_back({.transfer = {leg.recipient, leg.amount, atomic->reference},
                               .nonce = record.first_nonce,
                               .height = entry.position.height,
                               .foreign_sender = record.sender});
      }
    }));
    range->end_height = last_height + 1;
    if (const Result<CacheAnchor> anchor = anchors_.create_anchor()) cache_.save_value(*range, *anchor);
  }
  range_ = std::move(*range);
  return range_.legs;
}

}  // namespace proofledger
