#pragma once

#include "chain/epoch_source.hpp"
#include "consensus/settings.hpp"
#include "runtime/node.hpp"
#include "runtime/runtime.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

struct ValidatorOptions {
  uint32_t validator_index = 0;
  /// Derives both the identity key and the voting key.
  KeySeed key_seed;
  std::filesystem::path data_directory;
  ConsensusSettings consensus;
  /// The external file of the key's StartId. If it is empty, a superseded data directory is not detected.
  std::filesystem::path start_id_file;
  /// The fallback file of the key's StartId, or empty.
  std::filesystem::path fallback_start_id_file;
  /// See EpochSwitch.
  std::optional<Epoch> first_process_epoch;
};

class Validator : public Node {
 public:
  /// Creates the first voting record. It counts as an empty disk once the key may have voted. Fails if a record
  /// exists, or options.start_id_file shows that the key has signed. An interrupted call can be repeated.
  static Status initialize(FileSystem& file_system, const ChainContext& chain, const ValidatorOptions& options);

  /// `chain` is the context of epoch 0, and must outlive the validator. The key must have `options.validator_index` in
  /// the latest epoch that the data directory knows.
  static Result<std::unique_ptr<Validator>> create(const Runtime& runtime, const ChainContext& chain,
                                                   const ValidatorOptions& options);

  /// Holds exactly the heights that this validator reports as final.
  virtual const HeaderStore& get_header_store() const = 0;
  virtual const EpochSource& get_epochs() const = 0;
  /// See EpochSwitch.
  virtual std::optional<Epoch> find_first_process_epoch() const = 0;
};

}  // namespace proofledger
