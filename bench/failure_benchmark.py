#!/usr/bin/env python3
"""Runs the failure scenarios of tests/cluster at full size, and prints one line of JSON for each.

`correct` says that the scenario's assertions and its audit passed. `missed_targets` lists the figures that missed a
target; those depend on the machine. A scenario is `ok` if it is correct and missed none. Otherwise the exit code is 1.
"""

import argparse
import dataclasses
import importlib
import json
import signal
import sys
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/cluster"))
harness: Any = importlib.import_module("harness")
failure_case: Any = importlib.import_module("failure_case")
degradation_scenarios: Any = importlib.import_module("degradation_scenarios")
MembershipTestCase: Any = importlib.import_module("membership_case").MembershipTestCase
upgrade_case: Any = importlib.import_module("upgrade_case")
UpgradeTestCase: Any = upgrade_case.UpgradeTestCase
FailureTestCase: Any = failure_case.FailureTestCase
RollingRestartTest: Any = importlib.import_module("test_rolling_restart").RollingRestartTest

StatusFetcher = Callable[[], Any]

FULL_SCALE = failure_case.Scale(
    wallet_count=1_000_000, validator_count=32, link_profile="home", rate=20_000, load_seconds=15,
    prover_thread_count=3, transfer_cpu_us=300, tail_size=2_250_000, overload_seconds=60, stark_rate=400,
    rolling_restart_seconds=30,
    relay_validator_count=502, relay_rate=1000, fallback_validator_count_max=256, settings=())

FAULT_TARGETS = {"finality_gap_ms_max": (0, 1000), "latency_ms_max": (0, 2000)}
# The inclusive range of each figure, by a part of the scenario's name.
TARGETS = {"MembershipGapTest": FAULT_TARGETS, "DegradationTest": FAULT_TARGETS | {"late_latency_ms_p99": (0, 1000)},
           "UpgradeGapTest.test_switch": {"finality_gap_ms_max": (0, 2000)},
           "test_full_tail": {"goodput_percent": (95, 100)},
           "test_graceful_restarts": {"latency_ms_p99": (0, 2000)},
           "RelayFaultTest": {"producer_connections": (0, 64), "producer_mbit_per_second": (0, 20)}}


class MembershipGapTest(MembershipTestCase):
    """Measures membership changes under load; test_membership.py checks their effects."""

    def measure_change(self, apply_change: Callable[[], object]) -> None:
        self.start_cluster()
        self.start_load(self.scale.rate, self.scale.load_seconds)
        apply_change()
        self.assertIsNone(self.load.process.poll(), "the load ended before the change")
        self.finish_load()
        self.assert_audit_passes(self.cluster)

    def kill_leader_during_change(self, wait_for_boundary: Callable[[StatusFetcher], None]) -> None:
        leader = self.cluster.wait_for_leader()
        submission = self.start_submission(self.create_signed_change(remove="validator-1"))
        wait_for_boundary(lambda: self.cluster.fetch_node_status(leader))
        self.figures["leader_epoch_at_kill"] = self.cluster.fetch_node_status(leader)["epoch"]
        self.cluster.send_signal(leader, signal.SIGKILL)
        submission.wait_for_json()

    def test_nothing_changes(self) -> None:
        self.measure_change(lambda: None)

    def test_validator_joins(self) -> None:
        self.measure_change(lambda: self.add_node("validator"))

    def test_relay_leaves(self) -> None:
        self.measure_change(lambda: self.remove_node("validator-0"))

    def test_leader_leaves(self) -> None:
        self.measure_change(lambda: self.remove_node(self.cluster.wait_for_leader()))

    def test_prover_is_replaced(self) -> None:
        self.measure_change(lambda: (self.add_node("prover"), self.remove_node("prover-0")))

    def test_leader_dies_before_handover(self) -> None:
        def wait_for_last_block(fetch_status: StatusFetcher) -> None:
            """Under load, ordering pauses for two block intervals only after the last block of an epoch."""
            height, change_time = 0, time.monotonic()
            while (status := fetch_status())["epoch"] == 0:
                if status["executed_height"] != height:
                    height, change_time = status["executed_height"], time.monotonic()
                elif time.monotonic() > change_time + 0.1:
                    return
                time.sleep(0.002)

        self.measure_change(lambda: self.kill_leader_during_change(wait_for_last_block))

    def test_leader_dies_after_handover(self) -> None:
        def wait_for_new_epoch(fetch_status: StatusFetcher) -> None:
            while fetch_status()["epoch"] == 0:
                time.sleep(0.002)

        self.measure_change(lambda: self.kill_leader_during_change(wait_for_new_epoch))


class UpgradeGapTest(UpgradeTestCase):
    """Measures the switch to another release under load; test_upgrade.py checks its effects."""

    def measure_switch(self, straggler_names: list[str], has_standbys: bool = True, **options: int) -> None:
        self.start_cluster(**options)
        first_url = self.cluster.get_node("producer-0")["url"]
        submit_options = {} if has_standbys else {"status_urls": first_url, "accept": "standby_unready"}
        names = self.install_until_reported(excluded_names=straggler_names)
        change = self.create_signed_change(activate_release=upgrade_case.NEXT_RELEASE)
        self.start_load(self.scale.rate, self.scale.load_seconds)
        # The standbys must replay these blocks.
        time.sleep(self.scale.load_seconds / 4)
        start_time = time.monotonic()
        self.submit_change(change, **submit_options)
        self.figures["submit_ms"] = round(1000 * (time.monotonic() - start_time))
        self.assertIsNone(self.load.process.poll(), "the load ended before the switch")
        self.wait_until_running(names)
        self.finish_load()
        self.assert_audit_passes(self.cluster)

    def test_switch_of_all_nodes(self) -> None:
        self.measure_switch([], aggregators=2, replicas=1)

    def test_switch_without_a_relay_and_a_tenth_of_the_stake(self) -> None:
        count = self.scale.validator_count
        self.measure_switch([f"validator-{index % count}" for index in range(count + 1 - count // 10, count + 1)])

    def test_switch_without_the_first_leader(self) -> None:
        self.measure_switch(["producer-0"], aggregators=2)

    def test_baseline_without_standbys(self) -> None:
        self.measure_switch([], has_standbys=False, aggregators=2)


class OutageTest(FailureTestCase):
    """Measures the clients' retries while the backlog of an outage drains."""

    def test_all_producers_are_killed(self) -> None:
        outage_seconds = 10
        # The lanes must be as small against the backlog as they are at full size.
        self.start_cluster(settings=[f"producer.unproven_transfers_max={2 * self.scale.rate}"])
        self.start_load(self.scale.rate, outage_seconds + self.scale.load_seconds)
        for name in self.list_names("producer"):
            self.cluster.send_signal(name, signal.SIGKILL)
        time.sleep(outage_seconds)
        self.cluster.start()
        report = self.finish_load()
        self.figures |= {"elapsed_ms": round(report["elapsed_ms"]), "refusals": report["refusals"]}
        self.assert_audit_passes(self.cluster)


class RestartTest(RollingRestartTest):
    """Adds the baseline of the graceful restarts."""

    # It has no figures.
    test_stop_ends_while_validators_are_paused = None

    def test_killing_restarts(self) -> None:
        self.restart_all_nodes(is_graceful=False)


def list_scenarios() -> dict[str, tuple[Any, str]]:
    classes = [degradation_scenarios.LeaderDegradationTest, degradation_scenarios.FollowerDegradationTest,
               MembershipGapTest, UpgradeGapTest, OutageTest, RestartTest,
               importlib.import_module("test_withholding").WithholdingTest,
               importlib.import_module("test_proving_backlog").ProvingBacklogTest,
               importlib.import_module("test_relay_faults").RelayFaultTest]
    return {f"{test_class.__name__}.{name}": (test_class, name)
            for test_class in classes for name in unittest.defaultTestLoader.getTestCaseNames(test_class)}


def run_scenario(name: str, scenario: Any) -> bool:
    result = unittest.TestResult()
    scenario.run(result)
    for _, traceback in result.failures + result.errors:
        print(traceback, file=sys.stderr)
    figures = scenario.figures
    missed_targets = [figure for name_part, targets in TARGETS.items() if name_part in name
                      for figure, (minimum, maximum) in targets.items()
                      if figure not in figures or not minimum <= figures[figure] <= maximum]
    is_ok = result.wasSuccessful() and not missed_targets
    print(json.dumps({"scenario": name, "ok": is_ok, "correct": result.wasSuccessful(), **figures,
                      "missed_targets": missed_targets}), flush=True)
    return is_ok


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("patterns", nargs="*", default=[""], help="run the scenarios whose name contains one of these")
    parser.add_argument("--list", action="store_true", help="print the names of the scenarios")
    parser.add_argument("--repeats", type=int, default=1, help="runs of each scenario")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE", help="passed to `cluster up`")
    for name, value in dataclasses.asdict(FULL_SCALE).items():
        if name != "settings":
            parser.add_argument("--" + name.replace("_", "-"), type=type(value), default=value, help="see Scale")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    scenarios = {name: scenario for name, scenario in list_scenarios().items()
                 if any(pattern in name for pattern in options.patterns)}
    if not scenarios:
        sys.exit(f"no scenario name contains one of {options.patterns}")
    if options.list:
        print("\n".join(scenarios))
        return
    sizes = {name: value for name, value in vars(options).items() if hasattr(FULL_SCALE, name)}
    FailureTestCase.scale = failure_case.Scale(**sizes, settings=tuple(options.set))
    harness.TIMEOUT_SECONDS = 900
    results = [run_scenario(name, test_class(method_name))
               for name, (test_class, method_name) in scenarios.items() for _ in range(options.repeats)]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
