"""A failed read of a snapshot neither deletes the file nor halts a chain that depends on it."""

import json
import os
import re
import shutil
from pathlib import Path

from api_client import make_transfer, sign_transactions
from harness import ClusterTestCase, flip_bit, send_http_request, wait_until
from test_backup_disk_faults import inject_unreadable_page

HOLDER = "producer-0"


class UnreadableSnapshotTest(ClusterTestCase):
    def setUp(self) -> None:
        self.cluster = self.workspace.start_cluster(validators=4, provers=1, account_mode="legacy",
                                                    set="producer.snapshot_interval_transactions=1000")
        self.names = [node["name"] for node in self.cluster.list_nodes("producer")]
        batch = sign_transactions(self.cluster, [(5, 0, make_transfer(6, 1))])
        _, response = send_http_request(self.cluster.get_node(HOLDER)["url"] + "/v1/transactions/batch?wait=final",
                                        json.dumps({"transactions": batch}))
        self.assertIn(response["results"][0]["status"], ("final", "pending"))
        self.early_signature = bytes.fromhex(batch[0]["signature"])
        self.assert_payment_applies(self.cluster)

        def run_load_and_check_snapshots() -> bool:
            self.cluster.run_command("bench", rate=200, seconds=1)
            return all(self.cluster.fetch_node_status(name)["snapshot_height"] for name in self.names)

        wait_until("each holder has a snapshot", run_load_and_check_snapshots)
        # HOLDER cannot read the first page of the inode that this path names.
        self.fault_link = self.get_path("bad-inode")

    def get_data_directory(self, name: str) -> Path:
        return Path(self.cluster.get_node(name)["data_directory"])

    def stop_holder_with_one_snapshot(self) -> Path:
        self.cluster.kill_node(HOLDER)
        *older_paths, path = sorted(self.get_data_directory(HOLDER).glob("snapshots/*.snapshot"))
        for older_path in older_paths:
            older_path.unlink()
        return path

    def lose_early_block_and_other_snapshots(self) -> None:
        for name in self.names[1:]:
            self.cluster.kill_node(name)
            shutil.rmtree(self.get_data_directory(name) / "snapshots")
        for name in self.names:
            path = min(self.get_data_directory(name).rglob("*.blocks"))
            # A sector tag can split one of the two substrings.
            offset = max(path.read_bytes().find(self.early_signature[index:index + 8]) for index in (0, 32))
            self.assertGreater(offset, 0)
            flip_bit(path, offset)

    def start_holders(self, names: list[str]) -> None:
        with inject_unreadable_page(self.fault_link, 0):
            for name in names:
                self.cluster.restart_node(name)

    def wait_for_log_record(self, text: str) -> None:
        wait_until(f"{HOLDER} logs '{text}'",
                   lambda: text in (self.cluster.directory / f"logs/{HOLDER}.log").read_text())

    def wait_for_height(self, field_name: str, height: int) -> None:
        wait_until(f"{field_name} reaches {height}",
                   lambda: self.cluster.fetch_node_status(HOLDER).get(field_name, 0) >= height)

    def assert_chain_resumes(self) -> None:
        for name in self.names:
            self.cluster.wait_until_ready(name)
        self.assert_payment_applies(self.cluster)

    def test_only_snapshot_loads_after_a_transient_read_error(self) -> None:
        os.link(self.stop_holder_with_one_snapshot(), self.fault_link)
        self.lose_early_block_and_other_snapshots()
        self.start_holders(self.names)
        self.wait_for_log_record("rejecting the snapshot")
        self.fault_link.unlink()
        self.assert_chain_resumes()

    def test_running_holder_replaces_an_unreadable_snapshot(self) -> None:
        path = self.stop_holder_with_one_snapshot()
        self.lose_early_block_and_other_snapshots()
        self.start_holders([HOLDER])
        self.wait_for_height("snapshot_height", int(path.stem))
        os.link(path, self.fault_link)
        self.start_holders(self.names[1:])
        self.wait_for_log_record("cannot serve a snapshot")
        self.assert_chain_resumes()

    def test_replay_keeps_a_snapshot_after_a_read_error(self) -> None:
        path = self.stop_holder_with_one_snapshot()
        os.link(path, self.fault_link)
        # Retention would remove the file after two newer snapshots.
        config_file = Path(self.cluster.get_node(HOLDER)["config_file"])
        text, match_count = re.subn(r"(?m)^(snapshot_interval_transactions) = .*$", r"\1 = 100000000",
                                    config_file.read_text())
        self.assertEqual(match_count, 1)
        config_file.write_text(text)
        self.start_holders([HOLDER])
        self.wait_for_log_record("skipping the snapshot")
        self.wait_for_height("finalized_height", self.assert_payment_applies(self.cluster)["height"])
        self.wait_for_height("finalized_height", self.assert_payment_applies(self.cluster)["height"])
        self.assertTrue(path.exists())
        self.assertEqual(self.cluster.fetch_node_status(HOLDER)["snapshot_height"], 0)
        self.fault_link.unlink()
        self.wait_for_height("snapshot_height", int(path.stem))
        self.assertEqual(list(path.parent.iterdir()), [path])
