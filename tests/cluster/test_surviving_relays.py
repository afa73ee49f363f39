"""Running validators of a later epoch must deliver their hand-overs before a survey with the default length ends."""

import json
import shutil
import socket

from harness import ClusterTestCase, Command, run_command, wait_until
from operators import OperatorChain

RELAY_NAMES = ("validator-4", "validator-5")


class SurvivingRelaysTest(ClusterTestCase):
    def apply_change(self, name, **options):
        change = self.chain.draft_change(name, **options)
        for key_name in ("governance-0", "governance-1"):
            self.chain.sign_change(change, key_name)
        self.chain.run_as_wallet("membership", "submit", change)

    def add_node(self, name, role, change_options=None, **options):
        node = self.chain.create_node(name, role, genesis=self.chain.genesis_file, **options)
        shutil.copy(self.chain.directory / "tokens.json", node.directory)
        node.start()
        self.apply_change(name, add=node.member_file, **(change_options or {}))
        node.wait_for_status("ready")

    def restore_all_but_relays(self, replacement_count, name="chain", unreachable_endpoint_count=0):
        self.get_path(name).mkdir()
        chain = self.chain = OperatorChain(self.get_path(name))
        self.addCleanup(chain.stop)
        chain.create_public_parts()
        chain.assemble_genesis()
        chain.start()
        backup = chain.directory / "backup"
        run_command("backup", data_directory=chain.nodes["producer-1"].directory / "data", output=backup)
        for name in RELAY_NAMES:
            self.add_node(name, "validator", address=next(chain.addresses))
        # The wallet knows only the addresses of the genesis.
        self.payment = chain.run_as_wallet("transfer", to=0, amount="1.00", nonce=100)
        for index in range(replacement_count):
            self.add_node(f"producer-new-{index}", "producer", {"remove": f"producer-{index}"}, failure_domain=index)
        for name in RELAY_NAMES:
            wait_until(f"{name} has the last epoch",
                       lambda: chain.nodes[name].fetch_status()["epoch"] == len(RELAY_NAMES) + replacement_count)
            wait_until(f"{name} has the payment",
                       lambda: chain.nodes[name].fetch_status()["finalized_height"] >= self.payment["height"])
        chain.stop()
        if unreachable_endpoint_count:
            self.configure_unreachable_endpoints(unreachable_endpoint_count)
        for name, node in chain.nodes.items():
            if name not in RELAY_NAMES:
                shutil.rmtree(node.directory / "data")
            if name.startswith("producer"):
                run_command("restore", backup, data_directory=node.directory / "data")
        for index in range(replacement_count):
            self.drop_connections(chain.nodes.pop(f"producer-new-{index}"))
        for node in chain.nodes.values():
            node.start()

    def configure_unreachable_endpoints(self, endpoint_count: int) -> None:
        endpoints = []
        for _ in range(endpoint_count):
            server = socket.create_server(("127.0.0.1", 0))
            self.addCleanup(server.close)
            endpoints.append(f"127.0.0.1:{server.getsockname()[1]}")
        for name in RELAY_NAMES:
            path = self.chain.nodes[name].directory / "node.toml"
            path.write_text(f"producer_endpoints = '{','.join(endpoints)}'\n{path.read_text()}")

    def drop_connections(self, node):
        """Makes the peer address of a stopped node time out, like that of a machine that is switched off."""
        host, port = json.loads(node.member_file.read_text())["member"]["address"].split(":")
        self.addCleanup(socket.create_server((host, int(port))).close)

    def try_recovery(self):
        chain, recovery = self.chain, self.chain.directory / "recovery.json"
        # Absent members must not be the only obstacle.
        warnings = "witnesses_missing,nodes_missing,quorum_missing"
        signatures = [["sign", "--key-file", chain.get_key_file(name), "--accept", warnings]
                      for name in ("governance-0", "governance-1")]
        for action, *arguments in (["draft", "--key-file", chain.get_key_file("governance-0")], *signatures, ["apply"]):
            command = Command("recovery", action, recovery, *arguments, genesis=chain.genesis_file, json=True)
            result = command.wait_for_result()
            if not result["ok"]:
                break
        return result

    def assert_recovery_fails_in_epoch(self, epoch, code, message_part=""):
        self.assert_error(self.try_recovery(), code, message_part)
        self.assertEqual(self.chain.nodes["producer-4"].fetch_status()["epoch"], epoch)

    def test_relays_stop_the_recovery(self):
        self.restore_all_but_relays(replacement_count=0)
        self.assert_error(self.try_recovery(), "block_data_missing")

    def test_relays_stop_the_recovery_after_holders_were_replaced(self):
        self.restore_all_but_relays(replacement_count=4)
        self.assert_recovery_fails_in_epoch(len(RELAY_NAMES) + 4, "block_data_missing")

    def test_relays_stop_the_recovery_after_all_holders_were_replaced(self):
        self.restore_all_but_relays(replacement_count=5)
        self.assert_recovery_fails_in_epoch(len(RELAY_NAMES) + 5, "cluster_unreachable", "no node of epoch 7 answered")

    def test_relays_with_unreachable_endpoints_stop_the_recovery(self) -> None:
        self.restore_all_but_relays(replacement_count=5, unreachable_endpoint_count=200)
        self.assert_recovery_fails_in_epoch(len(RELAY_NAMES) + 5, "cluster_unreachable", "no node of epoch 7 answered")
