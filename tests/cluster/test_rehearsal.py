"""What a rehearsal of a restore leaves behind does not damage the chain from whose backup it began."""

import shutil
from pathlib import Path

from harness import ClusterTestCase, run_command, wait_until

REPLACED_HOLDER = "producer-4"
# The empty blocks that the copy may finalize while it stops.
IDLE_BLOCK_COUNT_MAX = 20
# Above the height that the live chain reaches without load during a test.
COPY_HEIGHT_MIN = 100


class RehearsalTest(ClusterTestCase):
    def start_rehearsal(self):
        """Stops the live cluster, since the copy has its addresses, and recovers the copy with `self.recovery_file`."""
        live = self.live = self.workspace.start_cluster(producers=5, validators=4, provers=1)
        self.assert_payment_applies(live)
        live.run_command("backup", node="producer-0", output=self.get_path("backup"))
        live.stop()
        copy = self.copy = self.workspace.add_cluster("copy")
        shutil.copytree(live.directory, copy.directory, ignore=shutil.ignore_patterns("data", "logs", "cluster.json"))
        for node in live.list_nodes("producer"):
            copy.run_command("restore", self.get_path("backup"), node=node["name"])
        copy.start(no_wait=True)
        self.recovery_file, key_file = self.get_path("recovery.json"), copy.directory / "governance.key"

        def find_complete_draft():
            self.recovery_file.unlink(missing_ok=True)
            draft = copy.start_command("recovery", "draft", self.recovery_file, key_file=key_file,
                                       highest_wallet_id=1000, allow_payments=True, survey_seconds=1).wait_for_result()
            codes = [warning["code"] for warning in draft.get("warnings", [])]
            return draft if codes == ["witnesses_missing"] else None

        draft = wait_until("all nodes of the copy report", find_complete_draft)
        run_command("recovery", "sign", self.recovery_file, genesis=copy.genesis_file, key_file=key_file,
                    digest=draft["digest"], accept="witnesses_missing")
        copy.run_command("recovery", "apply", self.recovery_file)

    def resume_live_chain(self):
        """Ends the rehearsal, and lets the live chain pass its height."""
        copy_height = int(self.assert_payment_applies(self.copy)["height"])
        self.copy.stop()
        # The validators of a copy on other machines would not have written these.
        self.live.remove_fallback_start_ids()
        self.live.start()
        wait_until("the live chain is the longer one",
                   lambda: int(self.assert_payment_applies(self.live)["height"]) > copy_height + IDLE_BLOCK_COUNT_MAX)

    def assert_live_chain_is_intact(self):
        self.assert_payment_applies(self.live)
        for node in self.live.list_nodes():
            if node["name"] != REPLACED_HOLDER:
                status = self.live.fetch_node_status(node["name"])
                self.assertEqual((status["epoch"], status.get("generation", 0)), (0, 0), node["name"])

    def test_recovery_file_is_refused_and_added_member_changes_no_epoch(self):
        self.start_rehearsal()
        added_name = self.copy.run_command("cluster", "add", "validator")["name"]
        self.resume_live_chain()
        self.assert_error(self.live.run_command("recovery", "apply", self.recovery_file, expected_exit_code=1),
                          "recovery_outdated", "another copy of the cluster")
        self.copy.restart_node(added_name)
        wait_until("a holder rejects the hand-over", lambda: any(
            self.live.fetch_node_status(node["name"])["handovers_rejected_total"]
            for node in self.live.list_nodes("producer")))
        self.assert_live_chain_is_intact()

    def test_holder_with_the_disk_of_the_copy_stops_no_other_node(self):
        self.start_rehearsal()
        self.resume_live_chain()
        self.live.kill_node(REPLACED_HOLDER)
        self.copy.restart_node(REPLACED_HOLDER)
        log_files = [Path(node["log_file"]) for node in self.live.list_nodes()]
        wait_until("a live node refuses a certificate",
                   lambda: any("refusing a certificate" in path.read_text() for path in log_files))
        self.copy.kill_node(REPLACED_HOLDER)
        self.assert_live_chain_is_intact()

    def test_member_with_the_longer_chain_of_the_copy_stops_no_other_node(self):
        self.start_rehearsal()
        wait_until("the copy has the longer chain",
                   lambda: int(self.assert_payment_applies(self.copy)["height"]) > COPY_HEIGHT_MIN)
        self.copy.stop()
        self.live.remove_fallback_start_ids()
        self.live.start()
        self.assert_payment_applies(self.live)
        copy_names = [REPLACED_HOLDER, "validator-3"]
        for name in copy_names:
            self.live.kill_node(name)
            self.copy.restart_node(name)
        log_files = [Path(node["log_file"]) for node in self.live.list_nodes("producer")]
        wait_until("a live node refuses a certificate",
                   lambda: any("refusing a certificate" in path.read_text() for path in log_files))
        self.assert_payment_applies(self.live)
        for name in copy_names:
            self.copy.kill_node(name)
        self.live.restart_node("validator-3")
        self.assert_live_chain_is_intact()
