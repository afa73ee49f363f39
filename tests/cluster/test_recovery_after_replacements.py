"""`recovery apply` must not report success for a halted chain, also when no holder of the genesis is left."""

import json
import shutil

from harness import ClusterTestCase, Command, run_command
from operators import OperatorChain, OperatorNode


class RecoveryAfterReplacementsTest(ClusterTestCase):
    def replace_holder_key(self, index):
        """Gives the holder a new key at the same address."""
        chain, name = self.chain, f"producer-{index}"
        old_node = chain.nodes[name]
        new_node = OperatorNode(self.get_path(f"new-{name}"), "producer", old_node.http_address)
        member = json.loads(old_node.member_file.read_text())
        run_command("node", "create", "producer", directory=new_node.directory, failure_domain=index,
                    address=member.get("member", member)["address"], genesis=chain.genesis_file,
                    http_address=new_node.http_address)
        shutil.copy(self.get_path("tokens.json"), new_node.directory)
        change = chain.draft_change(f"change-{index}", remove=name, add=new_node.member_file)
        for key_name in ("governance-0", "governance-1"):
            chain.sign_change(change, key_name)
        chain.run_as_wallet("membership", "submit", change)
        old_node.stop()
        chain.nodes[name] = new_node
        new_node.start()
        new_node.wait_for_status("ready")

    def erase_half_of_the_stake(self):
        nodes = [self.chain.nodes[name] for name in ("validator-0", "validator-1")]
        for node in nodes:
            node.stop()
        for node in nodes:
            shutil.rmtree(node.directory / "data")
            node.start()
            node.wait_for_status("abstaining")

    def apply_earlier_recovery(self, replacement_count):
        """Returns the result of applying the first halt's recovery during the second halt."""
        chain = self.chain = OperatorChain(self.workspace.directory)
        self.addCleanup(chain.stop)
        chain.create_public_parts()
        chain.assemble_genesis()
        chain.start()
        for index in range(replacement_count):
            self.replace_holder_key(index)
        self.erase_half_of_the_stake()
        recovery, genesis = self.get_path("recovery.json"), chain.genesis_file
        run_command("recovery", "draft", recovery, genesis=genesis, key_file=chain.get_key_file("governance-0"))
        for key_name in ("governance-0", "governance-1"):
            run_command("recovery", "sign", recovery, genesis=genesis, key_file=chain.get_key_file(key_name))
        run_command("recovery", "apply", recovery, genesis=genesis)
        chain.run_as_wallet("transfer", to=0, amount="0.01")

        self.erase_half_of_the_stake()
        result = Command("recovery", "apply", recovery, genesis=genesis, timeout=10, json=True).wait_for_result()
        self.assertEqual(chain.nodes["validator-0"].fetch_status()["abstaining"], 1)
        return result

    def test_with_one_holder_of_the_genesis(self):
        self.assert_error(self.apply_earlier_recovery(4), "timeout")

    def test_without_any_holder_of_the_genesis(self):
        self.assert_error(self.apply_earlier_recovery(5), "timeout")
