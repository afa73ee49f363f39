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
/// program has passed --check with the node's configuration. A change of either file repeats that check.
class InstalledReleases {
 public:
  InstalledReleases(std::filesystem::path directory, NodeRole role, std::filesystem::path config_file);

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
  struct Check {
    /// The size and the modification time of the program, and the modification time of the configuration.
    std::tuple<uintmax_t, std::filesystem::file_time_type, std::filesystem::file_time_type> file_versions;
    std::chrono::steady_clock::time_point start_time;
    std::unique_ptr<ChildProcess> process;
    /// Receives the standard error of `process`.
    Descriptor output;
    std::optional<Status> result;
  };

  std::filesystem::path get_program_path(ReleaseNumber release) const;
  void start_check(ReleaseNumber release, Check& check) const;
  void collect_check(ReleaseNumber release, Check& check) const;

  std::filesystem::path directory_;
  NodeRole role_;
  std::filesystem::path config_file_;
  std::map<ReleaseNumber, Check> checks_;
  std::map<ReleaseNumber, Status> results_;
};

}  // namespace proofledger
