#pragma once

// Derives the generation of a halt recovery from the nodes' reports: whether blocks may be lost, above which height,
// and which stored blocks without a certificate the chain keeps.

#include <set>

#include "chain/halt_recovery.hpp"

namespace proofledger {

/// A recovery with its verified reports.
struct ReportedRecovery {
  const ChainContext& chain;
  const HaltRecovery& recovery;
  std::span<const SignedReport> reports;
};

/// What the drafter may choose. No report bounds the ids that lost blocks issued, so a generation suspends openings
/// unless placeholder_count or highest_account_id is set.
struct GenerationChoices {
  std::optional<uint32_t> placeholder_count;
  /// Of the recovery's locked block, or of a stored block above it.
  std::optional<Hash> kept_ordering_id;
  /// Blocks of any height may be lost whatever the reports show, as after a rollback of every disk.
  bool declares_loss = false;
  /// The highest account id that was ever issued. It raises the placeholder count until that covers it.
  std::optional<uint32_t> highest_account_id;
  /// No lost block has withdrawn any authority, so payments need no suspension.
  bool allows_payments = false;
};

/// Stored blocks that lead from the recovery's locked block, or from another chain, to `tip`.
struct StoredChain {
  BlockKey tip;
  Height first_height = 0;
  uint64_t transaction_count = 0;
  /// The holders that have reported `tip`.
  std::set<NodeId> holders;
  /// Of its first block that may affect an account which the generation retires.
  std::optional<Height> uncertain_height;
  /// Of its blocks with a change of the membership or the registry, in ascending order.
  std::vector<Height> governance_heights;
};

/// See the members of RecoveryReview.
uint64_t sum_voting_stake(const ReportedRecovery& reported);
uint64_t sum_witness_stake(const ReportedRecovery& reported);
/// Returns true if a quorum of validators can vote without a recovery.
bool is_chain_running(const ReportedRecovery& reported);
/// Returns true if the recovery names a process, and the reports do not prove that its lock covers every final block;
/// or if the holders have lost the generation of such a recovery.
bool are_witnesses_missing(const ReportedRecovery& reported);

/// Returns true if the generation retires accounts that a holder's certified blocks open, or may open in its replay.
bool may_retire_final_accounts(const ReportedRecovery& reported);

/// Returns nothing unless witnesses are missing, an earlier generation is pending, choices.declares_loss is set, or
/// `choices` let suspended openings resume.
Result<std::optional<GenerationStart>> derive_generation_start(const ReportedRecovery& reported,
                                                               const GenerationChoices& choices);

/// Returns the blocks above the locked one up to the kept tip of `start`, which derive_generation_start() has returned.
StoredChain describe_kept_chain(const ReportedRecovery& reported, const GenerationStart& start);
/// Returns, for each stored tip, its blocks that are not ancestors of the kept tip, if they have a transaction.
std::vector<StoredChain> list_dropped_chains(const ReportedRecovery& reported, const GenerationStart& start);

}  // namespace proofledger
