"""The base of the tests that restore a whole cluster from backups."""

import json
import shutil
from pathlib import Path

from harness import ClusterTestCase, send_http_request, wait_until


def read_finality(receipt_path):
    return json.loads(receipt_path.read_text())["proof"]["finality"]


def report_conflict(cluster, name, finality):
    answer = send_http_request(f"{cluster.get_node(name)['url']}/v1/conflicts", json.dumps({"finality": finality}))
    assert answer == (202, {}), answer


class RestoreTestCase(ClusterTestCase):
    def get_data_directory(self, name):
        return Path(self.cluster.get_node(name)["data_directory"])

    def back_up_holder(self, name):
        self.cluster.run_command("backup", node=name, output=self.get_path("backup"))

    def restore_holders(self):
        """Erases every node of the stopped cluster, and restores each holder from the backup."""
        for node in self.cluster.list_nodes():
            shutil.rmtree(node["data_directory"])
        for node in self.cluster.list_nodes("producer"):
            self.cluster.run_command("restore", self.get_path("backup"), node=node["name"])

    def restore_all_but_added_node(self, role):
        """Leaves a stopped cluster in which only a node with `role` knows epoch 1, and returns that node's name."""
        cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        holder_names = [node["name"] for node in cluster.list_nodes("producer")]
        self.back_up_holder("producer-0")
        survivor = cluster.run_command("cluster", "add", role)["name"]
        self.payment = self.assert_payment_applies(cluster, nonce=7)
        wait_until(f"{survivor} has the payment",
                   lambda: cluster.fetch_node_status(survivor)["finalized_height"] >= int(self.payment["height"]))
        cluster.stop()
        for node in cluster.list_nodes():
            if node["name"] != survivor:
                shutil.rmtree(node["data_directory"])
        for name in holder_names:
            cluster.run_command("restore", self.get_path("backup"), node=name)
        return survivor

    def send_approved(self, *arguments, key_file=None, expected_outcome="applied", **options):
        """Sends an operation with the approval of governance."""
        run, draft_file = self.cluster.run_command, self.get_path("draft.json")
        draft = run(*arguments, draft=draft_file, **options)
        consent = {"wallet": draft["sender"], "kind": draft["operation"]["kind"]}
        run("transaction", "approve", draft_file, key_file=self.cluster.directory / "governance.key", **consent)
        run("transaction", "sign", draft_file, **consent, **({"key_file": key_file} if key_file else {}))
        self.assertEqual(run("transaction", "submit", draft_file)["outcome"], expected_outcome)
        draft_file.unlink()

    def recover_cluster(self, **options):
        return self.cluster.run_command("cluster", "recover", allow_payments=True, accept="witnesses_missing",
                                        **options)
