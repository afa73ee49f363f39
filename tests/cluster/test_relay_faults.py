"""Finality continues when just under a third of the stake is faulty and includes both relays of whole groups."""

import itertools
import json
import math
import signal
from concurrent.futures import ThreadPoolExecutor

from failure_case import FailureTestCase

# A validator's link carries at most 20 proposals of 3 KB a second, and their certificates and votes.
LINK_MBIT_PER_SECOND_MAX = 2


def compute_traffic_mbit_per_second(samples):
    """Returns a producer's highest traffic with validators, both directions together, over windows of 20 samples."""
    def count_bytes(sample):
        return sample["network_validator_sent_bytes_total"] + sample["network_validator_received_bytes_total"]

    windows = zip(samples, samples[min(20, len(samples) - 1):])
    return max(8e-6 * (count_bytes(last) - count_bytes(first)) / (last["time"] - first["time"])
               for first, last in windows)


class RelayFaultTest(FailureTestCase):
    def inject_fault(self, name, behavior):
        if behavior in ("crash", "pause"):
            self.cluster.send_signal(name, signal.SIGKILL if behavior == "crash" else signal.SIGSTOP)
        else:
            self.cluster.restart_node(name, fault=behavior)

    def check_faulty_relays(self, behaviors, faulty_group_fraction):
        scale = self.scale
        # Aggregators, which a large cluster gets by default, would bypass the faulty relays.
        self.start_cluster(validators=scale.relay_validator_count, aggregators=0,
                           settings=[f"consensus.fallback_validator_count_max={scale.fallback_validator_count_max}"])
        validators = json.loads(self.cluster.genesis_file.read_text())["membership"]["validators"]
        relays = [f"validator-{index}" for index, validator in enumerate(validators) if validator["address"]]
        members = [name for name in self.list_names("validator") if name not in relays]
        # Relay i serves group i mod group_count.
        group_count = len(relays) // 2
        faulty_relays = [name for index, name in enumerate(relays)
                         if index % group_count < faulty_group_fraction * group_count]
        # The other faulty validators crash, so that a quorum needs nearly every honest vote.
        crashed_members = members[:(len(validators) - 1) // 3 - len(faulty_relays)]

        monitor = self.start_monitor()
        self.start_load(scale.relay_rate, scale.load_seconds)
        for name in crashed_members:
            self.inject_fault(name, "crash")
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(self.inject_fault, faulty_relays, itertools.cycle(behaviors)))
        self.finish_load()
        self.assert_payment_applies(self.cluster)
        monitor.stop()

        link_count = monitor.get_peak("subscriber_count")
        traffic = max(map(compute_traffic_mbit_per_second, monitor.samples.values()))
        self.figures |= {"validators": len(validators), "faulty_relays": len(faulty_relays),
                         "crashed_members": len(crashed_members), "producer_mbit_per_second": round(traffic, 1),
                         "producer_connections": monitor.get_peak("network_validator_connections")}
        assigned_count = math.ceil(len(relays) / len(monitor.samples))
        for sample in itertools.chain(*monitor.samples.values()):
            self.assertLessEqual(sample["subscriber_count"] - sample["live_aggregator_count"],
                                 assigned_count + scale.fallback_validator_count_max)
        self.assertLessEqual(traffic, LINK_MBIT_PER_SECOND_MAX * link_count)
        self.assert_audit_passes(self.cluster)

    def test_relays_crash(self):
        self.check_faulty_relays(["crash"], 0.5)

    def test_relays_stall(self):
        self.check_faulty_relays(["stall-relay"], 0.5)

    def test_relays_drop_selected_votes(self):
        self.check_faulty_relays(["drop-votes"], 0.5)

    def test_relays_duplicate_traffic(self):
        self.check_faulty_relays(["duplicate-traffic"], 0.5)

    def test_relays_send_bad_aggregates(self):
        self.check_faulty_relays(["corrupt-votes", "inflate-aggregates"], 0.5)

    def test_every_relay_is_faulty(self):
        # A relay that only duplicates traffic would still serve its group.
        self.check_faulty_relays(["stall-relay", "drop-votes", "inflate-aggregates", "pause", "corrupt-votes"], 1)
