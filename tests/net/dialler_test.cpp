#include "net/dialler.hpp"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <boost/asio/executor_work_guard.hpp>
#include <condition_variable>

#include "net/test_host.hpp"

namespace proofledger {
namespace {

using asio::ip::tcp;

/// Answers for the names that end in ".test". A look-up blocks while its name has no entry.
struct MockNameServer {
  void set_addresses(const std::string& name, std::vector<std::string> addresses) {
    const std::lock_guard lock(mutex);
    entries[name] = std::move(addresses);
    condition.notify_all();
  }

  void block_name(const std::string& name) {
    const std::lock_guard lock(mutex);
    entries.erase(name);
  }

  std::vector<std::string> wait_for_addresses(const std::string& name) {
    std::unique_lock lock(mutex);
    condition.wait(lock, [&] { return entries.contains(name); });
    return entries.at(name);
  }

  std::mutex mutex;
  std::condition_variable condition;
  std::map<std::string, std::vector<std::string>> entries;
};
MockNameServer name_server;

class DiallerTest : public testing::Test {
 protected:
  void start_dialling(const std::string& name) {
    std::make_shared<Dialler>(context)->dial(fmt::format("{}:{}", name, port), [this, name](Result<TcpSocket> socket) {
      results[name] = socket ? socket->remote_endpoint().address().to_string() : socket.error().code.get_name();
    });
  }

  /// Returns the connected address or an error code.
  std::string wait_for_result(const std::string& name) {
    while (!results.contains(name) && context.run_one_for(test_timeout) != 0) continue;
    const auto result = results.extract(name);
    return result ? result.mapped() : "no result";
  }

  std::string dial_name(const std::string& name) {
    start_dialling(name);
    return wait_for_result(name);
  }

  asio::io_context context;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  tcp::acceptor acceptor{context, {asio::ip::address_v4::loopback(), 0}};
  const uint16_t port = acceptor.local_endpoint().port();
  std::map<std::string, std::string> results;
};

TEST_F(DiallerTest, ABlockedLookupDelaysNoOtherName) {
  start_dialling("blocked.test");
  name_server.set_addresses("fast.test", {"127.0.0.1"});
  EXPECT_EQ(dial_name("fast.test"), "127.0.0.1");
  name_server.set_addresses("blocked.test", {});
  EXPECT_EQ(wait_for_result("blocked.test"), "connect_failed");
}

TEST_F(DiallerTest, UsesTheLastAddressesWhileLookupsBlockOrFail) {
  name_server.set_addresses("cached.test", {"127.0.0.1"});
  EXPECT_EQ(dial_name("cached.test"), "127.0.0.1");
  name_server.block_name("cached.test");
  EXPECT_EQ(dial_name("cached.test"), "127.0.0.1");
  name_server.set_addresses("cached.test", {});
  EXPECT_EQ(dial_name("cached.test"), "127.0.0.1");
  EXPECT_FALSE(start_name_lookup("cached.test").get());
}

TEST_F(DiallerTest, SkipsAddressesThatDropPacketsOrRefuse) {
  // The kernel drops the SYNs for a listener whose backlog is full.
  tcp::acceptor full_acceptor(context, {asio::ip::make_address("127.0.0.2"), port});
  full_acceptor.listen(0);
  TcpSocket queued_socket(context);
  queued_socket.connect(full_acceptor.local_endpoint());
  name_server.set_addresses("several.test", {"127.0.0.2", "127.0.0.3", "127.0.0.1"});
  EXPECT_EQ(dial_name("several.test"), "127.0.0.1");
}

}  // namespace
}  // namespace proofledger

/// Replaces the C library's function in this test program. glibc's freeaddrinfo() frees each list element separately.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** results) {
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || !std::string_view(name).ends_with(".test")) return resolve(name, service, hints, results);
  int error = EAI_NONAME;
  for (const std::string& address : proofledger::name_server.wait_for_addresses(name)) {
    error = resolve(address.c_str(), service, hints, results);
    results = &(*results)->ai_next;
  }
  return error;
}
