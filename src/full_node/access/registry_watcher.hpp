#pragma once

#include <sys/types.h>

#include "access/token_registry.hpp"

namespace proofledger {

/// Keeps a node's tokens: those of its registry file, or of a later version that the file's authority has sealed.
class RegistryWatcher {
 public:
  struct Options {
    /// If it is empty, there are no tokens.
    std::filesystem::path path;
    /// Where the latest sealed version is kept, so that neither a restart nor an older file undoes a revocation.
    std::filesystem::path stored_path;
    bool allows_anonymous_clients = false;
  };

  /// `policy` holds the last loaded policy, and must outlive the watcher.
  RegistryWatcher(const Runtime& runtime, Options options, std::optional<AccessPolicy>& policy)
      : runtime_(runtime), options_(std::move(options)), policy_(policy) {}

  /// Fails only if there is no earlier policy to keep. Otherwise a failure is logged, and retried by get_policy().
  Status load_policy();
  /// Reads the file again if it has changed.
  const AccessPolicy& get_policy();
  /// Returns the registry in use if it has a seal, or else null.
  const TokenRegistry* find_sealed_registry();
  /// Stores and uses the registry if it supersedes the sealed one in use, and returns whether it does.
  bool offer_registry(const SignedRegistry& signed_registry);

 private:
  /// The inode, the size and the change time. All zero for a missing file.
  using FileVersion = std::tuple<ino_t, off_t, time_t, long>;

  FileVersion read_file_version() const;
  /// Returns the stored registry instead of `registry`, unless that is a later version of it.
  TokenRegistry select_registry(TokenRegistry registry) const;
  void use_registry(TokenRegistry registry);

  Runtime runtime_;
  const Options options_;
  std::optional<AccessPolicy>& policy_;
  std::optional<TokenRegistry> sealed_registry_;
  FileVersion version_;
  TimePoint next_check_time_;
  TimePoint retry_time_;
};

}  // namespace proofledger
