#include "node/installed_releases.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "base/time.hpp"
#include "net/printable.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

/// A holder without a snapshot loads the genesis accounts in its check.
constexpr Duration check_timeout = 300s;
/// A check can also fail for lack of memory, or because of a file that another one names.
constexpr Duration retry_interval = 60s;
constexpr Duration poll_interval = 2ms;
constexpr size_t output_size_max = 500;

std::string read_output(const Descriptor& output) {
  std::string text(output_size_max, '\0');
  text.resize(std::max<ssize_t>(::pread(output.get_number(), text.data(), text.size(), 0), 0));
  return make_printable(text.substr(0, text.find('\n')));
}

}  // namespace

fs::path get_default_releases_directory() {
  const fs::path directory = fs::read_symlink("/proc/self/exe").parent_path();
  return parse_release(directory.filename().string()) ? directory.parent_path()
                                                      : directory.parent_path() / "lib/proofledger/releases";
}

InstalledReleases::InstalledReleases(fs::path directory, NodeRole role, fs::path config_file)
    : directory_(std::move(directory)), role_(role), config_file_(std::move(config_file)) {}

fs::path InstalledReleases::get_program_path(ReleaseNumber release) const {
  return directory_ / format_release(release) / fmt::format("proofledger-{}", get_role_name(role_));
}

std::vector<std::string> InstalledReleases::make_arguments(ReleaseNumber release) const {
  return {get_program_path(release), "--config", config_file_, "--releases-directory", directory_};
}

bool InstalledReleases::try_run_release(ReleaseNumber release) {
  replaced_release_.reset();
  if (release >= get_own_release()) return release == get_own_release();
  if (const Status check = wait_for_check(release); !check && check.error().code == "release_missing") {
    replaced_release_ = release;
  }
  return replaced_release_.has_value();
}

void InstalledReleases::update_checks() {
  results_.clear();
  if (replaced_release_) results_.emplace(get_own_release(), Status());
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error); entry != fs::directory_iterator(); entry.increment(error)) {
    const auto release = parse_release(entry->path().filename().string());
    if (!release || *release <= get_own_release()) continue;
    const std::optional<Status> result = poll_check(*release);
    // The directory also has the releases of this machine's other roles.
    if (result && checks_.contains(*release)) results_.emplace(*release, *result);
  }
}

std::vector<ReleaseNumber> InstalledReleases::list_ready_releases() const {
  std::vector<ReleaseNumber> releases;
  for (const auto& [release, result] : results_) {
    if (result) releases.push_back(release);
  }
  return releases;
}

InstalledReleases::FileVersions InstalledReleases::read_file_versions(const fs::path& program) const {
  std::vector<fs::path> paths = input_files_;
  paths.insert(paths.end(), {program, config_file_});
  FileVersions versions;
  versions.reserve(paths.size());
  // A missing file has constant values.
  std::error_code error;
  for (const fs::path& path : paths) {
    versions.emplace_back(fs::file_size(path, error), fs::last_write_time(path, error),
                          fs::status(path, error).permissions());
  }
  return versions;
}

std::optional<Status> InstalledReleases::poll_check(ReleaseNumber release) {
  const fs::path program = get_program_path(release);
  std::error_code error;
  std::ignore = fs::file_size(program, error);
  if (error) {
    checks_.erase(release);
    return make_error("release_missing", "{}: {}", program.string(), error.message());
  }
  const FileVersions file_versions = read_file_versions(program);
  const auto now = std::chrono::steady_clock::now();
  Check& check = checks_[release];
  if (check.file_versions != file_versions) {
    check = {.file_versions = file_versions, .start_time = now};
    start_check(release, check);
  } else if (!check.process && !*check.result && now >= check.start_time + retry_interval) {
    check.start_time = now;
    start_check(release, check);
  }
  if (check.process) collect_check(release, check);
  return check.result;
}

Status InstalledReleases::wait_for_check(ReleaseNumber release) {
  while (true) {
    if (std::optional<Status> result = poll_check(release)) return *result;
    std::this_thread::sleep_for(poll_interval);
  }
}

void InstalledReleases::start_check(ReleaseNumber release, Check& check) const {
  check.output = Descriptor(::memfd_create("check-output", MFD_CLOEXEC));
  ProgramCall call{.arguments = make_arguments(release), .descriptors = {{STDERR_FILENO, check.output.get_number()}}};
  call.arguments.insert(call.arguments.end(), {"--check", "--expected-release", format_release(release)});
  auto process = ChildProcess::spawn(call);
  if (process) {
    check.process = std::move(*process);
    check.process->raise_oom_score();
  } else {
    check.result = make_error("release_failed", "{}", process.error().message);
  }
}

void InstalledReleases::collect_check(ReleaseNumber release, Check& check) const {
  std::optional<Status> result = check.process->poll_exit();
  if (!result && std::chrono::steady_clock::now() >= check.start_time + check_timeout) {
    result = make_error("timeout", "did not end within {} s", check_timeout / 1s);
  }
  if (!result) return;
  check.result = result->map_error([&](const Error& error) {
    return Error{"release_failed", fmt::format("{} --check {}: {}", get_program_path(release).string(), error.message,
                                               read_output(check.output))};
  });
  check.process.reset();
  check.output = Descriptor();
}

}  // namespace proofledger
