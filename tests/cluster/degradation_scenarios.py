"""One producer fails, lies or becomes slow under load. bench/failure_benchmark.py runs these for their figures."""

import json
import os
import signal
import time
from pathlib import Path
from unittest import mock

from failure_case import FailureTestCase
from harness import BIN_DIRECTORY

RECOVERY_SECONDS = 5


class LeaderDegradationTest(FailureTestCase):
    is_victim_leader = True

    def start_victim(self, environment=(), **options):
        """Starts the cluster and the load. The victim's fault, if `options` names one, begins with trigger_fault()."""
        self.start_cluster()
        leader = self.cluster.wait_for_leader()
        self.victim = self.get_successor(leader)
        self.trigger_file = Path(self.cluster.directory) / "fault-trigger"
        triggers = dict.fromkeys(["PROOFLEDGER_FAULT_TRIGGER_FILE", "PROOFLEDGER_SYNC_DELAY_FILE"],
                                 str(self.trigger_file))
        with mock.patch.dict(os.environ, environment, **triggers):
            self.cluster.restart_node(self.victim, **options)
        self.cluster.wait_until_ready(self.victim)
        while self.is_victim_leader and (leader := self.cluster.wait_for_leader()) != self.victim:
            self.cluster.restart_node(leader)
            self.cluster.wait_until_ready(leader)
        self.initial_view = self.get_view()
        self.report_file = self.trigger_file.with_name("report.json")
        self.start_load(self.scale.rate, self.scale.load_seconds, report=self.report_file)

    def trigger_fault(self):
        self.trigger_file.touch()

    def finish_scenario(self, end_fault=lambda: None):
        self.finish_load()
        p99_by_second = json.loads(self.report_file.read_text())["timeline"]["p99_ms_by_second"]
        # The fault begins once the first second of the load is final.
        self.figures["late_latency_ms_p99"] = round(max(p99_by_second[1 + RECOVERY_SECONDS:]))
        self.trigger_file.unlink(missing_ok=True)
        end_fault()
        self.assert_audit_passes(self.cluster)

    def measure_lie(self, fault):
        self.start_victim(fault=fault)
        self.trigger_fault()
        self.finish_scenario()

    def measure_throttling(self, stopped_seconds, running_seconds):
        self.start_victim()
        pid = self.cluster.get_node(self.victim)["pid"]
        while self.load.process.poll() is None:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(stopped_seconds)
            os.kill(pid, signal.SIGCONT)
            time.sleep(running_seconds)
        self.finish_scenario()

    def test_killed(self):
        self.start_victim()
        self.cluster.send_signal(self.victim, signal.SIGKILL)
        self.finish_scenario()

    def test_paused(self):
        self.start_victim()
        self.cluster.send_signal(self.victim, signal.SIGSTOP)
        self.finish_scenario(lambda: self.cluster.send_signal(self.victim, signal.SIGCONT))

    def test_throttled(self):
        self.measure_throttling(stopped_seconds=0.09, running_seconds=0.01)

    def test_paused_repeatedly(self):
        self.measure_throttling(stopped_seconds=0.4, running_seconds=0.6)

    def test_slow_disk(self):
        self.start_victim({"LD_PRELOAD": str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so")})
        self.trigger_fault()
        self.finish_scenario()

    def test_withholding(self):
        self.measure_lie("withhold-data")

    def test_forging(self):
        self.measure_lie("forge-proof")

    def test_equivocating(self):
        self.measure_lie("equivocate")


class FollowerDegradationTest(LeaderDegradationTest):
    is_victim_leader = False
    # Only a leader proposes.
    test_forging = test_equivocating = None
