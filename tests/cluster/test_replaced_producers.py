"""The commands of a local cluster must find it after `cluster add` and `cluster remove` have replaced its producers."""

import shutil

from harness import ClusterTestCase, run_command
from payout_case import Row, write_rows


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
