"""The blocks, receipts, backup and objects that version 0.3.0 stored under rules version 3 stay valid."""

import json
import shutil
import tarfile

from harness import run_command, send_http_request, wait_until
from object_store_case import ObjectStoreTestCase
from object_stores import write_stores_file
from write_stored_cluster import ARCHIVE
from write_stored_every_kind import OWNER, PAYER, PAYMENTS, RECOVERED_WALLET, RECOVERY_WALLET, TREASURY, send_payment

STORED_KIND_COUNT = 28


class StoredEveryKindTest(ObjectStoreTestCase):
    def setUp(self):
        with tarfile.open(ARCHIVE.with_name("stored-cluster-0.3.0.tar.xz")) as archive:
            archive.extractall(self.workspace.directory)
        self.cluster = self.workspace.add_cluster()
        self.stored = self.cluster.directory / "stored"

    def list_outcomes(self):
        url = self.cluster.get_node("producer-0")["url"]
        return send_http_request(f"{url}/v1/outcomes?limit=1000")[1]["outcomes"]

    def assert_chain_continues(self):
        cluster = self.cluster
        self.recover_cluster(highest_wallet_id=30)
        expected = json.loads((cluster.directory / "expected.json").read_text())["balances"]
        balances = {int(wallet): balance for wallet, balance in expected.items()}
        for key in PAYMENTS:
            receipt = cluster.verify_receipt(self.stored / f"{key}.receipt.json")
            self.assertEqual(int(send_payment(cluster, key)["height"]), int(receipt["height"]), key)
        self.assertEqual(cluster.export_balances(), balances)

        cancelled = cluster.start_command("transfer", "--from", PAYER, to=2, amount="1", idempotency_key="cancelled")
        self.assertFalse(cancelled.wait_for_result()["ok"])
        self.assertEqual(cluster.transfer(RECOVERED_WALLET, 2, "1", key_file=self.stored / "recovered.key")["outcome"],
                         "applied")
        approved = cluster.transfer(TREASURY, 2, "500", key_file=self.stored / "signer.key")
        self.assertEqual(approved["outcome"], "applied")
        account = cluster.fetch_json("producer-0", f"/v1/accounts/{OWNER}")
        self.assertIn("request", account["final"]["controls"]["recovery"])
        # The recovery's generation has voided it.
        new_key = run_command("key", "show", self.stored / "requested.key")["public_key"]
        completion = cluster.start_command("wallet", "recovery", "complete", wallet=OWNER, public_key=new_key,
                                           recovery_wallet=RECOVERY_WALLET).wait_for_result()
        self.assert_error(completion, "recovery_not_requested")
        # Only blocks of rules version 4 have an offset.
        wait_until("a block has the new rules",
                   lambda: cluster.fetch_node_status("producer-0").get("recovery_time_offset_ms", 0) > 0)
        self.assert_audit_passes(cluster)

    def restore_cluster(self):
        # A start writes the configurations.
        self.cluster.start(no_wait=True)
        self.cluster.stop()
        self.restore_holders()
        self.cluster.run_command("restore", self.get_path("backup"), node=self.cluster.list_nodes("archive")[0]["name"])

    def test_data_directories_continue(self):
        self.assert_chain_continues()
        # A start_generation has no outcome.
        self.assertEqual(len({entry["operation"]["kind"] for entry in self.list_outcomes()}), STORED_KIND_COUNT - 1)

    def test_backup_continues(self):
        shutil.copytree(self.stored / "backup", self.get_path("backup"))
        self.restore_cluster()
        self.assert_chain_continues()

    def test_object_store_continues(self):
        self.start_servers(1)
        write_stores_file(self.stores_file, self.servers)
        for path in filter(lambda path: path.is_file(), (self.stored / "objects").rglob("*")):
            self.servers[0].write_object(str(path.relative_to(self.stored / "objects")), path.read_bytes())
        self.download_backup()
        self.restore_cluster()
        self.assert_chain_continues()
