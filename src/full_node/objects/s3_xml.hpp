#pragma once

// The XML bodies of S3 responses, which are untrusted.

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace proofledger {

/// One page of ListObjectsV2.
struct ObjectListing {
  std::vector<std::string> keys;
  /// Empty on the last page.
  std::string continuation_token;
};

Result<ObjectListing> parse_object_listing(ByteSpan body);

/// Returns the code of an error response, such as "SlowDown", or an empty string. The other fields can name the access
/// key.
std::string parse_s3_error_code(ByteSpan body);

}  // namespace proofledger
