#include "access/token_registry.hpp"

#include <sys/stat.h>

#include <set>

#include "chain/json_codec.hpp"
#include "files/text_file.hpp"

namespace proofledger {

struct TokenRegistry {
  std::vector<TokenRecord> tokens;
};

BOOST_DESCRIBE_STRUCT(AccountRange, (), (first, last))
BOOST_DESCRIBE_STRUCT(AccessGrant, (),
                      (token_id, accounts, is_read_only, submissions_per_second, queries_per_second, expiry_time_ms))
BOOST_DESCRIBE_STRUCT(TokenRecord, (), (name, secret_hash, grant))
BOOST_DESCRIBE_STRUCT(TokenRegistry, (), (tokens))

namespace {

constexpr uint32_t registry_format_version = 1;
constexpr ErrorCode error_code = "token_registry_invalid";
/// Shorter than the start of a process, so a token works as soon as the command that issued it has returned.
constexpr Duration file_check_interval = 1ms;
constexpr Duration load_retry_interval = 200ms;

/// The inode, the size and the change time. All zero for a missing file.
using FileVersion = std::tuple<ino_t, off_t, time_t, long>;

FileVersion read_file_version(const std::filesystem::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return {};
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

class RegistryWatcher {
 public:
  RegistryWatcher(const Runtime& runtime, std::filesystem::path path, bool allows_anonymous_clients,
                  std::optional<AccessPolicy>& policy)
      : runtime_(runtime),
        path_(std::move(path)),
        allows_anonymous_clients_(allows_anonymous_clients),
        policy_(policy) {}

  /// Fails only if there is no earlier policy to keep.
  Status load_policy() {
    const FileVersion previous_version = std::exchange(version_, read_file_version(path_));
    const auto records = load_token_registry(path_);
    if (records) {
      policy_ = AccessPolicy(*records, allows_anonymous_clients_);
      runtime_.logger.info("loaded {} API tokens; anonymous clients are {}", records->size(),
                           allows_anonymous_clients_ ? "allowed on loopback" : "refused");
      return {};
    }
    if (!policy_) return tl::unexpected(records.error());
    if (!policy_->is_outdated() || version_ != previous_version) {
      runtime_.logger.error("keeping the previous API tokens: {}", records.error().message);
    }
    policy_->mark_outdated();
    retry_time_ = runtime_.scheduler.get_time() + load_retry_interval;
    return {};
  }

  const AccessPolicy& operator()() {
    const TimePoint now = runtime_.scheduler.get_time();
    if (now < next_check_time_) return *policy_;
    next_check_time_ = now + file_check_interval;
    if (read_file_version(path_) != version_ || (policy_->is_outdated() && now >= retry_time_)) {
      std::ignore = load_policy();
    }
    return *policy_;
  }

 private:
  Runtime runtime_;
  std::filesystem::path path_;
  bool allows_anonymous_clients_;
  FileVersion version_;
  TimePoint next_check_time_;
  TimePoint retry_time_;
  std::optional<AccessPolicy>& policy_;
};

}  // namespace

Result<std::vector<AccountRange>> normalize_ranges(std::vector<AccountRange> ranges) {
  std::ranges::sort(ranges);
  std::vector<AccountRange> merged;
  for (const AccountRange& range : ranges) {
    if (range.first > range.last) {
      return make_error("range_invalid", "account range {}-{} ends before it starts", range.first, range.last);
    }
    if (!merged.empty() && range.first <= uint64_t{merged.back().last} + 1) {
      merged.back().last = std::max(merged.back().last, range.last);
    } else {
      merged.push_back(range);
    }
  }
  return merged;
}

Result<std::vector<TokenRecord>> parse_token_registry(std::string_view text) {
  auto registry = parse_versioned_json(registry_format_version, text).and_then([](const boost::json::value& json) {
    return read_json<TokenRegistry>(json, "registry");
  });
  PROOFLEDGER_RETURN_IF_ERROR(registry);
  std::set<TokenId> ids;
  for (TokenRecord& record : registry->tokens) {
    if (!record.grant.token_id || !ids.insert(*record.grant.token_id).second) {
      return make_error(error_code, "registry.tokens[{}].grant.token_id is missing or repeated", ids.size());
    }
    auto accounts = normalize_ranges(std::move(record.grant.accounts));
    PROOFLEDGER_RETURN_IF_ERROR(accounts);
    record.grant.accounts = std::move(*accounts);
  }
  return std::move(registry->tokens);
}

std::string format_token_registry(const std::vector<TokenRecord>& records) {
  return format_versioned_json(registry_format_version, write_json(TokenRegistry{records}));
}

boost::json::object describe_token(const TokenRecord& record) {
  boost::json::object description = write_json(record.grant).as_object();
  description["name"] = record.name;
  return description;
}

Result<std::vector<TokenRecord>> load_token_registry(const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::exists(path, error) && !error) return std::vector<TokenRecord>();
  return read_text_file(path).and_then(parse_token_registry).map_error([&](const Error& cause) {
    return Error{error_code, fmt::format("token registry {}: {}", path.string(), cause.message)};
  });
}

Result<AccessPolicySource> watch_token_registry(const Runtime& runtime, const std::filesystem::path& path,
                                                bool allows_anonymous_clients, std::optional<AccessPolicy>& policy) {
  RegistryWatcher watcher(runtime, path, allows_anonymous_clients, policy);
  PROOFLEDGER_RETURN_IF_ERROR(watcher.load_policy());
  return AccessPolicySource(std::move(watcher));
}

}  // namespace proofledger
