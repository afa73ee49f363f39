"""A holder returns with a backup of the chain that a restore has lost."""

import shutil

from harness import wait_until
from restore_case import RestoreTestCase

HOLDER = "producer-0"
VALIDATOR = "validator-0"


class LostChainTest(RestoreTestCase):
    def fetch_validator_height(self, field):
        """Returns 0 while the validator does not answer."""
        try:
            return self.cluster.fetch_node_status(VALIDATOR)[field]
        except ConnectionError:
            return 0

    def test_empty_validator_leaves_the_lost_chain_of_a_restored_holder(self):
        cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        self.assert_payment_applies(cluster)
        self.back_up_holder(HOLDER)
        lost_height = int(self.assert_payment_applies(cluster)["height"])
        wait_until(f"{HOLDER} has the payment",
                   lambda: cluster.fetch_node_status(HOLDER)["finalized_height"] >= lost_height)
        cluster.run_command("backup", node=HOLDER, output=self.get_path("lost-backup"))
        cluster.stop()
        self.restore_holders()
        self.recover_cluster()
        wait_until("the chain has replaced the lost block",
                   lambda: int(self.assert_payment_applies(cluster)["height"]) > lost_height)
        cluster.stop()

        for name in (HOLDER, VALIDATOR):
            shutil.rmtree(self.get_data_directory(name))
        cluster.run_command("restore", self.get_path("lost-backup"), node=HOLDER)
        for name in (HOLDER, VALIDATOR):
            cluster.restart_node(name)
        wait_until(f"{VALIDATOR} has the lost header",
                   lambda: self.fetch_validator_height("last_header_height") >= lost_height)
        cluster.kill_node(HOLDER)
        shutil.rmtree(self.get_data_directory(HOLDER))
        for node in cluster.list_nodes():
            if node["name"] != VALIDATOR:
                cluster.restart_node(node["name"])
        height = int(self.assert_payment_applies(cluster)["height"])
        wait_until(f"{VALIDATOR} has the current chain",
                   lambda: self.fetch_validator_height("finalized_height") >= height)
