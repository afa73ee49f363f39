"""A store is damaged at random under load. While `diagnose` is healthy after a full check, a restore from it works.

OBJECT_DAMAGE_SEED selects other faults, and OBJECT_DAMAGE_ROUND_COUNT repeats each kind.
"""

import os
import random
import time

from harness import run_command, wait_until
from object_store_case import ObjectStoreTestCase
from object_stores import write_stores_file

SHIPPERS = ["producer-0", "producer-1"]
KEY_GROUPS = ["blocks/", "headers/", "heads/", "snapshots/lists/", "snapshots/parts/"]


class ObjectDamageTest(ObjectStoreTestCase):
    def select_keys(self):
        """Returns one key of each group."""
        groups = [self.servers[0].list_keys(self.key_root + group) for group in KEY_GROUPS]
        return [self.random.choice(keys) for keys in groups if keys]

    def select_block_paths(self):
        keys = self.servers[0].list_keys(self.key_root + "blocks/")
        return tuple(self.random.sample(keys, min(len(keys), 3)))

    def delete_objects(self):
        for key in self.select_keys():
            self.servers[0].send_request("DELETE", "/" + key)

    def corrupt_objects(self):
        for key in self.select_keys():
            content = bytearray(self.servers[0].read_object(key))
            content[self.random.randrange(len(content))] ^= 1
            self.servers[0].write_object(key, bytes(content))

    def empty_bucket(self):
        self.servers[0].kill()
        self.servers[0].start_empty()

    def delay_objects(self):
        keys = self.select_block_paths()
        self.proxy.intercept_request = lambda request: time.sleep(0.5) if request.path.endswith(keys) else None

    def refuse_objects(self):
        keys = self.select_block_paths()
        refusal = 403, b"<Error><Code>InvalidObjectState</Code></Error>"
        self.proxy.intercept_request = lambda request: (
            refusal if request.command == "GET" and request.path.endswith(keys) else None)

    def start_outage(self):
        self.proxy.intercept_request = lambda request: (503, b"")

    def list_pass_counts(self):
        return [self.get_number(name, "object_store_store0_scrub_passes_total") for name in SHIPPERS]

    def wait_for_verdict(self, accepts_finding):
        """Returns True if the cluster is healthy after a full pass, or False if a finding names the store."""
        initial_counts = self.list_pass_counts()

        def find_verdict():
            is_checked = all(count >= initial + 2 for count, initial in zip(self.list_pass_counts(), initial_counts))
            findings = self.fetch_findings()
            if accepts_finding and any("store0" in message for message in findings.values()):
                return "reported"
            return "healthy" if is_checked and not findings else None

        return wait_until("the store is checked or reported", find_verdict) == "healthy"

    def pay_invoice(self):
        key = f"invoice-{len(self.heights_by_key)}"
        self.heights_by_key[key] = self.assert_payment_applies(self.cluster, idempotency_key=key)["height"]
        return self.heights_by_key[key]

    def assert_download_has(self, height):
        backup_directory = self.get_path(f"backup-{len(self.downloads)}")
        backup = run_command("download", object_stores=self.download_stores_file, genesis=self.cluster.genesis_file,
                             output=backup_directory)
        self.assertTrue(backup["complete"], backup)
        self.assertGreaterEqual(backup["last_block_height"], height)
        self.downloads.append((backup_directory, dict(self.heights_by_key)))

    def assert_restore_has(self, backup_directory, heights_by_key):
        self.cluster.stop()
        self.get_path("backup").unlink(missing_ok=True)
        self.get_path("backup").symlink_to(backup_directory)
        self.restore_holders()
        self.recover_cluster()
        for key, height in heights_by_key.items():
            self.assertEqual(self.assert_payment_applies(self.cluster, idempotency_key=key)["height"], height)

    def test_store_restores_every_shipped_payment_or_is_reported(self):
        self.random = random.Random(int(os.environ.get("OBJECT_DAMAGE_SEED", 1)))
        self.heights_by_key = {}
        self.downloads = []
        self.start_servers(1)
        self.proxy = self.start_proxy()
        self.download_stores_file = write_stores_file(self.get_path("download.toml"), self.servers,
                                                      endpoint=self.proxy.endpoint)
        self.create_cluster(SHIPPERS, set=["producer.object_scrub_interval_ms=200", "producer.block_interval_ms=300",
                                           "producer.snapshot_interval_transactions=500"])
        self.cluster.start()
        load = self.cluster.start_command("bench", rate=50, seconds=3600)
        self.addCleanup(load.process.communicate)
        self.addCleanup(load.process.kill)
        self.wait_until_shipped(self.pay_invoice())

        faults = [self.delete_objects, self.corrupt_objects, self.empty_bucket, self.delay_objects, self.refuse_objects,
                  self.start_outage] * int(os.environ.get("OBJECT_DAMAGE_ROUND_COUNT", 1))
        self.random.shuffle(faults)
        for inject_fault in faults:
            with self.subTest(fault=inject_fault.__name__):
                inject_fault()
                height = self.pay_invoice()
                if not self.wait_for_verdict(accepts_finding=True):
                    self.proxy.intercept_request = lambda request: None
                    self.wait_for_verdict(accepts_finding=False)
                self.wait_until_shipped(height)
                self.assert_download_has(height)
                self.proxy.intercept_request = lambda request: None

        load.process.kill()
        self.cluster.stop()
        self.assert_download_has(max(self.heights_by_key.values()))
        # The genesis fixes the ports, so the restores follow the run.
        for backup_directory, heights_by_key in self.downloads:
            with self.subTest(backup=backup_directory.name):
                self.assert_restore_has(backup_directory, heights_by_key)
        self.assert_audit_passes(self.cluster)
