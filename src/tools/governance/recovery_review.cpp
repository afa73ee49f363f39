#include "governance/recovery_review.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/hex.hpp"
#include "chain/release_quorum.hpp"
#include "governance/recovery_lock.hpp"
#include "governance/replica_selection.hpp"

namespace proofledger {
namespace {

constexpr uint64_t clock_tolerance_ms = 60'000;
constexpr uint64_t draft_age_max_ms = 7ULL * 24 * 3'600'000;
constexpr size_t listed_name_count_max = 10;

void count_stake(const RecoveryDraft& draft, RecoveryReview& review) {
  review.witness_stake = sum_witness_stake(draft.get_reported());
  review.voting_stake = sum_voting_stake(draft.get_reported());
  for (const auto& [report, signature] : draft.reports) {
    if (report.node.role == NodeRole::validator && report.state.is_abstaining &&
        std::ranges::binary_search(draft.get_recovery().process_ids, report.process_id)) {
      review.named_stake += draft.chain->membership.validators[report.node.index].stake;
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

/// Returns true if each locked block above the certified ones is final on a holder, or listed by one.
bool is_locked_block_listed(const RecoveryDraft& draft) {
  const HaltRecovery& recovery = draft.get_recovery();
  Height certified_height = get_commit_tip(recovery.lock.vote).height;
  std::map<BlockKey, BlockKey> parents;
  for (const auto& [report, signature] : draft.reports) {
    if (report.node.role == NodeRole::producer)
      certified_height = std::max(certified_height, report.state.final_height);
    for (const StoredBlock& block : report.state.holder.stored_blocks.blocks)
      parents.emplace(compute_child_key(block.parent, block.link), block.parent);
  }
  BlockKey key = recovery.locked_block.key;
  while (key.height > certified_height && parents.contains(key)) key = parents.at(key);
  return key.height <= certified_height;
}

std::string format_names(std::span<const std::string> names) {
  return fmt::format("{}", fmt::join(names.first(std::min(names.size(), listed_name_count_max)), ", "));
}

std::string format_chain(const StoredChain& chain) {
  std::vector<std::string> names;
  std::ranges::transform(chain.holders, std::back_inserter(names), format_node_id);
  return fmt::format("{} at height {} ({} transactions from height {}; on {})", format_hex(chain.tip.ordering_id),
                     chain.tip.height, chain.transaction_count, chain.first_height,
                     names.empty() ? "the lock" : format_names(names));
}

/// `truncated` describes the dropped chains that begin with an uncertain child of the kept tip.
void add_recipient_warnings(const GenerationStart& start, std::span<const std::string> truncated,
                            RecoveryReview& review) {
  const auto describe_block = [&](Height height) {
    return fmt::format(
        "Block {} has no certificate, and may pay a wallet that a block above the holders' final state opened, from "
        "id {} on. If those blocks are an abandoned fork, its payer meant another owner.",
        height, start.generation.first_retired_account);
  };
  if (const std::optional<Height> height = review.kept_chain->uncertain_height) {
    review.warnings.push_back(
        {"uncertain_payment_kept", describe_block(*height) + " The recovery keeps it because of --keep-block."});
  }
  if (truncated.empty()) return;
  review.warnings.push_back(
      {"recipient_uncertain",
       fmt::format(
           "{} So the recovery drops the chain to {}. To keep it, draft with the --receipt of its newest block, "
           "or with --keep-block if you know that it was final.",
           describe_block(start.kept_tip.height + 1), format_names(truncated))});
}

void add_stored_block_warnings(const RecoveryDraft& draft, RecoveryReview& review) {
  std::vector<std::string> names;
  for (const auto& [report, signature] : draft.reports) {
    if (report.node.role != NodeRole::producer || report.state.holder.stored_blocks.is_complete) continue;
    names.push_back(format_node_id(report.node));
  }
  if (!names.empty()) {
    review.warnings.push_back(
        {"blocks_unlisted", fmt::format("{} had not read their blocks yet, had not got all final blocks of a connected "
                                        "replica, or have over {} blocks above their final height. "
                                        "The recovery keeps only listed blocks; draft with more --survey-seconds.",
                                        format_names(names), stored_block_count_max)});
  }
  if (may_retire_final_accounts(draft.get_reported())) {
    review.warnings.push_back(
        {"state_outdated",
         fmt::format("At most a third of the holders have executed all final blocks, so the wallets from id {} on, "
                     "which the generation retires for ever, may include final ones. Draft with more --survey-seconds.",
                     draft.generation->start.generation.first_retired_account)});
  }
  const GenerationStart& start = draft.generation->start;
  review.kept_chain = describe_kept_chain(draft.get_reported(), start);
  review.dropped_chains = list_dropped_chains(draft.get_reported(), start);
  std::vector<std::string> dropped;
  std::vector<std::string> truncated;
  for (const StoredChain& chain : review.dropped_chains) {
    const bool is_truncated =
        chain.first_height == start.kept_tip.height + 1 && chain.uncertain_height == chain.first_height;
    (is_truncated ? truncated : dropped).push_back(format_chain(chain));
  }
  add_recipient_warnings(start, truncated, review);
  if (dropped.empty()) return;
  review.warnings.push_back(
      {"blocks_conflict",
       fmt::format("No certificate shows which stored blocks were final. The recovery keeps the chain to {}, and drops "
                   "the chain to {}. To choose, draft with --receipt, or with --keep-block and an ordering id.",
                   format_chain(*review.kept_chain),
                   fmt::join(std::views::take(dropped, listed_name_count_max), " and to "))});
}

void add_replica_warning(const RecoveryDraft& draft, RecoveryReview& review) {
  std::vector<std::string> descriptions;
  for (const auto& [tip, has_further_blocks, is_conflicting] : merge_replica_chains(draft.reports)) {
    if (!is_conflicting) continue;
    descriptions.push_back(fmt::format("header {} at height {} (epoch {}, view {})",
                                       format_hex(tip.justify_tip.header_hash), tip.justify_tip.height, tip.epoch,
                                       tip.rank.view));
  }
  if (descriptions.empty()) return;
  const HaltRecovery& recovery = draft.get_recovery();
  review.warnings.push_back(
      {"replica_conflict",
       fmt::format("Replicas have final blocks that conflict with the holders' chain. The recovery keeps the chain to "
                   "block {} at height {} (epoch {}, view {}), and gives up the chain to {}. If that is the current "
                   "chain, stop the nodes that have any other, restore the holders again, and draft again.",
                   format_hex(recovery.locked_block.key.ordering_id), recovery.locked_block.key.height,
                   recovery.lock.vote.epoch, recovery.lock.vote.rank.view, fmt::join(descriptions, " and to "))});
}

void add_safety_warnings(const RecoveryDraft& draft, RecoveryReview& review) {
  review.warnings.push_back(
      {"witnesses_missing",
       fmt::format("Validators that have a voting record and have left their last view hold stake {} of {}, under a "
                   "third. So a block may be final although no report shows it, and the recovery could revert it. It "
                   "keeps the blocks up to height {}, and declares a possible loss of later ones. Pass the newest "
                   "receipts that any client has with --receipt.",
                   review.witness_stake, draft.chain->total_stake, draft.get_kept_height())});
  const std::span<const std::string> names = review.missing_nodes;
  if (names.empty()) return;
  review.warnings.push_back(
      {"nodes_missing", fmt::format("{} nodes that may know such a block did not report, among them {}.", names.size(),
                                    format_names(names))});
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
  // A pending or declared loss needs a recovery although validators vote.
  const bool is_loss_known = draft.generation && !are_witnesses_missing(draft.get_reported());
  if (is_chain_running(draft.get_reported()) && !is_loss_known) {
    review.warnings.push_back({"not_halted", fmt::format("Validators with stake {} of {} can vote without a recovery.",
                                                         review.voting_stake, chain.total_stake)});
  }
  if (const uint64_t stake = review.voting_stake + review.named_stake; !chain.is_quorum(stake)) {
    review.warnings.push_back(
        {"quorum_missing", fmt::format("Only stake {} of {} can vote after the recovery, and finality needs more than "
                                       "two-thirds. Start the other validators of epoch {}, also those that were "
                                       "removed later, with empty disks if necessary.",
                                       stake, chain.total_stake, chain.membership.epoch)});
  }
  const Height durable_height = find_durable_height(draft);
  if (const Height lock_height = draft.get_recovery().locked_block.key.height; durable_height < lock_height) {
    review.warnings.push_back(
        {"block_data_missing",
         fmt::format("The holders have loaded blocks up to height {}, but height {} is locked. The chain stays "
                     "halted until a holder has those blocks: wait for their replay, or start one with a newer disk.",
                     durable_height, lock_height)});
  } else if (!review.lock_reporters.empty() && !is_locked_block_listed(draft)) {
    review.warnings.push_back(
        {"block_data_missing",
         fmt::format(
             "Only the reports of {} lock height {}, and no holder has listed the blocks up to it as intact and "
             "provable, so the chain would stay halted. Start a holder that has them. If none has, those "
             "validators lie or the blocks are lost: draft with --exclude-validator.",
             format_names(review.lock_reporters), lock_height)});
  }
}

}  // namespace

RecoveryReview review_recovery(const RecoveryDraft& draft, uint64_t wall_time_ms) {
  RecoveryReview review{.missing_nodes = list_missing_nodes(draft), .lock_reporters = list_lock_reporters(draft)};
  count_stake(draft, review);
  add_holder_warning(draft, review);
  add_progress_warnings(draft, review);
  add_view_warning(draft, wall_time_ms, review);
  if (are_witnesses_missing(draft.get_reported())) add_safety_warnings(draft, review);
  if (draft.generation) add_stored_block_warnings(draft, review);
  add_replica_warning(draft, review);
  return review;
}

}  // namespace proofledger
