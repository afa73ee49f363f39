#include "net/name_resolver.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <mutex>
#include <thread>

namespace proofledger {
namespace {

struct NameTable {
  std::mutex mutex;
  std::map<std::string, NameLookup> running_lookups;
  std::map<std::string, IpAddresses> cached_addresses;
};

/// The look-up threads share ownership, because they can outlive main().
const std::shared_ptr<NameTable>& get_name_table() {
  static const auto table = std::make_shared<NameTable>();
  return table;
}

Result<IpAddresses> resolve_name(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  IpAddresses addresses;
  for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(
           host, "0", boost::asio::ip::tcp::resolver::numeric_service, error)) {
    addresses.push_back(entry.endpoint().address());
  }
  if (error) return make_error("connect_failed", "{}", error.message());
  return addresses;
}

}  // namespace

NameLookup start_name_lookup(const std::string& host) {
  const std::shared_ptr<NameTable>& table = get_name_table();
  const std::lock_guard lock(table->mutex);
  NameLookup& lookup = table->running_lookups[host];
  if (lookup.valid()) return lookup;
  std::promise<Result<IpAddresses>> promise;
  lookup = promise.get_future();
  std::thread([table, host, promise = std::move(promise)]() mutable {
    Result<IpAddresses> addresses = resolve_name(host);
    const std::lock_guard thread_lock(table->mutex);
    if (addresses) table->cached_addresses[host] = *addresses;
    table->running_lookups.erase(host);
    promise.set_value(std::move(addresses));
  }).detach();
  return lookup;
}

IpAddresses get_cached_addresses(const std::string& host) {
  NameTable& table = *get_name_table();
  const std::lock_guard lock(table.mutex);
  const auto entry = table.cached_addresses.find(host);
  return entry != table.cached_addresses.end() ? entry->second : IpAddresses();
}

}  // namespace proofledger
