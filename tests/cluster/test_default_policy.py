"""The custody policy of a cluster that is started with the default number of holders."""

import json

from harness import ClusterTestCase


class DefaultPolicyTest(ClusterTestCase):
    def test_default_cluster_keeps_three_copies_with_one_liar(self):
        cluster = self.workspace.add_cluster()
        cluster.start(provers=1, validators=4, wallets=10)
        signer_count = cluster.fetch_node_status("producer-0")["custody_signer_count_min"]
        self.assertGreaterEqual(signer_count - 1, 3)

    def test_default_cluster_survives_the_loss_of_any_failure_domain(self):
        cluster = self.workspace.add_cluster()
        cluster.start(provers=1, validators=4, wallets=10)
        holders = json.loads(cluster.genesis_file.read_text())["membership"]["producers"]
        for domain in {holder["failure_domain"] for holder in holders}:
            names = [f"producer-{index}" for index, holder in enumerate(holders) if holder["failure_domain"] == domain]
            for name in names:
                cluster.kill_node(name)
            self.assert_payment_applies(cluster)
            cluster.start()
