"""Aggregators as processes: their start, faults, monitoring and governance."""

import signal

from failure_case import Scale
from harness import wait_until
from membership_case import MembershipTestCase


class AggregatorTest(MembershipTestCase):
    # Without home links, the relays are as fast as the aggregators.
    scale = Scale(link_profile="home")

    def count_aggregated_quorums(self):
        return sum(status["aggregated_quorums_total"] for status in self.list_statuses("producer"))

    def wait_for_aggregated_quorums(self):
        expected_count = self.count_aggregated_quorums() + 10
        self.wait_under_load("aggregators complete ten rounds",
                             lambda: self.count_aggregated_quorums() >= expected_count)

    def test_finality_survives_lying_paused_and_killed_aggregators(self):
        self.start_cluster(site_profile="regional", validators=12)
        names = self.list_names("aggregator")
        self.assertEqual(len(names), 4)
        self.start_load(100, 20)
        self.wait_for_aggregated_quorums()

        self.cluster.restart_node(names[0], fault="inflate-sums")
        self.wait_under_load("the leader names the lying aggregator", lambda: any(
            status["faulty_aggregators"] == names[0] for status in self.list_statuses("producer")))
        self.wait_for_aggregated_quorums()

        self.cluster.send_signal(names[1], signal.SIGSTOP)
        for name in names[2:]:
            self.cluster.kill_node(name)
        self.finish_load()
        self.assertEqual({status["uses_aggregator"] for status in self.list_statuses("validator")}, {0})
        self.cluster.send_signal(names[1], signal.SIGCONT)
        self.assert_audit_passes(self.cluster)

    def test_governance_adds_and_removes_an_aggregator(self):
        self.start_cluster()
        self.assertEqual(self.list_names("aggregator"), [])
        name = self.add_node("aggregator")
        wait_until("every validator subscribes",
                   lambda: self.cluster.fetch_node_status(name)["subscriber_count"] == self.scale.validator_count)
        membership = self.cluster.run_command("membership", "show")["membership"]
        self.assertEqual([member["failure_domain"] for member in membership["aggregators"]], [0])

        self.remove_node(name)
        self.assert_payment_applies(self.cluster)
        self.assertEqual({status["aggregator_count"] for status in self.list_statuses("producer")}, {0})
        self.assert_audit_passes(self.cluster)

    def test_faults_of_every_relay_make_no_validator_dial_a_producer(self):
        self.start_cluster(validators=22, aggregators=2, site_profile="regional")
        relays = [name for name in self.list_names("validator")
                  if self.cluster.fetch_node_status(name)["subscriber_count"] > 0]
        self.assertEqual(len(relays), 4)
        self.start_load(100, 12)
        self.wait_for_aggregated_quorums()
        for name in relays:
            self.cluster.kill_node(name)
        self.finish_load()
        self.assertEqual(sum(status["network_validator_connections"] for status in self.list_statuses("producer")), 0)
        self.assert_audit_passes(self.cluster)
