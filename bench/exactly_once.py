#!/usr/bin/env python3
"""Pays from one treasury with SDK workers and two copies of a payout, beside `bench`, while processes are killed, a
producer is erased and the cluster is restored. Exits with 1 unless each key is paid once. Needs a built sdk/."""

import argparse
import csv
import itertools
import json
import os
import queue
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from program import PROGRAM, format_address, run_command, run_temporary_cluster
from sample_host import JsonObject

WORKER_PROGRAM = Path(__file__).resolve().parent.parent / "sdk/dist/bench/queue-worker.js"
WALLET_COUNT = 10_000
# `bench` uses the wallets below the treasury, and the recipients are above it.
TREASURY = 1000
OPENING_BALANCE = 100_000_000
DELIVERY_SIZE = 16
PAYOUT_COPIES = ("payout-a", "payout-b")


class Payment(NamedTuple):
    """`key` is also the reference, so it has at most 16 bytes. `amount` is in minor units."""
    key: str
    recipient: int
    amount: int


class Acknowledgement(NamedTuple):
    payment: Payment
    height: int
    request_time: float


def generate_payments(prefix: str, count: int) -> list[Payment]:
    recipients = range(TREASURY + 1, WALLET_COUNT)
    zipf_weights = [1 / rank for rank in range(1, len(recipients) + 1)]
    return [Payment(f"{prefix}-{index}", recipient, random.randint(1, 50))
            for index, recipient in enumerate(random.choices(recipients, zipf_weights, k=count))]


def format_amount(minor_units: int) -> str:
    return f"{minor_units // 100}.{minor_units % 100:02}"


def read_rows(path: Path) -> "csv.DictReader[str]":
    return csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines())


class Scenario:
    def __init__(self, cluster: Path, options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.directory = cluster.parent
        self.options = options
        self.deadline = time.monotonic() + options.timeout
        self.rows = generate_payments("row", options.rows)
        self.jobs = generate_payments("job", options.jobs)
        self.deliveries: queue.SimpleQueue[list[Payment]] = queue.SimpleQueue()
        self.acknowledgements: list[Acknowledgement] = []
        # The latest process of each client.
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.events: Counter[str] = Counter()
        self.is_stopped = threading.Event()
        self.tasks: list[Future[None]] = []
        self.faults: list[JsonObject] = []
        self.restore_time = 0.0
        self.lock_height = 0
        self.urls = [node["url"] for node in self.list_nodes("producer")]

    def run_command(self, *arguments: object) -> JsonObject:
        return run_command(*arguments, "--cluster", self.cluster)

    def list_nodes(self, *roles: str) -> list[JsonObject]:
        return [node for node in self.run_command("cluster", "status")["nodes"] if node["role"] in roles]

    def wait_until(self, description: str, is_done: Callable[[], Any]) -> None:
        while not is_done():
            for task in self.tasks:
                if task.done():
                    task.result()
            if time.monotonic() > self.deadline:
                sys.exit(f"--timeout expired before {description}; events: {dict(self.events)}")
            time.sleep(0.2)

    def run_client(self, name: str, *arguments: object) -> str:
        """Returns "ok", "killed" or the error code of the command."""
        command = [str(argument) for argument in (PROGRAM, *arguments, "--cluster", self.cluster, "--json")]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
            self.processes[name] = process
            output = process.communicate()[0]
        if process.returncode == -signal.SIGKILL:
            code = "killed"
        else:
            code = "ok" if process.returncode == 0 else json.loads(output).get("error", {"code": "failed"})["code"]
        self.events[f"{arguments[0]} {code}"] += 1
        return code

    def run_bench(self) -> None:
        while not self.is_stopped.is_set():
            self.run_client("bench", "bench", "--rate", self.options.bench_rate, "--seconds", 10, "--wallets", TREASURY,
                            "--idempotency-keys", "uuidv7")

    def run_payout(self, name: str) -> None:
        """Repeats the command until it succeeds. The token's quota leaves time for the faults."""
        path = self.directory / f"{name}.csv"
        path.write_text("id,recipient,amount,reference\n" + "".join(
            f"{row.key},{format_address(row.recipient)},{format_amount(row.amount)},{row.key}\n" for row in self.rows))
        total = format_amount(sum(row.amount for row in self.rows))
        while not self.is_stopped.is_set() and self.run_client(
                name, "payout", path, "--from", TREASURY, "--currency", "USD", "--count", len(self.rows), "--total",
                total, "--results", path.with_suffix(".results"), "--token-file", path.with_suffix(".token"),
                "--resume") != "ok":
            time.sleep(1)

    def deliver_twice(self, payments: list[Payment], interval_seconds: float = 0) -> None:
        for start in range(0, len(payments), DELIVERY_SIZE):
            for _ in range(2):
                self.deliveries.put(payments[start:start + DELIVERY_SIZE])
            self.is_stopped.wait(interval_seconds)

    def run_worker(self, name: str) -> None:
        """Restarts the worker whenever it exits."""
        while not self.is_stopped.is_set():
            with subprocess.Popen(["node", str(WORKER_PROGRAM), str(self.cluster), str(TREASURY), *self.urls],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
                self.processes[name] = process
                while process.poll() is None and not self.is_stopped.is_set():
                    self.forward_delivery(process)
            self.events[f"worker exit {process.returncode}"] += 1

    def forward_delivery(self, process: "subprocess.Popen[str]") -> None:
        """Queues every payment again that the worker does not report as applied."""
        assert process.stdin is not None and process.stdout is not None
        try:
            payments = self.deliveries.get(timeout=0.2)
        except queue.Empty:
            return
        request_time = time.monotonic()
        try:
            os.write(process.stdin.fileno(), f"{json.dumps([payment._asdict() for payment in payments])}\n".encode())
            results = json.loads(process.stdout.readline())
        except (BrokenPipeError, json.JSONDecodeError):
            self.deliveries.put(payments)
            return
        unpaid_payments = []
        for payment, result in zip(payments, results, strict=True):
            self.events[f"worker {result['outcome']}"] += 1
            if result["outcome"] == "applied":
                self.acknowledgements.append(Acknowledgement(payment, result["height"], request_time))
            else:
                unpaid_payments.append(payment)
        if unpaid_payments:
            self.deliveries.put(unpaid_payments)

    def kill_workers(self) -> None:
        """Worker 0 is exempt, so that some client always lives through the restore."""
        while not self.is_stopped.wait(2):
            self.processes[f"worker-{random.randrange(1, self.options.workers)}"].kill()

    def fetch_paid_fraction(self) -> float:
        balance = int(self.run_command("wallet", "balance", "--wallet", TREASURY)["final_balance"].replace(".", ""))
        return (OPENING_BALANCE - balance) / sum(payment.amount for payment in self.rows + self.jobs)

    def kill_nodes(self, nodes: list[JsonObject]) -> None:
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        names = {node["name"] for node in nodes}
        self.wait_until("the nodes had stopped", lambda: all(
            node["state"] == "stopped" for node in self.list_nodes("producer", "validator") if node["name"] in names))

    def kill_leader(self) -> None:
        leader = self.run_command("cluster", "status")["leader"]
        self.kill_nodes([node for node in self.list_nodes("producer") if node["name"] == leader])
        self.wait_until("a new leader", lambda: self.run_command("cluster", "status")["leader"] not in (leader, None))
        self.run_command("cluster", "restart", leader)

    def erase_producer(self) -> None:
        self.wait_until("the producers were ready",
                        lambda: all(node["state"] == "ready" for node in self.list_nodes("producer")))
        node = random.choice(self.list_nodes("producer"))
        self.kill_nodes([node])
        shutil.rmtree(node["data_directory"])
        self.run_command("cluster", "restart", node["name"])

    def kill_payout(self) -> None:
        self.processes[PAYOUT_COPIES[0]].kill()

    def create_backups(self) -> None:
        for node in self.list_nodes("producer"):
            self.run_command("backup", "--node", node["name"], "--output", self.directory / node["name"])

    def restore_cluster(self) -> None:
        nodes = self.list_nodes("producer", "validator")
        self.kill_nodes(nodes)
        for node in nodes:
            shutil.rmtree(node["data_directory"])
            if node["role"] == "producer":
                self.run_command("restore", self.directory / node["name"], "--node", node["name"])
        self.restore_time = time.monotonic()
        self.run_command("cluster", "up", "--no-wait")
        recovery = self.run_command("cluster", "recover", "--accept", "witnesses_missing", "--allow-payments")
        self.lock_height = recovery["lock_height"]

    def inject_faults(self) -> None:
        for threshold, inject_fault in ((0.05, self.kill_leader), (0.15, self.erase_producer), (0.25, self.kill_payout),
                                        (0.3, self.create_backups), (0.65, self.restore_cluster),
                                        (0.8, self.kill_leader)):
            self.wait_until(f"a fraction of {threshold} was paid", lambda: self.fetch_paid_fraction() >= threshold)
            self.faults.append({"name": inject_fault.__name__, "paid_fraction": round(self.fetch_paid_fraction(), 3),
                                "load_average": round(os.getloadavg()[0])})
            print(self.faults[-1], dict(self.events), file=sys.stderr)
            inject_fault()

    def list_valid_acknowledgements(self) -> list[Acknowledgement]:
        """Omits those that the restore may have lost."""
        return [item for item in self.acknowledgements
                if item.height <= self.lock_height or item.request_time > self.restore_time]

    def list_open_jobs(self) -> list[Payment]:
        return sorted(set(self.jobs) - {item.payment for item in self.list_valid_acknowledgements()})

    def pay_all(self) -> None:
        options = self.options
        for name in PAYOUT_COPIES:
            self.run_command("token", "issue", "--name", name, "--accounts", "all", "--submissions-per-second",
                             options.payout_rate, "--output", self.directory / f"{name}.token")
        with ThreadPoolExecutor(options.workers + 5) as executor:
            try:
                senders = [executor.submit(self.run_payout, name) for name in PAYOUT_COPIES]
                senders.append(executor.submit(self.deliver_twice, self.jobs, DELIVERY_SIZE / options.job_rate))
                self.tasks = [*senders, executor.submit(self.run_bench), executor.submit(self.kill_workers),
                              *(executor.submit(self.run_worker, f"worker-{i}") for i in range(options.workers))]
                self.inject_faults()
                self.wait_until("the payouts had ended", lambda: all(task.done() for task in senders))
                self.wait_until("the queue was empty", self.deliveries.empty)
                self.deliver_twice(self.list_open_jobs())
                self.wait_until("every job was acknowledged", lambda: not self.list_open_jobs())
            finally:
                self.is_stopped.set()
                for process in self.processes.values():
                    process.kill()

    def count_violations(self) -> dict[str, int]:
        """Compares the obligations with the statement and the replayed balances, neither of which looks up a key."""
        payments = self.rows + self.jobs
        statement_path = self.directory / "statement.csv"
        self.run_command("wallet", "statement", "--wallet", TREASURY, "--csv", statement_path)
        paid: Counter[Payment] = Counter()
        heights = {}
        for entry in read_rows(statement_path):
            paid[Payment(entry["reference"], int(entry["counterparty"]), int(entry["debit"].replace(".", "")))] += 1
            heights[entry["reference"]] = int(entry["height"])

        expected_balances = dict.fromkeys(range(TREASURY, WALLET_COUNT), OPENING_BALANCE)
        for payment in payments:
            expected_balances[TREASURY] -= payment.amount
            expected_balances[payment.recipient] += payment.amount
        export = subprocess.check_output([PROGRAM, "export", "balances", "--cluster", self.cluster], text=True)
        balances = {int(row["wallet"]): int(row["balance"]) for row in csv.DictReader(export.splitlines())}

        return {
            "unpaid_keys": (Counter(payments) - paid).total(),
            "excess_payments": (paid - Counter(payments)).total(),
            "wrong_balances": sum(balances[wallet] != balance for wallet, balance in expected_balances.items()),
            "wrong_acknowledgements": sum(heights.get(item.payment.key) != item.height
                                          for item in self.list_valid_acknowledgements()),
            "wrong_result_rows": sum(
                (result["id"], result["outcome"], result["height"]) != (row.key, "applied", str(heights.get(row.key)))
                for row, result in itertools.chain.from_iterable(
                    zip(self.rows, read_rows(self.directory / f"{name}.results"), strict=True)
                    for name in PAYOUT_COPIES)),
            "failed_audits": int(not self.run_command("audit")["ok"]),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `cluster up`.",
                                     allow_abbrev=False)
    parser.add_argument("--rows", type=int, default=1_000_000, help="of the payout; at most 3 million")
    parser.add_argument("--payout-rate", type=int, default=3000, help="quota of each copy, in rows/s at each producer")
    parser.add_argument("--jobs", type=int, default=20_000, help="keys of the workers, each delivered twice")
    parser.add_argument("--job-rate", type=int, default=200, help="keys a second")
    parser.add_argument("--workers", type=int, default=8, help="at least 2")
    parser.add_argument("--bench-rate", type=int, default=2000)
    parser.add_argument("--timeout", type=int, default=900, help="seconds until every key must be paid")
    options, cluster_arguments = parser.parse_known_args()

    with run_temporary_cluster("--wallets", WALLET_COUNT, *cluster_arguments) as cluster:
        scenario = Scenario(cluster, options)
        start_time = time.monotonic()
        scenario.pay_all()
        seconds = round(time.monotonic() - start_time)
        violations = scenario.count_violations()
    lost_count = len(scenario.acknowledgements) - len(scenario.list_valid_acknowledgements())
    # A run whose faults followed its last payment, or whose restore lost nothing, has not tested them.
    is_conclusive = lost_count > 0 and all(fault["paid_fraction"] < 1 for fault in scenario.faults)
    is_ok = is_conclusive and not any(violations.values())
    print(json.dumps({"ok": is_ok, "is_conclusive": is_conclusive, "violations": violations, "seconds": seconds,
                      "lost_acknowledgements": lost_count, "faults": scenario.faults, "events": scenario.events},
                     indent=2))
    sys.exit(0 if is_ok else 1)


if __name__ == "__main__":
    main()
