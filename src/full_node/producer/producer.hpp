#pragma once

#include "chain/epoch_source.hpp"
#include "consensus/settings.hpp"
#include "objects/object_store.hpp"
#include "producer/settings.hpp"
#include "sessions/client_service.hpp"

namespace proofledger {

class BlockStore;
struct LedgerState;

struct ProducerOptions {
  uint32_t producer_index = 0;
  KeySeed key_seed;
  std::filesystem::path data_directory;
  /// The snapshot of height 0.
  std::filesystem::path genesis_accounts_path;
  ProducerSettings producer;
  ConsensusSettings consensus;
  IngressSettings ingress;
  ObjectStores object_stores;
  /// See EpochSwitch.
  std::optional<Epoch> first_process_epoch;
  /// Optional. The state of a standby, which the first load_ledger_state() takes instead of a snapshot.
  std::shared_ptr<LedgerState> standby_state;
  /// How long load_ledger_state() took at the start. The node sets it.
  Duration state_load_duration{};
};

/// A node that has the ledger and serves clients.
class LedgerNode : public Node {
 public:
  virtual const HeaderStore& get_header_store() const = 0;
  virtual const BlockStore& get_block_store() const = 0;
  virtual const EpochSource& get_epochs() const = 0;
  virtual ClientService& get_client_service() = 0;
  /// See EpochSwitch.
  virtual std::optional<Epoch> find_first_process_epoch() const { return std::nullopt; }
};

/// A producer or an archive.
class Producer : public LedgerNode {
 public:
  /// Returns the error that create() would find in the settings or the genesis accounts. It changes no file.
  static Status check_options(FileSystem& file_system, const ChainContext& chain, const ProducerOptions& options);
  /// `chain` and `outcome_index` must outlive the producer.
  static Result<std::unique_ptr<Producer>> create(const Runtime& runtime, const ChainContext& chain,
                                                  const ProducerOptions& options, OutcomeIndex& outcome_index);
};

}  // namespace proofledger
