#include "deployment/cluster_creation.hpp"
#include "deployment/deployment_fixture.hpp"
#include "deployment/node_files.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "history/snapshot.hpp"
#include "net/host.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

void ignore_progress(std::string_view) {}

class CreationTest : public DeploymentTest {
 protected:
  Result<OpenedCluster> open(ClusterRequest request = {}, const ProgressReporter& report_progress = ignore_progress) {
    if (!request.validator_count) request.validator_count = 4;
    if (!request.wallet_count) request.wallet_count = 300;
    return open_or_create_cluster(get_path("cluster"), request, report_progress);
  }

  Result<OpeningBalances> read_balances(const std::string& rows, std::optional<uint32_t> wallet_count = {}) {
    return read_opening_balances(write_file("balances.csv", "wallet,balance\n" + rows), wallet_count);
  }
};

TEST_F(CreationTest, GenesisDescribesTheAccountsAndTheKeys) {
  const Cluster cluster = open({.balances_file = write_file("in.csv", "wallet,balance\n299,7\n2,5\n")}).value().cluster;
  const auto chain = load_genesis_file(cluster.layout.get_genesis_file()).value();
  std::vector<Account> accounts;
  ASSERT_TRUE(read_snapshot(get_native_file_system(), cluster.layout.get_genesis_accounts_file(),
                            [&](auto chunk) { accounts.insert(accounts.end(), chunk.begin(), chunk.end()); }));
  ASSERT_EQ(accounts.size(), 300);
  EXPECT_EQ(compute_test_state_root(accounts), chain->genesis.state_root);
  EXPECT_EQ(chain->genesis.currencies.at(0).supply, 12);
  EXPECT_EQ(accounts[299].balance, 7);
  EXPECT_EQ(accounts[1].balance, 0);
  EXPECT_TRUE(accounts[0].is_registrar);
  EXPECT_FALSE(accounts[1].is_registrar);
  EXPECT_TRUE(verify_voting_keys(chain->membership));
  for (const NodePlan& node : cluster.nodes) {
    const SigningKey key(read_key_file(cluster.layout.get_key_file(node.id)).value());
    EXPECT_EQ(key.get_public_key(), chain->get_identity_key(node.id));
  }
}

TEST_F(CreationTest, ConfiguresAHostFromTheGenesisAndItsOwnKey) {
  const fs::path topology = write_file("topology.toml", R"(
    hosts = [{name = "core", address = "127.0.0.1", producer_count = 3, prover_count = 1},
             {name = "home", address = "127.0.0.1", validator_count = 2}])");
  const ClusterRequest request{
      .topology_file = topology, .wallet_count = 300, .link_profile = "home", .configures_hosts = false};
  const Cluster cluster = open_or_create_cluster(get_path("cluster"), request, ignore_progress).value().cluster;
  const ClusterLayout& layout = cluster.layout;
  fs::remove(layout.get_host_key_file("core"));

  EXPECT_EQ(configure_host(cluster, "home", {}, ignore_progress), 2);
  const NodeId validator = make_validator_id(1);
  EXPECT_EQ(SigningKey(read_key_file(layout.get_key_file(validator)).value()).get_public_key(),
            load_genesis_file(layout.get_genesis_file()).value()->get_identity_key(validator));
  EXPECT_FALSE(fs::exists(layout.get_config_file(make_producer_id(0))));
  EXPECT_FALSE(fs::exists(layout.get_genesis_accounts_file()));
  EXPECT_THAT(get_error_message(configure_host(cluster, "core", {}, ignore_progress)), HasSubstr("core.key"));

  ASSERT_TRUE(set_link_loss(cluster, cluster.list_host_nodes("home"), 1));
  EXPECT_THAT(read_text_file(layout.get_config_file(validator)).value(), HasSubstr("link_loss_percent = 1"));
}

TEST_F(CreationTest, RestoresIdenticalGenesisAccounts) {
  const Cluster cluster = open({.balances_file = write_file("in.csv", "wallet,balance\n9,7\n")}).value().cluster;
  const fs::path path = cluster.layout.get_genesis_accounts_file();
  const std::string original = read_text_file(path).value();
  fs::remove(path);
  ASSERT_TRUE(restore_genesis_accounts(load_cluster(cluster.layout.root).value(), ignore_progress));
  EXPECT_EQ(read_text_file(path).value(), original);
}

TEST_F(CreationTest, AccountModeIsPartOfTheGenesis) {
  for (const AccountMode mode : {AccountMode::legacy, AccountMode::ids}) {
    fs::remove_all(get_path("cluster"));
    const Cluster cluster = open({.account_mode = mode}).value().cluster;
    fs::remove(cluster.layout.get_genesis_accounts_file());
    ASSERT_TRUE(restore_genesis_accounts(load_cluster(cluster.layout.root).value(), ignore_progress));
    std::vector<Account> accounts;
    ASSERT_TRUE(read_snapshot(get_native_file_system(), cluster.layout.get_genesis_accounts_file(),
                              [&](auto chunk) { std::ranges::copy(chunk, std::back_inserter(accounts)); }));
    EXPECT_EQ(std::ranges::count(accounts, mode, &Account::mode), 300);
    EXPECT_EQ(compute_test_state_root(accounts),
              load_genesis_file(cluster.layout.get_genesis_file()).value()->genesis.state_root);
  }
  EXPECT_THAT(get_error_message(open({.account_mode = AccountMode::legacy})),
              HasSubstr("--account-mode is legacy, but the cluster has ids"));
}

TEST_F(CreationTest, ReopensWithMatchingOptionsOnly) {
  const ClusterRequest request{.balances_file = write_file("in.csv", "wallet,balance\n9,7\n"),
                               .proof_profile = "reference",
                               .setting_overrides = {"producer.segment_size=32"}};
  const std::string chain_id = open(request).value().cluster.chain_id;
  EXPECT_FALSE(open(request).value().is_new);
  EXPECT_EQ(open().value().cluster.chain_id, chain_id);
  EXPECT_THAT(get_error_message(open({.producer_count = 4})), HasSubstr("--producers is 4, but the cluster has 5"));
  EXPECT_THAT(get_error_message(open({.proof_profile = "dev"})), HasSubstr("--proof-profile is dev"));
  EXPECT_THAT(get_error_message(open({.setting_overrides = {"producer.segment_size=64"}})), HasSubstr("--set"));
  EXPECT_THAT(get_error_message(open({.balances_file = write_file("other.csv", "wallet,balance\n9,8\n")})),
              HasSubstr("--balances"));
}

TEST_F(CreationTest, ProfileSettingsModifyOnlyTheGenesis) {
  EXPECT_THAT(get_error_message(open({.setting_overrides = {"proof_profile.proof_size=1"}})), HasSubstr("proof_size"));
  const Cluster cluster =
      open({.proof_profile = "reference", .setting_overrides = {"proof_profile.transfer_cpu_us=250"}}).value().cluster;
  const ProofProfile profile = load_genesis_file(cluster.layout.get_genesis_file()).value()->genesis.proof_profile;
  EXPECT_EQ(profile.name, "reference-modified");
  EXPECT_EQ(profile.transfer_cpu_us, 250);
  EXPECT_EQ(profile.merged_child_cpu_us, 2000);
  EXPECT_THAT(read_text_file(cluster.layout.get_config_file(make_producer_id(0))).value(),
              testing::Not(HasSubstr("transfer_cpu_us")));
}

TEST_F(CreationTest, LeavesAForeignDirectoryUnchanged) {
  const fs::path file = write_file("cluster/genesis.json", "foreign");
  EXPECT_EQ(get_error_code(open()), "directory_not_empty");
  EXPECT_EQ(std::vector<fs::path>(fs::directory_iterator(get_path("cluster")), {}), std::vector{file});
  EXPECT_EQ(read_text_file(file).value(), "foreign");
}

TEST_F(CreationTest, InterruptedCreationIsNoClusterAndIsRepeated) {
  EXPECT_THROW(std::ignore = open({}, [](std::string_view) { throw IoError("interrupted"); }), IoError);
  EXPECT_EQ(get_error_code(load_cluster(get_path("cluster"))), "cluster_not_found");
  const OpenedCluster opened = open().value();
  EXPECT_TRUE(opened.is_new);
  EXPECT_FALSE(fs::exists(opened.cluster.layout.get_incomplete_marker()));
}

TEST_F(CreationTest, BalanceErrorsNameTheLine) {
  const auto has_line_and_cause = [](const char* cause) {
    return testing::AllOf(HasSubstr("line 3"), HasSubstr(cause));
  };
  EXPECT_THAT(get_error_message(read_balances("1,0\n1,2\n")), has_line_and_cause("listed twice"));
  EXPECT_THAT(get_error_message(read_balances("1,1\n2,1.5\n")), has_line_and_cause("1.5"));
  EXPECT_THAT(get_error_message(read_balances("1,1\n2,-1\n")), has_line_and_cause("-1"));
  EXPECT_THAT(get_error_message(read_balances("1,1\n5,1\n", 5)), has_line_and_cause("wallet count 5"));
  EXPECT_THAT(get_error_message(read_balances(fmt::format("1,1\n2,{}\n", amount_max))), has_line_and_cause("supply"));
}

TEST_F(CreationTest, BalancesImplyTheWalletCountAndMayReachTheSupplyLimit) {
  EXPECT_EQ(read_balances("3,1\n").value().wallet_count, default_wallet_count);
  EXPECT_EQ(read_balances("20000,0\n").value().wallet_count, 20001);
  EXPECT_EQ(read_balances(fmt::format("1,1\n2,{}\n", amount_max - 1)).value().compute_supply(), amount_max);
}

}  // namespace
}  // namespace proofledger
