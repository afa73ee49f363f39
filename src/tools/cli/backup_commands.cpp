#include "backup/download.hpp"
#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "deployment/cluster.hpp"
#include "files/key_file.hpp"
#include "objects/s3_store.hpp"

namespace proofledger {
namespace {

/// Names a data directory, by itself or as a node of a local cluster.
struct NodeSelection {
  std::filesystem::path data_directory;
  std::filesystem::path cluster_directory;
  std::string node_name;
};

struct BackupCommandOptions {
  NodeSelection node;
  BackupOptions backup;
  uint64_t mebibytes_per_second = 100;
};

struct RestoreOptions {
  NodeSelection node;
  std::filesystem::path backup_directory;
  bool is_verifying_only = false;
};

struct DownloadCommandOptions {
  std::filesystem::path stores_file;
  std::filesystem::path genesis_file;
  std::string head;
  DownloadOptions download{.on_warning = print_progress};
};

void add_node_options(CLI::App& command, NodeSelection& node) {
  auto* directory =
      command.add_option("--data-directory", node.data_directory, "The node's data directory")->type_name("DIR");
  auto* cluster =
      command.add_option("--cluster", node.cluster_directory, "A local cluster, with --node")->type_name("DIR");
  auto* name =
      command.add_option("--node", node.node_name, "A node of that cluster, such as producer-0")->type_name("NAME");
  cluster->needs(name)->excludes(directory);
  name->needs(cluster);
}

Result<std::filesystem::path> find_data_directory(const NodeSelection& selection) {
  if (!selection.data_directory.empty()) return selection.data_directory;
  if (selection.cluster_directory.empty())
    return make_error(usage_error_code, "either --data-directory or --cluster is required");
  const auto cluster = load_cluster(selection.cluster_directory);
  PROOFLEDGER_RETURN_IF_ERROR(cluster);
  for (const NodePlan& node : cluster->nodes) {
    if (format_node_id(node.id) == selection.node_name) return cluster->layout.get_data_directory(node.id);
  }
  return make_error("node_unknown", "cluster {} has no node {}", selection.cluster_directory.string(),
                    selection.node_name);
}

CommandOutput summarize_backup(const BackupReport& report) {
  uint64_t size = 0;
  for (const auto& [path, file] : report.manifest) size += file.size;
  const BackupInventory& inventory = report.inventory;
  if (inventory.final_height == 0) {
    print_progress("the backup is incomplete: it has no final height; were all volumes of its source mounted?");
  } else if (inventory.is_role_unknown) {
    print_progress(
        "the backup is incomplete: it has no blocks, and no identity file to show that its source is a validator");
  } else if (!inventory.is_complete()) {
    print_progress(
        fmt::format("the backup is incomplete: it lacks {} final blocks, {} headers, {} hand-overs and {} snapshots, "
                    "and has {} corrupt files",
                    inventory.missing_block_count, inventory.missing_header_count, inventory.missing_handover_count,
                    inventory.is_snapshot_missing ? 1 : 0, inventory.corrupt_paths.size()));
  }
  print_progress(
      fmt::format("a restore of the whole cluster from this backup needs the governance, validator, holder and prover "
                  "keys of epoch {}, also those that are retired later",
                  inventory.epoch));
  return {
      .json = {{"file_count", report.manifest.size()},
               {"total_bytes", size},
               {"has_key", report.manifest.contains(std::string(backup_key_name))},
               {"complete", inventory.is_complete()},
               {"final_height", inventory.final_height},
               {"epoch", inventory.epoch},
               {"pruned_height", inventory.pruned_height},
               {"offloaded_height", inventory.offloaded_height},
               {"snapshot_height", inventory.snapshot_height},
               {"unknown_role", inventory.is_role_unknown},
               {"missing_snapshot", inventory.is_snapshot_missing},
               {"missing_handovers", inventory.missing_handover_count},
               {"missing_headers", inventory.missing_header_count},
               {"missing_blocks", inventory.missing_block_count},
               {"first_missing_block_height", inventory.first_missing_block_height},
               {"last_missing_block_height", inventory.last_missing_block_height},
               {"missing_block_segments", inventory.missing_segment_count},
               {"corrupt_files", boost::json::array(inventory.corrupt_paths.begin(), inventory.corrupt_paths.end())}},
      .is_success = inventory.is_complete()};
}

Result<CommandOutput> run_backup(BackupCommandOptions options) {
  const auto data_directory = find_data_directory(options.node);
  PROOFLEDGER_RETURN_IF_ERROR(data_directory);
  options.backup.data_directory = *data_directory;
  options.backup.bytes_per_second = options.mebibytes_per_second << 20;
  return create_backup(options.backup).map([](const BackupReport& report) {
    CommandOutput output = summarize_backup(report);
    output.json["copied_bytes"] = report.copied_size;
    output.json["excluded_files"] = boost::json::array(report.excluded_paths.begin(), report.excluded_paths.end());
    output.json["unreadable_files"] =
        boost::json::array(report.unreadable_paths.begin(), report.unreadable_paths.end());
    for (const std::string& path : report.unreadable_paths)
      print_progress(fmt::format("{} has unreadable sectors; replace its disk", path));
    return output;
  });
}

Result<CommandOutput> run_restore(const RestoreOptions& options) {
  if (options.is_verifying_only) return verify_backup(options.backup_directory).map(summarize_backup);
  return find_data_directory(options.node)
      .and_then([&](const auto& data_directory) { return restore_backup(options.backup_directory, data_directory); })
      .map([](const BackupReport& report) {
        // The restore has succeeded, and the node fetches what the backup lacks.
        CommandOutput output = summarize_backup(report);
        output.is_success = true;
        return output;
      });
}

Result<CommandOutput> run_download(DownloadCommandOptions options) {
  options.download.head = parse_header_name(options.head);
  if (!options.head.empty() && !options.download.head)
    return make_error(usage_error_code, "--head is {}, expected HEIGHT-HEADER_HASH", options.head);
  const auto chain = load_genesis_file(options.genesis_file);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  // The delays between them add up to 13 s.
  constexpr unsigned attempt_count = 8;
  const auto stores = open_s3_stores(
      options.stores_file, {.attempt_count = attempt_count, .retries_timeouts = true, .detects_lasting_errors = true});
  PROOFLEDGER_RETURN_IF_ERROR(stores);
  return download_backup(*stores, *chain, options.download).map([](const DownloadReport& report) {
    CommandOutput output = summarize_backup(report.backup);
    // Only --skip-old-blocks sets an offloaded height, so the caller has asked for that gap.
    BackupInventory inventory = report.backup.inventory;
    if (inventory.last_missing_block_height <= inventory.offloaded_height) inventory.missing_block_count = 0;
    output.is_success = inventory.is_complete();
    output.json["last_block_height"] = report.last_block_height;
    output.json["last_block_timestamp_ms"] = report.last_block_timestamp_ms;
    output.json["head"] = format_header_name(report.branch.run_names.back());
    boost::json::array& heads = output.json["other_heads"].emplace_array();
    for (const ChainHead& head : report.branch.other_heads)
      heads.push_back(boost::json::object{{"head", format_header_name(head.name)}, {"generation", head.generation}});
    return output;
  });
}

void add_download_command(CommandLine& command_line) {
  const auto options = std::make_shared<DownloadCommandOptions>();
  CLI::App& command = command_line.add_command(command_line.get_root(), "download",
                                               "Build a holder's backup from the history in object stores",
                                               [options] { return run_download(*options); });
  command.add_option("--object-stores", options->stores_file, "The stores, as in a holder's object_stores_file")
      ->required()
      ->type_name("FILE");
  command.add_option("--genesis", options->genesis_file, "The chain's genesis")->required()->type_name("FILE");
  command.add_option("--output", options->download.output_directory, "A new directory for the backup")
      ->required()
      ->type_name("DIR");
  command.add_option("--height", options->download.height, "The last block to include (default: the newest)")
      ->transform(make_decimal_range(1, INT64_MAX))
      ->type_name("N");
  command.add_option("--head", options->head, "The last header of the branch to follow (default: the newest)")
      ->type_name("HEIGHT-HASH");
  command.add_flag("--skip-old-blocks", options->download.skips_old_blocks,
                   "Leave the blocks below the snapshot in the stores");
}

}  // namespace

void add_backup_commands(CommandLine& command_line) {
  const auto options = std::make_shared<BackupCommandOptions>();
  CLI::App& backup =
      command_line.add_command(command_line.get_root(), "backup", "Copy the data of a running or stopped node",
                               [options] { return run_backup(*options); });
  add_node_options(backup, options->node);
  backup.add_option("--output", options->backup.output_directory, "A new directory for the backup")
      ->required()
      ->type_name("DIR");
  backup
      .add_option("--previous", options->backup.previous_directory, "An earlier backup to share unchanged files with")
      ->type_name("DIR");
  backup.add_option("--include-key", options->backup.key_file, "The node's key file, to store unencrypted")
      ->type_name("FILE");
  backup.add_option("--rate", options->mebibytes_per_second, "MiB to copy each second; 0 for no limit (default: 100)")
      ->transform(make_decimal_range(0, UINT32_MAX))
      ->type_name("N");

  const auto restore_options = std::make_shared<RestoreOptions>();
  CLI::App& restore = command_line.add_command(command_line.get_root(), "restore",
                                               "Verify a backup and copy it into an empty data directory",
                                               [restore_options] { return run_restore(*restore_options); });
  restore.add_option("backup", restore_options->backup_directory, "The backup")->required()->type_name("DIR");
  add_node_options(restore, restore_options->node);
  restore.add_flag("--verify-only", restore_options->is_verifying_only,
                   "Check every file of the backup, and write nothing");
  add_download_command(command_line);
}

}  // namespace proofledger
