"""Statements of a pruning producer that lacks the timestamps of its pruned blocks."""

import os
import shutil
from datetime import datetime, timezone
from pathlib import Path
from unittest import mock

from harness import BIN_DIRECTORY, ClusterTestCase, flip_bit, send_http_request, wait_until
from test_backup_disk_faults import inject_unreadable_page
from test_retention import SETTINGS

TARGET = "producer-1"


class PrunedTimesTest(ClusterTestCase):
    def setUp(self) -> None:
        # The restart ends the clock offset. That is a jump of 30 minutes, as after an outage.
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"),
                             PROOFLEDGER_CLOCK_OFFSET_SECONDS="-1800"):
            self.cluster = self.workspace.start_cluster(archives=4, validators=4, set=SETTINGS)
            self.assert_payment_applies(self.cluster)
            self.cluster.stop()
        self.data_directory = Path(self.cluster.get_node(TARGET)["data_directory"])
        shutil.copytree(self.data_directory, self.get_path("outdated"))
        self.cluster.start()
        while not all(self.cluster.fetch_node_status(node["name"])["pruned_height"]
                      for node in self.cluster.list_nodes("producer")):
            self.cluster.run_command("bench", rate=500, seconds=5)

    def assert_statement_matches_archive(self) -> None:
        """Starts the stopped target, and compares a period that ends within the provisional jump."""
        self.cluster.restart_node(TARGET)
        wait_until(f"{TARGET} has pruned", lambda: self.cluster.fetch_node_status(TARGET).get("pruned_height"))
        height = self.assert_payment_applies(self.cluster)["height"]
        end_time = datetime.fromtimestamp(int(datetime.now().timestamp()) + 1, timezone.utc)
        wait_until("the period has ended", lambda: (datetime.now(timezone.utc) - end_time).total_seconds() > 1)
        self.assert_payment_applies(self.cluster)
        path = f"/v1/accounts/1/statement?from_height={height}&to_time={end_time:%Y-%m-%dT%H:%M:%SZ}"

        def fetch_statement(node: dict) -> dict | None:
            code, body = send_http_request(node["url"] + path)
            self.assertIn(code, (200, 503), body)
            return body if code == 200 else None

        expected = wait_until("an archive answers", lambda: fetch_statement(self.cluster.list_nodes("archive")[0]))
        self.assertEqual((len(expected["entries"]), expected["closed"]), (1, False))
        actual = wait_until(f"{TARGET} answers", lambda: fetch_statement(self.cluster.get_node(TARGET)))
        self.assertEqual(actual["closed"], expected["closed"])
        self.assertEqual(actual, expected)

    def test_producer_answers_like_an_archive(self) -> None:
        path = self.data_directory / "pruned-timestamps"
        with self.subTest("intact"):
            self.cluster.kill_node(TARGET)
            self.assert_statement_matches_archive()
        with self.subTest("corrupt file"):
            self.cluster.kill_node(TARGET)
            flip_bit(path, 150)
            self.assert_statement_matches_archive()
        with self.subTest("replaced disk"):
            self.cluster.kill_node(TARGET)
            shutil.rmtree(self.data_directory)
            self.assert_statement_matches_archive()
        with self.subTest("downtime"):
            self.cluster.kill_node(TARGET)
            shutil.rmtree(self.data_directory)
            shutil.copytree(self.get_path("outdated"), self.data_directory)
            self.assert_statement_matches_archive()
        for name in path.name, "pruned-height":
            with self.subTest("backup of an unreadable file", name=name), inject_unreadable_page(path.parent / name, 0):
                report = self.cluster.run_command("backup", node=TARGET, output=self.get_path(f"backup-{name}"))
                self.assertEqual(report["unreadable_files"], [name])
        with self.subTest("unreadable file"):
            self.cluster.kill_node(TARGET)
            # The fault follows the inode, so a file that replaces this one is readable.
            os.link(path, self.get_path("bad-inode"))
            with inject_unreadable_page(self.get_path("bad-inode"), 0):
                self.assert_statement_matches_archive()
