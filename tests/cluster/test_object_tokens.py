"""A cluster that is restored from an object store refuses the tokens that it had revoked."""

import http.client
import shutil
import urllib.parse

from harness import TIMEOUT_SECONDS
from object_store_case import ObjectStoreTestCase
from object_stores import write_stores_file


class ObjectTokenTest(ObjectStoreTestCase):
    def list_status_codes(self, token):
        codes = set()
        for node in self.cluster.list_nodes("producer"):
            connection = http.client.HTTPConnection(urllib.parse.urlsplit(node["url"]).netloc, timeout=TIMEOUT_SECONDS)
            connection.request("GET", "/v1/outcomes?from_height=1", headers={"Authorization": f"Bearer {token}"})
            codes.add(connection.getresponse().status)
            connection.close()
        return codes

    def test_revocation_survives_the_loss_of_every_disk(self):
        self.start_servers(1)
        write_stores_file(self.stores_file, self.servers)
        self.create_cluster(["producer-0"])
        self.cluster.start()
        token_file, registry_file = self.get_path("auditor.token"), self.get_path("tokens.json")
        issued = self.cluster.run_command("token", "issue", name="auditor", auditor=True, output=token_file)
        self.cluster.run_command("token", "seal")
        token = token_file.read_text().strip()
        self.assertNotIn(401, self.list_status_codes(token))
        # The nodes' own file keeps the token.
        for name in ("tokens.json", "tokens.json.key"):
            shutil.copy(self.cluster.directory / name, self.get_path(name))
        self.cluster.run_command("token", "revoke", issued["token_id"], registry=registry_file)
        # The step that ships the second payment has begun after the revocation.
        for _ in range(2):
            self.wait_until_shipped(self.assert_payment_applies(self.cluster)["height"])
        self.cluster.stop()
        self.download_backup()
        self.restore_holders()
        self.recover_cluster()
        self.assertEqual(self.list_status_codes(token), {401})
