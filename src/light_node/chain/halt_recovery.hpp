#pragma once

// The way out of a halt in which too many validators abstain: governance replaces the voting records that they have
// lost. docs/operate/halt-recovery.md has the procedure and its assumptions.
//
// A recovery names processes, not validators. A process without a record signs nothing, so all that it has forgotten
// precedes its start, and an upper bound on that stays true however late it arrives. Any later process has another id.

#include "chain/block_link.hpp"
#include "chain/generation.hpp"
#include "chain/vote_tips.hpp"

namespace proofledger {

/// Leaves room for later views below 2^40.
inline constexpr View view_floor_max = 1'000'000'000'000;

/// The unit of a view floor, which is a Unix time. Honest producers use at most 10 views a second. At 250 a second,
/// view_floor_max lasts until the year 2096.
inline constexpr uint64_t milliseconds_per_view = 4;

inline constexpr size_t locked_link_count_max = 64;

/// A locked block, and the links to the order tip of the vote that locked it. They pass through the order tip of that
/// vote's justify, which proves that a certificate has ordered the block.
struct LinkedBlock {
  BlockKey key;
  /// At most locked_link_count_max.
  std::vector<BlockLink> links;

  bool operator==(const LinkedBlock&) const = default;
};

struct HaltRecovery {
  /// Above every view in which an earlier process of a named validator has signed. The chain resumes above it.
  View view_floor = 0;
  /// The highest quorum certificate that was found. It has the recovery's epoch.
  QuorumCertificate lock;
  /// In strictly ascending order.
  std::vector<Hash> process_ids;
  /// The lock's commit tip, or the highest of its ordered blocks that a lost certificate may have finalized.
  LinkedBlock locked_block;
  /// The generation with the number `view_floor` follows, so the named validators refuse custody of earlier ones.
  bool starts_generation = false;

  /// `starts_generation` is the top bit of `view_floor`, which preserves the files and signatures of version 0.2.1.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
};

struct SignedRecovery {
  HaltRecovery recovery;
  /// Over hash_halt_recovery(), in strictly ascending order of key_index.
  std::vector<GovernanceSignature> signatures;
};

Hash hash_halt_recovery(const Hash& chain_id, const HaltRecovery& recovery);
/// Checks the lock, the height of the locked block, the view floor and the order of the process ids.
Status validate_halt_recovery(const ChainContext& chain, const HaltRecovery& recovery);
/// Also checks that the threshold of the epoch's governance keys signed.
Status verify_signed_recovery(const ChainContext& chain, const SignedRecovery& signed_recovery);

/// Asks every holder and validator for a StateReport.
struct Survey {
  Epoch epoch = 0;
  /// A governance key or a holder's identity key.
  PublicKey signer;
  /// A survey replaces those of its signer with a lower sequence.
  uint64_t sequence = 0;
  /// The reports sign it, which proves that they are newer than whatever it is the hash of.
  Hash nonce;
  /// Restored holders import only the replica's chain that ends with this header hash, so all import the same one.
  std::optional<Hash> import_tip;
};

struct SignedSurvey {
  Survey survey;
  Signature signature;
};

SignedSurvey sign_survey(const ChainContext& chain, const SigningKey& key, uint64_t sequence, const Hash& nonce,
                         const std::optional<Hash>& import_tip = std::nullopt);
Status check_survey_signer(const ChainContext& chain, const PublicKey& signer);
Status verify_survey(const ChainContext& chain, const SignedSurvey& signed_survey);

inline constexpr size_t stored_block_count_max = 16000;

/// A provable block above a holder's final height. Only its ancestry can be verified.
struct StoredBlock {
  BlockKey parent;
  BlockLink link;
  uint64_t timestamp_ms = 0;
  uint32_t transaction_count = 0;
  /// The block appends at most this many accounts.
  uint32_t added_account_count = 0;
  /// The lowest id that its transactions affect, of those from StoredBlockList::account_count on.
  uint32_t first_new_target = UINT32_MAX;
  /// It has a change of the membership or the registry.
  bool has_governance_change = false;
  /// Set from rules version 4 on, where it replaces first_new_target.
  std::optional<uint32_t> certified_account_count;
};

struct StoredBlockList {
  /// False while the holder reads its blocks, and if it has more than stored_block_count_max.
  bool is_complete = false;
  std::vector<StoredBlock> blocks;
  /// Of the holder's finalized state when it read the blocks.
  uint32_t account_count = 0;
  /// False for a holder of release 0.3, whose cluster this release's command must also recover. It sends neither of
  /// the last two fields of a block, and cannot decode an extended GenerationStart.
  bool is_extended = false;
  /// The last this many accounts of HolderInventory::account_count may be those of an abandoned fork that an earlier
  /// recovery has kept, although they are final.
  uint32_t kept_account_count = 0;

  /// `is_extended` is bit 1 of the byte of `is_complete`. The last field is encoded only if it is not 0, as bit 2
  /// shows.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
};

/// The final chain of a replica, as a restored holder sees it.
struct ReplicaChain {
  /// Of the replica's last finality certificate, which the holder has verified.
  Vote tip;
  /// The holder would import further blocks of it, if a survey named it.
  bool has_further_blocks = false;
  /// The holder's own headers, hand-overs or recovery rule it out.
  bool is_conflicting = false;
};

struct ReplicaInventory {
  /// False once the holder has every released block, and from the start of a generation.
  bool is_importing = false;
  /// A connected replica has not sent its certificate yet, and its timeout has not expired.
  bool awaits_tip = false;
  /// At most replica_count_max.
  std::vector<ReplicaChain> chains;
};

/// What a recovery needs from a holder to start a generation.
struct HolderInventory {
  std::optional<QuorumCertificate> finality_certificate;
  /// The height of the finalized state, which the next three fields describe. It is below final_height in a replay.
  Height state_height = 0;
  uint32_t account_count = 0;
  uint64_t finalized_generation = 0;
  bool are_openings_suspended = false;
  /// Of a later generation. A holder that replays its blocks may not have reached it yet.
  std::optional<StartGeneration> pending_start;
  StoredBlockList stored_blocks;
  ReplicaInventory replicas;
};

/// What a node knows of its epoch's consensus.
struct ConsensusState {
  /// For a validator, at least its lock.
  QuorumCertificate highest_certificate;
  /// Of the round before.
  std::optional<QuorumCertificate> previous_certificate;
  /// A holder has all block data up to this height.
  Height durable_height = 0;
  /// The highest epoch of the node's final headers and voting record. It exceeds that of the report if the node lacks a
  /// hand-over, and so cannot verify or report the certificates that it has stored.
  Epoch stored_epoch = 0;
  /// Of the node's last final header.
  Height final_height = 0;
  /// Empty for a validator.
  HolderInventory holder;
  // The other fields describe a validator.
  bool has_record = false;
  bool is_abstaining = false;
  View view = 0;
  View last_vote_view = 0;
  /// From the voting record, even if that is a restored copy.
  Rank locked_rank;
  LinkedBlock locked_block;
  /// It refuses the custody of earlier generations. Release 0.3 does not report it.
  uint64_t custody_generation_min = 0;

  /// The last field is encoded only if it is not 0, which bit 1 of the byte of `has_record` shows.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
};

struct StateReport {
  Hash survey_nonce;
  NodeId node;
  /// Random for each process.
  Hash process_id;
  ConsensusState state;
};

struct SignedReport {
  StateReport report;
  /// By the node's identity key.
  Signature signature;
};

SignedReport sign_report(const ChainContext& chain, const SigningKey& identity_key, StateReport report);
/// Checks the signature, but not the reported certificates.
Status verify_report(const ChainContext& chain, const SignedReport& signed_report);

}  // namespace proofledger
