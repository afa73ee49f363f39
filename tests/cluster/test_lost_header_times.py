"""Dates of an archive whose lost headers contain a fall of the timestamps."""

import os
import shutil
from unittest import mock

from harness import BIN_DIRECTORY, ClusterTestCase, send_http_request, wait_until
from test_retention import SETTINGS

HEADER_RETENTION_COUNT = 1024
SEGMENT_HEIGHT_COUNT = 8192


class LostHeaderTimesTest(ClusterTestCase):
    def test_archive_with_lost_headers_dates_like_a_producer(self) -> None:
        # The restart ends the clock offset, so the timestamps fall by 30 minutes.
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"),
                             PROOFLEDGER_CLOCK_OFFSET_SECONDS="1800"):
            cluster = self.workspace.start_cluster(
                archives=4, validators=4, set=[*SETTINGS, f"consensus.header_retention_count={HEADER_RETENTION_COUNT}"])
            self.assert_payment_applies(cluster)
            cluster.stop()
        cluster.start()
        # Above this height, producers and validators have deleted the first header segment.
        while min(cluster.fetch_node_status(node["name"])["pruned_height"]
                  for node in cluster.list_nodes("producer")) < SEGMENT_HEIGHT_COUNT + HEADER_RETENTION_COUNT:
            cluster.run_command("bench", rate=500, seconds=5)
        archives = cluster.list_nodes("archive")
        for archive in archives:
            cluster.kill_node(archive["name"])
            shutil.rmtree(archive["data_directory"])
        for archive in archives:
            cluster.restart_node(archive["name"])
        wait_until("all nodes are ready", lambda: set(cluster.get_states().values()) == {"ready"})
        height = self.assert_payment_applies(cluster)["height"]
        path = f"/v1/accounts/1/statement?from_height={height}&to_height={height}"

        def fetch_time_ms(nodes: list[dict]) -> int | None:
            for node in nodes:
                if entries := send_http_request(node["url"] + path)[1].get("entries"):
                    return entries[0]["entry"]["time_ms"]
            return None

        expected = wait_until("a producer answers", lambda: fetch_time_ms(cluster.list_nodes("producer")))
        actual = wait_until("an archive answers", lambda: fetch_time_ms(archives))
        self.assertEqual(actual, expected)
        code, problem = send_http_request(archives[0]["url"] + "/v1/blocks/1")
        self.assertEqual((code, problem["code"], problem["retryable"]), (503, "unavailable", True))
