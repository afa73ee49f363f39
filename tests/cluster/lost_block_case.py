"""The base class of tests on a chain with a block that no holder has."""

import shutil
from pathlib import Path

from harness import ClusterTestCase, flip_bit, wait_until
from payout_case import pay_cents

FRAME_SIZE = 128
FIRST_FRAME_TAG = 0xA5


def find_record_offset(path, height):
    data = path.read_bytes()
    return max(offset for offset in range(FRAME_SIZE, len(data), FRAME_SIZE)
               if data[offset] == FIRST_FRAME_TAG and int.from_bytes(data[offset + 13:offset + 21], "little") == height)


class LostBlockCase(ClusterTestCase):
    def corrupt_blocks(self, cluster, *heights):
        for sender in 1, 2:
            pay_cents(cluster, sender, 3, 5000)
        # Without a snapshot, the state would be lost with the block.
        for node in cluster.list_nodes("producer"):
            wait_until(f"{node['name']} has a snapshot",
                       lambda: cluster.fetch_node_status(node["name"])["snapshot_height"] > 0)
        cluster.stop()
        for node in cluster.list_nodes("producer"):
            path = min(Path(node["data_directory"]).glob("blocks/*/*.blocks"))
            for height in heights:
                flip_bit(path, find_record_offset(path, height) + 72)
        cluster.start()

    def lose_block(self, cluster, *heights):
        self.corrupt_blocks(cluster, *heights)
        # A holder keeps its index of the block until its disk is replaced.
        for node in cluster.list_nodes("producer"):
            cluster.kill_node(node["name"])
            shutil.rmtree(node["data_directory"])
            cluster.restart_node(node["name"])
            cluster.wait_until_ready(node["name"])
