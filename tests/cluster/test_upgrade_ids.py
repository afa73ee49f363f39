"""A standby's payment ids outlive the page files that its predecessor deletes."""

import json
from pathlib import Path

from harness import send_http_request, wait_until
from upgrade_case import NEXT_RELEASE, UpgradeTestCase

SETTINGS = ["producer.snapshot_interval_transactions=200", "producer.id_buffer_mib=0", "producer.id_cache_mib=0"]


class UpgradeIdsTest(UpgradeTestCase):
    def list_page_files(self):
        return set(Path(self.cluster.get_node("producer-1")["data_directory"]).glob("snapshots/*.pages"))

    def pay_random_keys_until(self, description, get_value):
        def pay_and_get_value():
            self.start_load(self.scale.rate, 2, idempotency_keys="random")
            self.finish_load()
            return get_value()

        return wait_until(description, pay_and_get_value)

    def test_keys_stay_used_after_the_switch_and_a_power_loss(self):
        self.start_cluster(settings=SETTINGS, validators=4, provers=1, wallets=10)
        cluster = self.cluster
        paid = cluster.transfer(0, 1, "1.00", idempotency_key="before")
        names = self.install_until_reported()
        path = self.create_signed_change(activate_release=NEXT_RELEASE)
        page_files = self.pay_random_keys_until("a snapshot has pages", self.list_page_files)
        url, change = cluster.get_node("producer-1")["url"] + "/v1/standby", json.dumps(self.read_change(path))
        wait_until("the standby is ready", lambda: send_http_request(url, change)[1]["ready"])
        page_files |= self.list_page_files()
        self.pay_random_keys_until("the standby's pages are deleted", lambda: not page_files & self.list_page_files())

        height = self.submit_change(path)["height"]
        self.wait_until_running(names)
        self.assertIn("continuing from the standby's state", self.read_log("producer-1"))
        self.pay_random_keys_until("the successor has a snapshot",
                                   lambda: self.find_status("producer-1")["snapshot_height"] > height)
        for name in names:
            cluster.kill_node(name)
        cluster.start()
        self.assertNotIn("skipping the snapshot", self.read_log("producer-1"))
        self.assertEqual(cluster.transfer(0, 1, "1.00", idempotency_key="before")["height"], paid["height"])
        self.assert_audit_passes(cluster)
