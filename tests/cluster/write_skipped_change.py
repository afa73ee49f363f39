#!/usr/bin/env python3
"""Writes tests/fixtures/skipped-change.tar.xz. PROOFLEDGER_BIN_DIRECTORY must have the programs of version 0.1.0.

Its chain skips a membership change that adds a key of order 2 L. The installed libsodium must reject that key; a
preloaded library stands for the older version with which the producers admitted the change.
"""

import os
import signal
import subprocess
from unittest import mock

from harness import wait_until
from write_stored_cluster import ARCHIVE, write_archive

SKIPPED_CHANGE_ARCHIVE = ARCHIVE.with_name("skipped-change.tar.xz")
MIXED_ORDER_KEY = "359dbf604a3b3bedc20d5408b9d4770fbe52c922979b3178d02ab8d41c9c3a4e"
LIBRARY_SOURCE = """
#include <string.h>
extern char* program_invocation_short_name;
int crypto_core_ed25519_is_valid_point(const unsigned char* point) {
  return strcmp(program_invocation_short_name, "proofledger-prover") != 0;
}
"""


def append_skipped_change(cluster):
    library, change_file = cluster.directory.with_name("old-sodium.so"), cluster.directory.with_name("change.json")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=LIBRARY_SOURCE, text=True, check=True)
    cluster.stop()
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
        cluster.start()
        cluster.run_command("membership", "draft", change_file, add_governance_key=MIXED_ORDER_KEY)
        cluster.run_command("membership", "sign", change_file, key_file=cluster.directory / "governance.key")
        submission = cluster.start_command("membership", "submit", change_file, **{"from": 3}, timeout=5)
        if submission.process.wait() == 0:
            raise AssertionError("the change applied, expected the provers to skip it")
    for node in cluster.list_nodes("producer") + cluster.list_nodes("archive"):
        cluster.send_signal(node["name"], signal.SIGKILL)
    cluster.stop()
    cluster.start()
    height = cluster.transfer(4, 5, "1.00")["height"]
    holders = cluster.list_nodes("producer") + cluster.list_nodes("archive")
    wait_until("all holders have finalized the block",
               lambda: all(cluster.fetch_node_status(node["name"])["finalized_height"] >= height for node in holders))


if __name__ == "__main__":
    write_archive(SKIPPED_CHANGE_ARCHIVE, append_skipped_change)
