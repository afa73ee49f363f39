#pragma once

#include <filesystem>
#include <stop_token>

#include "objects/object_store.hpp"

namespace proofledger {

struct S3Options {
  /// Of a request while the store throttles it or fails.
  unsigned attempt_count = 1;
  /// Also repeats a request that has stalled, with a longer timeout. A caller with other work or stores does not wait.
  bool retries_timeouts = false;
  /// A read that gets only server errors, while the store answers other requests, fails with "object_refused".
  bool detects_lasting_errors = false;
  /// A stop makes the running and all later requests fail.
  std::stop_token stop_token;
};

/// Returns a client for each store of the file at `path`, and sends no request. A client contacts only its endpoint: it
/// uses no proxy, follows no redirect, and takes no credentials from the environment. A request times out only while it
/// makes no progress.
Result<ObjectStores> open_s3_stores(const std::filesystem::path& path, const S3Options& options);

}  // namespace proofledger
