#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "chain/block_header.hpp"

namespace proofledger {

/// What one validator says about one final block, in hexadecimal.
struct HeaderReport {
  std::string url;
  std::string header_hash;
  std::string state_root;
};

/// The final headers that validators report over HTTP: each one's latest, whose hash covers all earlier ones, and a
/// sample of those earlier ones.
struct ValidatorReports {
  std::multimap<Height, HeaderReport> headers;
  /// Distinct serving validators of the chain that reported their latest header.
  size_t checked_count = 0;
  /// The highest epoch of any node's hand-overs or headers, and the URL of such a node.
  Epoch highest_epoch = 0;
  std::string highest_epoch_url;

  Height get_highest_height() const { return headers.empty() ? 0 : headers.rbegin()->first; }
  /// Fails if a validator reported another header at the height of `header`.
  Status compare_header(const BlockHeader& header) const;
};

/// Queries validators and holders in parallel, ready or not. A node that is unreachable or of another chain is left
/// out.
ValidatorReports fetch_validator_reports(const Hash& chain_id, std::span<const std::string> urls);

}  // namespace proofledger
