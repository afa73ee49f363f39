#include "governance/recovery_generation.hpp"

#include <functional>
#include <map>
#include <ranges>

#include "base/hex.hpp"

namespace proofledger {
namespace {

size_t count_holders(const ChainContext& chain) {
  return static_cast<size_t>(std::ranges::count(chain.membership.producers, false, &ProducerMember::is_vacant));
}

/// Returns the highest value of `field` that over a third of the holders reach, so that no liar can raise it, or 0.
template <typename Field, typename Value = std::decay_t<std::invoke_result_t<Field, const HolderInventory&>>>
Value find_confirmed_value(const ReportedRecovery& reported, Field field) {
  std::vector<Value> values;
  for (const auto& [report, signature] : reported.reports) {
    if (report.node.role == NodeRole::producer) values.push_back(std::invoke(field, report.state.holder));
  }
  std::ranges::sort(values, std::greater());
  const size_t faulty_count = (count_holders(reported.chain) - 1) / 3;
  return faulty_count < values.size() ? values[faulty_count] : 0;
}

/// Returns the number of the holder's finalized accounts whose ids no lost block can have given to other owners.
uint32_t count_certain_accounts(const HolderInventory& holder) {
  return holder.account_count - std::min(holder.account_count, holder.stored_blocks.kept_account_count);
}

struct ReportedBlock {
  BlockKey parent;
  uint64_t timestamp_ms = 0;
  uint32_t transaction_count = 0;
  std::set<NodeId> holders;
  uint32_t added_account_count = 0;
  /// The block affects no retired account with a lower id.
  uint32_t first_target = UINT32_MAX;
  bool has_governance_change = false;
  bool has_child = false;
  /// An upper bound on the retired accounts that exist after the block.
  uint64_t retired_account_count = 0;
  /// The block may affect one of them. If it is an abandoned fork, the signers may have meant a lost block's account.
  bool is_uncertain = false;
};
using ReportedBlocks = std::map<BlockKey, ReportedBlock>;

ReportedBlocks merge_stored_blocks(const ReportedRecovery& reported, uint32_t first_retired_account) {
  ReportedBlocks stored;
  for (const auto& [report, signature] : reported.reports) {
    const StoredBlockList& list = report.state.holder.stored_blocks;
    for (const auto& [parent, link, timestamp_ms, transaction_count, added_count, first_new_target,
                      has_governance_change, certified_count] : list.blocks) {
      ReportedBlock& block = stored[compute_child_key(parent, link)];
      block.parent = parent;
      block.timestamp_ms = std::max(block.timestamp_ms, timestamp_ms);
      block.transaction_count = std::max(block.transaction_count, transaction_count);
      block.added_account_count = std::max(block.added_account_count, added_count);
      const bool omits_retired_accounts = list.account_count > first_retired_account && transaction_count != 0;
      // A count that a holder has stored without its certificate may be that of an abandoned fork, whatever the block's
      // transactions are: a later block would rely on it.
      if (certified_count ? *certified_count > first_retired_account : omits_retired_accounts) block.first_target = 0;
      if (!certified_count) block.first_target = std::min(block.first_target, first_new_target);
      block.has_governance_change |= has_governance_change;
      block.holders.insert(report.node);
    }
  }
  return stored;
}

/// Returns an upper bound on the accounts from `first_account` on that exist after the locked block.
uint64_t count_locked_accounts(const ReportedRecovery& reported, const ReportedBlocks& stored, uint32_t first_account) {
  const Height state_height = find_confirmed_value(reported, &HolderInventory::state_height);
  uint64_t count =
      std::max(find_confirmed_value(reported, &HolderInventory::account_count), first_account) - first_account;
  for (BlockKey key = reported.recovery.locked_block.key; key.height > state_height;) {
    const auto block = stored.find(key);
    if (block == stored.end()) return UINT32_MAX - first_account;
    count += block->second.added_account_count;
    key = block->second.parent;
  }
  return count;
}

/// Returns the locked block, and its descendants that have an unbroken chain of reported ancestors.
ReportedBlocks link_stored_blocks(const ReportedRecovery& reported, const Generation& generation) {
  const uint32_t first_account = generation.first_retired_account;
  ReportedBlocks stored = merge_stored_blocks(reported, first_account);
  ReportedBlocks linked{{reported.recovery.locked_block.key,
                         {.retired_account_count = count_locked_accounts(reported, stored, first_account)}}};
  for (auto& [key, block] : stored) {
    const auto parent = linked.find(block.parent);
    if (parent == linked.end()) continue;
    parent->second.has_child = true;
    block.retired_account_count = parent->second.retired_account_count + block.added_account_count;
    block.is_uncertain =
        generation.retired_account_count != 0 && block.retired_account_count != 0 &&
        block.first_target < std::min<uint64_t>(first_account + block.retired_account_count, UINT32_MAX);
    linked.emplace(key, std::move(block));
  }
  return linked;
}

Result<BlockKey> select_kept_tip(const ReportedBlocks& blocks, const std::optional<Hash>& kept_ordering_id) {
  if (!kept_ordering_id) {
    // A fork is abandoned before its replacement is ordered.
    const auto get_priority = [](const auto& entry) {
      return std::tuple(!entry.second.has_child, entry.second.timestamp_ms, entry.first);
    };
    BlockKey tip = std::ranges::max_element(blocks, {}, get_priority)->first;
    for (BlockKey key = tip; key != blocks.begin()->first; key = blocks.at(key).parent) {
      if (blocks.at(key).is_uncertain) tip = blocks.at(key).parent;
    }
    return tip;
  }
  for (const BlockKey& key : blocks | std::views::keys) {
    if (key.ordering_id == *kept_ordering_id) return key;
  }
  return make_error("recovery_invalid", "the kept block {} is neither the locked block {} nor a reported descendant",
                    format_hex(*kept_ordering_id), format_hex(blocks.begin()->first.ordering_id));
}

// A locked block that is not final may itself have been replaced among the lost blocks.
BlockReference find_highest_final_block(const ReportedRecovery& reported) {
  BlockReference highest = make_reference(reported.chain.base_header);
  const auto add_certificate = [&](const QuorumCertificate& certificate) {
    if (certificate.is_finalizing() && certificate.vote.justify_tip.height > highest.height &&
        verify_quorum_certificate(reported.chain, certificate)) {
      highest = certificate.vote.justify_tip;
    }
  };
  add_certificate(reported.recovery.lock);
  for (const auto& [report, signature] : reported.reports) {
    if (const auto& certificate = report.state.holder.finality_certificate) add_certificate(*certificate);
  }
  return highest;
}

bool are_openings_suspended(const ReportedRecovery& reported) {
  return std::ranges::any_of(reported.reports, [](const SignedReport& signed_report) {
    return signed_report.report.state.holder.are_openings_suspended;
  });
}

/// Returns true if no quorum can form without validators that require a generation which no holder has, as after a
/// second restore of the holders. A holder's replay may still lead to it.
bool is_required_generation_lost(const ReportedRecovery& reported) {
  std::optional<uint64_t> highest_number;
  for (const auto& [report, signature] : reported.reports) {
    if (report.node.role != NodeRole::producer) continue;
    const HolderInventory& holder = report.state.holder;
    if (holder.state_height < report.state.final_height) return false;
    highest_number = std::max({highest_number.value_or(0), holder.finalized_generation,
                               holder.pending_start ? holder.pending_start->start.generation.number : 0});
  }
  uint64_t other_stake = reported.chain.total_stake;
  for (const auto& [report, signature] : reported.reports) {
    if (report.node.role == NodeRole::validator &&
        report.state.custody_generation_min > highest_number.value_or(UINT64_MAX)) {
      other_stake -= reported.chain.membership.validators[report.node.index].stake;
    }
  }
  return !reported.chain.is_quorum(other_stake);
}

/// Returns true if a block without a certificate may be a fork that a lost final block replaced. A quorum of validators
/// that still vote knows every final block.
bool may_keep_abandoned_blocks(const ReportedRecovery& reported) {
  return are_witnesses_missing(reported) && !is_chain_running(reported);
}

/// Returns nothing if most of the reporting holders run release 0.3, which cannot decode an extended start.
std::vector<Hash> list_holder_process_ids(const ReportedRecovery& reported) {
  std::set<Hash> process_ids;
  size_t holder_count = 0;
  for (const auto& [report, signature] : reported.reports) {
    holder_count += report.node.role == NodeRole::producer ? 1 : 0;
    if (report.state.holder.stored_blocks.is_extended) process_ids.insert(report.process_id);
  }
  if (2 * process_ids.size() <= holder_count) return {};
  return {process_ids.begin(), process_ids.end()};
}

/// Extends the retired accounts of `generation` to all that exist at its start, from `first_account` on.
void retire_accounts(Generation& generation, uint32_t first_account) {
  if (generation.retired_account_count != 0 && generation.first_retired_account <= first_account) return;
  generation.first_retired_account = first_account;
  generation.retired_account_count = UINT32_MAX;
}

// The kept chain has at least the accounts of any honest holder's finalized state.
Result<uint32_t> count_missing_accounts(const ReportedRecovery& reported, uint32_t highest_account_id) {
  uint32_t account_count = UINT32_MAX;
  for (const auto& [report, signature] : reported.reports) {
    if (report.node.role != NodeRole::producer) continue;
    account_count =
        std::min(account_count, std::max(report.state.holder.account_count, reported.chain.genesis.account_count));
  }
  if (highest_account_id < account_count) return 0;
  if (highest_account_id - account_count < placeholder_count_max) return highest_account_id - account_count + 1;
  return make_error("recovery_invalid",
                    "a holder has {} accounts, and a generation adds at most {}, which does not reach account {}",
                    account_count, placeholder_count_max, highest_account_id);
}

/// Returns the reported starts that no holder has finalized. If a kept block has replaced the governance keys, their
/// signatures no longer verify, so the reports of over a third of the holders also suffice.
std::vector<GenerationStart> list_pending_starts(const ReportedRecovery& reported) {
  const ChainContext& chain = reported.chain;
  uint64_t finalized_number = 0;
  std::vector<StartGeneration> operations;
  for (const auto& [report, signature] : reported.reports) {
    const HolderInventory& inventory = report.state.holder;
    finalized_number = std::max(finalized_number, inventory.finalized_generation);
    if (inventory.pending_start) operations.push_back(*inventory.pending_start);
  }
  std::vector<GenerationStart> starts;
  for (const StartGeneration& operation : operations) {
    if (operation.start.generation.number > finalized_number &&
        (std::cmp_greater(3 * std::ranges::count(operations, operation.start, &StartGeneration::start),
                          count_holders(chain)) ||
         verify_generation_start(chain.chain_id, chain.membership, operation))) {
      starts.push_back(operation.start);
    }
  }
  return starts;
}

/// Describes `tip` and its ancestors down to the first that is in `shared_keys`, which it excludes.
StoredChain describe_chain(const ReportedBlocks& blocks, const BlockKey& tip, const std::set<BlockKey>& shared_keys) {
  StoredChain chain{.tip = tip, .first_height = tip.height + 1, .holders = blocks.at(tip).holders};
  for (BlockKey key = tip; !shared_keys.contains(key); key = blocks.at(key).parent) {
    chain.first_height = key.height;
    if (blocks.at(key).is_uncertain) chain.uncertain_height = key.height;
    if (blocks.at(key).has_governance_change) {
      chain.governance_heights.insert(chain.governance_heights.begin(), key.height);
    }
    chain.transaction_count += blocks.at(key).transaction_count;
  }
  return chain;
}

}  // namespace

uint64_t sum_voting_stake(const ReportedRecovery& reported) {
  uint64_t stake = 0;
  for (const auto& [report, signature] : reported.reports) {
    if (report.node.role == NodeRole::validator && !report.state.is_abstaining) {
      stake += reported.chain.membership.validators[report.node.index].stake;
    }
  }
  return stake;
}

bool may_retire_final_accounts(const ReportedRecovery& reported) {
  const Height state_height = find_confirmed_value(reported, &HolderInventory::state_height);
  const uint32_t account_count = find_confirmed_value(reported, &HolderInventory::account_count);
  const auto is_ahead = [&](const SignedReport& signed_report) {
    const HolderInventory& holder = signed_report.report.state.holder;
    const Height certified_height = holder.finality_certificate ? holder.finality_certificate->vote.justify_tip.height
                                                                : reported.chain.base_header.height;
    return signed_report.report.node.role == NodeRole::producer &&
           (certified_height > std::max(state_height, holder.state_height) || holder.account_count > account_count);
  };
  return may_keep_abandoned_blocks(reported) && std::ranges::any_of(reported.reports, is_ahead);
}

uint64_t sum_witness_stake(const ReportedRecovery& reported) {
  // The records then began at a recovery without witnesses, whose declaration of the loss is gone.
  if (is_required_generation_lost(reported)) return 0;
  View last_vote_view = 0;
  for (const auto& [report, signature] : reported.reports) {
    if (report.node.role == NodeRole::validator) last_vote_view = std::max(last_vote_view, report.state.last_vote_view);
  }
  uint64_t stake = 0;
  for (const auto& [report, signature] : reported.reports) {
    if (report.node.role == NodeRole::validator && report.state.has_record && report.state.view > last_vote_view) {
      stake += reported.chain.membership.validators[report.node.index].stake;
    }
  }
  return stake;
}

bool is_chain_running(const ReportedRecovery& reported) {
  return reported.chain.is_quorum(sum_voting_stake(reported)) && !is_required_generation_lost(reported);
}

bool are_witnesses_missing(const ReportedRecovery& reported) {
  return (!reported.recovery.process_ids.empty() || is_required_generation_lost(reported)) &&
         reported.chain.is_quorum(reported.chain.total_stake - sum_witness_stake(reported));
}

Result<std::optional<GenerationStart>> derive_generation_start(const ReportedRecovery& reported,
                                                               const GenerationChoices& choices) {
  const std::vector<GenerationStart> pending_starts = list_pending_starts(reported);
  const bool is_new_loss = choices.declares_loss || are_witnesses_missing(reported);
  const bool has_id_bound = choices.placeholder_count || choices.highest_account_id;
  const bool resumes_openings = has_id_bound && are_openings_suspended(reported);
  if (!is_new_loss && !resumes_openings && pending_starts.empty()) return std::nullopt;
  const BlockReference final_block =
      choices.declares_loss ? make_reference(reported.chain.genesis_header) : find_highest_final_block(reported);
  GenerationStart start{.generation = {.number = reported.recovery.view_floor,
                                       .lock_height = final_block.height,
                                       .lock_header_hash = final_block.header_hash,
                                       .suspends_openings = is_new_loss,
                                       .keeps_certificates = pending_starts.empty() && is_chain_running(reported)}};
  start.suspends_payments = choices.declares_loss || may_keep_abandoned_blocks(reported);
  start.holder_process_ids = list_holder_process_ids(reported);
  Generation& generation = start.generation;
  if (may_keep_abandoned_blocks(reported)) {
    retire_accounts(generation, std::max(find_confirmed_value(reported, count_certain_accounts),
                                         reported.chain.genesis.account_count));
  }
  // This start replaces the pending ones, so it must declare their losses too.
  for (const GenerationStart& pending_start : pending_starts) {
    const Generation& pending = pending_start.generation;
    if (pending.lock_height < generation.lock_height) {
      generation.lock_height = pending.lock_height;
      generation.lock_header_hash = pending.lock_header_hash;
    }
    if (pending.retired_account_count != 0) retire_accounts(generation, pending.first_retired_account);
    generation.suspends_openings |= pending.suspends_openings;
    generation.keeps_certificates |= pending.keeps_certificates;
    start.placeholder_count = std::max(start.placeholder_count, pending_start.placeholder_count);
    start.suspends_payments |= pending_start.suspends_payments;
  }
  if (choices.allows_payments || start.holder_process_ids.empty()) start.suspends_payments = false;
  const Result<BlockKey> kept_tip = select_kept_tip(link_stored_blocks(reported, generation), choices.kept_ordering_id);
  PROOFLEDGER_RETURN_IF_ERROR(kept_tip);
  start.kept_tip = *kept_tip;
  // Only choices.kept_ordering_id keeps an uncertain block. Otherwise the holders repeat the check of the reports.
  start.trusted_height = describe_kept_chain(reported, start).uncertain_height
                             ? kept_tip->height
                             : reported.recovery.locked_block.key.height;
  if (has_id_bound) generation.suspends_openings = false;
  start.placeholder_count = choices.placeholder_count.value_or(start.placeholder_count);
  if (choices.highest_account_id) {
    const Result<uint32_t> missing_count = count_missing_accounts(reported, *choices.highest_account_id);
    PROOFLEDGER_RETURN_IF_ERROR(missing_count);
    start.placeholder_count = std::max(start.placeholder_count, *missing_count);
  }
  return start;
}

StoredChain describe_kept_chain(const ReportedRecovery& reported, const GenerationStart& start) {
  return describe_chain(link_stored_blocks(reported, start.generation), start.kept_tip,
                        {reported.recovery.locked_block.key});
}

std::vector<StoredChain> list_dropped_chains(const ReportedRecovery& reported, const GenerationStart& start) {
  const ReportedBlocks blocks = link_stored_blocks(reported, start.generation);
  std::set<BlockKey> kept_keys{reported.recovery.locked_block.key};
  for (BlockKey key = start.kept_tip; kept_keys.insert(key).second;) key = blocks.at(key).parent;
  std::vector<StoredChain> chains;
  for (const auto& [key, block] : blocks) {
    if (block.has_child) continue;
    StoredChain chain = describe_chain(blocks, key, kept_keys);
    if (chain.transaction_count != 0) chains.push_back(std::move(chain));
  }
  return chains;
}

}  // namespace proofledger
