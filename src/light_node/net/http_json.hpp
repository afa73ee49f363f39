#pragma once

// Lenient reading of the JSON that nodes serve, for tools that must work while nodes are down.

#include <boost/json/object.hpp>
#include <optional>
#include <string>

#include "base/time.hpp"
#include "net/http.hpp"

namespace proofledger {

/// Replaces the authorities of the system for all later https:// URLs of the functions below.
void set_trusted_authorities(HttpsContext context);

/// Sends a GET without a token to an http:// or https:// URL.
Result<HttpResponse> fetch_url(std::string_view url, Duration timeout);

/// Likewise a POST.
Result<HttpResponse> post_url(std::string_view url, std::string_view body, Duration timeout);

/// Returns the body of a successful GET, or an empty object after any failure or for any other body.
boost::json::object fetch_json_object(std::string_view url, Duration timeout);

/// Returns an empty string unless the member exists and is a string.
std::string get_string_member(const boost::json::object& object, std::string_view name);
std::optional<uint64_t> find_number_member(const boost::json::object& object, std::string_view name);

}  // namespace proofledger
