#pragma once

#include "consensus/voting_record.hpp"
#include "producer/producer.hpp"
#include "prover/prover.hpp"
#include "simulation/epoch_plan.hpp"
#include "simulator/simulator.hpp"
#include "support/memory_outcome_index.hpp"
#include "validator/validator.hpp"

namespace proofledger {

struct NodeSettings {
  ProducerSettings producer;
  ConsensusSettings consensus;
  IngressSettings ingress;
  ProverSettings prover;
};

/// Divides the limits that count transactions, for a load in which one transaction stands for `scale` transfers.
void scale_transaction_limits(ProducerSettings& settings, uint32_t scale);

/// What all members of a cluster are provisioned from.
struct Deployment {
  const ChainContext& chain;
  std::span<const Account> genesis_accounts;
  NodeSettings settings;
  EpochPlan plan{chain};
};

inline const std::filesystem::path simulated_genesis_accounts_path = "/genesis/accounts";

/// Also ends the faults of `file_system`.
void write_genesis_accounts(SimulatedFileSystem& file_system, const Deployment& deployment);

/// The state of a node's data directory. A default value is an empty disk.
struct DiskBackup {
  DiskImage image;
  Height indexed_height = 0;
  bool has_flipped_bits = false;
};

/// One shipped member on its host. Crashes, pauses and power losses are methods of the host.
class ClusterMember {
 public:
  /// Prepares the disk for a first start, with the key that the last planned epoch has at the host's id or else with
  /// `identity_key`. `deployment` must outlive the member.
  ClusterMember(SimulatedHost& member_host, const Deployment& deployment, std::optional<PublicKey> identity_key = {});

  /// Starts the node, after a crash if it is running. `fault_name` selects a behavior from faults/faults.hpp.
  void restart(std::string_view fault_name = {});
  /// Starts the node with its last behavior, unless it is running.
  void start_if_stopped();

  /// Does what the daemon does after a change of the member's slot.
  void replace_outdated_node();

  DiskBackup back_up_disk() const;
  /// Both crash the node if it is running.
  void restore_disk(const DiskBackup& backup);
  void flip_disk_bit();
  /// Acts as a producer's outcome index does when it finds corruption. The node keeps running.
  void discard_outcome_index() { outcome_index_.discard_all(); }

  NodeId get_id() const { return host.get_id(); }
  const std::string& get_fault_name() const { return fault_name_; }
  const PublicKey& get_identity_key() const { return *host.settings.identity_key; }
  bool is_member_of(const ChainContext& chain) const { return chain.find_member(get_identity_key()) == get_id(); }
  /// Returns false if the last process waits for its admission.
  bool is_admitted() const { return is_admitted_; }
  /// These three require a running node.
  NodeStatus get_status() const { return host.get_node<Node>().get_status(); }
  /// Returns 0 for a name that the status lacks.
  uint64_t get_number(const std::string& name) const { return get_status().numbers[name]; }
  /// Returns null for a prover or aggregator, and unless is_admitted().
  const HeaderStore* get_header_store() const;

  /// Returns a block that would survive a power loss now, or null.
  OrderedBlockPtr read_durable_block(const BlockKey& key);
  std::vector<OrderedBlockPtr> read_durable_blocks(Height first_height);
  bool has_durable_block(const BlockKey& key);
  /// Makes both functions above forget the blocks that the node has deleted.
  void scan_durable_blocks();
  /// Returns the record that a validator would load after a power loss now.
  std::optional<VotingRecord> read_durable_voting_record() const;
  bool has_lost_data() const { return data_loss_count != 0; }
  bool has_flipped_bits() const { return has_flipped_bits_; }
  /// Returns the simulator's time of the last damage before which the block was durable here.
  std::optional<TimePoint> find_loss_time(const BlockKey& key) const;

  SimulatedHost& host;
  /// True once the node has run with a fault or a twin. Its votes and messages are then exempt from checks.
  bool is_byzantine = false;
  /// True if the holder attests blocks that it never stored. It then counts as having lost every block.
  bool forges_attestations = false;
  /// True if the holder's next processes have sharding turned off.
  bool keeps_all_blocks = false;
  /// Sets producer.allows_copy_loss for the next process.
  bool allows_copy_loss = false;
  /// True if the validator's next processes have a header_retention_count of 0.
  bool keeps_all_headers = false;
  bool skips_periodic_snapshots = false;
  /// How often the disk was restored, erased or corrupted.
  uint64_t data_loss_count = 0;
  /// The simulator's time of the last such loss.
  TimePoint data_loss_time;

 private:
  Result<std::unique_ptr<Node>> create_node(const Runtime& runtime);
  ValidatorOptions make_validator_options() const;
  void install_genesis_accounts();
  /// Crashes the node, and records the blocks that it has before its disk is damaged.
  void begin_data_loss();

  const Deployment& deployment_;
  const KeySeed key_seed_;
  bool is_admitted_ = true;
  std::string fault_name_;
  MemoryOutcomeIndex outcome_index_;
  /// A copy of the durable part of the block directory, as of `scanned_sync_count_` syncs.
  SimulatedFileSystem durable_copy_;
  std::unique_ptr<BlockStore> durable_blocks_;
  std::optional<uint64_t> scanned_sync_count_;
  std::map<BlockKey, TimePoint> loss_times_;
  bool has_flipped_bits_ = false;
};

}  // namespace proofledger
