#pragma once

#include <chrono>
#include <filesystem>
#include <map>

#include "chain/release_number.hpp"
#include "node/child_process.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {

/// Returns the directory of releases that belongs to the installation of the running program.
std::filesystem::path get_default_releases_directory();

/// The programs of other releases for one node: `directory`/MAJOR.MINOR/proofledger-ROLE. A release is *ready* once its
/// program has passed --check with the node's configuration. A change of the program, the configuration or a file that
/// it names repeats that check.
class InstalledReleases {
 public:
  InstalledReleases(std::filesystem::path directory, NodeRole role, std::filesystem::path config_file);

  /// Sets the files that the configuration names, and that a check reads.
  void set_input_files(std::vector<std::filesystem::path> paths) { input_files_ = std::move(paths); }

  /// Returns true if this program runs an epoch of `release`, and if so records that. Stored data must open with this
  /// program alone, so it also runs an earlier release that is not installed.
  bool try_run_release(ReleaseNumber release);
  /// Returns the release that this program runs in place of its missing one.
  const std::optional<ReleaseNumber>& get_replaced_release() const { return replaced_release_; }

  /// Starts and collects the checks of all releases later than this program's. Waits for none.
  void update_checks();
  /// Likewise for any one release. Returns nothing while its check runs, or "release_missing" or "release_failed".
  std::optional<Status> poll_check(ReleaseNumber release);
  Status wait_for_check(ReleaseNumber release);

  /// Returns the results of the last update_checks(), without the running checks.
  const std::map<ReleaseNumber, Status>& get_results() const { return results_; }
  std::vector<ReleaseNumber> list_ready_releases() const;
  /// Returns the command line that runs the node with the program of `release`.
  std::vector<std::string> make_arguments(ReleaseNumber release) const;

 private:
  /// The size, modification time and permissions of each file that a check depends on.
  using FileVersions = std::vector<std::tuple<uintmax_t, std::filesystem::file_time_type, std::filesystem::perms>>;
  struct Check {
    FileVersions file_versions;
    std::chrono::steady_clock::time_point start_time;
    std::unique_ptr<ChildProcess> process;
    /// Receives the standard error of `process`.
    Descriptor output;
    std::optional<Status> result;
  };

  std::filesystem::path get_program_path(ReleaseNumber release) const;
  FileVersions read_file_versions(const std::filesystem::path& program) const;
  void start_check(ReleaseNumber release, Check& check) const;
  void collect_check(ReleaseNumber release, Check& check) const;

  std::filesystem::path directory_;
  NodeRole role_;
  std::filesystem::path config_file_;
  std::vector<std::filesystem::path> input_files_;
  std::map<ReleaseNumber, Check> checks_;
  std::map<ReleaseNumber, Status> results_;
  std::optional<ReleaseNumber> replaced_release_;
};

}  // namespace proofledger
