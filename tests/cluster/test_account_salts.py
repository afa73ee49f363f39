"""A scoped token never gets the hash of an account without a salt."""

import json
import tarfile
import urllib.error
import urllib.request

from harness import TIMEOUT_SECONDS, ClusterTestCase, wait_until
from write_stored_cluster import ARCHIVE


class AccountSaltTest(ClusterTestCase):
    def fetch_account(self, wallet, headers=None):
        """Returns the status code and the JSON body."""
        url = f"{self.cluster.get_node('producer-0')['url']}/v1/accounts/{wallet}"
        try:
            response = urllib.request.urlopen(urllib.request.Request(url, None, headers or {}), timeout=TIMEOUT_SECONDS)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, json.load(response)

    def test_scoped_token_gets_proofs_of_a_stored_chain_only_after_salting(self):
        with tarfile.open(ARCHIVE) as archive:
            archive.extractall(self.get_path("stored"))
        self.cluster = self.workspace.add_cluster("stored/cluster")
        self.cluster.start()
        token_file = self.get_path("scoped.token")
        self.cluster.run_command("token", "issue", name="scoped", accounts="2", output=token_file)
        headers = {"Authorization": f"Bearer {token_file.read_text().strip()}"}
        wait_until("the proof is refused", lambda: self.fetch_account(2, headers)[0] == 403)
        self.assertIn("salt-accounts", self.fetch_account(2, headers)[1]["detail"])

        balances = self.cluster.export_balances()
        result = self.cluster.run_command("salt-accounts", **{"from": 0})
        self.assertEqual(result["salted_account_count"], len(balances))
        wait_until("the proof is served", lambda: self.fetch_account(2, headers)[0] == 200)
        wallets = (0, 1, 2, 3, len(balances) - 1)
        salts = {self.fetch_account(wallet)[1]["account_proof"]["proof"]["account"]["salt"] for wallet in wallets}
        self.assertEqual(len(salts), len(wallets))
        self.assertEqual(self.cluster.export_balances(), balances)
        self.assert_audit_passes(self.cluster)
