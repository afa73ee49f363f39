"""The procedures of docs/operate/lost-sites.md. A node's site is its index modulo the number of sites."""

import json
import re
import shutil

from harness import PORT_BLOCK_SIZE, wait_until
from membership_case import MembershipTestCase


class LostSitesTest(MembershipTestCase):
    site_count = 4

    def start_sites(self, **options):
        self.start_cluster(**options)
        self.payments = []
        self.pay()

    def pay(self):
        key = f"payment {len(self.payments)}"
        self.payments.append(self.assert_payment_applies(self.cluster, idempotency_key=key))

    def list_names(self, sites, roles=("producer",)):
        return [node["name"] for node in self.cluster.list_nodes()
                if node["role"] in roles and int(node["name"].rpartition("-")[2]) % self.site_count in sites]

    def destroy_nodes(self, names):
        for name in names:
            self.cluster.kill_node(name)
        for name in names:
            shutil.rmtree(self.cluster.get_node(name)["data_directory"])

    def read_genesis_addresses(self):
        holders = json.loads(self.cluster.genesis_file.read_text())["membership"]["producers"]
        return {f"producer-{index}": holder["address"] for index, holder in enumerate(holders)}

    def move_holders(self, names):
        """Configures the holders for new addresses, which no other node is told of. Returns those by name."""
        old_addresses = self.read_genesis_addresses()
        last_port = json.loads((self.cluster.directory / "deployment.json").read_text())["base_port"] + PORT_BLOCK_SIZE
        addresses = {name: f"127.0.0.1:{last_port - 2 - index}" for index, name in enumerate(names)}
        moves = ",".join(f"{old_addresses[name]}={addresses[name]}" for name in names)
        for name in names:
            path = self.cluster.directory / "config" / f"{name}.toml"
            text = re.sub(r"(?m)^listen_address.*\n", "", path.read_text())
            path.write_text(f"listen_address = '{addresses[name]}'\nmoved_addresses = '{moves}'\n{text}")
        return addresses

    def lose_and_remove_site(self, site, **options):
        names = self.list_names({site})
        self.destroy_nodes(names)
        self.pay()
        path = self.create_signed_change(remove=names, **options)
        # The removal waits until the holders that stay have reported all their blocks.
        wait_until("the holders are removed", lambda: self.start_submission(path).wait_for_result()["ok"])
        self.pay()

    def assert_payments_halt(self):
        result = self.cluster.start_command("transfer", **{"from": 3}, to=4, amount="1.00", timeout=3).wait_for_result()
        self.assertFalse(result["ok"])

    def assert_no_block_is_lost(self):
        self.pay()
        for payment in self.payments:
            status = self.cluster.run_command("wallet", "status", wallet=1, idempotency_key=payment["idempotency_key"])
            self.assertEqual((status["status"], status["height"]), ("final", payment["height"]))
        self.assertEqual(self.cluster.fetch_node_status("producer-2")["generation"], 0)
        self.assert_audit_passes(self.cluster)

    def publish_addresses(self, addresses):
        for name in addresses:
            self.cluster.wait_until_ready(name)
        path, _ = self.draft_change(address=[f"{name}={address}" for name, address in addresses.items()])
        self.cluster.run_command("membership", "sign", path, key_file=self.cluster.directory / "governance.key",
                                 accept="custody_lost,release_lost")
        self.submit_change(path)
        self.pay()

    def test_two_sites_with_half_of_the_stake_are_lost_at_once_under_load(self):
        self.start_sites(producers=8, validators=8, provers=3)
        cluster = self.cluster
        transfer_count = cluster.fetch_node_status("producer-2")["finalized_transfers_total"]
        load = cluster.start_command("bench", rate=500, seconds=6)
        wait_until("the load runs",
                   lambda: cluster.fetch_node_status("producer-2")["finalized_transfers_total"] > transfer_count + 500)
        self.destroy_nodes(self.list_names({0, 1}, ("producer", "validator", "prover")))
        self.assert_payments_halt()
        last_height = cluster.fetch_node_status("producer-2")["last_header_height"]
        addresses = self.move_holders(self.list_names({0, 1}))
        endpoints = ",".join({**self.read_genesis_addresses(), **addresses}.values())
        recovery = cluster.run_command("cluster", "recover", endpoints=endpoints)
        self.assertEqual((recovery["warnings"], recovery.get("generation")), ([], None))
        self.assertGreaterEqual(recovery["lock_height"], last_height)
        self.assertGreater(load.wait_for_result()["finalized"], 500)
        self.publish_addresses(addresses)
        self.assert_no_block_is_lost()

    def test_second_site_is_lost_after_the_removal_of_the_first(self):
        self.start_sites(producers=8, validators=4, provers=1)
        self.lose_and_remove_site(3)
        names = self.list_names({0})
        self.destroy_nodes(names)
        self.assert_payments_halt()
        addresses = self.move_holders(names)
        for name in names:
            self.cluster.restart_node(name)
        self.pay()
        self.publish_addresses(addresses)
        self.assert_no_block_is_lost()

    def test_five_sites_survive_two_losses_in_turn(self):
        self.site_count = 5
        self.start_sites(producers=10, validators=4, provers=1)
        self.apply_change(failure_domain=[f"producer-{index}={index % 5}" for index in range(10)])
        self.lose_and_remove_site(4)
        self.destroy_nodes(self.list_names({0}))
        self.assert_no_block_is_lost()

    def test_three_sites_with_several_failure_domains_each_survive_another_loss(self):
        self.start_sites(producers=12, validators=4, provers=1)
        remaining_names = self.list_names({0, 1, 2})
        self.lose_and_remove_site(3, failure_domain=[f"{name}={index}" for index, name in enumerate(remaining_names)])
        self.destroy_nodes(self.list_names({0}))
        self.assert_no_block_is_lost()
