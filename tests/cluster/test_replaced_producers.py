"""The commands of a local cluster must find it after `cluster add` and `cluster remove` have replaced its producers."""

import shutil

from harness import ClusterTestCase


class ReplacedProducersTest(ClusterTestCase):
    def pay_after_replacing(self, producer_count):
        cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        for index in range(producer_count):
            cluster.run_command("cluster", "add", "producer")
            cluster.run_command("cluster", "remove", f"producer-{index}")
        return cluster.start_command("transfer", **{"from": 1}, to=2, amount="1.00", timeout=15).wait_for_result()

    def test_transfer_with_one_producer_of_the_genesis(self):
        self.assertTrue(self.pay_after_replacing(3)["ok"])

    def test_transfer_without_any_producer_of_the_genesis(self):
        payment = self.pay_after_replacing(4)
        self.assertTrue(payment["ok"], payment)
        cluster = self.cluster
        cluster.run_command("cluster", "add", "validator")
        cluster.stop()
        for name in ("validator-0", "validator-1"):
            shutil.rmtree(cluster.get_node(name)["data_directory"])
        cluster.run_command("cluster", "recover", accept="witnesses_missing", survey_seconds=200)
        self.assert_payment_applies(cluster)
        self.assert_audit_passes(cluster)
