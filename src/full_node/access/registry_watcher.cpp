#include "access/registry_watcher.hpp"

#include <sys/stat.h>

#include "files/text_file.hpp"

namespace proofledger {
namespace {

/// Shorter than the start of a process, so a token works as soon as the command that issued it has returned.
constexpr Duration file_check_interval = 1ms;
constexpr Duration load_retry_interval = 200ms;

}  // namespace

Status RegistryWatcher::load_policy() {
  const FileVersion previous_version = std::exchange(version_, read_file_version());
  auto registry = load_registry_document(options_.path);
  if (registry) {
    use_registry(select_registry(std::move(*registry)));
    return {};
  }
  if (!policy_) return tl::unexpected(registry.error());
  if (!policy_->is_outdated() || version_ != previous_version) {
    runtime_.logger.error("keeping the previous API tokens: {}", registry.error().message);
  }
  policy_->mark_outdated();
  retry_time_ = runtime_.scheduler.get_time() + load_retry_interval;
  return {};
}

const AccessPolicy& RegistryWatcher::get_policy() {
  const TimePoint now = runtime_.scheduler.get_time();
  if (now < next_check_time_) return *policy_;
  next_check_time_ = now + file_check_interval;
  if (read_file_version() != version_ || (policy_->is_outdated() && now >= retry_time_)) std::ignore = load_policy();
  return *policy_;
}

const TokenRegistry* RegistryWatcher::find_sealed_registry() {
  get_policy();
  return sealed_registry_ ? &*sealed_registry_ : nullptr;
}

bool RegistryWatcher::offer_registry(const SignedRegistry& signed_registry) {
  const TokenRegistry* current = find_sealed_registry();
  if (current == nullptr || current->seal->signature == signed_registry.signature) return false;
  auto registry = open_signed_registry(signed_registry, current->seal->authority_key);
  if (!registry || !supersedes(*registry, *current)) return false;
  replace_text_file(options_.stored_path, format_registry_document(*registry), Durability::synced);
  const bool is_file_invalid = policy_->is_outdated();
  use_registry(std::move(*registry));
  if (is_file_invalid) policy_->mark_outdated();
  return true;
}

RegistryWatcher::FileVersion RegistryWatcher::read_file_version() const {
  struct stat status{};
  if (::stat(options_.path.c_str(), &status) != 0) return {};
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

TokenRegistry RegistryWatcher::select_registry(TokenRegistry registry) const {
  // A damaged copy is replaced, and the other nodes send the latest version again.
  TokenRegistry stored = load_registry_document(options_.stored_path).value_or(TokenRegistry());
  if (stored.seal && !(registry.seal && is_later_version(registry, stored))) {
    if (!registry.seal || registry.seal->authority_key != stored.seal->authority_key ||
        (registry.seal->sequence >= stored.seal->sequence && registry.seal->signature != stored.seal->signature)) {
      runtime_.logger.error("ignoring {}: it was not changed from the latest version, which is in {}",
                            options_.path.string(), options_.stored_path.string());
    }
    return stored;
  }
  if (registry.seal) replace_text_file(options_.stored_path, format_registry_document(registry), Durability::synced);
  return registry;
}

void RegistryWatcher::use_registry(TokenRegistry registry) {
  policy_ = AccessPolicy(registry.tokens, options_.allows_anonymous_clients);
  if (registry.seal) policy_->expect_later_tokens(registry.seal->revoked_ids);
  runtime_.logger.info("loaded {} API tokens; anonymous clients are {}", registry.tokens.size(),
                       options_.allows_anonymous_clients ? "allowed on loopback" : "refused");
  sealed_registry_ = registry.seal ? std::optional(std::move(registry)) : std::nullopt;
}

}  // namespace proofledger
