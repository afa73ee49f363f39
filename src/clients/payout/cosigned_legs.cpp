#include "payout/cosigned_legs.hpp"

#include <set>

#include "wallet/confirmed_outcomes.hpp"

namespace proofledger {

CosignedLegs::CosignedLegs(Wallet& wallet, AnchorSource& anchors, const std::filesystem::path& cache_directory)
    : wallet_(wallet),
      anchors_(anchors),
      cache_{cache_directory, wallet.get_client().get_chain().chain_id, wallet.get_id(), "-legs"} {}

Result<std::vector<PaidTransfer>> CosignedLegs::fetch_legs(Height first_height) {
  Result<CosignedLegRange> range = range_.end_height == 0 ? cache_.load_value(anchors_.get_verifier()) : range_;
  PROOFLEDGER_RETURN_IF_ERROR(range);
  if (range->end_height == 0 || first_height < range->first_height || first_height > range->end_height)
    range = CosignedLegRange{first_height, first_height};
  if (const Height last_height = wallet_.get_observed_height(); last_height != 0 && range->end_height <= last_height) {
    std::set<Bytes> encoded_legs;
    const auto add_legs = [&](const OutcomeEntry& entry) {
      const OutcomeRecord& record = entry.record;
      const auto* atomic = find_kind<AtomicTransfer>(entry.operation);
      if (atomic == nullptr || record.sender == wallet_.get_id() || record.outcome != Outcome::applied) return;
      for (const Leg& leg : atomic->legs) {
        const PaidTransfer paid{.transfer = {leg.recipient, leg.amount, atomic->reference},
                                .nonce = record.first_nonce,
                                .height = entry.position.height,
                                .foreign_sender = record.sender};
        if (leg.sender == wallet_.get_id() && encoded_legs.insert(encode(paid)).second) range->legs.push_back(paid);
      }
    };
    PROOFLEDGER_RETURN_IF_ERROR(wallet_.scan_statement(range->end_height, last_height, add_legs));
    PROOFLEDGER_RETURN_IF_ERROR(scan_confirmed_outcomes(wallet_.get_client(), wallet_.get_id(), range->end_height,
                                                        last_height, wallet_.get_timeout(),
                                                        [&](uint32_t, const OutcomeEntry& entry) { add_legs(entry); }));
    range->end_height = last_height + 1;
    save_range(*range);
  }
  range_ = std::move(*range);
  return range_.legs;
}

void CosignedLegs::save_range(CosignedLegRange range) const {
  const Result<CacheAnchor> anchor = anchors_.create_anchor();
  if (!anchor) return;
  range.end_height = std::clamp(anchor->height + 1, range.first_height, range.end_height);
  std::erase_if(range.legs, [&](const PaidTransfer& paid) { return paid.height >= range.end_height; });
  cache_.save_value(range, *anchor);
}

}  // namespace proofledger
