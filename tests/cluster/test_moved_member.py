"""A member whose address has changed since the epoch on its disk."""

import re
import shutil
import socket

from membership_case import MembershipTestCase


class MovedMemberTest(MembershipTestCase):
    def test_moved_holder_starts_with_an_empty_disk(self):
        self.start_cluster(validators=4, provers=1)
        cluster, name = self.cluster, "producer-3"
        host, port = cluster.run_command("membership", "show")["membership"]["producers"][3]["address"].split(":")
        cluster.kill_node(name)
        self.apply_change(address=f"{name}=127.0.0.2:{port}")
        config_file = cluster.directory / f"config/{name}.toml"
        config_file.write_text(re.sub(r"listen_address = .*\n", "", config_file.read_text()))
        shutil.rmtree(cluster.get_node(name)["data_directory"])
        with socket.create_server((host, int(port))):
            cluster.restart_node(name)
            cluster.wait_until_ready(name)
        self.assertEqual(cluster.fetch_node_status(name)["epoch"], 1)
