"""Backups of running nodes, and restores of one node or of all holders."""

import shutil
import time
import unittest
from pathlib import Path

from harness import SMALL_CLUSTER, ClusterTestCase, run_command, wait_until

PRODUCERS = [f"producer-{index}" for index in range(4)]


class BackupTest(ClusterTestCase):
    shared_cluster_options = {**SMALL_CLUSTER, "validators": 4, "set": "producer.snapshot_interval_transactions=500"}

    def back_up(self, node, name, **options):
        return self.cluster.run_command("backup", node=node, output=self.get_path(name), **options)

    def erase_node(self, name):
        self.cluster.kill_node(name)
        shutil.rmtree(self.cluster.get_node(name)["data_directory"])

    def test_backup_under_load_restores_a_producer(self):
        load = self.cluster.start_command("bench", rate=1000, seconds=4)
        wait_until("a snapshot exists", lambda: self.cluster.fetch_node_status("producer-1")["snapshot_height"])
        report = self.back_up("producer-1", "loaded")
        self.assertGreater(report["snapshot_height"], 0)
        self.assertEqual((report["has_key"], report["corrupt_files"]), (False, []))
        self.erase_node("producer-1")
        self.cluster.run_command("restore", self.get_path("loaded"), node="producer-1")
        self.cluster.restart_node("producer-1")
        self.cluster.wait_until_ready("producer-1")
        self.assertEqual(load.wait_for_json()["unresolved"], 0)
        log = (self.cluster.directory / "logs/producer-1.log").read_text()
        self.assertIn(f"accounts at height {report['snapshot_height']};", log)
        self.assertNotIn("discarding the outcome index", log)
        self.assert_audit_passes(self.cluster)

    def test_all_holders_are_restored_if_one_backup_is_current(self):
        for name in PRODUCERS[1:]:
            self.back_up(name, f"old-{name}")
        payment = self.assert_payment_applies(self.cluster, nonce=900_000)
        # Custody now needs all three other holders, so every final block is on the disk of the first.
        self.cluster.kill_node(PRODUCERS[1])
        self.assert_payment_applies(self.cluster)
        for name in PRODUCERS[2:] + PRODUCERS[:1]:
            self.cluster.kill_node(name)
        self.back_up(PRODUCERS[0], f"old-{PRODUCERS[0]}")
        for name in PRODUCERS:
            shutil.rmtree(self.cluster.get_node(name)["data_directory"])
            self.cluster.run_command("restore", self.get_path(f"old-{name}"), node=name)
        self.cluster.start()
        self.assertEqual(self.assert_payment_applies(self.cluster, nonce=900_000)["height"], payment["height"])
        self.assert_payment_applies(self.cluster)
        self.assert_audit_passes(self.cluster)

    def test_restored_validator_has_no_voting_record_and_rejoins(self):
        self.assertEqual(self.back_up("validator-2", "validator")["excluded_files"],
                         ["confirmed-height", "voting-record", "voting-start-id"])
        self.erase_node("validator-2")
        self.cluster.run_command("restore", self.get_path("validator"), node="validator-2")
        self.cluster.restart_node("validator-2")
        self.cluster.wait_until_ready("validator-2")
        self.assertIn("no intact voting record", (self.cluster.directory / "logs/validator-2.log").read_text())

    def test_backup_omits_the_voting_record_of_a_holder(self) -> None:
        self.assertTrue((self.cluster.directory / "data/producer-2/consensus/voting-record").exists())
        self.back_up("producer-2", "holder")
        self.assertEqual(list(self.get_path("holder").rglob("voting-*")), [])

    def test_incremental_backup_links_intact_unchanged_files(self):
        self.back_up("producer-2", "source")
        data_directory = self.get_path("stopped")
        run_command("restore", self.get_path("source"), data_directory=data_directory)
        # A backup does not trust a timestamp of the last two seconds.
        time.sleep(3)
        first, second, third = (self.get_path(name) for name in ("first", "second", "third"))
        run_command("backup", data_directory=data_directory, output=first)
        report = run_command("backup", data_directory=data_directory, output=second, previous=first)
        self.assertEqual(report["copied_bytes"], 0)
        next(first.rglob("*.blocks")).write_bytes(b"damaged")
        output = run_command("restore", second, verify_only=True, expected_exit_code=1)
        self.assert_error(output, "backup_damaged", ".blocks")
        report = run_command("backup", data_directory=data_directory, output=third, previous=second)
        self.assertGreater(report["copied_bytes"], 0)
        run_command("restore", third, verify_only=True)

    def test_key_is_included_only_on_request(self):
        key_file = self.cluster.directory / "keys/producer-3.key"
        stray_key = Path(self.cluster.get_node("producer-3")["data_directory"]) / "node.key"
        shutil.copy(key_file, stray_key)
        self.assertEqual(self.back_up("producer-3", "keyless")["excluded_files"], ["node.key"])
        stray_key.unlink()
        self.assertTrue(self.back_up("producer-3", "keyed", include_key=key_file)["has_key"])
        self.assertEqual(self.get_path("keyed/key").read_bytes(), key_file.read_bytes())
        self.assertEqual(self.get_path("keyed/key").stat().st_mode & 0o777, 0o600)

    def test_output_inside_a_linked_store_is_refused(self):
        self.back_up("producer-0", "linked")
        source = self.get_path("linked-source")
        run_command("restore", self.get_path("linked"), data_directory=source)
        for link in (source / "blocks", min(source.glob("blocks/*/*.blocks")).parent):
            target = link.rename(self.get_path(f"volume-{link.name}"))
            link.symlink_to(target)
            result = run_command("backup", data_directory=source, output=target / "backup", expected_exit_code=1)
            self.assert_error(result, "output_invalid", "inside the data directory")
            run_command("backup", data_directory=source, output=f"{target}-backup")

    def test_output_check_resolves_every_link_and_ends_at_cycles(self):
        source, volume = self.get_path("cyclic-source"), self.get_path("cyclic-volume")
        (source / "headers").mkdir(parents=True)
        volume.mkdir()
        (source / "blocks").symlink_to(volume)
        self.get_path("volume-alias").symlink_to(volume)
        output = self.get_path("missing/../volume-alias/backup")
        self.assert_error(run_command("backup", data_directory=source, output=output, expected_exit_code=1),
                          "output_invalid", "inside the data directory")
        for name in ("first", "second"):
            (source / name).symlink_to(source)
        self.assert_error(run_command("backup", data_directory=source, output=source.parent, expected_exit_code=1),
                          "output_invalid", "not empty")

    def test_bad_input_changes_nothing(self):
        backup, target = self.get_path("refusals"), self.get_path("target")
        self.back_up("producer-0", "refusals")
        self.assert_error(self.back_up("producer-0", "refusals", expected_exit_code=1), "output_invalid")
        self.assert_error(self.back_up("prover-0", "prover", expected_exit_code=1), "data_directory_invalid")
        self.assert_error(self.back_up("nobody", "nobody", expected_exit_code=1), "node_unknown")

        def fail_to_restore(data_directory):
            return run_command("restore", backup, data_directory=data_directory, expected_exit_code=1)

        live_directory = self.cluster.get_node("producer-0")["data_directory"]
        self.assert_error(fail_to_restore(live_directory), "data_directory_in_use")
        self.assert_error(fail_to_restore(backup / "data"), "data_directory_not_empty")
        next(backup.rglob("*.headers")).write_bytes(b"damaged")
        self.assert_error(fail_to_restore(target), "backup_damaged", ".headers")
        self.assertEqual(list(target.iterdir()), [])
        (backup / "manifest").unlink()
        self.assert_error(fail_to_restore(target), "backup_incomplete")


if __name__ == "__main__":
    unittest.main()
