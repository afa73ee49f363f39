"""`cluster down` stops exactly the processes of its own cluster."""

import contextlib
import json
import os
import shutil
import signal
from pathlib import Path

from harness import ClusterTestCase, wait_until


def find_node_pids(cluster):
    pids = set()
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"--config\0{cluster.directory}/config/".encode() in (path / "cmdline").read_bytes():
                pids.add(int(path.name))
    return pids


def read_recorded_pids(cluster):
    return {json.loads(path.read_text())["pid"] for path in cluster.directory.glob("processes/*.json")}


def interrupt_start(cluster):
    """Runs `cluster up` in steps, and terminates it when it has an unrecorded node. Returns False if no step had."""
    cluster.stop()
    process = cluster.start_command("cluster", "up", no_wait=True).process
    has_unrecorded_node = False
    while not has_unrecorded_node:
        os.kill(process.pid, signal.SIGSTOP)
        if os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code != os.CLD_STOPPED:
            break
        has_unrecorded_node = bool(find_node_pids(cluster) - read_recorded_pids(cluster))
        if has_unrecorded_node:
            os.kill(process.pid, signal.SIGTERM)
        os.kill(process.pid, signal.SIGCONT)
        os.sched_yield()
    process.communicate()
    return has_unrecorded_node


class ProcessTrackingTest(ClusterTestCase):
    def test_down_stops_every_node_of_an_interrupted_start(self):
        cluster = self.workspace.start_cluster()
        for _ in range(10):
            if interrupt_start(cluster):
                break
        cluster.stop()
        remaining_pids = find_node_pids(cluster)
        for pid in remaining_pids:
            os.kill(pid, signal.SIGKILL)
        wait_until("no node runs", lambda: not find_node_pids(cluster))
        self.assertEqual(remaining_pids, set())

    def test_down_on_a_copy_leaves_the_original_running(self):
        cluster = self.workspace.start_cluster()
        pids = find_node_pids(cluster)
        self.assertEqual(len(pids), len(cluster.list_nodes()))
        copy = self.workspace.add_cluster("copy")
        shutil.copytree(cluster.directory, copy.directory, ignore=shutil.ignore_patterns("data"))
        copy.stop()
        remaining_pids = find_node_pids(cluster)
        self.assertEqual(remaining_pids, pids)
