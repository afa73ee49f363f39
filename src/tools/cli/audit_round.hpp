#pragma once

// One pass of `audit` or `export balances` over the blocks that are final at its start.

#include "audit/replay.hpp"
#include "audit/validator_reports.hpp"
#include "cli/connection_options.hpp"

namespace proofledger {

struct AuditOptions {
  ConnectionOptions connection;
  std::filesystem::path genesis_accounts_file;
  std::vector<std::string> validator_urls;
  /// Those of the cluster, unless validator_urls was given.
  std::vector<std::string> holder_urls;
  /// "host:port" of the holders of a later epoch, for when none of the genesis is left.
  std::vector<std::string> bootstrap_addresses;
  uint32_t validator_sample_size = 256;
  bool skips_validators = false;
  Shard signature_shard;
  bool checks_only_signatures = false;
  bool follows_chain = false;
  /// Unlike /tmp, it is not in memory on usual systems.
  std::string scratch_directory = "/var/tmp";
  /// Empty if the audit starts at the genesis and saves nothing.
  std::string state_directory;
  /// Of a stopped node. Empty if the export reads from the running chain.
  std::string data_directory;
};

/// Fills in the options that were not given from the cluster directory.
Result<AuditOptions> complete_audit_options(AuditOptions options);

/// `options` are complete, and `chain` must outlive the result.
Result<Replay> create_replay(const ChainContext& chain, const AuditOptions& options);

struct AuditRound {
  AuditOptions options;
  /// Only an audit verifies signatures and needs a validator.
  bool is_audit = false;
  std::shared_ptr<const ChainContext> chain;
  ClientOptions client_options;
  std::optional<PinnedCheckpoint> checkpoint;
  ValidatorReports reports;
  /// The highest height that a holder or validator reports as final.
  Height last_height = 0;
};

Result<AuditRound> plan_audit_round(const AuditOptions& given_options, bool is_audit);

/// Advances `replay` to round.last_height, compares the validators' headers, and checks the supply. Fails with
/// "cancelled" if `is_stopping`, which is optional, has ended it early.
Status replay_audit_round(const AuditRound& round, Replay& replay, const std::function<bool()>& is_stopping = {});

}  // namespace proofledger
