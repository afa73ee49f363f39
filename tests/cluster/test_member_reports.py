"""The holders show the releases of each member's running process, and count only online stake as ready."""

import os
from unittest import mock

from harness import BIN_DIRECTORY, wait_until
from upgrade_case import NEXT_RELEASE, UpgradeTestCase


class MemberReportTest(UpgradeTestCase):
    def restart_with_clock_offset(self, name, offset_seconds):
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"),
                             PROOFLEDGER_CLOCK_OFFSET_SECONDS=str(offset_seconds)):
            self.cluster.restart_node(name)

    def list_unready_members(self, holder_name):
        members = self.cluster.fetch_json(holder_name, "/v1/members")
        return {member["name"] for member in members["validators"] + members["servers"]
                if NEXT_RELEASE not in member["ready_releases"]}

    def test_report_of_a_restarted_member_replaces_one_with_a_later_time(self):
        self.start_cluster(validators=7, provers=2)
        # A group has two relays, so at least one of the three validators reports through a relay.
        fast_names = ["validator-0", "validator-3", "prover-1", "producer-3"]
        for name in fast_names:
            self.restart_with_clock_offset(name, 1800)
        self.install_until_reported()
        offsets = {**dict.fromkeys(fast_names, 0), "validator-6": -1800}
        for name, offset_seconds in offsets.items():
            self.cluster.kill_node(name)
            (self.cluster.directory / "releases" / name / NEXT_RELEASE).unlink()
            self.restart_with_clock_offset(name, offset_seconds)
        for holder_name in self.list_names("producer"):
            wait_until(f"{holder_name} has the new reports",
                       lambda: self.list_unready_members(holder_name) == set(offsets))

    def test_offline_stake_is_not_ready(self):
        self.start_cluster(validators=4, provers=1)
        self.install_until_reported()

        def wait_for_ready_percent(percent):
            wait_until(f"{percent}% of the stake is ready", lambda: self.cluster.run_command(
                "validators", "list")["ready_stake_percent"] == {NEXT_RELEASE: percent})

        wait_for_ready_percent(100)
        # The second loss halts the chain, in which no absent_ms grows.
        for name, percent in [("validator-3", 75), ("validator-2", 50)]:
            self.cluster.kill_node(name)
            wait_for_ready_percent(percent)
            self.assertFalse(self.list_validators()[name]["is_online"])
