#pragma once

#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>

#include "ledger/account.hpp"

namespace proofledger {

using NonceInterval = boost::icl::right_open_interval<Nonce>;
/// Iterates over maximal intervals in ascending order, and has the operators +, - and &. size() counts nonces.
using NonceSet = boost::icl::interval_set<Nonce, std::less, NonceInterval>;

/// `range.last` is at most nonce_max. The interval is empty if that is below `range.first`.
inline NonceInterval make_nonce_interval(NonceRange range) {
  return {range.first, range.last + 1};
}

inline std::vector<NonceRange> list_nonce_ranges(const NonceSet& nonces) {
  std::vector<NonceRange> ranges;
  for (const NonceInterval& interval : nonces) ranges.push_back({interval.lower(), interval.upper() - 1});
  return ranges;
}

}  // namespace proofledger
