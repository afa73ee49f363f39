"""`diagnose` reports the problems that exist, and no others."""

import shutil
import signal
import threading
import time

from harness import ClusterTestCase, Command, poll_until, send_http_request, wait_until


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
        for _ in range(12):
            self.assertFalse(is_holder_omitted())
        self.assertFalse(poll_until(is_holder_omitted, timeout_seconds=25))

    def test_archive_reports_a_stopped_prover(self):
        cluster = self.workspace.start_cluster(validators=4, archives=1)
        cluster.kill_node("prover-1")

        def reports_prover(name):
            return "provers_down" in list_codes(send_http_request(cluster.get_node(name)["url"] + "/v1/diagnosis")[1])

        wait_until("a producer reports the prover", lambda: reports_prover("producer-0"))
        wait_until("the archive reports the prover", lambda: reports_prover("producer-4"))

    def test_archive_without_live_producers_reports_no_prover(self):
        cluster = self.workspace.start_cluster(validators=4, archives=1)
        for index in range(4):
            cluster.kill_node(f"producer-{index}")

        def is_archive_alone():
            status = cluster.fetch_node_status("producer-4")
            return status["live_holder_count"] == 1 and not status["starting"]

        wait_until("the archive is the only live holder", is_archive_alone)
        codes = list_codes(run_diagnosis(cluster))
        self.assertIn("producers_down", codes)
        self.assertNotIn("provers_down", codes)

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
        wait_until("the loss is reported", lambda: "blocks_unavailable" in list_codes(run_diagnosis(cluster)))

    def test_single_url_reports_no_lag_while_holders_await_the_validators(self):
        cluster = self.workspace.start_cluster(validators=4, archives=1)
        self.assert_payment_applies(cluster)
        for index in (0, 1):
            cluster.kill_node(f"validator-{index}")
        wait_until("the quorum is reported missing", lambda: "no_quorum" in list_codes(run_diagnosis(cluster)))
        names = [name for name, state in cluster.get_states().items() if state != "stopped"]
        for name in names:
            cluster.kill_node(name)
        for name in names:
            cluster.restart_node(name)

        def wait_for_missing_quorum(url):
            def find_codes():
                codes = list_codes(Command("diagnose", json=True, urls=url).wait_for_result())
                return "no_quorum" in codes and codes

            return wait_until(f"{url} reports the missing quorum", find_codes)

        for node in cluster.list_nodes("producer"):
            self.assertNotIn("holders_lagging", wait_for_missing_quorum(node["url"]))
            self.assertNotIn("holders_lagging", list_codes(send_http_request(node["url"] + "/v1/diagnosis")[1]))

    def test_long_batch_interval_does_not_stop_payments(self):
        cluster = self.workspace.start_cluster(validators=4, set="producer.batch_interval_ms=86400000")
        # Each producer seals its first batch at once.
        for _ in range(len(cluster.list_nodes("producer")) + 1):
            self.assert_payment_applies(cluster)
        self.assertIn("producer.batch_interval_ms is 86400000, using the maximum of 5000",
                      (cluster.directory / "logs/producer-0.log").read_text())

    def test_long_idle_interval_is_not_a_stall(self):
        cluster = self.workspace.start_cluster(validators=4, set="producer.idle_block_interval_ms=1800000")
        self.assertEqual(cluster.fetch_node_status("producer-0")["idle_block_interval_ms"], 5000)
        self.assertIn("producer.idle_block_interval_ms is 1800000, using the maximum of 5000",
                      (cluster.directory / "logs/producer-0.log").read_text())
        self.assert_payment_applies(cluster)
        # The timeout exceeds the default of --stall-seconds.
        self.assertFalse(poll_until(lambda: run_diagnosis(cluster)["state"] == "stalled", timeout_seconds=12))
        cluster.kill_node("validator-3")
        cluster.start(timeout=20)

        def is_healthy_while_idle():
            is_idle = cluster.fetch_node_status("producer-0")["finalized_height_age_ms"] > 4000
            return is_idle and run_diagnosis(cluster)["state"] == "healthy"

        wait_until("the ledger is healthy at the end of an idle interval", is_healthy_while_idle)

    def test_ledger_is_not_healthy_just_after_a_loss_of_stake(self):
        cluster = self.workspace.start_cluster(validators=4)
        wait_until("the ledger is healthy", lambda: run_diagnosis(cluster)["state"] == "healthy")
        for index in (2, 3):
            cluster.kill_node(f"validator-{index}")
        self.assertNotEqual(run_diagnosis(cluster)["state"], "healthy")

    def test_too_few_holders_for_receipts_is_a_stall(self):
        cluster = self.workspace.start_cluster(validators=4, producers=8, provers=1)
        for index in (5, 6, 7):
            cluster.kill_node(f"producer-{index}")

        def is_stall_explained():
            diagnosis = cluster.start_command("diagnose", stall_seconds=4).wait_for_result()
            codes = list_codes(diagnosis)
            return diagnosis["state"] == "stalled" and codes == ["producers_down", "holder_quorum_short"]

        wait_until("the diagnosis names the missing quorum of holders", is_stall_explained)
