"""Nodes start with an unreadable sector in a file whose content has another copy."""

import os
from pathlib import Path
from unittest import mock

from harness import ClusterTestCase, wait_until
from known_failure import expect_known_failure
from test_backup_disk_faults import PAGE_SIZE, inject_unreadable_page

HOLDER = "producer-2"
VALIDATOR = "validator-1"


class UnreadableSectorTest(ClusterTestCase):
    def setUp(self) -> None:
        self.cluster = self.workspace.start_cluster(validators=4, set="producer.snapshot_interval_transactions=500")
        self.assert_payment_applies(self.cluster)

    def get_data_directory(self, name: str) -> Path:
        return Path(self.cluster.get_node(name)["data_directory"])

    def assert_node_starts(self, name: str, path: Path, offset: int) -> None:
        """Starts the stopped node `name` with an unreadable page at `offset` in the current inode of `path`."""
        link = self.get_path("bad-inode")
        link.unlink(missing_ok=True)
        os.link(path, link)
        with inject_unreadable_page(link, offset):
            self.cluster.restart_node(name)
        wait_until(f"{name} is ready or has exited", lambda: self.cluster.get_states()[name] in ("ready", "stopped"))
        self.assert_payment_applies(self.cluster)
        self.assertNotEqual(self.cluster.get_states()[name], "stopped")

    def test_final_certificate(self) -> None:
        for offset in (0, PAGE_SIZE):
            self.cluster.kill_node(HOLDER)
            self.assert_node_starts(HOLDER, self.get_data_directory(HOLDER) / "blocks/final-certificate", offset)

    def test_newest_headers_and_certificates(self) -> None:
        for name, pattern in ((HOLDER, "*.headers"), (HOLDER, "*.certificates"), (VALIDATOR, "*.headers")):
            self.cluster.kill_node(name)
            path = max(self.get_data_directory(name).rglob(pattern))
            self.assert_node_starts(name, path, (path.stat().st_size - 1) // PAGE_SIZE * PAGE_SIZE)
        self.assert_audit_passes(self.cluster)

    def test_first_pages_of_headers_and_certificates(self) -> None:
        for name in (HOLDER, VALIDATOR):
            wait_until(f"{name} has a final header", lambda: self.cluster.fetch_node_status(name)["finalized_height"])
            self.cluster.kill_node(name)
            path = max(self.get_data_directory(name).rglob("*.headers"))
            with mock.patch.dict(os.environ, PROOFLEDGER_SECOND_BAD_PAGE_FILE=str(path.with_suffix(".certificates"))):
                self.assert_node_starts(name, path, 0)
        self.assert_audit_passes(self.cluster)

    def test_backup_has_the_headers_of_an_unreadable_page(self) -> None:
        def has_partly_filled_page() -> bool:
            self.assert_payment_applies(self.cluster)
            self.cluster.kill_node(HOLDER)
            if 0 < path.stat().st_size % PAGE_SIZE <= PAGE_SIZE // 2:
                return True
            self.cluster.restart_node(HOLDER)
            return False

        wait_until(f"{HOLDER} has a final header", lambda: self.cluster.fetch_node_status(HOLDER)["finalized_height"])
        path = max(self.get_data_directory(HOLDER).rglob("*.headers"))
        wait_until("the header file has two pages",
                   lambda: self.assert_payment_applies(self.cluster) and path.stat().st_size > PAGE_SIZE)
        wait_until("the next headers belong in the last page", has_partly_filled_page)
        offset = path.stat().st_size // PAGE_SIZE * PAGE_SIZE
        self.assert_node_starts(HOLDER, path, offset)
        wait_until("the newest header is in a later page",
                   lambda: self.assert_payment_applies(self.cluster) and path.stat().st_size > offset + 2 * PAGE_SIZE)
        # The page is readable for this process.
        report = self.cluster.start_command("backup", node=HOLDER, output=self.get_path("backup")).wait_for_result()
        missing_header_count = report["missing_headers"]
        with expect_known_failure("a backup omits the headers that are only in headers/replacements"):
            self.assertEqual(missing_header_count, 0)

    def test_offsets_and_handovers(self) -> None:
        self.cluster.run_command("cluster", "add", "validator")
        directory = self.get_data_directory(HOLDER)
        wait_until("the hand-over has a spare copy", lambda: any(
            path.stat().st_size >= PAGE_SIZE for path in directory.glob("handovers.spare")))
        for path in (directory / "handovers", min(directory.rglob("*.offsets"))):
            self.cluster.kill_node(HOLDER)
            self.assert_node_starts(HOLDER, path, 0)
        self.assertEqual(self.cluster.fetch_node_status(HOLDER)["epoch"], 1)
        self.assert_audit_passes(self.cluster)

    def test_start_id_files(self) -> None:
        # Each payment then needs the vote of VALIDATOR, and so its voting record.
        self.cluster.kill_node("validator-0")
        self.assert_payment_applies(self.cluster)
        for path in (self.get_data_directory(VALIDATOR) / "voting-start-id",
                     self.get_data_directory(VALIDATOR) / "confirmed-height",
                     self.cluster.directory / f"keys/{VALIDATOR}.key.start-id"):
            self.cluster.kill_node(VALIDATOR)
            self.assert_node_starts(VALIDATOR, path, 0)

    def test_files_that_can_be_lost(self) -> None:
        for name, relative_path in ((VALIDATOR, "headers/pruned-height"), (HOLDER, "headers/pruned-height"),
                                    (HOLDER, "pruned-height"), (HOLDER, "headers/pending-records"),
                                    (HOLDER, "evidence/invalid-batch-0")):
            self.cluster.kill_node(name)
            path = self.get_data_directory(name) / relative_path
            path.write_bytes(bytes(PAGE_SIZE))
            self.assert_node_starts(name, path, 0)
            self.cluster.kill_node(name)
            path.unlink(missing_ok=True)
            self.cluster.restart_node(name)

    def test_first_headers_of_a_chain_with_old_segments(self) -> None:
        cluster = self.cluster = self.workspace.start_cluster(
            name="long", validators=4, provers=1,
            set=["producer.block_interval_ms=1", "producer.batch_interval_ms=1"])
        wait_until("a segment of blocks is old", lambda: cluster.run_command("bench", rate=600, seconds=3)
                   and cluster.fetch_node_status(HOLDER)["finalized_height"] > 2100)
        directory = self.get_data_directory(HOLDER)
        cluster.kill_node(HOLDER)
        (directory / "checked-segments").unlink(missing_ok=True)
        self.assert_node_starts(HOLDER, max(directory.rglob("*.headers")), 0)
        wait_until("the holder has checked its old segment, or has exited",
                   lambda: (directory / "checked-segments").exists() or cluster.get_states()[HOLDER] == "stopped")
        self.assertNotEqual(cluster.get_states()[HOLDER], "stopped")

    def test_snapshot(self) -> None:
        self.assertEqual(self.cluster.run_command("bench", rate=500, seconds=3)["unresolved"], 0)
        wait_until("a snapshot exists", lambda: self.cluster.fetch_node_status(HOLDER)["snapshot_height"])
        self.cluster.kill_node(HOLDER)
        self.assert_node_starts(HOLDER, max(self.get_data_directory(HOLDER).glob("snapshots/*.snapshot")), 0)
        self.assert_audit_passes(self.cluster)
