"""The commands of a local cluster must find it after `cluster add` and `cluster remove` have replaced its producers."""

import importlib
import json
import shutil
import sys

from harness import ClusterTestCase, run_command, wait_until
from known_failure import expect_known_failure
from payout_case import Row, write_rows
from python_package import install_wheel


class ReplacedProducersTest(ClusterTestCase):
    def pay_after_replacing(self, producer_count):
        cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        for index in range(producer_count):
            cluster.run_command("cluster", "add", "producer")
            cluster.run_command("cluster", "remove", f"producer-{index}")
        return cluster.start_command("transfer", **{"from": 1}, to=2, amount="1.00", timeout=15).wait_for_result()

    def test_transfer_with_one_producer_of_the_genesis(self):
        payment = self.pay_after_replacing(3)
        self.assertEqual(payment.get("outcome"), "applied", payment)

    def test_transfer_without_any_producer_of_the_genesis(self):
        payment = self.pay_after_replacing(4)
        self.assertEqual(payment.get("outcome"), "applied", payment)
        cluster = self.cluster
        cluster.run_command("cluster", "add", "validator")
        cluster.stop()
        for name in ("validator-0", "validator-1"):
            shutil.rmtree(cluster.get_node(name)["data_directory"])
        cluster.run_command("cluster", "recover", allow_payments=True, accept="witnesses_missing", survey_seconds=200)
        self.assert_payment_applies(cluster)
        self.assert_audit_passes(cluster)

    def test_earlier_directory_copy_follows_holders_to_new_addresses(self) -> None:
        cluster = self.workspace.start_cluster(producers=6, validators=4, provers=1)
        client_directory = self.get_path("client")

        def replace_holder(index: int) -> None:
            cluster.run_command("cluster", "remove", f"producer-{index}")
            cluster.run_command("cluster", "add", "producer")

        replace_holder(0)
        shutil.copytree(cluster.directory, client_directory, ignore=shutil.ignore_patterns("data", "logs"))
        for index in range(5):
            replace_holder(index)
        cluster.run_command("wallet", "enable-ids", wallet=1)
        rows_file = self.get_path("rows.csv")
        options = write_rows(rows_file, [Row("a", 5, 123)]) | {"cluster": client_directory, "timeout": 30}
        self.assertTrue(run_command("payout", rows_file, "--from", 1, **options)["ok"])

    def test_running_client_with_endpoints_follows_replaced_holders(self) -> None:
        sys.path.insert(0, str(install_wheel(self.get_path("environment"))))
        package = importlib.import_module("proofledger")
        cluster = self.workspace.start_cluster(validators=4, provers=1)
        producers = json.loads(cluster.genesis_file.read_text())["membership"]["producers"]
        endpoints = [producer["address"] for producer in producers]
        pinned_client = package.Client(cluster.genesis_file, endpoints=endpoints, timeout_seconds=3)
        default_client = package.Client(cluster.genesis_file, timeout_seconds=3)

        def find_read_error(client):
            try:
                client.load_wallet(1, wallet_seed_file=cluster.directory / "wallet-seed.key").prove_balance()
            except package.LedgerError as error:
                return error
            return None

        wait_until("the client with endpoints proves a balance", lambda: not find_read_error(pinned_client))
        for index in range(len(endpoints)):
            cluster.run_command("cluster", "add", "producer")
            cluster.run_command("cluster", "remove", f"producer-{index}")
            wait_until("the client without endpoints proves a balance", lambda: not find_read_error(default_client))
        error = find_read_error(pinned_client)
        self.assertTrue(error is None or error.is_transient, error)
        with expect_known_failure("a client keeps the addresses of endpoints in every epoch"):
            self.assertIsNone(error)

    def test_removal_keeps_configured_producer_endpoints(self) -> None:
        cluster = self.workspace.start_cluster(producers=5, validators=4, provers=1)
        [config_file] = cluster.directory.rglob("validator-0.toml")
        config_file.write_text(f"producer_endpoints = '127.0.0.1:7'\n{config_file.read_text()}")
        cluster.run_command("cluster", "add", "producer")
        cluster.run_command("cluster", "remove", "producer-0")
        [line] = [line for line in config_file.read_text().splitlines() if line.startswith("producer_endpoints")]
        endpoints = line.split()[-1][1:-1].split(",")
        self.assertIn("127.0.0.1:7", endpoints)
        self.assertEqual(len(endpoints), 6)
