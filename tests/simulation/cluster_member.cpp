#include "simulation/cluster_member.hpp"

#include "aggregator/aggregator.hpp"
#include "faults/epoch_fault.hpp"
#include "history/snapshot.hpp"
#include "membership/admission_node.hpp"
#include "net/home_round_trip.hpp"
#include "simulation/check.hpp"

namespace proofledger {
namespace {

const std::filesystem::path data_directory = "/data";
const std::filesystem::path block_directory = data_directory / "blocks";

}  // namespace

void scale_transaction_limits(ProducerSettings& settings, uint32_t scale) {
  settings.segment_size = (settings.segment_size + scale - 1) / scale;
  settings.unproven_transfers_max /= scale;
  settings.tail_memory_max_mib /= scale;
  settings.derived_tail_size_min /= scale;
  settings.block_size_max /= scale;
}

void write_genesis_accounts(SimulatedFileSystem& file_system, const Deployment& deployment) {
  file_system.disarm_fault();
  file_system.set_capacity(std::nullopt);
  file_system.create_directories(simulated_genesis_accounts_path.parent_path());
  const auto writer = SnapshotWriter::create(file_system, simulated_genesis_accounts_path,
                                             {.height = 0, .account_count = deployment.chain.genesis.account_count});
  writer->append_accounts(deployment.genesis_accounts);
  writer->commit();
}

ClusterMember::ClusterMember(SimulatedHost& member_host, const Deployment& deployment,
                             std::optional<PublicKey> identity_key)
    : host(member_host),
      deployment_(deployment),
      key_seed_(deployment.plan.get_key_seed(
          identity_key.value_or(deployment.plan.get_last_chain().get_identity_key(get_id())))) {
  host.settings.identity_key = SigningKey(key_seed_).get_public_key();
  host.settings.site = get_member_site(deployment.plan.get_last_chain().membership, get_id());
  install_genesis_accounts();
  if (get_id().role != NodeRole::validator) return;
  host.settings.home_round_trip = get_home_round_trip(deployment.chain.chain_id, get_id().index);
  host.get_file_system().create_directories(data_directory);
  const Status status = Validator::initialize(host.get_file_system(), deployment.chain, make_validator_options());
  PROOFLEDGER_CHECK(status, "cannot initialize {}: {}", format_node_id(get_id()), status.error().message);
}

void ClusterMember::restart(std::string_view fault_name) {
  host.crash();
  fault_name_ = fault_name;
  start_if_stopped();
}

void ClusterMember::start_if_stopped() {
  if (host.is_running()) return;
  host.settings.decorate_transport = nullptr;
  if (!fault_name_.empty()) {
    is_byzantine = true;
    host.get_logger().info("simulator: the next process has the fault {}", fault_name_);
    host.settings.decorate_transport = [this](Runtime& runtime) {
      const auto edit_context = [this](FaultContext& context) {
        const EpochPlan::PlannedEpoch& epoch = deployment_.plan.get_epoch(context.chain.membership.epoch);
        context.layout = &epoch.layout;
        context.retired_keys = epoch.retired_keys;
      };
      return create_epoch_fault(*find_fault(fault_name_), {runtime, deployment_.chain, get_id(), key_seed_},
                                edit_context);
    };
  }
  host.start([this](Runtime& runtime) {
    // The index may or may not have made its newest blocks durable by itself.
    if (runtime.random.draw_uint64() % 2 == 0) outcome_index_.discard_unflushed();
    runtime.file_system.create_directories(data_directory);
    auto node = create_node(runtime);
    PROOFLEDGER_CHECK(node, "{} does not start: {}", format_node_id(get_id()), node.error().message);
    return std::move(*node);
  });
}

void ClusterMember::replace_outdated_node() {
  if (host.is_running() && !host.is_paused() && host.get_node<Node>().is_slot_outdated()) host.restart();
}

DiskBackup ClusterMember::back_up_disk() const {
  return {host.get_file_system().copy_image(), outcome_index_.get_indexed_height(), has_flipped_bits_};
}

void ClusterMember::restore_disk(const DiskBackup& backup) {
  begin_data_loss();
  host.get_logger().info("simulator: disk is replaced by an image with {} files", backup.image.files.size());
  has_flipped_bits_ = backup.has_flipped_bits;
  host.get_file_system().restore_image(backup.image);
  outcome_index_.discard_above(backup.indexed_height);
  install_genesis_accounts();
}

void ClusterMember::flip_disk_bit() {
  begin_data_loss();
  has_flipped_bits_ = true;
  const auto path = host.get_file_system().flip_random_bit();
  if (path) host.get_logger().info("simulator: a bit of {} is flipped", path->string());
  install_genesis_accounts();
}

void ClusterMember::begin_data_loss() {
  host.crash();
  ++data_loss_count;
  data_loss_time = host.get_simulator().get_time();
  if (get_id().role != NodeRole::producer) return;
  scan_durable_blocks();
  for (const BlockKey& key : durable_blocks_->list_blocks(1)) loss_times_[key] = host.get_simulator().get_time();
  durable_blocks_.reset();
  scanned_sync_count_.reset();
}

std::optional<TimePoint> ClusterMember::find_loss_time(const BlockKey& key) const {
  if (forges_attestations) return TimePoint();
  const auto entry = loss_times_.find(key);
  return entry == loss_times_.end() ? std::nullopt : std::optional(entry->second);
}

const HeaderStore* ClusterMember::get_header_store() const {
  if (!is_admitted_) return nullptr;
  if (get_id().role == NodeRole::producer) return &host.get_node<Producer>().get_header_store();
  if (get_id().role == NodeRole::validator) return &host.get_node<Validator>().get_header_store();
  return nullptr;
}

OrderedBlockPtr ClusterMember::read_durable_block(const BlockKey& key) {
  return has_durable_block(key) ? durable_blocks_->read_block(key).value_or(nullptr) : nullptr;
}

std::vector<OrderedBlockPtr> ClusterMember::read_durable_blocks(Height first_height) {
  scan_durable_blocks();
  std::vector<OrderedBlockPtr> blocks;
  for (const BlockKey& key : durable_blocks_->list_blocks(first_height)) {
    if (OrderedBlockPtr block = read_durable_block(key)) blocks.push_back(std::move(block));
  }
  return blocks;
}

bool ClusterMember::has_durable_block(const BlockKey& key) {
  if (durable_blocks_ && durable_blocks_->has_block(key)) return true;
  scan_durable_blocks();
  return durable_blocks_->has_block(key);
}

std::optional<VotingRecord> ClusterMember::read_durable_voting_record() const {
  SimulatedFileSystem copy;
  copy.restore_image(host.get_file_system().copy_durable_image(data_directory.native() + "/voting-"));
  return VotingRecordFile::open(copy, data_directory, deployment_.chain, get_identity_key())
      .value()
      ->get_loaded_record();
}

Result<std::unique_ptr<Node>> ClusterMember::create_node(const Runtime& runtime) {
  const auto& [chain, genesis_accounts, settings, plan] = deployment_;
  const NodeId id = get_id();
  auto store = HandoverStore::open(runtime.file_system, data_directory, chain);
  PROOFLEDGER_RETURN_IF_ERROR(store);
  const std::optional<MemberSlot> slot = find_member_slot(*(*store)->get_chain(), id.role, get_identity_key());
  is_admitted_ = slot.has_value();
  host.settings.accepts_connections = slot && !slot->address.empty();
  if (!slot) return std::make_unique<AdmissionNode>(runtime, std::move(*store), id.role, get_identity_key());
  if (id.role == NodeRole::validator) return Validator::create(runtime, chain, make_validator_options());
  if (id.role == NodeRole::aggregator)
    return create_aggregator(runtime, chain, {id.index, key_seed_, data_directory, settings.consensus});
  if (id.role == NodeRole::prover) {
    return create_prover(runtime, chain, {id.index, key_seed_, data_directory, settings.prover});
  }
  ProducerOptions options{.producer_index = id.index,
                          .key_seed = key_seed_,
                          .data_directory = data_directory,
                          .genesis_accounts_path = simulated_genesis_accounts_path,
                          .producer = settings.producer,
                          .consensus = settings.consensus,
                          .ingress = settings.ingress};
  if (skips_periodic_snapshots) options.producer.snapshot_interval_transactions = UINT32_MAX;
  if (allows_copy_loss) options.producer.allows_copy_loss = true;
  if (keeps_all_blocks) options.producer.unsharded_block_count = 0;
  return Producer::create(runtime, chain, options, outcome_index_);
}

ValidatorOptions ClusterMember::make_validator_options() const {
  ValidatorOptions options{get_id().index, key_seed_, data_directory, deployment_.settings.consensus};
  if (keeps_all_headers) options.consensus.header_retention_count = 0;
  return options;
}

// The genesis is configuration, which the operator provides again after a disk fault.
void ClusterMember::install_genesis_accounts() {
  if (get_id().role == NodeRole::producer) write_genesis_accounts(host.get_file_system(), deployment_);
}

void ClusterMember::scan_durable_blocks() {
  const SimulatedFileSystem& disk = host.get_file_system();
  if (std::exchange(scanned_sync_count_, disk.get_sync_count()) == disk.get_sync_count()) return;
  durable_blocks_.reset();
  durable_copy_.restore_image(disk.copy_durable_image(block_directory.native()));
  auto store = BlockStore::open(durable_copy_, block_directory, deployment_.chain.chain_id,
                                deployment_.settings.producer.block_segment_height_count);
  PROOFLEDGER_CHECK(store, "cannot open the blocks of {}: {}", format_node_id(get_id()), store.error().message);
  durable_blocks_ = std::move(*store);
}

}  // namespace proofledger
