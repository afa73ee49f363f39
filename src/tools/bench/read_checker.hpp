#pragma once

#include <boost/json/value.hpp>
#include <map>

#include "client/receipt_verification.hpp"

namespace proofledger {

enum class ReadKind : uint8_t { balance, status, statement };
inline constexpr std::array read_kind_names{"balance", "status", "statement"};

struct PlannedRead {
  AccountId account_id = 0;
  /// The highest height that was verified before the request. A current response is not below it.
  Height height_min = 0;
};

/// Forms the requests of a ReadLoad, and verifies their responses. Not thread-safe.
class ReadChecker {
 public:
  ReadChecker(const ChainContext& chain, ReadKind kind, bool omits_known_finality)
      : chain_(chain), kind_(kind), omits_known_finality_(omits_known_finality) {}

  PlannedRead plan_read(AccountId account_id) const { return {account_id, highest_height_}; }
  std::string format_target(const PlannedRead& read) const;
  /// Returns false if `body` is malformed, stale, about another account, or fails its proof. A statement has no proof,
  /// so its entries must lead to its closing balance.
  bool verify_response(const PlannedRead& read, std::string_view body);

 private:
  // These throw if `response` is wrong, and otherwise return its height.
  Height verify_balance(AccountId account_id, const boost::json::value& response);
  Height verify_status(AccountId account_id, const boost::json::value& response);
  /// `evidence` has the finality proof of `height`, unless that is verified already.
  const Hash& verify_state_root(Height height, const boost::json::value& evidence);

  const ChainContext& chain_;
  const ReadKind kind_;
  const bool omits_known_finality_;
  FinalityVerifier verifier_{chain_};
  std::map<Height, Hash> state_roots_;
  Height highest_height_ = 0;
};

}  // namespace proofledger
