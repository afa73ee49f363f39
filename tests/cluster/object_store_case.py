"""The base of the tests of holders with object stores."""

import contextlib
import json
from pathlib import Path

from harness import SMALL_CLUSTER, run_command, wait_until
from object_stores import MinioServer, ThrottlingProxy, add_stores_file, write_stores_file
from restore_case import RestoreTestCase

# Short block intervals fill a segment of 1,024 blocks in seconds.
OFFLOADING_SETTINGS = ["producer.local_block_count=1", "producer.snapshot_interval_transactions=2000",
                       "producer.snapshot_sync_transactions_min=1", "producer.block_interval_ms=1",
                       "producer.batch_interval_ms=1", "producer.idle_block_interval_ms=50"]
FILE_HEADER_SIZE = 128


class ObjectStoreTestCase(RestoreTestCase):
    def start_servers(self, count, **options):
        self.servers = []
        for index in range(count):
            self.servers.append(MinioServer(self.get_path(f"store{index}"), **options))
            self.addCleanup(self.servers[-1].close)
        self.stores_file = self.get_path("object-stores.toml")

    def create_cluster(self, shipping_names, **options):
        self.cluster = self.workspace.add_cluster()
        self.cluster.run_command("cluster", "create", **{**SMALL_CLUSTER, "validators": 4, "provers": 1, **options})
        add_stores_file(self.cluster, shipping_names, self.stores_file)
        self.key_root = json.loads((self.cluster.directory / "deployment.json").read_text())["chain_id"] + "/v1/"

    def start_proxy(self):
        """Lists the servers in the stores file, with a proxy in front of the first."""
        proxy = ThrottlingProxy(self.servers[0])
        self.addCleanup(proxy.close)
        write_stores_file(self.stores_file, self.servers, endpoint=proxy.endpoint)
        return proxy

    def replace_setting(self, name, original, replacement):
        config_file = self.cluster.directory / "config" / f"{name}.toml"
        config_file.write_text(config_file.read_text().replace(original, replacement))

    def fetch_findings(self):
        """Returns the messages of `diagnose`, by code."""
        diagnosis = self.cluster.start_command("diagnose").wait_for_result()
        return {finding["code"]: finding["message"] for finding in diagnosis["findings"]}

    def get_number(self, name, field):
        return self.cluster.fetch_node_status(name)[field]

    def read_log(self, name):
        return Path(self.cluster.get_node(name)["log_file"]).read_text()

    def wait_until_shipped(self, height, name="producer-0", field="shipped_height"):
        for server in self.servers:
            wait_until(f"the {field} of {server.name} is {height}",
                       lambda: self.get_number(name, f"object_store_{server.name}_{field}") >= height)

    def fill_first_segment(self, names):
        while min(self.get_number(name, "snapshot_height") for name in names) <= 1024:
            self.cluster.run_command("bench", rate=300, seconds=2)

    def has_first_segment(self, name):
        with contextlib.suppress(FileNotFoundError):
            return (self.get_data_directory(name) / f"blocks/{1:020}/{1:020}.blocks").stat().st_size > FILE_HEADER_SIZE
        return False

    def find_block_key(self, height):
        first_height = (height - 1) // 1024 * 1024 + 1
        return self.servers[0].find_key(f"{self.key_root}blocks/{first_height:020}/{height:020}-")

    def download_backup(self, output_name="backup", **options):
        return run_command("download", object_stores=self.stores_file, genesis=self.cluster.genesis_file,
                           output=self.get_path(output_name), **options)
