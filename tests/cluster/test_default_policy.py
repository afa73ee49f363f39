"""The custody policy of a cluster that is started with the default number of holders."""

from harness import ClusterTestCase
from known_failure import expect_known_failure


class DefaultPolicyTest(ClusterTestCase):
    def test_default_cluster_keeps_three_copies_with_one_liar(self):
        cluster = self.workspace.add_cluster()
        cluster.start(provers=1, validators=4, wallets=10)
        signer_count = cluster.fetch_node_status("producer-0")["custody_signer_count_min"]
        with expect_known_failure("the default cluster has three custody signers"):
            self.assertGreaterEqual(signer_count - 1, 3)
