#include "payout/cosigned_legs.hpp"

#include <set>

#include "wallet/confirmed_outcomes.hpp"
#include "wallet/missing_history.hpp"

namespace proofledger {
namespace {

using EntryVisitor = std::function<void(const OutcomeEntry&)>;

/// Returns a visitor that appends each cosigned leg of `account_id` to `legs` once.
EntryVisitor make_leg_collector(AccountId account_id, std::vector<PaidTransfer>& legs) {
  return [account_id, &legs, encoded_legs = std::make_shared<std::set<Bytes>>()](const OutcomeEntry& entry) {
    const OutcomeRecord& record = entry.record;
    const auto* atomic = find_kind<AtomicTransfer>(entry.operation);
    if (atomic == nullptr || record.sender == account_id || record.outcome != Outcome::applied) return;
    for (const Leg& leg : atomic->legs) {
      const PaidTransfer paid{.transfer = {leg.recipient, leg.amount, atomic->reference},
                              .nonce = record.first_nonce,
                              .height = entry.position.height,
                              .foreign_sender = record.sender};
      if (leg.sender == account_id && encoded_legs->insert(encode(paid)).second) legs.push_back(paid);
    }
  };
}

/// Visits the entries that any producer lists. Omits lost blocks only if two producers list a later opening.
Status scan_entries(Wallet& wallet, Height first_height, Height last_height, const EntryVisitor& visit) {
  Status gap_status;
  for (Status status; !(status = wallet.scan_statement(first_height, last_height, visit));) {
    const std::optional<Height> missing_height = parse_last_missing_height(status.error());
    if (status.error().code != "unavailable" || missing_height < first_height || missing_height >= last_height)
      return status;
    gap_status = status;
    first_height = *missing_height + 1;
  }
  std::set<uint32_t> opening_witnesses;
  const auto visit_outcome = [&](uint32_t producer_index, const OutcomeEntry& entry) {
    if (is_opening(entry, wallet.get_id())) opening_witnesses.insert(producer_index);
    visit(entry);
  };
  PROOFLEDGER_RETURN_IF_ERROR(scan_confirmed_outcomes(wallet.get_client(), wallet.get_id(), first_height, last_height,
                                                      wallet.get_timeout(), visit_outcome));
  return opening_witnesses.size() >= 2 ? Status() : gap_status;
}

}  // namespace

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
    PROOFLEDGER_RETURN_IF_ERROR(
        scan_entries(wallet_, range->end_height, last_height, make_leg_collector(wallet_.get_id(), range->legs)));
    range->end_height = last_height + 1;
    save_range(*range);
  }
  range_ = std::move(*range);
  return range_.legs;
}

Result<std::vector<PaidTransfer>> fetch_available_legs(Wallet& wallet, Height first_height, Height end_height) {
  std::vector<PaidTransfer> legs;
  first_height = std::max<Height>(first_height, 1);
  if (first_height < end_height) {
    const EntryVisitor visit = make_leg_collector(wallet.get_id(), legs);
    PROOFLEDGER_RETURN_IF_ERROR(scan_available_outcomes(wallet.get_client(), wallet.get_id(), first_height,
                                                        end_height - 1, wallet.get_timeout(),
                                                        [&](uint32_t, const OutcomeEntry& entry) { visit(entry); }));
  }
  return legs;
}

void CosignedLegs::save_range(CosignedLegRange range) const {
  const Result<CacheAnchor> anchor = anchors_.create_anchor();
  if (!anchor) return;
  range.end_height = std::clamp(anchor->height + 1, range.first_height, range.end_height);
  std::erase_if(range.legs, [&](const PaidTransfer& paid) { return paid.height >= range.end_height; });
  cache_.save_value(range, *anchor);
}

}  // namespace proofledger
