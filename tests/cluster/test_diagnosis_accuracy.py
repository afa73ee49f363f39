"""`diagnose` reports the problems that exist, and no others."""

import shutil
import signal
import threading
import time

from harness import ClusterTestCase, poll_until, send_http_request, wait_until
from known_failure import expect_known_failure


def run_diagnosis(cluster):
    return cluster.start_command("diagnose").wait_for_result()


def list_codes(diagnosis):
    return [finding["code"] for finding in diagnosis["findings"]]


class DiagnosisAccuracyTest(ClusterTestCase):
    def throttle_node(self, cluster, name):
        """Lets the node run for a tenth of the time, until the test ends."""
        stop_event = threading.Event()

        def pause_repeatedly():
            while not stop_event.wait(0.05):
                cluster.send_signal(name, signal.SIGSTOP)
                time.sleep(0.45)
                cluster.send_signal(name, signal.SIGCONT)

        thread = threading.Thread(target=pause_repeatedly)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(stop_event.set)

    def test_unready_holder_is_named(self):
        cluster = self.workspace.start_cluster(validators=4)
        name = "producer-3"
        load = self.enterContext(cluster.start_command("bench", rate=100, seconds=1500).process)
        self.addCleanup(load.kill)
        self.throttle_node(cluster, name)

        def diagnose_while_degraded():
            was_degraded = cluster.fetch_node_status(name)["degraded"]
            diagnosis = run_diagnosis(cluster)
            return was_degraded and not cluster.fetch_node_status(name)["ready"] and diagnosis

        def is_holder_omitted():
            findings = wait_until(f"{name} is degraded throughout a diagnosis", diagnose_while_degraded)["findings"]
            return all(name not in finding["nodes"] for finding in findings)

        # Some diagnoses name the holder as down, because a pause has delayed its heartbeat.
        is_omitted = poll_until(is_holder_omitted, timeout_seconds=60)
        with expect_known_failure("diagnose omits a holder that is not ready"):
            self.assertFalse(is_omitted)

    def test_archive_reports_a_stopped_prover(self):
        cluster = self.workspace.start_cluster(validators=4, archives=1)
        cluster.kill_node("prover-1")

        def reports_prover(name):
            return "provers_down" in list_codes(send_http_request(cluster.get_node(name)["url"] + "/v1/diagnosis")[1])

        wait_until("a producer reports the prover", lambda: reports_prover("producer-0"))
        is_reported = poll_until(lambda: reports_prover("producer-4"), timeout_seconds=3)
        with expect_known_failure("the diagnosis of an archive omits stopped provers"):
            self.assertTrue(is_reported)

    def test_loss_of_the_newest_final_blocks_is_named(self):
        cluster = self.workspace.start_cluster(validators=4)
        names = [node["name"] for node in cluster.list_nodes("producer")]
        for name in names:
            cluster.run_command("backup", node=name, output=self.get_path(name))
        height = self.assert_payment_applies(cluster)["height"]
        for name in names:
            cluster.kill_node(name)
        for name in names:
            shutil.rmtree(cluster.get_node(name)["data_directory"])
            cluster.run_command("restore", self.get_path(name), node=name)
        cluster.start(no_wait=True)
        wait_until("every holder knows that the payment's block is final",
                   lambda: all(cluster.fetch_node_status(name)["certified_height"] >= height for name in names))
        is_reported = poll_until(lambda: "blocks_unavailable" in list_codes(run_diagnosis(cluster)), timeout_seconds=15)
        with expect_known_failure("diagnose does not report that no holder has the newest final blocks"):
            self.assertTrue(is_reported)

    def test_long_idle_interval_is_not_a_stall(self):
        cluster = self.workspace.start_cluster(validators=4, no_wait=True,
                                               set="producer.idle_block_interval_ms=1800000")
        self.assert_payment_applies(cluster)
        wait_until("the ledger has been idle for the default of --stall-seconds",
                   lambda: cluster.fetch_node_status("producer-0")["finalized_height_age_ms"] > 11_000)
        state = run_diagnosis(cluster)["state"]
        with expect_known_failure("with a long idle interval, a healthy ledger is diagnosed as stalled"):
            self.assertNotEqual(state, "stalled")

        cluster.kill_node("validator-3")
        result = cluster.start_command("cluster", "up", timeout=5).wait_for_result()
        with expect_known_failure("with a long idle interval, cluster up waits for a block and fails"):
            self.assertNotEqual(result.get("error", {}).get("code"), "start_timeout")
