"""`proofledger diagnose` on real clusters with each cause of a stall."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from harness import TIMEOUT_SECONDS, ClusterTestCase, Command, run_command, wait_until

TOPOLOGY = """
[[hosts]]
name = "server"
address = "127.0.0.1"
core_count = 2
producer_count = 4
prover_count = 1
validator_count = 2
validator_stake = 30

[[hosts]]
name = "homes"
address = "127.0.0.1"
core_count = 2
validator_count = 4
validator_stake = 10
"""


def wait_for_diagnosis(state, codes, **options):
    """Returns the first diagnosis with `state` and exactly the finding `codes`, and its findings by code."""
    def find_diagnosis():
        command = Command("diagnose", json=True, **{"stall_seconds": 4, **options})
        command.process.wait(TIMEOUT_SECONDS)
        diagnosis = command.wait_for_json(command.process.returncode)
        assert command.process.returncode == (0 if diagnosis["state"] == "healthy" else 1), diagnosis
        findings = {finding["code"]: finding for finding in diagnosis["findings"]}
        return (diagnosis, findings) if (diagnosis["state"], list(findings)) == (state, codes) else None

    return wait_until(f"the diagnosis is {state} with {codes}", find_diagnosis)


class DiagnoseTest(ClusterTestCase):
    def test_no_quorum_names_the_missing_stake_from_one_producer(self):
        self.get_path("topology.toml").write_text(TOPOLOGY)
        cluster = self.workspace.add_cluster()
        cluster.start(topology=self.get_path("topology.toml"), wallets=100, host="homes", no_wait=True)
        cluster.start(host="server")
        url = cluster.get_node("producer-2")["url"]
        wait_for_diagnosis("healthy", [], urls=url)

        cluster.kill_node("validator-1")
        wait_for_diagnosis("degraded", ["stake_low"], urls=url)
        cluster.kill_node("validator-4")
        wait_until("both are missing", lambda: len(
            wait_for_diagnosis("stalled", ["no_quorum"], urls=url)[0]["missing_validators"]) == 2)
        diagnosis, _ = wait_for_diagnosis("stalled", ["no_quorum"], urls=url)
        self.assertEqual(diagnosis["missing_validators"], [{"name": "validator-1", "stake": "30", "percent": 30},
                                                           {"name": "validator-4", "stake": "10", "percent": 10}])
        text = Command("diagnose", urls=url, stall_seconds=4).wait_for_text(1)
        self.assertIn("There is no quorum. Validators with 60.0% of the stake vote", text)
        self.assertIn("Missing: validator-1 (30%), validator-4 (10%).", text)

        cluster.restart_node("validator-1")
        wait_for_diagnosis("healthy", [], urls=url)

    def test_producers_down_and_custody_short(self):
        cluster = self.workspace.start_cluster()
        self.assert_payment_applies(cluster)
        cluster.kill_node("producer-3")
        _, findings = wait_for_diagnosis("degraded", ["producers_down"], cluster=cluster.directory)
        self.assertEqual(findings["producers_down"]["nodes"], ["producer-3"])

        cluster.kill_node("producer-1")
        _, findings = wait_for_diagnosis("stalled", ["producers_down", "custody_short", "copies_low"],
                                         cluster=cluster.directory)
        self.assertIn("only when 3 holders", findings["custody_short"]["message"])
        self.assertEqual(findings["custody_short"]["nodes"], ["producer-1", "producer-3"])

        cluster.stop()
        wait_for_diagnosis("unreachable", ["producers_down"], cluster=cluster.directory)

    def test_holders_that_await_the_validators_after_a_restart_are_no_custody_shortage(self):
        cluster = self.workspace.start_cluster(validators=4)
        self.assert_payment_applies(cluster)
        absent_names = ["validator-0", "validator-1"]
        for name in absent_names:
            cluster.kill_node(name)

        def has_unavailable_block(height_field):
            statuses = [cluster.fetch_node_status(f"producer-{index}") for index in range(4)]
            return all(status["executed_height"] > status[height_field] for status in statuses)

        wait_until("a block is not final", lambda: has_unavailable_block("finalized_height"))
        wait_for_diagnosis("stalled", ["no_quorum"], cluster=cluster.directory)
        names = [name for name, state in cluster.get_states().items() if state != "stopped"]
        for name in names:
            cluster.kill_node(name)
        for name in names:
            cluster.restart_node(name)
        wait_until("the holders have replayed that block", lambda: has_unavailable_block("available_height"))

        def find_codes_without_quorum():
            command = Command("diagnose", json=True, stall_seconds=4, cluster=cluster.directory)
            command.process.wait(TIMEOUT_SECONDS)
            codes = [finding["code"] for finding in command.wait_for_json(command.process.returncode)["findings"]]
            return codes if "no_quorum" in codes else None

        codes = wait_until("the quorum is reported missing", find_codes_without_quorum)
        self.assertNotIn("custody_short", codes)
        self.assertNotIn("holders_lagging", codes)

    def test_proving_behind(self):
        cluster = self.workspace.start_cluster(provers=1, set=["prover.thread_count=1",
                                                               "proof_profile.transfer_cpu_us=20000"])
        load = cluster.start_command("bench", rate=2000, seconds=1, timeout=280)
        self.addCleanup(load.process.kill)

        def find_message():
            command = Command("diagnose", cluster=cluster.directory, stall_seconds=2)
            output = command.process.communicate(timeout=TIMEOUT_SECONDS)[0]
            return output if "Proving is behind" in output else None

        self.assertIn("1 prover threads are connected", wait_until("proving is behind", find_message))
        cluster.kill_node("prover-0")
        _, findings = wait_for_diagnosis("stalled", ["provers_down", "proving_behind"], cluster=cluster.directory)
        self.assertEqual(findings["provers_down"]["nodes"], ["prover-0"])

    def test_disk_full_is_reported_and_the_node_resumes(self):
        cluster = self.workspace.start_cluster(producers=3)
        self.assert_payment_applies(cluster)
        cluster.kill_node("producer-1")
        directory = Path(cluster.get_node("producer-1")["data_directory"])
        shutil.move(directory, self.get_path("data"))
        directory.mkdir()
        if subprocess.run(["mount", "--types", "tmpfs", "--options", "size=256m", "tmpfs", directory]).returncode != 0:
            self.skipTest("mounting a tmpfs requires privileges")
        try:
            shutil.copytree(self.get_path("data"), directory, dirs_exist_ok=True)
            cluster.restart_node("producer-1")
            wait_for_diagnosis("healthy", [], cluster=cluster.directory)

            (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (8 << 20)))
            load = cluster.start_command("bench", rate=200, seconds=2, timeout=280)
            _, findings = wait_for_diagnosis("stalled", ["disk_full", "producers_down", "custody_short", "copies_low"],
                                             cluster=cluster.directory)
            self.assertEqual(findings["disk_full"]["nodes"], ["producer-1"])

            cluster.kill_node("producer-1")
            (directory / "remainder").write_bytes(bytes(shutil.disk_usage(directory).free))
            cluster.restart_node("producer-1")
            self.assertEqual(cluster.fetch_node_status("producer-1")["disk_full"], 1)

            # RocksDB aborts like this if a write fails before the node has seen the full disk.
            log_file = Path(cluster.get_node("producer-1")["log_file"])
            os.kill(cluster.get_node("producer-1")["pid"], signal.SIGABRT)
            wait_until("the producer waits again",
                       lambda: "started on chain" in log_file.read_text().partition("is full: starting again")[2])
            self.assertEqual(cluster.fetch_node_status("producer-1")["disk_full"], 1)

            (directory / "filler").unlink()
            self.assertEqual(load.wait_for_json()["finalized"], 400)
            wait_for_diagnosis("healthy", [], cluster=cluster.directory)
            self.assert_audit_passes(cluster)
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)

    def test_bad_usage(self):
        self.assert_error(run_command("diagnose", expected_exit_code=2), "usage_invalid", "--cluster or --urls")
        self.assert_error(run_command("diagnose", urls="127.0.0.1:1", expected_exit_code=2), "usage_invalid", "http://")
