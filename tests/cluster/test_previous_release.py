"""A cluster of the previous release's real programs, from scripts/build-previous-release.sh, reaches this release."""

import os
import shutil
from pathlib import Path
from unittest import mock

from harness import BIN_DIRECTORY, is_process_running, wait_until
from upgrade_case import RELEASE, UpgradeTestCase

PREVIOUS_RELEASE = "0.3"
PREVIOUS_BIN_DIRECTORY = Path(os.environ.get("PROOFLEDGER_PREVIOUS_BIN_DIRECTORY",
                                             Path(__file__).parents[2] / "build/previous-release/bin"))


def use_previous_programs():
    return mock.patch("harness.BIN_DIRECTORY", PREVIOUS_BIN_DIRECTORY)


class PreviousReleaseTest(UpgradeTestCase):
    def start_previous_cluster(self, **options):
        with use_previous_programs():
            self.start_cluster(**options)
            self.cluster.transfer(0, self.sender["from"], "1.00")
            self.payment = {**self.sender, "to": 1, "amount": "0.01", "idempotency_key": "before"}
            self.paid_height = self.cluster.run_command("transfer", **self.payment,
                                                        receipt=self.get_path("old.json"))["height"]
        self.wait_until_running(self.list_names(None), PREVIOUS_RELEASE)

    def assert_history_continues(self):
        """The clients of both releases pay, and verify the receipts of both."""
        cluster = self.cluster
        for programs in BIN_DIRECTORY, PREVIOUS_BIN_DIRECTORY:
            with mock.patch("harness.BIN_DIRECTORY", programs):
                self.assertEqual(cluster.run_command("transfer", **self.payment)["height"], self.paid_height)
                self.assert_payment_applies(cluster, receipt=self.get_path("new.json"))
                for name in "old.json", "new.json":
                    cluster.verify_receipt(self.get_path(name))
        self.assert_audit_passes(cluster)

    def get_active_release(self):
        return self.cluster.run_command("membership", "show")["release"]

    def test_all_roles_switch_under_load(self):
        self.start_previous_cluster(archives=1, aggregators=1, replicas=1, provers=2)
        cluster = self.cluster
        pids = [node["pid"] for node in cluster.list_nodes()]
        names = self.install_until_reported(RELEASE, directory=BIN_DIRECTORY)
        change = self.create_signed_change(activate_release=RELEASE)
        with use_previous_programs():
            self.start_load(self.scale.rate, 2 * self.scale.load_seconds)
        self.submit_change(change)
        self.wait_until_running(names, RELEASE)
        self.finish_load()
        self.assertTrue(all(map(is_process_running, pids)))
        for name in names:
            if name.startswith("validator"):
                self.assertNotRegex(self.read_log(name).partition("runs release")[2], "recovered at|on the strength")
            elif name.startswith(("producer", "replica")):
                self.assertIn("continuing from the standby's state", self.read_log(name))

        # An empty disk begins in the previous release's epoch, and replays its blocks.
        for name in "producer-1", "validator-1":
            self.erase_node(name)
            cluster.restart_node(name)
        self.wait_until_running(["producer-1", "validator-1"], RELEASE)
        self.assert_history_continues()

    def test_added_node_needs_the_release_that_the_others_run(self):
        self.start_previous_cluster(validators=4, provers=1)
        refusal = self.cluster.run_command("cluster", "add", "validator", **self.sender, expected_exit_code=1)
        self.assert_error(refusal, "release_missing", PREVIOUS_RELEASE)
        self.assertEqual(self.cluster.run_command("membership", "show")["epoch"], 0)
        self.install_release(self.list_names(None), PREVIOUS_RELEASE, PREVIOUS_BIN_DIRECTORY)
        self.wait_until_running([self.add_node("validator")], PREVIOUS_RELEASE)

    def test_stopped_cluster_runs_its_release_only_if_that_is_installed(self):
        self.start_previous_cluster(validators=4, provers=1, replicas=1)
        cluster, names = self.cluster, self.list_names(None)
        cluster.stop()
        self.install_release(names, PREVIOUS_RELEASE, PREVIOUS_BIN_DIRECTORY)
        cluster.start()
        self.wait_until_running(names, PREVIOUS_RELEASE)
        self.assert_payment_applies(cluster)

        cluster.stop()
        shutil.rmtree(cluster.directory / "releases")
        cluster.start()
        self.wait_until_running(names, RELEASE)
        self.assertEqual(self.get_active_release(), PREVIOUS_RELEASE)
        self.assertIn(f"names release {PREVIOUS_RELEASE}, which is not installed", self.read_log("validator-0"))
        self.assert_history_continues()

        self.wait_until_reported(names, RELEASE)
        self.apply_change(activate_release=RELEASE)
        self.assert_payment_applies(cluster)
        self.wait_until_running(names, RELEASE)
        self.assert_history_continues()
        self.assertEqual(self.get_active_release(), RELEASE)

    def restore_previous_backup(self):
        self.start_previous_cluster(validators=4, provers=1)
        cluster, backup = self.cluster, self.get_path("backup")
        wait_until("producer-0 has the payment",
                   lambda: cluster.fetch_node_status("producer-0")["finalized_height"] >= self.paid_height)
        with use_previous_programs():
            cluster.run_command("backup", node="producer-0", output=backup)
        cluster.stop()
        for node in cluster.list_nodes():
            shutil.rmtree(node["data_directory"])
            if node["role"] == "producer":
                cluster.run_command("restore", backup, node=node["name"])

    def recover_cluster(self):
        return self.cluster.run_command("cluster", "recover", accept="witnesses_missing", placeholder_count=0)

    def test_backup_is_restored_without_the_previous_programs(self):
        self.restore_previous_backup()
        cluster = self.cluster
        self.assertTrue(self.recover_cluster()["generation"]["suspends_payments"])
        with use_previous_programs():
            waiting_transfer = cluster.start_command("transfer", "--from", 3, to=2, amount="1.00", timeout=280)
        self.assert_error(cluster.run_command("registry", "apply", resume_payments=True, expected_exit_code=1),
                          "release_invalid", f"Activate release {RELEASE} first")
        self.wait_until_reported(self.list_names(None), RELEASE)
        self.apply_change(activate_release=RELEASE)
        self.assertIsNone(waiting_transfer.process.poll())
        cluster.run_command("registry", "apply", resume_payments=True)
        self.assertEqual(waiting_transfer.wait_for_json()["outcome"], "applied")
        self.wait_until_running(self.list_names(None), RELEASE)
        self.assert_history_continues()

    def test_command_recovers_the_previous_programs_and_then_activates_its_release(self):
        self.restore_previous_backup()
        cluster, names = self.cluster, self.list_names(None)
        self.install_release(names, PREVIOUS_RELEASE, PREVIOUS_BIN_DIRECTORY)
        self.assertFalse(self.recover_cluster()["generation"]["suspends_payments"])
        self.wait_until_running(names, PREVIOUS_RELEASE)
        cluster.run_command("registry", "apply", add_compliance_authority=7)
        self.install_until_reported(RELEASE, directory=BIN_DIRECTORY)
        self.apply_change(activate_release=RELEASE)
        self.wait_until_running(names, RELEASE)
        cluster.run_command("registry", "apply", add_compliance_authority=8)
        self.assert_history_continues()
