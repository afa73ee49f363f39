"""Holders delete their old blocks, and serve them from three object stores."""

import shutil

from harness import Command, format_payment_path, send_http_request, wait_until
from object_store_case import OFFLOADING_SETTINGS, ObjectStoreTestCase
from object_stores import write_stores_file
from test_diagnose import wait_for_diagnosis

NAMES = [f"producer-{index}" for index in range(3)]


class ObjectOffloadingTest(ObjectStoreTestCase):
    def fetch_payment(self, name):
        return send_http_request(self.cluster.get_node(name)["url"] + format_payment_path(self.payment))

    def has_payment(self, name):
        return self.fetch_payment(name)[1].get("height") == self.payment["height"]

    def assert_statement_has_payment(self, statement):
        self.assertIn(self.payment["height"], [entry["height"] for entry in statement["entries"]])

    def list_history_heights(self):
        return sorted(self.get_number(name, "history_height") for name in NAMES)

    def request_statement_during_backfill(self):
        """Returns None for a retryable refusal, which must coincide with progress of the backfill."""
        # A statement needs two complete indexes.
        second_height = self.list_history_heights()[-2]
        result = Command("wallet", "statement", cluster=self.cluster.directory, wallet=1, json=True).wait_for_result()
        if "error" not in result:
            return result
        self.assertIn(result["error"]["code"], ["index_lagging", "answer_unconfirmed"], result)
        self.assertGreater(self.list_history_heights()[-2], second_height, result)
        return None

    def assert_backfill_completes(self):
        """No holder has an index after the restore, so each executes all blocks again, reading them from the stores."""
        self.assert_statement_has_payment(wait_until("a statement arrives", self.request_statement_during_backfill))
        height = max(self.get_number(name, "finalized_height") for name in NAMES)
        wait_until("every index is complete", lambda: self.list_history_heights()[0] >= height)

    def assert_holders_serve_the_payment(self):
        for name in NAMES:
            wait_until(f"{name} serves the payment", lambda: self.has_payment(name))
            self.assertFalse(self.has_first_segment(name))
        repetition = self.assert_payment_applies(self.cluster, idempotency_key="old", receipt=self.get_path("receipt"))
        self.assertEqual(repetition["height"], self.payment["height"])
        self.assertTrue(self.cluster.verify_receipt(self.get_path("receipt"))["ok"])
        self.get_path("receipt").unlink()

    def offload_first_segment(self):
        self.servers[2].kill()
        self.fill_first_segment(NAMES)
        for name in NAMES:
            wait_until(f"{name} awaits the third store", lambda: self.get_number(name, "offloadable_blocks") >= 1024)
            self.assertTrue(self.has_first_segment(name))
        self.servers[2].start()
        wait_until("no holder has the first segment", lambda: not any(map(self.has_first_segment, NAMES)))

    def damage_and_repair_objects(self):
        key = self.find_block_key(self.payment["height"])
        content = self.servers[0].read_object(key)
        damaged_content = content[:100] + bytes(byte ^ 1 for byte in content[100:])
        self.servers[0].write_object(key, damaged_content)
        self.servers[1].send_request("DELETE", "/" + key)
        self.assertTrue(self.has_payment(NAMES[0]))
        wait_until("both objects are repaired", lambda: self.servers[1].find_key(key) and all(
            server.read_object(key) == content for server in self.servers))

        for server in self.servers:
            server.write_object(key, damaged_content)
        status, problem = self.fetch_payment(NAMES[0])
        self.assertEqual((status, problem["code"]), (503, "unavailable"))
        wait_until("the damage is reported", lambda: self.get_number(NAMES[0], "unrepaired_object_height"))
        findings = self.cluster.run_command("diagnose", expected_exit_code=1)["findings"]
        self.assertIn("objects_damaged", [finding["code"] for finding in findings])
        self.servers[2].write_object(key, content)
        wait_for_diagnosis("healthy", [], cluster=self.cluster.directory)

    def test_old_blocks_are_served_from_the_stores_through_every_loss(self):
        self.start_servers(3)
        write_stores_file(self.stores_file, self.servers)
        self.create_cluster(NAMES, producers=3, set=OFFLOADING_SETTINGS)
        self.cluster.start()
        self.payment = self.assert_payment_applies(self.cluster, idempotency_key="old")
        self.offload_first_segment()
        self.assert_holders_serve_the_payment()
        self.assert_statement_has_payment(self.cluster.run_command("wallet", "statement", wallet=1))
        self.damage_and_repair_objects()

        self.cluster.kill_node(NAMES[1])
        shutil.rmtree(self.get_data_directory(NAMES[1]))
        self.cluster.restart_node(NAMES[1])
        self.cluster.wait_until_ready(NAMES[1])
        wait_until("the new disk has offloaded", lambda: not self.has_first_segment(NAMES[1]))
        self.assertTrue(self.has_payment(NAMES[1]))
        backup = self.cluster.run_command("backup", node=NAMES[1], output=self.get_path("holder-backup"))
        self.assertEqual((backup["complete"], backup["first_missing_block_height"], backup["corrupt_files"],
                          backup["missing_headers"], backup["missing_handovers"]), (False, 1, [], 0, 0), backup)
        self.assertTrue(1024 <= backup["last_missing_block_height"] <= backup["offloaded_height"], backup)

        self.wait_until_shipped(1024, field="snapshot_height")
        self.cluster.stop()
        self.servers[0].kill()
        write_stores_file(self.stores_file, self.servers[1:])
        self.assertGreaterEqual(self.download_backup(skip_old_blocks=True)["offloaded_height"], 1024)
        write_stores_file(self.stores_file, self.servers)
        self.restore_holders()
        self.recover_cluster()
        self.assert_holders_serve_the_payment()
        self.assert_backfill_completes()
        self.assert_audit_passes(self.cluster)
