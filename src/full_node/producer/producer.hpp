#pragma once

#include "chain/epoch_source.hpp"
#include "consensus/settings.hpp"
#include "objects/object_store.hpp"
#include "producer/settings.hpp"
#include "sessions/client_service.hpp"

namespace proofledger {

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
};

/// A node that has the ledger and serves clients.
class LedgerNode : public Node {
 public:
  virtual const HeaderStore& get_header_store() const = 0;
  virtual const EpochSource& get_epochs() const = 0;
  virtual ClientService& get_client_service() = 0;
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
