"""Outdated and newly created voting records halt the chain instead of forking it."""

import copy
import os
import shutil
import subprocess
import time
import unittest

from harness import BIN_DIRECTORY, TIMEOUT_SECONDS, ClusterTestCase, run_command, send_http_request, wait_until
from known_failure import expect_known_failure
from restore_case import read_finality, report_conflict


def run_daemon(cluster, name, *flags):
    arguments = [BIN_DIRECTORY / f"proofledger-{name.partition('-')[0]}", "--config",
                 cluster.directory / f"config/{name}.toml", *flags]
    return subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)


class VotingRecordTest(ClusterTestCase):
    def save_images(self, cluster):
        cluster.stop()
        shutil.copytree(cluster.directory, self.get_path("image"))

    def roll_back_nodes(self, cluster, names):
        """Acts like the rollback of a block device: the marker keeps its inode, and the start id is rolled back too."""
        for name in names:
            directory, image = cluster.directory / "data" / name, self.get_path("image/data") / name
            for marker in directory.glob("voting-sequence/*"):
                marker.rename(next(image.glob("voting-sequence/*")))
            shutil.rmtree(directory)
            image.rename(directory)
            for path in self.get_path("image/keys").glob(f"{name}.*"):
                shutil.copy(path, cluster.directory / "keys")
        cluster.remove_fallback_start_ids()

    def test_superseded_directories_have_no_records(self):
        cluster = self.workspace.start_cluster(validators=4)
        names = ["validator-0", "validator-1"]
        for name in names:
            cluster.kill_node(name)
            (cluster.directory / "data" / name).rename(self.get_path(f"old-{name}"))
            cluster.restart_node(name)
            wait_until(f"{name} votes", lambda: cluster.fetch_node_status(name)["votes_total"])
        cluster.stop()

        def swap_directories(saved_prefix, restored_prefix):
            for name in names:
                (cluster.directory / "data" / name).rename(self.get_path(f"{saved_prefix}-{name}"))
                self.get_path(f"{restored_prefix}-{name}").rename(cluster.directory / "data" / name)

        swap_directories("new", "old")
        self.assert_error(cluster.start(expected_exit_code=1), "voting_records_lost")
        swap_directories("old", "new")
        cluster.start()
        cluster.stop()
        swap_directories("new", "old")
        for name in names:
            (cluster.directory / f"keys/{name}.key.start-id").unlink()
        self.assert_error(cluster.start(expected_exit_code=1), "voting_records_lost")
        swap_directories("old", "new")
        cluster.start()

    def test_new_records_are_useless_after_the_genesis(self):
        cluster = self.workspace.start_cluster(validators=4)
        cluster.stop()
        names = ["validator-0", "validator-1"]
        for name in names:
            shutil.rmtree(cluster.directory / "data" / name)
            self.assertIn("voting_record_exists", run_daemon(cluster, name, "--initialize", "--development").stderr)
            (cluster.directory / f"keys/{name}.key.start-id").unlink()
        shutil.rmtree(cluster.directory / "initialized-hosts")
        cluster.start(no_wait=True)
        for name in names:
            self.assertTrue((cluster.directory / "data" / name / "voting-record").exists())
            wait_until(f"{name} has no record", lambda: cluster.fetch_node_status(name)["has_voting_record"] == 0)
            self.assertEqual(cluster.fetch_node_status(name)["joins_total"], 0)
        cluster.run_command("cluster", "recover")
        self.assert_payment_applies(cluster)

    def test_start_id_copies_void_new_records_on_erased_disks(self) -> None:
        cluster = self.workspace.start_cluster(validators=4, provers=1)
        self.assert_payment_applies(cluster)
        cluster.stop()
        for name in ("data", "initialized-hosts"):
            shutil.rmtree(cluster.directory / name)
        for path in cluster.directory.glob("keys/*.start-id"):
            path.unlink()
        self.assert_error(cluster.start(expected_exit_code=1), "voting_records_lost")

    def test_repeated_installation_keeps_the_start_id(self):
        cluster = self.workspace.add_cluster()
        cluster.run_command("cluster", "create", producers=4, provers=1, validators=1, wallets=10)
        root = self.get_path("root")
        (root / "etc").mkdir(parents=True)
        (root / "etc/passwd").write_text(f"proofledger-validator:x:{os.getuid()}:{os.getgid()}::/:/bin/false\n")
        (cluster.directory / "keys/validator-0.key.start-id").write_text("before the installation")
        run_daemon(cluster, "validator-0", "--install", "0", "--prefix", root).check_returncode()
        [installed_file] = (root / "var/lib/proofledger-start-ids/validator-0").iterdir()
        self.assertEqual(installed_file.read_text(), "before the installation")
        installed_file.write_text("after a start")
        shutil.rmtree(root / "etc/proofledger/validator-0")
        run_daemon(cluster, "validator-0", "--install", "0", "--prefix", root).check_returncode()
        self.assertEqual(installed_file.read_text(), "after a start")

    def test_redeployed_key_directory_keeps_the_record(self):
        cluster = self.workspace.start_cluster(validators=1, provers=1)
        cluster.stop()
        (cluster.directory / "keys/validator-0.key.start-id").unlink()
        cluster.start(no_wait=True)
        self.assertEqual(cluster.fetch_node_status("validator-0")["has_voting_record"], 1)
        self.assert_payment_applies(cluster)

    def test_record_without_any_start_id_file_is_ignored(self):
        cluster = self.workspace.start_cluster(validators=1, provers=1)
        cluster.stop()
        (cluster.directory / "keys/validator-0.key.start-id").unlink()
        cluster.remove_fallback_start_ids()
        self.assert_error(cluster.start(expected_exit_code=1), "voting_records_lost")

    def test_interrupted_initialization_is_repeated(self):
        cluster = self.workspace.add_cluster()
        cluster.run_command("cluster", "create", producers=4, provers=1, validators=1, wallets=10)
        directory = cluster.directory / "data/validator-0"
        (directory / "voting-sequence").mkdir(parents=True)
        (directory / "voting-sequence/0").touch()
        (directory / "voting-record").mkdir()
        self.assert_error(cluster.start(expected_exit_code=1), "node_exited", "voting-record")
        (directory / "voting-record").rmdir()
        (directory / "voting-record").touch()
        cluster.start()

    def test_rolled_back_site_waits_for_the_unreachable_one(self):
        cluster = self.workspace.start_cluster(producers=7, provers=1)
        site_a, site_b, site_c = ([f"{role}-{index}" for role in ("producer", "validator") for index in indexes]
                                  for indexes in ([0, 1, 2], [3, 4], [5, 6]))
        self.save_images(cluster)
        cluster.start()
        for name in site_c:
            cluster.kill_node(name)
        payment = self.assert_payment_applies(cluster, nonce=7)
        for name in site_a + site_b:
            cluster.kill_node(name)
        self.roll_back_nodes(cluster, site_a)
        for name in site_a + site_c:
            cluster.restart_node(name)
        wait_until("validator-0 has decided on a Join",
                   lambda: any(map(cluster.fetch_node_status("validator-0").get, ["awaits_holders", "joins_total"])))
        self.assertEqual(cluster.fetch_node_status("validator-0")["joins_total"], 0)
        cluster.start()
        self.assertEqual(cluster.run_command("wallet", "status", wallet=1, nonce=7)["height"], payment["height"])
        self.assert_audit_passes(cluster)

    def lose_payment_in_rollback(self, cluster):
        """Returns the balances after a payment whose receipt is in lost.json, and which the rollback then reverts."""
        self.save_images(cluster)
        cluster.start()
        self.assert_payment_applies(cluster, receipt=self.get_path("lost.json"))
        balances = cluster.export_balances()
        cluster.stop()
        self.roll_back_nodes(cluster, [node["name"] for node in cluster.list_nodes()])
        cluster.start()
        return balances

    def test_receipt_from_before_a_rollback_alerts_the_operator_and_halts_nothing(self):
        cluster = self.workspace.start_cluster(validators=4)
        self.lose_payment_in_rollback(cluster)
        finality = read_finality(self.get_path("lost.json"))
        forged = copy.deepcopy(finality)
        forged["certificate"]["vote"]["challenge_root"] = "01" * 32
        self.assert_payment_applies(cluster, receipt=self.get_path("current.json"))
        for ignored in (forged, read_finality(self.get_path("current.json"))):
            report_conflict(cluster, "producer-1", ignored)
        report_conflict(cluster, "producer-0", finality)

        def pay_and_fetch_conflict_height():
            self.assert_payment_applies(cluster)
            return cluster.fetch_node_status("producer-0")["conflict_height"]

        height = wait_until("producer-0 has the conflict", pay_and_fetch_conflict_height)
        self.assertEqual(height, int(finality["headers"][0]["height"]))
        cluster.restart_node("producer-0")
        cluster.wait_until_ready("producer-0")
        self.assert_payment_applies(cluster)
        findings = cluster.run_command("diagnose", expected_exit_code=1)["findings"]
        [finding] = [finding for finding in findings if finding["code"] == "finality_conflict"]
        self.assertEqual(finding["nodes"], ["producer-0"])
        _, own_block = send_http_request(f"{cluster.get_node('producer-1')['url']}/v1/blocks/{height}")
        self.assertIn(f"at height {height}, where producer-0 has header {own_block['header_hash']}", finding["message"])
        self.assertTrue((cluster.directory / "data/producer-0/evidence/conflicting-finality").exists())

        self.assertEqual(cluster.run_command("cluster", "recover", allow_payments=True,
                                             declare_loss=True)["generation"]["lock_height"], 0)
        wait_until("the alert has cleared", lambda: cluster.fetch_node_status("producer-0")["conflict_height"] == 0)
        self.assert_payment_applies(cluster)
        self.assert_audit_passes(cluster)

    def test_rollback_of_every_disk_reverts_no_payment(self):
        cluster = self.workspace.start_cluster(validators=4)
        balances = self.lose_payment_in_rollback(cluster)
        resumed_balances = cluster.export_balances()
        with expect_known_failure("the rollback of every disk cannot be told from a power loss"):
            self.assertEqual(resumed_balances, balances)

    def test_undeclared_rollback_gives_away_no_wallet_and_skips_no_outcome(self):
        cluster = self.workspace.start_cluster(validators=4, provers=1)
        alice_key, bob_key = (run_command("key", "create", self.get_path(name))["public_key"] for name in ("a", "b"))
        recovery = {"wallet": 10, "recovery_wallet": 7}
        delay_seconds, margin_seconds = 15, 10
        cluster.run_command("wallet", "recovery", "set", **recovery, recovery_delay=delay_seconds)
        cluster.run_command("wallet", "recovery", "request", **recovery, public_key=bob_key)
        due_time = time.monotonic() + delay_seconds + margin_seconds
        self.save_images(cluster)
        cluster.start()
        cluster.run_command("wallet", "recovery", "cancel", wallet=10)
        alice = cluster.run_command("wallet", "open", registrar=0, public_key=alice_key)

        def fetch_page(query):
            def try_request():
                response = send_http_request(f"{cluster.get_node('producer-0')['url']}/v1/outcomes?{query}")
                return response[0] != 503 and response

            return wait_until("producer-0 answers", try_request)

        cursor = fetch_page("from_height=1")[1]["next_cursor"]
        lost_height = cluster.fetch_node_status("producer-0")["finalized_height"]
        cluster.stop()
        self.roll_back_nodes(cluster, [node["name"] for node in cluster.list_nodes()])
        time.sleep(max(0, due_time + 1 - time.monotonic()))
        cluster.start()

        completion = cluster.start_command("wallet", "recovery", "complete", **recovery, public_key=bob_key)
        self.assertEqual(completion.wait_for_result()["outcome"], "recovery_delay_pending")
        bob = cluster.run_command("wallet", "open", registrar=0, public_key=bob_key)
        with expect_known_failure("lost addresses get new owners until the rollback is declared"):
            self.assertNotEqual(bob["address"], alice["address"])
        wait_until("the chain has passed the cursor",
                   lambda: int(self.assert_payment_applies(cluster)["height"]) > lost_height)
        status_code, _ = fetch_page(f"cursor={cursor}")
        self.assertIn(status_code, (200, 400))
        with expect_known_failure("before the first generation, next_cursor names no block"):
            self.assertEqual(status_code, 400)


if __name__ == "__main__":
    unittest.main()
