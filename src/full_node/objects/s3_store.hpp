#pragma once

#include <filesystem>

#include "objects/object_store.hpp"

namespace proofledger {

/// Returns a client for each store of the file at `path`, and sends no request. A client contacts only its endpoint: it
/// uses no proxy, follows no redirect, and takes no credentials from the environment. It sends a request up to
/// `attempt_count` times while the store throttles it or fails.
Result<ObjectStores> open_s3_stores(const std::filesystem::path& path, unsigned attempt_count);

}  // namespace proofledger
