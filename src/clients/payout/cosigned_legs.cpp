#include "payout/cosigned_legs.hpp"

#include <set>

#include "wallet/page_size.hpp"

namespace proofledger {
namespace {

using EntryVisitor = std::function<void(const OutcomeEntry&)>;

/// Returns the next_position that two of `answers` have.
std::optional<OutcomePosition> find_common_end(std::span<const Answer> answers) {
  std::set<OutcomePosition> positions;
  for (const Answer& answer : answers) {
    const OutcomePosition& position = std::get<OutcomesAnswer>(answer).next_position;
    if (!positions.insert(position).second) return position;
  }
  return std::nullopt;
}

/// Visits the entries of every answer, so that one producer cannot hide any. Stops at the first page that no two
/// producers end at the same position, such as a pruned one.
void scan_outcomes_at_two_producers(Wallet& wallet, Height first_height, Height last_height,
                                    const EntryVisitor& visit) {
  OutcomesQuery query;
  query.account_id = wallet.get_id();
  query.first_position = {std::max<Height>(first_height, 1), 0};
  query.last_height = last_height;
  query.entry_count_max = initial_page_size;
  while (query.first_position.height <= last_height) {
    const std::vector<Answer> answers = wallet.get_client().collect_answers(
        query, [](std::span<const Answer> received) { return find_common_end(received).has_value(); });
    for (const Answer& answer : answers) {
      const auto& entries = std::get<OutcomesAnswer>(answer).entries;
      std::ranges::for_each(entries, visit);
      query.entry_count_max = choose_next_page_size(query.entry_count_max, entries.size());
    }
    const std::optional<OutcomePosition> end = find_common_end(answers);
    if (!end || *end == query.first_position) return;
    query.first_position = *end;
  }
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
    std::set<Bytes> encoded_legs;
    const EntryVisitor add_legs = [&](const OutcomeEntry& entry) {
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
    scan_outcomes_at_two_producers(wallet_, range->end_height, last_height, add_legs);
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
