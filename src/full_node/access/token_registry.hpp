#pragma once

// The JSON file that lists the issued tokens. It holds their digests only, and every producer has a copy.

#include <boost/json/object.hpp>

#include "access/policy.hpp"

namespace proofledger {

/// Sorts the ranges, and merges those that overlap or are adjacent. Fails if a range ends before it starts.
Result<std::vector<AccountRange>> normalize_ranges(std::vector<AccountRange> ranges);

Result<std::vector<TokenRecord>> parse_token_registry(std::string_view text);
std::string format_token_registry(const std::vector<TokenRecord>& records);
/// Returns the record without its digest.
boost::json::object describe_token(const TokenRecord& record);

/// A missing file has no tokens.
Result<std::vector<TokenRecord>> load_token_registry(const std::filesystem::path& path);

/// Returns a source that reads the registry again whenever it has changed. A failed load is logged and retried, and the
/// earlier tokens stay valid meanwhile. With an empty `path` there are no tokens. `policy` holds the last loaded
/// policy, and must outlive the source. Fails only if `policy` is empty and the registry cannot be loaded.
Result<AccessPolicySource> watch_token_registry(const Runtime& runtime, const std::filesystem::path& path,
                                                bool allows_anonymous_clients, std::optional<AccessPolicy>& policy);

}  // namespace proofledger
