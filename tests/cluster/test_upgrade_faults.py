"""Activations that come too early or are withdrawn, and releases that do not start."""

import shutil
import signal
from pathlib import Path

from api_client import call_operation
from harness import BIN_DIRECTORY, wait_until
from upgrade_case import NEXT_RELEASE, RELEASE, VERSION, UpgradeTestCase


class UpgradeFaultTest(UpgradeTestCase):
    def sign_change(self, path, **options):
        return self.cluster.run_command("membership", "sign", path, key_file=self.cluster.directory / "governance.key",
                                        **options)

    def request_standby(self, name, change, is_valid=True):
        return call_operation(self.cluster.get_node(name)["url"], "startStandby", change, is_valid)

    def prepare_activation(self):
        """Starts a cluster that has installed NEXT_RELEASE. Returns the path of its signed activation."""
        self.start_cluster(validators=4, provers=1)
        self.install_until_reported()
        return self.create_signed_change(activate_release=NEXT_RELEASE)

    def create_crashing_programs(self):
        """Returns programs that pass their check, and then exit."""
        directory = self.get_path("crashing")
        shutil.copytree(self.create_programs(), directory, symlinks=True)
        (directory / "proofledger-producer").unlink()
        (directory / "proofledger-producer").write_text('#!/bin/sh\ncase "$*" in *--check*) exit 0;; esac\nexit 3\n')
        (directory / "proofledger-producer").chmod(0o755)
        return directory

    def test_activation_needs_ready_stake_and_can_be_withdrawn(self):
        self.start_cluster(provers=1)
        cluster = self.cluster
        for options, code in [({"activate_release": RELEASE}, "change_empty"),
                              ({"activate_release": "0.1"}, "membership_delta_invalid"),
                              ({"activate_release": NEXT_RELEASE, "remove": "validator-1"}, "edit_invalid")]:
            self.assert_error(self.draft_change(**options, expected_exit_code=1)[1], code)
        self.draft_change(activate_release="0.4.0", expected_exit_code=2)

        # A directory with the programs of another release does not count.
        self.install_release(["validator-5"], directory=BIN_DIRECTORY)
        self.install_until_reported(excluded_names=["validator-5", "validator-6"])
        wait_until("the check has failed", lambda: self.find_status("validator-5")["failed_release_count"] == 1)
        self.assertIn(f"this is version {VERSION}, expected release {NEXT_RELEASE}", self.read_log("validator-5"))
        self.wait_for_new_vote("validator-5")
        path, _ = self.draft_change(activate_release=NEXT_RELEASE)
        self.assert_error(self.sign_change(path, expected_exit_code=1), "upgrade_unready", "71.4% of the stake")
        status, problem = self.request_standby("producer-0", self.read_change(path))
        self.assertEqual((status, problem["code"]), (403, "governance_unauthorized"))
        self.assertEqual(self.request_standby("producer-0", {}, is_valid=False)[0], 400)
        self.sign_change(path, accept="upgrade_unready")
        self.assert_error(self.submit_change(path, expected_exit_code=1), "upgrade_unready")

        change = self.read_change(path)
        wait_until("the standby is ready", lambda: self.request_standby("producer-0", change)[1]["ready"])
        self.apply_change(withdraw=True)
        wait_until("the standby has stopped", lambda: self.find_status("producer-0")["has_standby"] == 0)
        self.assertEqual(self.request_standby("producer-0", change)[0], 409)
        self.assert_error(self.submit_change(path, expected_exit_code=1, accept="upgrade_unready"), "change_outdated")
        self.assert_payment_applies(cluster)
        self.assertEqual({self.find_status(name)["version"] for name in self.list_names(None)}, {VERSION})

    def test_release_that_fails_to_start_is_not_activated(self):
        self.start_cluster(validators=4, provers=1)
        self.install_until_reported(directory=self.create_crashing_programs())
        path = self.create_signed_change(activate_release=NEXT_RELEASE)
        self.assert_error(self.submit_change(path, expected_exit_code=1), "standby_unready", "exited with code 3")
        self.assertEqual(self.cluster.run_command("membership", "show")["release"], RELEASE)
        self.assert_payment_applies(self.cluster)

    def damage_token_registry(self):
        """Truncates the registry, which running nodes tolerate. Returns a function that repairs it."""
        self.cluster.run_command("token", "issue", accounts="0-9", output=self.get_path("app.token"))
        path = self.cluster.directory / "tokens.json"
        content = path.read_bytes()
        path.write_bytes(content[:-5])
        return lambda: path.write_bytes(content)

    def test_release_is_not_ready_once_a_file_that_it_needs_is_invalid(self):
        path = self.prepare_activation()
        repair_registry = self.damage_token_registry()
        for name in self.list_names("producer"):
            wait_until(f"the check of {name} has failed", lambda: self.find_status(name)["failed_release_count"] == 1)
        self.assertEqual(self.request_standby("producer-0", self.read_change(path))[1]["code"], "release_failed")
        self.assert_payment_applies(self.cluster)

        repair_registry()
        self.install_until_reported()
        self.submit_change(path)
        self.wait_until_running(self.list_names(None))

    def test_standby_is_the_first_victim_of_an_oom_kill_until_the_switch(self):
        path = self.prepare_activation()
        change = self.read_change(path)
        wait_until("the standby is ready", lambda: self.request_standby("producer-0", change)[1]["ready"])
        node_directory = Path(f"/proc/{self.cluster.get_node('producer-0')['pid']}")
        [standby_pid] = [pid for file in node_directory.glob("task/*/children") for pid in file.read_text().split()]
        score_file = Path(f"/proc/{standby_pid}/oom_score_adj")
        self.assertEqual(int(score_file.read_text()), 1000)

        self.submit_change(path)
        self.wait_until_running(self.list_names(None))
        self.assertEqual(score_file.read_text(), (node_directory / "oom_score_adj").read_text())

    def test_standby_survives_a_registry_that_becomes_invalid_before_the_switch(self):
        path = self.prepare_activation()
        change = self.read_change(path)
        for name in self.list_names("producer"):
            wait_until(f"the standby of {name} is ready", lambda: self.request_standby(name, change)[1]["ready"])
        repair_registry = self.damage_token_registry()
        # The warnings depend on how many nodes have withdrawn their report of NEXT_RELEASE by now.
        submission = self.start_submission(
            path, accept="upgrade_unready,release_lost,custody_lost,proving_lost,leader_lost")
        self.wait_until_running(self.list_names(None))

        repair_registry()
        submission.wait_for_result()
        self.assert_payment_applies(self.cluster)

    def test_added_node_runs_the_active_release(self):
        self.start_cluster(validators=4, provers=1)
        names = self.install_until_reported()
        self.apply_change(activate_release=NEXT_RELEASE)
        self.wait_until_running(names)
        self.wait_until_running([self.add_node("producer"), self.add_node("validator")])

        (self.create_programs() / "proofledger-aggregator").unlink()
        epoch = self.cluster.run_command("membership", "show")["epoch"]
        refusal = self.cluster.run_command("cluster", "add", "aggregator", **self.sender, expected_exit_code=1)
        self.assert_error(refusal, "release_missing", NEXT_RELEASE)
        self.assertEqual(self.cluster.run_command("membership", "show")["epoch"], epoch)

    def test_nodes_that_miss_the_activation_rejoin(self):
        self.start_cluster(provers=2, replicas=1)
        cluster = self.cluster
        late_names = ["producer-0", "prover-1", "replica-0", "validator-5"]
        names = self.install_until_reported(excluded_names=late_names)
        cluster.restart_node("validator-0")
        self.wait_for_new_vote("validator-0")
        self.install_release(["validator-5"], directory=BIN_DIRECTORY)
        path, _ = self.draft_change(activate_release=NEXT_RELEASE)
        self.sign_change(path)
        cluster.send_signal("validator-6", signal.SIGSTOP)
        self.submit_change(path, accept="upgrade_unready")
        self.assert_payment_applies(cluster)
        cluster.send_signal("validator-6", signal.SIGCONT)
        self.wait_until_running(names)

        self.wait_until_awaiting("validator-5", "release_failed")
        for name in late_names[:-1]:
            self.wait_until_awaiting(name, "release_missing")
        self.install_release(late_names)
        self.wait_until_running(late_names)
        self.erase_node("validator-1")
        cluster.restart_node("validator-1")
        for name in "validator-1", "validator-5", "validator-6":
            self.wait_for_new_vote(name)
        self.assert_audit_passes(cluster)
