#pragma once

// Asio resolves all names of a context on one thread, so one slow name would delay the others, and the context's
// shutdown. Here each name has its own thread while a look-up of it runs. Both functions are thread-safe.

#include <boost/asio/ip/address.hpp>
#include <future>
#include <vector>

#include "base/result.hpp"

namespace proofledger {

using IpAddresses = std::vector<boost::asio::ip::address>;
using NameLookup = std::shared_future<Result<IpAddresses>>;

/// Returns the running look-up of `host`, or starts one. It fails with "connect_failed".
NameLookup start_name_lookup(const std::string& host);

/// Returns the result of this process's last successful look-up of `host`, or no address.
IpAddresses get_cached_addresses(const std::string& host);

}  // namespace proofledger
