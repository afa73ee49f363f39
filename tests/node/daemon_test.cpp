#include "node/daemon.hpp"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <csignal>
#include <fstream>
#include <future>

#include "base/hex.hpp"
#include "base/version.hpp"
#include "files/data_directory_lock.hpp"
#include "files/key_file.hpp"
#include "membership/epoch_tracker.hpp"
#include "net/host.hpp"
#include "support/loopback.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Pair;

class FakeNode final : public Node {
 public:
  explicit FakeNode(const std::atomic<bool>& is_ready) : is_ready_(is_ready) {}

  void on_connected(NodeId) override {}
  void on_disconnected(NodeId) override {}
  Status on_message(NodeId, Channel, ByteSpan) override { return {}; }
  NodeStatus get_status() const override {
    return {.is_ready = is_ready_,
            .numbers = {{"finalized_height", 2}, {"votes_total", 9}},
            .labels = {{"leader", "producer-2"}}};
  }

 private:
  const std::atomic<bool>& is_ready_;
};

/// Throws an IoError from a job once it is started.
class FailingTransport final : public Transport {
 public:
  explicit FailingTransport(Scheduler& scheduler) : scheduler_(scheduler) {}

  void start(TransportHandler&) override {
    scheduler_.create_job_queue("disk", 1).submit([] { throw IoError("cannot sync votes: No space left"); }, [] {});
  }
  void connect(NodeId) override {}
  void disconnect(NodeId) override {}
  bool send(NodeId, Channel, SharedBytes) override { return false; }
  size_t get_queued_size(NodeId, Channel) const override { return 0; }

 private:
  Scheduler& scheduler_;
};

class DaemonTest : public testing::Test {
 protected:
  DaemonTest() {
    std::ofstream(directory.get_path() / "genesis.json") << format_genesis_json(chain.genesis);
    write_key(self);
    std::ofstream(config_path) << "role = 'validator'\ngenesis_file = 'genesis.json'\nkey_file = 'node.key'\n"
                               << fmt::format("data_directory = 'data'\nhttp_address = '{}'\n",
                                              http_port.get_address());
  }

  void write_key(NodeId owner) const {
    std::filesystem::remove(directory.get_path() / "node.key");
    EXPECT_TRUE(write_key_file(directory.get_path() / "node.key", make_test_key_seed(owner)));
  }

  Result<DaemonNode> create_node(const Runtime& runtime, const NodeEnvironment& environment) {
    const std::shared_ptr store =
        HeaderStore::open(runtime.file_system, environment.config.data_directory / "headers", chain).value();
    store->append(TestChain(chain.genesis).make_finality_proof(headers));
    const auto handle_api_request = [](const HttpRequest& request, const HttpResponder& respond) {
      if (request.path == "/v1/extra") respond({.body = "extra"});
      return request.path == "/v1/extra";
    };
    return DaemonNode{store, std::make_unique<FakeNode>(is_ready), store.get(), handle_api_request};
  }

  int run_with_arguments(std::vector<const char*> arguments) const {
    arguments.insert(arguments.begin(), "proofledger-validator");
    return run_daemon(static_cast<int>(arguments.size()), arguments.data(), definition);
  }

  /// Returns the exit code and the standard error of a run that ends by itself.
  std::pair<int, std::string> run_to_end() const {
    testing::internal::CaptureStderr();
    const int exit_code = run_with_arguments({"--config", config_path.c_str()});
    return {exit_code, testing::internal::GetCapturedStderr()};
  }

  HttpResponse get_response(std::string_view path) const {
    const std::string url = fmt::format("http://{}{}", http_port.get_address(), path);
    return send_http_request("GET", url, "", test_timeout).value_or(HttpResponse{.status = 0});
  }

  static constexpr NodeId self = make_validator_id(0);
  const LoopbackChain loopback{{.relay_indexes = {0}}};
  const ChainContext& chain = loopback.get_context();
  const std::vector<BlockHeader> headers = make_test_headers(chain.genesis_header, 3);
  const LoopbackSocket http_port = LoopbackSocket::reserve_port();
  const TemporaryDirectory directory;
  const std::filesystem::path config_path = directory.get_path() / "node.toml";
  std::atomic<bool> is_ready = false;
  DaemonDefinition definition{.role = NodeRole::validator,
                              .create_node = std::bind_front(&DaemonTest::create_node, this)};
};

TEST_F(DaemonTest, ServesEndpointsUntilSigterm) {
  auto exit_code =
      std::async(std::launch::async, [&] { return run_with_arguments({"--config", config_path.c_str()}); });
  ASSERT_TRUE(wait_until([&] { return get_response("/healthz").status == 200; }));
  EXPECT_EQ(get_response("/readyz").status, 503);
  EXPECT_EQ(get_response("/v1/blocks/1").status, 503);

  is_ready = true;
  EXPECT_EQ(get_response("/readyz").status, 200);
  boost::json::object status = boost::json::parse(get_response("/v1/status").body).as_object();
  EXPECT_EQ(status.erase("protocol_thread_cpu_microseconds_total"), 1);
  for (const char* name : {"disk_full", "data_deleted", "disk_available_bytes", "disk_size_bytes"})
    EXPECT_EQ(status.erase(name), 1);
  for (const char* name : {"volume_data_available_bytes", "volume_data_size_bytes", "volume_headers_available_bytes",
                           "volume_headers_size_bytes"})
    EXPECT_EQ(status.erase(name), 1);
  for (const char* role : {"producer", "prover", "validator", "aggregator", "client", "bootstrap"}) {
    for (const char* name : {"connections", "sent_bytes_total", "received_bytes_total"}) {
      const std::string key = fmt::format("network_{}_{}", role, name);
      EXPECT_EQ(status[key], 0) << key;
      status.erase(key);
    }
  }
  EXPECT_EQ(boost::json::value(status), (boost::json::value{{"node", "validator-0"},
                                                            {"role", "validator"},
                                                            {"chain_id", format_hex(chain.chain_id)},
                                                            {"ready", true},
                                                            {"serving", true},
                                                            {"finalized_height", 2},
                                                            {"key_in_use_twice", 0},
                                                            {"version", get_version()},
                                                            {"ready_releases", ""},
                                                            {"failed_release_count", 0},
                                                            {"awaits_release", 0},
                                                            {"votes_total", 9},
                                                            {"leader", "producer-2"}}));
  EXPECT_EQ(get_response("/v1/trace?first_index=-1").status, 400);
  EXPECT_EQ(get_response("/v1/trace").status, 200);
  EXPECT_EQ(get_response("/v1/blocks/1").status, 200);
  EXPECT_TRUE(wait_until([&] { return get_response("/v1/trace").body.find("http-read") != std::string::npos; }));
  EXPECT_THAT(get_response("/metrics").body,
              AllOf(HasSubstr("# TYPE proofledger_finalized_height gauge\nproofledger_finalized_height 2"),
                    HasSubstr("# TYPE proofledger_votes_total counter\nproofledger_votes_total 9"),
                    HasSubstr("leader=\"producer-2\"")));
  EXPECT_THAT(get_response("/v1/blocks/2").body, HasSubstr(R"("state_root":")" + format_hex(headers[1].state_root)));
  EXPECT_THAT(get_response("/v1/blocks/0").body, HasSubstr(R"("height":0)"));
  EXPECT_EQ(get_response("/v1/blocks/3").status, 404);
  EXPECT_EQ(get_response("/v1/blocks/3?allow_stale=true").status, 200);
  EXPECT_EQ(get_response("/v1/blocks/4?allow_stale=true").status, 404);
  EXPECT_EQ(get_response("/v1/blocks/-1").status, 400);
  EXPECT_EQ(get_response("/v1/extra").body, "extra");
  EXPECT_EQ(get_response("/v1/other").status, 404);

  std::raise(SIGTERM);
  EXPECT_EQ(exit_code.get(), 0);
}

TEST_F(DaemonTest, BadUsageExitsWith2) {
  EXPECT_EQ(run_with_arguments({}), 2);
  EXPECT_EQ(run_with_arguments({"--config", config_path.c_str(), "--initialize"}), 2);
  EXPECT_EQ(run_with_arguments({"--help"}), 0);
}

TEST_F(DaemonTest, InitializeRunsUnderTheLockInsteadOfTheNode) {
  std::string lock_result;
  definition.initialize = [&](const NodeEnvironment& environment) {
    lock_result = get_error_code(DataDirectoryLock::acquire(environment.config.data_directory));
    return Status();
  };
  EXPECT_EQ(run_with_arguments({"--config", config_path.c_str(), "--initialize"}), 1)
      << "four holders with three signers";
  EXPECT_EQ(run_with_arguments({"--config", config_path.c_str(), "--initialize", "--development"}), 0);
  EXPECT_EQ(lock_result, "data_directory_in_use");
  EXPECT_TRUE(DataDirectoryLock::acquire(directory.get_path() / "data"));
}

TEST_F(DaemonTest, UnknownKeyWaitsForItsAdmissionAtAConfiguredEndpoint) {
  const NodeId newcomer = make_validator_id(4);
  const std::array endpoints{LoopbackSocket::reserve_port(), LoopbackSocket::reserve_port()};
  write_key(newcomer);
  std::ofstream(config_path, std::ios::app) << fmt::format("producer_endpoints = '{}'\n", endpoints[0].get_address());
  auto exit_code =
      std::async(std::launch::async, [&] { return run_with_arguments({"--config", config_path.c_str()}); });
  const auto has_status = [&](const char* text) {
    return get_response("/v1/status").body.find(text) != std::string::npos;
  };
  ASSERT_TRUE(wait_until([&] { return has_status("awaiting_admission"); }));
  EXPECT_EQ(get_response("/readyz").status, 503);
  EXPECT_EQ(get_response("/v1/blocks/0").status, 503);

  // The producers are not at their addresses in the genesis. Only the hand-over names that of the second sender.
  ProducerMember moved_producer = chain.membership.producers[1];
  moved_producer.address = endpoints[1].get_address();
  const Handover handover = TestChain(chain.genesis)
                                .make_handover(chain.genesis_header, {.validators = {{4, make_test_validator(4)}},
                                                                      .producers = {{1, moved_producer}}});
  const auto run_producer = [&](uint32_t index, const Callback& while_running) {
    const NodeId producer_id = make_producer_id(index);
    const auto producer = Host::create(chain, {.self = producer_id,
                                               .key_seed = make_test_key_seed(producer_id),
                                               .listen_address = endpoints.at(index).get_address()})
                              .value();
    auto store =
        HandoverStore::open(get_native_file_system(), directory.get_path() / format_node_id(producer_id), chain)
            .value();
    ASSERT_TRUE(store->append({&handover, 1}));
    EpochTracker tracker({.runtime = producer->get_runtime(),
                          .store = *store,
                          .role = NodeRole::producer,
                          .identity_key = chain.get_identity_key(producer_id)});
    producer->get_runtime().transport.start(tracker);
    std::thread producer_thread([&] { producer->run(); });
    while_running();
    producer->stop();
    producer_thread.join();
  };
  run_producer(0,
               [&] { run_producer(1, [&] { EXPECT_TRUE(wait_until([&] { return has_status("validator-4"); })); }); });
  std::raise(SIGTERM);
  EXPECT_EQ(exit_code.get(), 0);
}

TEST_F(DaemonTest, ProducerThatIsNoMemberRefusesClientRequestsAsRetryable) {
  definition.role = NodeRole::producer;
  write_key(make_producer_id(4));
  std::ofstream(config_path) << "role = 'producer'\ngenesis_file = 'genesis.json'\nkey_file = 'node.key'\n"
                             << "genesis_accounts_file = 'accounts'\ndata_directory = 'data'\n"
                             << fmt::format("http_address = '{}'\n", http_port.get_address());
  auto exit_code =
      std::async(std::launch::async, [&] { return run_with_arguments({"--config", config_path.c_str()}); });
  ASSERT_TRUE(wait_until([&] { return get_response("/healthz").status == 200; }));
  const HttpResponse response = get_response("/v1/accounts/1");
  EXPECT_EQ(response.status, 503);
  EXPECT_THAT(response.body, AllOf(HasSubstr(R"("code":"not_ready")"), HasSubstr(R"("retryable":true)")));
  std::raise(SIGTERM);
  EXPECT_EQ(exit_code.get(), 0);
}

TEST_F(DaemonTest, RefusesKeyOfAnotherRole) {
  write_key(make_prover_id(1));
  EXPECT_THAT(run_to_end(), Pair(1, HasSubstr("node.key has the key of prover-1, expected that of a validator")));
  std::filesystem::remove(directory.get_path() / "node.key");
  EXPECT_THAT(run_to_end(), Pair(1, HasSubstr("node.key: No such file")));
}

TEST_F(DaemonTest, CheckValidatesWithoutTouchingTheDataDirectory) {
  EXPECT_EQ(run_with_arguments({"--config", config_path.c_str(), "--check"}), 0);
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "data"));
  write_key(make_prover_id(1));
  EXPECT_EQ(run_with_arguments({"--config", config_path.c_str(), "--check"}), 1);
}

TEST_F(DaemonTest, RefusesLockedDataDirectory) {
  const auto lock = DataDirectoryLock::acquire(directory.get_path() / "data");
  EXPECT_THAT(run_to_end(), Pair(1, HasSubstr("data is in use by another process")));
}

TEST_F(DaemonTest, RefusesPortsInUse) {
  for (const LoopbackSocket* port : {&http_port, &loopback.get_port(self)}) {
    port->listen();
    EXPECT_THAT(run_to_end(), Pair(1, HasSubstr(port->get_address() + ": Address already in use")));
  }
}

TEST_F(DaemonTest, StartsTheDecoratedTransportAndExitsWith1OnIoError) {
  definition.decorate_transport = [](const Runtime& runtime, const ChainContext&, NodeId, const KeySeed&) {
    return std::make_unique<FailingTransport>(runtime.scheduler);
  };
  EXPECT_THAT(run_to_end(), Pair(1, HasSubstr("cannot sync votes: No space left (io_error)")));
}

}  // namespace
}  // namespace proofledger
