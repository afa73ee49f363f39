#include "governance/recovery_review.hpp"

#include <fmt/format.h>

#include "chain/release_quorum.hpp"
#include "governance/recovery_lock.hpp"

namespace proofledger {
namespace {

constexpr uint64_t clock_tolerance_ms = 60'000;
constexpr uint64_t draft_age_max_ms = 7ULL * 24 * 3'600'000;
constexpr size_t listed_name_count_max = 10;

void count_stake(const RecoveryDraft& draft, RecoveryReview& review) {
  View last_vote_view = 0;
  for (const auto& [report, signature] : draft.reports) {
    if (report.node.role == NodeRole::validator) last_vote_view = std::max(last_vote_view, report.state.last_vote_view);
  }
  for (const auto& [report, signature] : draft.reports) {
    if (report.node.role != NodeRole::validator) continue;
    const uint64_t stake = draft.chain->membership.validators[report.node.index].stake;
    if (report.state.has_record && report.state.view > last_vote_view) review.witness_stake += stake;
    if (!report.state.is_abstaining) {
      review.voting_stake += stake;
    } else if (std::ranges::binary_search(draft.get_recovery().process_ids, report.process_id)) {
      review.named_stake += stake;
    }
  }
}

std::vector<std::string> list_missing_nodes(const RecoveryDraft& draft) {
  std::vector<std::string> names;
  const auto get_node = [](const SignedReport& signed_report) { return signed_report.report.node; };
  for (const NodeRole role : {NodeRole::producer, NodeRole::validator}) {
    for (NodeId node{role, 0}; node.index < draft.chain->get_member_count(role); ++node.index) {
      if (draft.chain->is_member(node) && !std::ranges::binary_search(draft.reports, node, {}, get_node)) {
        names.push_back(format_node_id(node));
      }
    }
  }
  return names;
}

std::vector<std::string> list_lock_reporters(const RecoveryDraft& draft) {
  const HaltRecovery& recovery = draft.get_recovery();
  std::vector<std::string> names;
  for (const auto& [node, block] : list_reported_locks(*draft.chain, recovery.lock.vote, draft.reports)) {
    if (block.key == recovery.locked_block.key) names.push_back(format_node_id(node));
  }
  return names;
}

/// Returns the highest block that a holder has on disk and has loaded. It need not be final.
Height find_durable_height(const RecoveryDraft& draft) {
  Height durable_height = 0;
  for (const auto& [report, signature] : draft.reports) {
    if (report.node.role == NodeRole::producer) durable_height = std::max(durable_height, report.state.durable_height);
  }
  return durable_height;
}

std::string describe_unlocked_blocks(const RecoveryDraft& draft) {
  const Height lock_height = draft.get_recovery().locked_block.key.height;
  const Height durable_height = find_durable_height(draft);
  return fmt::format("Blocks above height {} can be replaced even if a holder has their data{}.", lock_height,
                     durable_height > lock_height ? fmt::format(", as one has up to height {}", durable_height) : "");
}

void add_safety_warnings(const RecoveryDraft& draft, RecoveryReview& review) {
  const ChainContext& chain = *draft.chain;
  if (!chain.is_quorum(chain.total_stake - review.witness_stake)) return;
  review.warnings.push_back(
      {"witnesses_missing",
       fmt::format("Validators that have a voting record and have left their last view hold stake {} of {}, under a "
                   "third. So a block may be final although no report shows it, and the recovery could revert it. {} "
                   "Pass the newest receipts that any client has with --receipt.",
                   review.witness_stake, chain.total_stake, describe_unlocked_blocks(draft))});
  const std::span<const std::string> names = review.missing_nodes;
  if (names.empty()) return;
  review.warnings.push_back(
      {"nodes_missing", fmt::format("{} nodes that may know such a block did not report, among them {}.", names.size(),
                                    fmt::join(names.first(std::min(names.size(), listed_name_count_max)), ", "))});
}

void add_holder_warning(const RecoveryDraft& draft, RecoveryReview& review) {
  std::vector<uint32_t> holder_indexes;
  for (const auto& [report, signature] : draft.reports) {
    if (report.node.role == NodeRole::producer) holder_indexes.push_back(report.node.index);
  }
  const Membership& membership = draft.chain->membership;
  if (has_release_quorum(membership, holder_indexes)) return;
  review.warnings.push_back(
      {"quorum_missing", fmt::format("Only {} holders reported. Even after a recovery, finality needs {}, in at least "
                                     "two failure domains. Start the others, with empty disks if necessary.",
                                     holder_indexes.size(), compute_release_count(membership))});
}

void add_view_warning(const RecoveryDraft& draft, uint64_t wall_time_ms, RecoveryReview& review) {
  const View view_floor = draft.get_recovery().view_floor;
  View reported_view = 0;
  for (const auto& [report, signature] : draft.reports) reported_view = std::max(reported_view, report.state.view);
  if (view_floor > reported_view && view_floor <= derive_view_floor(wall_time_ms + clock_tolerance_ms) &&
      view_floor + derive_view_floor(draft_age_max_ms) >= derive_view_floor(wall_time_ms)) {
    return;
  }
  review.warnings.push_back(
      {"view_floor_unexpected",
       fmt::format("view_floor is {}, expected above the highest reported view {}, and at most a week below {}, which "
                   "this machine's clock gives. Check the clocks of the drafter and of this machine.",
                   view_floor, reported_view, derive_view_floor(wall_time_ms))});
}

void add_progress_warnings(const RecoveryDraft& draft, RecoveryReview& review) {
  const ChainContext& chain = *draft.chain;
  if (chain.is_quorum(review.voting_stake)) {
    review.warnings.push_back({"not_halted", fmt::format("Validators with stake {} of {} can vote without a recovery.",
                                                         review.voting_stake, chain.total_stake)});
  }
  if (const uint64_t stake = review.voting_stake + review.named_stake; !chain.is_quorum(stake)) {
    review.warnings.push_back(
        {"quorum_missing", fmt::format("Only stake {} of {} can vote after the recovery, and finality needs more than "
                                       "two-thirds. Start the other validators, with empty disks if necessary.",
                                       stake, chain.total_stake)});
  }
  const Height durable_height = find_durable_height(draft);
  if (const Height lock_height = draft.get_recovery().locked_block.key.height; durable_height < lock_height) {
    review.warnings.push_back(
        {"block_data_missing",
         fmt::format("The holders have loaded blocks up to height {}, but height {} is locked. The chain stays "
                     "halted until a holder has those blocks: wait for their replay, or start one with a newer disk.",
                     durable_height, lock_height)});
  }
}

}  // namespace

RecoveryReview review_recovery(const RecoveryDraft& draft, uint64_t wall_time_ms) {
  RecoveryReview review{.missing_nodes = list_missing_nodes(draft), .lock_reporters = list_lock_reporters(draft)};
  count_stake(draft, review);
  add_holder_warning(draft, review);
  add_progress_warnings(draft, review);
  add_view_warning(draft, wall_time_ms, review);
  if (!draft.get_recovery().process_ids.empty()) add_safety_warnings(draft, review);
  return review;
}

}  // namespace proofledger
