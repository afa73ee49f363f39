#pragma once

// A change of the registry, from its draft through each signer to the chain.

#include <filesystem>

#include "wallet/wallet.hpp"

namespace proofledger {

struct RegistryChangeFile {
  Hash chain_id;
  ChangeRegistry registry_change;
  /// The encoded hand-overs up to the delta's epoch, with which a signer derives the governance keys from the genesis.
  Bytes handovers;
  /// See get_governance_generation().
  uint64_t generation = 0;
};

/// A change that has only valid signatures, but possibly too few.
struct RegistryDraft {
  RegistryChangeFile file;
  /// The epoch of the delta.
  std::shared_ptr<const ChainContext> chain;

  Hash compute_digest() const {
    return hash_governance_claim(file.chain_id, file.registry_change.delta, file.generation);
  }
  Status add_signature(const SigningKey& key);
  Status merge_signatures(const RegistryDraft& other);
};

/// Sorts the lists of `delta`, sets its epoch and sequence, and checks it against the final state.
Result<RegistryDraft> draft_registry_change(Client& client, RegistryDelta delta);

std::string format_change_file(const RegistryChangeFile& file);
/// Verifies the file against `genesis` alone.
Result<RegistryDraft> parse_registry_change_file(std::string_view text,
                                                 const std::shared_ptr<const ChainContext>& genesis);
/// Parses one or more copies, and merges their signatures.
Result<RegistryDraft> load_registry_change_files(const std::vector<std::filesystem::path>& paths,
                                                 const std::shared_ptr<const ChainContext>& genesis);

/// Returns the final result. `wallet` only supplies a nonce. Fails with "change_stale" if the epoch, generation or
/// sequence has passed.
Result<SubmissionResult> submit_registry_change(Wallet& wallet, const RegistryDraft& draft);

}  // namespace proofledger
