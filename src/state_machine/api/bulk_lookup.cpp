#include "api/bulk_lookup.hpp"

namespace proofledger {

BulkLookup::BulkLookup(std::span<const StatusRequest> requests) : keys_(requests.size()) {
  std::ranges::transform(requests, keys_.begin(), &StatusRequest::key);
  std::ranges::sort(keys_);
  keys_.erase(std::unique(keys_.begin(), keys_.end()), keys_.end());
}

BulkLookupQuery BulkLookup::get_next_query() const {
  const auto keys = std::span(keys_).subspan(answered_count_, get_next_key_count());
  return {{keys.begin(), keys.end()}};
}

void BulkLookup::add_answer(BulkLookupAnswer answer) {
  has_answer_ = true;
  answered_count_ += get_next_key_count();
  answer_.finalized_height = std::min(answer_.finalized_height, answer.finalized_height);
  std::ranges::move(answer.receipts, std::back_inserter(answer_.receipts));
  std::ranges::move(answer.pending_transactions, std::back_inserter(answer_.pending_transactions));
}

bool BulkLookup::try_shrink_query(const ErrorCode& error_code) {
  if (error_code != "answer_too_large" || get_next_key_count() <= 1) return false;
  key_count_max_ = get_next_key_count() / 2;
  return true;
}

}  // namespace proofledger
