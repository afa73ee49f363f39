"""Provers that fall behind cost latency, and neither work that was done nor the leader's view."""

import math
import os
import re
import signal
import time
from pathlib import Path

from failure_case import FailureTestCase, read_process_status
from harness import wait_until

PROVER_COUNT = 4
REPEATED_CORE_SECONDS_MAX = 10
# As in the profile `reference`: a merged child costs two transfers, and a segment of 32 becomes 4/3 children.
MERGED_CHILD_COST_FACTOR = 2
PROVING_COST_FACTOR = 1 + MERGED_CHILD_COST_FACTOR * (4 / 3) / 32
BATCH_SIZE_MAX = 1024


class ProvingBacklogTest(FailureTestCase):
    def start_slow_cluster(self, *settings, has_deep_tail=True):
        """Starts a cluster, and returns the transfers a second that it proves if each prover thread has a core."""
        scale = self.scale
        if has_deep_tail:
            settings += ("producer.queue_delay_max_ms=600000",)
        self.start_cluster(proof_profile="reference", settings=[
            f"prover.thread_count={scale.prover_thread_count}",
            f"proof_profile.transfer_cpu_us={scale.transfer_cpu_us}",
            f"proof_profile.merged_child_cpu_us={MERGED_CHILD_COST_FACTOR * scale.transfer_cpu_us}",
            "producer.segment_size=32", *settings])
        capacity = round(PROVER_COUNT * scale.prover_thread_count * 1e6 / (scale.transfer_cpu_us * PROVING_COST_FACTOR))
        self.figures |= {"transfer_cpu_us": scale.transfer_cpu_us, "proving_capacity": capacity}
        return capacity

    def build_tail(self):
        """Offers twice the proving capacity, and returns the leader's status once the tail has its full size."""
        capacity = self.start_slow_cluster()
        self.start_load(2 * capacity, math.ceil(1.05 * self.scale.tail_size / capacity) + 2)

        def find_status_with_tail():
            status = self.cluster.fetch_node_status(self.cluster.wait_for_leader())
            return status if status["unproven_transfers"] >= self.scale.tail_size else None

        status = self.wait_under_load("the tail is built", find_status_with_tail)
        self.figures["tail_size"] = status["unproven_transfers"]
        return status

    def assert_proofs_were_reused(self, transfer_count):
        proven_count = sum(status["proven_transfers_total"] for status in self.list_statuses("prover"))
        repeated_count = proven_count - transfer_count
        repeated_core_seconds = repeated_count * self.scale.transfer_cpu_us * PROVING_COST_FACTOR / 1e6
        self.figures |= {"repeated_transfers": repeated_count, "repeated_core_seconds": round(repeated_core_seconds, 2)}
        self.assertLessEqual(repeated_core_seconds, REPEATED_CORE_SECONDS_MAX)
        self.assertLess(repeated_count, self.scale.tail_size / 2)

    def list_dropped_heights(self):
        """Returns the first height of every rollback on any producer."""
        logs = "".join(Path(node["log_file"]).read_text() for node in self.cluster.list_nodes("producer"))
        return [int(height) for height in re.findall(r"dropping the unfinalized blocks (\d+)", logs)]

    def record_peak_memory(self):
        peak_kib = max(read_process_status(node["pid"], "VmHWM") for node in self.cluster.list_nodes("producer"))
        self.figures["producer_peak_mib"] = peak_kib // 1024

    def test_tail_survives_the_leader_and_its_disk(self):
        status = self.build_tail()
        self.erase_node(status["node"])
        self.cluster.restart_node(status["node"])
        report = self.finish_load()
        self.figures["drain_seconds"] = round(report["elapsed_ms"] / 1000 - self.figures["seconds"], 1)
        self.record_peak_memory()
        self.assertEqual([height for height in self.list_dropped_heights() if height <= status["available_height"]], [])
        self.assert_proofs_were_reused(self.load_size)
        self.cluster.wait_until_ready(status["node"])
        self.assert_audit_passes(self.cluster)

    def test_default_backlog_in_clients_survives_the_leader_and_its_disk(self):
        capacity = self.start_slow_cluster(has_deep_tail=False)
        self.start_load(2 * capacity, self.scale.overload_seconds)

        def find_overloaded_status():
            status = self.cluster.fetch_node_status(self.cluster.wait_for_leader())
            return status if status["finalized_transfers_total"] >= self.load_size / 3 else None

        status = self.wait_under_load("a third of the load is final", find_overloaded_status)
        self.erase_node(status["node"])
        self.cluster.restart_node(status["node"])
        report = self.finish_load()
        self.figures["tail_size"] = status["unproven_transfers"]
        self.figures["drain_seconds"] = round(report["elapsed_ms"] / 1000 - self.figures["seconds"], 1)
        self.assertGreater(report["refusals"]["overloaded"], 0)
        self.cluster.wait_until_ready(status["node"])
        self.assert_audit_passes(self.cluster)

    def test_tail_finalizes_without_its_clients(self):
        self.build_tail()
        self.load.process.kill()
        self.load.process.communicate()

        def find_settled_status():
            status = self.cluster.fetch_node_status(self.cluster.wait_for_leader())
            is_settled = status["available_height"] == status["executed_height"] and not status["unordered_transfers"]
            return status if is_settled else None

        status = wait_until("every accepted transfer is pending", find_settled_status)
        self.assertGreater(status["unproven_transfers"], 0)
        self.erase_node(status["node"])
        survivor = self.get_successor(status["node"])
        pending_count = status["finalized_transfers_total"] + status["unfinalized_transfers"]
        wait_until("the tail is final",
                   lambda: self.cluster.fetch_node_status(survivor)["finalized_transfers_total"] >= pending_count)
        self.assert_proofs_were_reused(self.assert_audit_passes(self.cluster)["transaction_count"])

    def test_paused_provers_cause_no_view_change(self):
        # Longer than every timeout of a leader, and than that of a silent link.
        pause_seconds = 8
        capacity = self.start_slow_cluster()
        self.start_load(capacity // 4, 2 * pause_seconds)
        names = self.list_names("prover")
        for paused_names in (names[1:], names[:1]):
            for name in paused_names:
                self.cluster.send_signal(name, signal.SIGSTOP)
            time.sleep(pause_seconds)
        self.assertGreater(self.cluster.get_status()["unproven_transfers"], 0)
        for name in names:
            self.cluster.send_signal(name, signal.SIGCONT)
        self.finish_load()
        self.assertEqual(self.figures["view_changes"], 0)
        self.assert_audit_passes(self.cluster)

    def read_prover_cpu_seconds(self):
        stats = [Path(f"/proc/{node['pid']}/stat").read_text() for node in self.cluster.list_nodes("prover")]
        ticks = sum(int(field) for stat in stats for field in stat.rpartition(")")[2].split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK")

    def test_full_tail_refuses_and_keeps_proving(self):
        tail_size_max = self.scale.tail_size // 4
        capacity = self.start_slow_cluster(f"producer.unproven_transfers_max={tail_size_max}")
        monitor = self.start_monitor()
        self.start_load(2 * capacity, self.scale.overload_seconds)
        report = self.finish_load()
        monitor.stop()
        self.record_peak_memory()

        # Distinct transfers only, over the whole run: it includes the start and the latency of the last one.
        goodput = self.load_size / (report["elapsed_ms"] / 1000)
        useful_cpu_seconds = self.load_size * self.scale.transfer_cpu_us * PROVING_COST_FACTOR / 1e6
        self.figures |= {"goodput_percent": round(100 * goodput / capacity, 1),
                         "useful_cpu_percent": round(100 * useful_cpu_seconds / self.read_prover_cpu_seconds(), 1),
                         "tail_size_max": tail_size_max, "tail_size": monitor.get_peak("unproven_transfers"),
                         "unordered_transfers": monitor.get_peak("unordered_transfers"), "refusals": report["refusals"]}
        self.assertGreater(report["refusals"]["overloaded"], 0)
        self.assertEqual(self.figures["view_changes"], 0)
        self.assertLessEqual(self.figures["tail_size"], tail_size_max + BATCH_SIZE_MAX)
        self.assertLessEqual(self.figures["unordered_transfers"], 2 * tail_size_max)
        self.assertLess(self.figures["producer_peak_mib"], 1024 + tail_size_max // 1024)
        self.assert_audit_passes(self.cluster)

    def test_profile_stark_survives_the_leader(self):
        self.start_cluster(proof_profile="stark", settings=[f"prover.thread_count={self.scale.prover_thread_count}"])
        self.start_load(self.scale.stark_rate, self.scale.load_seconds)
        self.assertEqual(self.get_view(), self.initial_view)
        self.cluster.kill_node(self.cluster.wait_for_leader())
        self.finish_load()
        self.assertLessEqual(self.figures["view_changes"], 1)
        self.assert_audit_passes(self.cluster)
