"""Usage: write_old_backup.py OUTPUT_DIRECTORY

Writes one backup of fixtures/backups/old-backups.tar.xz, with the programs in PROOFLEDGER_BIN_DIRECTORY.
"""

import shutil
import sys
from pathlib import Path

from harness import Workspace, wait_until

workspace = Workspace()
cluster = workspace.start_cluster(validators=4, provers=1)
cluster.run_command("cluster", "add", "prover")
height = int(cluster.transfer(1, 2, "1.00")["height"])
wait_until("producer-0 has the payment", lambda: cluster.fetch_node_status("producer-0")["finalized_height"] >= height)
cluster.stop()
data_directory = Path(cluster.get_node("producer-0")["data_directory"])
shutil.copytree(data_directory / "headers", data_directory / "restore.tmp/headers")
cluster.run_command("backup", node="producer-0", output=sys.argv[1])
workspace.close()
