"""Producers that prune, and clients that follow them to the archives."""

import importlib
import shutil
import socket
import sys
import tomllib
import unittest
from functools import partial
from pathlib import Path

from api_client import call_operation, exercised_responses
from harness import ClusterTestCase, wait_until
from python_package import install_wheel

# Under load, short block intervals fill a segment of 1,024 blocks in seconds.
SETTINGS = ["producer.retention_block_count=16", "producer.snapshot_interval_transactions=4000",
            "producer.snapshot_sync_transactions_min=1000", "producer.block_interval_ms=2",
            "producer.batch_interval_ms=2", "producer.custody_challenge_interval_ms=200"]


class RetentionTest(ClusterTestCase):
    def test_pruned_history_is_served_by_archives(self):
        cluster = self.workspace.start_cluster(archives=4, validators=4, set=SETTINGS)
        cluster.run_command("wallet", "abort", wallet=3, idempotency_key="corrected", attempt=0)
        correction = ("transfer", "--from", 3, "--to", 4, "--amount", "1", "--idempotency-key", "corrected",
                      "--replace-attempt", 0)
        cluster.run_command(*correction)
        payment = self.assert_payment_applies(cluster, nonce=7)
        producers = cluster.list_nodes("producer")

        def wait_until_pruned(node):
            wait_until(f"{node['name']} has pruned the payment",
                       lambda: cluster.fetch_node_status(node["name"])["pruned_height"] >= payment["height"])
            wait_until("its block file is gone",
                       lambda: not list(Path(node["data_directory"]).rglob("*0000000001.blocks")))

        while any(cluster.fetch_node_status(node["name"])["snapshot_height"] < 1100 for node in producers):
            cluster.run_command("bench", rate=500, seconds=5)
        for node in producers:
            wait_until_pruned(node)
        for name, parameters in (("getBlock", {"height": payment["height"]}),
                                 ("getTransaction", {"sender": 1, "nonce": "7"})):
            status, problem = call_operation(producers[0]["url"], name, **parameters)
            self.assertEqual((status, problem["code"]), (410, "pruned"), problem)
            self.assertIn("ask an archive: 127.0.0.1:", problem["detail"])
        self.assertIn(("getBlock", "410"), exercised_responses)
        endpoints = [tomllib.loads(Path(node["config_file"]).read_text())["listen_address"] for node in producers]
        for _ in cluster.list_nodes("archive"):
            # It does not listen, so the archive is unreachable.
            placeholder = self.enterContext(socket.socket())
            placeholder.bind(("127.0.0.1", 0))
            endpoints.append(f"127.0.0.1:{placeholder.getsockname()[1]}")
        repeat = cluster.run_command(*correction, endpoints=",".join(endpoints), expected_exit_code=1)
        self.assertEqual(repeat["status"], "timeout", repeat)
        self.assertEqual(cluster.run_command(*correction)["outcome"], "applied")
        self.assert_streams_wait_for_an_archive(cluster, endpoints)

        cluster.kill_node("producer-1")
        shutil.rmtree(producers[1]["data_directory"])
        cluster.restart_node("producer-1")
        cluster.wait_until_ready("producer-1")
        wait_until_pruned(producers[1])

        for _ in range(4):
            self.assertEqual(self.assert_payment_applies(cluster, nonce=7)["height"], payment["height"])
        self.assert_audit_passes(cluster)
        wait_until("all copies are counted",
                   lambda: cluster.fetch_node_status("producer-0").get("block_copy_count") == 8)
        self.assert_backup_needs_a_snapshot(cluster, producers[0])

    def test_index_of_a_pruned_producer_skips_blocks_until_the_archives_have_their_results(self):
        cluster = self.workspace.start_cluster(producers=3, archives=4, validators=4, set=SETTINGS)
        producers = cluster.list_nodes("producer")
        holders = producers + cluster.list_nodes("archive")

        def list_numbers(name):
            return [cluster.fetch_node_status(node["name"])[name] for node in producers]

        def list_paths(pattern):
            return [path for node in holders for path in Path(node["data_directory"]).glob(pattern)]

        def is_indexed(payment):
            answers = [call_operation(node["url"], "getPayment", account=1, key=payment["idempotency_key"])[1]
                       for node in producers]
            return all(answer.get("height") == payment["height"] for answer in answers)

        while min(list_numbers("finalized_height")) <= 1024:
            cluster.run_command("bench", rate=500, seconds=1)
        old_payment = self.assert_payment_applies(cluster)
        while min(list_numbers("snapshot_height")) < old_payment["height"]:
            cluster.run_command("bench", rate=2000, seconds=1)
        wait_until("the producers have pruned", lambda: min(list_numbers("pruned_height")) == 1024)
        cluster.stop()
        for path in list_paths("snapshots/*.snapshot"):
            if int(path.stem) < old_payment["height"]:
                path.unlink()
        for path in list_paths("index"):
            shutil.rmtree(path)
        lost_files = {path: path.read_bytes() for path in list_paths("blocks/*/*0000000001.*")}
        for path in lost_files:
            path.unlink()

        cluster.start(no_wait=True)
        for node in holders:
            cluster.wait_until_ready(node["name"])
        payment = self.assert_payment_applies(cluster)
        wait_until("the new payment is indexed", lambda: is_indexed(payment))
        _, problem = call_operation(producers[0]["url"], "getPayment", account=1, key=old_payment["idempotency_key"])
        self.assertEqual((problem.get("code"), problem.get("retryable")), ("pruned", True), problem)
        self.assertEqual(list_numbers("index_discards_total"), [0, 0, 0])

        cluster.stop()
        for path, content in lost_files.items():
            path.write_bytes(content)
        cluster.start()
        wait_until("the old payment is indexed", lambda: is_indexed(old_payment))

    def assert_streams_wait_for_an_archive(self, cluster, endpoints):
        """`endpoints` reach no archive. A stream that follows, and a webhook, repeat each transient error."""
        sys.path.insert(0, str(install_wheel(self.get_path("environment"))))
        package = importlib.import_module("proofledger")
        cursor = next(package.Client(cluster.genesis_file).stream_outcomes(3)).cursor
        client = package.Client(cluster.genesis_file, endpoints=endpoints, timeout_seconds=2)

        def is_archive_awaited(options):
            with self.assertRaises(package.LedgerError) as caught:
                next(client.stream_outcomes(follow=False, **options))
            self.assertTrue(caught.exception.is_transient, caught.exception)
            return "no archive has answered" in caught.exception.message

        for options in {}, {"wallet": 3}, {"wallet": 3, "cursor": cursor}:
            wait_until(f"the stream with {options} needs an archive", partial(is_archive_awaited, options))

    def assert_backup_needs_a_snapshot(self, cluster, node):
        cluster.stop()
        report = cluster.run_command("backup", node=node["name"], output=self.get_path("intact"))
        self.assertFalse(report["missing_snapshot"])
        shutil.rmtree(Path(node["data_directory"]) / "snapshots")
        report = cluster.run_command("backup", node=node["name"], output=self.get_path("no-snapshot"))
        self.assertEqual((report["complete"], report["missing_snapshot"]), (False, True))


if __name__ == "__main__":
    unittest.main()
