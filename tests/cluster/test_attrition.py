"""Validators that stop voting are listed, and governance replaces them."""

import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import run_command, wait_until
from upgrade_case import VERSION, UpgradeTestCase


class AttritionTest(UpgradeTestCase):
    def test_last_votes_survive_a_restart_and_select_the_absent(self):
        start_time_ms = time.time() * 1000
        self.start_cluster(provers=1)
        cluster = self.cluster
        wait_until("all validators have voted", lambda: all(
            row["last_vote_time_ms"] and row["version"] == VERSION for row in self.list_validators().values()))
        self.assertEqual(self.find_status("producer-0")["stake_margin"], 2)
        cluster.kill_node("validator-5")
        # The table is stored every 5 s.
        wait_until("validator-5 is absent", lambda: self.list_validators()["validator-5"]["absent_ms"] >= 12_000)
        self.assertEqual(self.find_status("producer-0")["stake_margin"], 1)
        absent = self.list_validators()["validator-5"]
        self.assertLess(start_time_ms, absent["last_vote_time_ms"])
        self.assertLess(absent["participation"], self.list_validators()["validator-0"]["participation"])

        for name in self.list_names("producer"):
            cluster.kill_node(name)
        for name in self.list_names("producer"):
            cluster.restart_node(name)
        self.assert_payment_applies(cluster)
        restored = self.list_validators()["validator-5"]
        for field in "stake", "version", "last_vote_time_ms":
            self.assertEqual(restored[field], absent[field])
        with urllib.request.urlopen(cluster.get_node("producer-0")["url"] + "/metrics/validators") as response:
            self.assertIn(b'last_vote_timestamp_seconds{validator="validator-5"}', response.read())

        self.assert_error(self.draft_change(remove_absent="1d", expected_exit_code=1)[1], "change_empty")
        for duration in "0s", "10", "1w", "-1d", "9999d":
            self.draft_change(remove_absent=duration, expected_exit_code=2)
        path = self.create_signed_change(remove_absent="5s")
        self.assertEqual(self.read_change(path)["delta"]["validators"], [{"index": 5}])
        self.submit_change(path)
        self.assertNotIn("validator-5", self.list_validators())

    def test_one_signing_admits_256_validators(self):
        self.start_cluster(validators=4, provers=1)
        self.apply_change(stake=[f"validator-{index}=1000" for index in range(4)])
        directories = [self.get_path(f"applicant-{index}") for index in range(256)]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda path: run_command("node", "create", "validator", directory=path), directories))
        self.start_load(self.scale.rate, self.scale.load_seconds)
        self.apply_change(add=[directory / "member.json" for directory in directories])
        self.finish_load()
        validators = self.list_validators()
        self.assertEqual(len(validators), 260)
        self.assertEqual((validators["validator-259"]["version"], validators["validator-259"]["last_vote_time_ms"]),
                         (None, None))
        self.assert_audit_passes(self.cluster)
