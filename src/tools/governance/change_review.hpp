#pragma once

// Describes memberships and changes in sentences, for those who decide whether to sign.

#include <set>

#include "governance/change_file.hpp"

namespace proofledger {

struct ReviewWarning {
  std::string code;
  std::string message;
};

struct ChangeReview {
  /// One sentence for each effect.
  std::vector<std::string> effects;
  /// The larger of: the stake that leaves, as a share of the old total; the stake that arrives, of the new total.
  double changed_stake_percent = 0;
  std::vector<ReviewWarning> warnings;
};

ChangeReview review_change(const ChangeDraft& draft);

/// Fails with the code of the first of `warnings` that is not in `accepted_codes`.
Status check_warnings_accepted(std::span<const ReviewWarning> warnings, std::span<const std::string> accepted_codes);

/// Returns true if `warning` says that the change needs an offline, new or unready member, or may need one.
bool is_halt_warning(const ReviewWarning& warning);
/// Like check_warnings_accepted(), for those warnings.
Status check_halt_warnings_accepted(const ChangeDraft& draft, std::span<const std::string> accepted_codes);

/// Returns the risks of a valid membership. `absent_members` names those that must not be relied on.
std::vector<ReviewWarning> list_membership_warnings(const Membership& membership,
                                                    const std::set<std::string>& absent_members = {});

// Each returns the key and the attributes of one member. Addresses are escaped.
std::string describe_member(const ValidatorMember& validator);
std::string describe_member(const ProducerMember& producer);
std::string describe_member(const ProverMember& prover);
std::string describe_member(const AggregatorMember& aggregator);
std::string describe_custody_policy(const CustodyPolicy& policy);

}  // namespace proofledger
