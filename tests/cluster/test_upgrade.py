"""A cluster switches to releases with another protocol while it pays."""

from harness import is_process_running, wait_until
from upgrade_case import NEXT_RELEASE, RELEASE, THIRD_RELEASE, VERSION, UpgradeTestCase


class UpgradeTest(UpgradeTestCase):
    def test_all_roles_switch_twice_under_load(self):
        self.start_cluster(archives=1, aggregators=1, replicas=1, provers=2)
        cluster = self.cluster
        old_receipt, new_receipt = self.get_path("old.json"), self.get_path("new.json")
        payment = {**self.sender, "to": 1, "amount": "0.01", "idempotency_key": "before"}
        cluster.transfer(0, self.sender["from"], "1.00")
        paid = cluster.run_command("transfer", **payment, receipt=old_receipt)
        pids = [node["pid"] for node in cluster.list_nodes()]
        names = self.install_until_reported(excluded_names=["validator-6"])
        self.install_until_reported(THIRD_RELEASE)
        self.assertEqual({row["version"] for row in self.list_validators().values()}, {VERSION})
        self.assertEqual(cluster.fetch_node_status("producer-0")[f"stake_ready_for_{NEXT_RELEASE}"], 6)
        change = self.create_signed_change(activate_release=NEXT_RELEASE)

        self.start_load(self.scale.rate, 2 * self.scale.load_seconds)
        self.submit_change(change)
        self.wait_until_running(names)
        self.assertEqual(self.wait_until_awaiting("validator-6", "release_missing")["required_release"], NEXT_RELEASE)
        self.assertEqual(cluster.get_states()["validator-6"], "awaiting_release")
        findings = cluster.run_command("diagnose", expected_exit_code=1)["findings"]
        self.assertIn(("release_missing", ["validator-6"]), [(row["code"], row["nodes"]) for row in findings])
        self.assertIn(f"needs release {NEXT_RELEASE}", self.read_log("validator-6"))
        for name in names:
            if name.startswith("validator"):
                # It did not abstain until certificates or a Join had covered a restart challenge.
                self.assertNotRegex(self.read_log(name).partition("runs release")[2], "recovered at|on the strength")
            elif name.startswith(("producer", "replica")):
                self.assertIn("continuing from the standby's state", self.read_log(name))

        # The straggler skips the release that it never installed.
        self.install_until_reported(THIRD_RELEASE)
        self.apply_change(activate_release=THIRD_RELEASE)
        self.wait_until_running(self.list_names(None), THIRD_RELEASE)
        self.wait_for_new_vote("validator-6")
        self.finish_load()
        self.assertTrue(all(map(is_process_running, pids)))
        self.assertEqual(cluster.run_command("transfer", **payment)["height"], paid["height"])
        self.assert_payment_applies(cluster, receipt=new_receipt)
        for receipt in old_receipt, new_receipt:
            cluster.verify_receipt(receipt)
        wait_until("all validators report the last release", lambda: all(
            row["version"] == f"{THIRD_RELEASE}.0" and not row["ready_releases"]
            for row in self.list_validators().values()))

        # The first release's programs start the nodes. A kill of the first process must also end its successors.
        cluster.kill_node("producer-1")
        cluster.stop()
        self.assertFalse(any(map(self.find_status, self.list_names(None))))
        cluster.start()
        self.wait_until_running(self.list_names(None), THIRD_RELEASE)
        self.assert_audit_passes(cluster)
        self.assertNotEqual(cluster.run_command("membership", "show")["release"], RELEASE)
