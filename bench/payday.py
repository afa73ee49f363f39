#!/usr/bin/env python3
"""A payday on a local cluster: payouts reach apps that are connected to replicas. The apps are notified, read,
reconnect together and spend, first without a fault and then while a replica and the leader are killed. Exits with 1
unless every answer is right. Needs a built sdk/."""

import argparse
import csv
import itertools
import json
import math
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from connection_benchmark import read_memory_mib
from exactly_once import format_amount
from payday_checks import Payment, count_violations
from payday_report import Phase, get_time_ms, record_release_times, summarize_fault, summarize_phase
from program import PROGRAM, format_address, run_command
from sample_host import JsonObject

CLIENT_PROGRAM = Path(__file__).resolve().parent.parent / "sdk/dist/bench/payday/main.js"
# `bench` uses the wallets below the treasury, and the apps those above it.
TREASURY = 1000
PRODUCER_COUNT = 4


class Payday:
    def __init__(self, directory: Path, options: argparse.Namespace, exit_stack: ExitStack) -> None:
        self.directory = directory
        self.cluster = directory / "cluster"
        self.options = options
        self.exit_stack = exit_stack
        self.accounts = range(TREASURY + 1, TREASURY + 1 + options.apps)
        self.clients: dict[range, subprocess.Popen[str]] = {}
        self.payments: list[Payment] = []
        # What the clients' progress reaches once they have every answer to the work so far.
        self.expected_progress = Counter(subscriptions=options.apps)
        self.phases: list[Phase] = []
        self.faults: list[JsonObject] = []
        self.release_times_ms: dict[int, float] = {}
        self.replica_memory_mib = 0

    def run_command(self, *arguments: object) -> JsonObject:
        return run_command(*arguments, "--cluster", self.cluster)

    def start_process(self, *arguments: object) -> "subprocess.Popen[str]":
        """Discards the progress messages of `proofledger`, whose JSON output has any error."""
        process = self.exit_stack.enter_context(
            subprocess.Popen(list(map(str, arguments)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                             stderr=subprocess.DEVNULL if arguments[0] == PROGRAM else None))
        self.exit_stack.callback(process.kill)
        return process

    def list_nodes(self, role: str) -> list[JsonObject]:
        return [node for node in json.loads((self.cluster / "cluster.json").read_text())["nodes"]
                if node["role"] == role]

    def wait_until(self, description: str, is_done: Callable[[], bool]) -> None:
        deadline = time.monotonic() + self.options.timeout
        while not is_done():
            if time.monotonic() > deadline:
                raise TimeoutError(f"--timeout expired before {description}")
            time.sleep(0.05)

    def wait_for_nodes(self) -> None:
        self.wait_until("all nodes were ready", lambda: all(
            node["state"] == "ready" for node in self.run_command("cluster", "status")["nodes"]))

    def issue_token(self, name: str, *arguments: object) -> Path:
        token_file = self.directory / f"{name}.token"
        self.run_command("token", "issue", "--name", name, "--output", token_file, *arguments)
        return token_file

    def start_cluster(self, genesis_arguments: list[str]) -> None:
        """Each client process has a partner's token, which covers only its apps."""
        options = self.options
        topology_file, balance_file = self.directory / "topology.toml", self.directory / "balances.csv"
        topology_file.write_text(
            f'[[hosts]]\nname = "server"\naddress = "127.0.0.1"\nproducer_count = {PRODUCER_COUNT}\nprover_count = 2\n'
            f"validator_count = 4\naggregator_count = 2\nreplica_count = {options.replicas}\n"
            f"core_count = {options.node_cores * (PRODUCER_COUNT + options.replicas)}\n")
        balance_file.write_text("wallet,balance\n" + "".join(f"{wallet},{10**10}\n" for wallet in range(TREASURY + 1)))
        self.run_command("genesis", "--topology", topology_file, "--wallets", self.accounts.stop, "--balances",
                         balance_file, "--account-mode", "ids", *genesis_arguments)
        self.issue_token("paced", "--accounts", "all", "--submissions-per-second",
                         math.ceil(options.apps / options.seconds / PRODUCER_COUNT))
        size = math.ceil(options.apps / options.client_processes)
        token_files = {
            accounts: self.issue_token(f"partner-{accounts[0]}", "--accounts", f"{accounts[0]}-{accounts[-1]}")
            for accounts in (self.accounts[start:start + size] for start in range(0, options.apps, size))}
        self.exit_stack.callback(self.run_command, "cluster", "down")
        self.run_command("cluster", "up", "--host", "server")
        self.wait_for_nodes()
        urls = [node["url"] for node in self.list_nodes("replica")]
        for accounts, token_file in token_files.items():
            self.clients[accounts] = self.start_process("node", "--max-semi-space-size=64", CLIENT_PROGRAM,
                                                        self.cluster, token_file, accounts[0], len(accounts), *urls)
        is_stopped = threading.Event()
        self.exit_stack.callback(is_stopped.set)
        for node in self.list_nodes("producer"):
            threading.Thread(target=record_release_times, args=(node["url"], self.release_times_ms, is_stopped)).start()

    def send_command(self, name: str, get_fields: Callable[[range], JsonObject] = lambda _: {}) -> list[JsonObject]:
        """Returns the output of each client process. `get_fields` gets the accounts of the process."""
        for accounts, client in self.clients.items():
            print(json.dumps({"name": name, **get_fields(accounts)}), file=client.stdin, flush=True)
        return [json.loads(client.stdout.readline()) for client in self.clients.values() if client.stdout]

    def fetch_progress(self) -> Counter[str]:
        return sum((Counter(output) for output in self.send_command("report")), Counter())

    @contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        """Ends the phase once the apps have all answers."""
        start_cpu_ms, start_time_ms = self.fetch_progress()["cpu_ms"], get_time_ms()
        yield
        self.wait_until(f"the end of {name}", lambda: not self.expected_progress - self.fetch_progress())
        self.phases.append(Phase(name, start_time_ms, get_time_ms(), self.fetch_progress()["cpu_ms"] - start_cpu_ms))
        print(f"{name}: {(get_time_ms() - start_time_ms) / 1000:.1f} s", file=sys.stderr)

    def add_payments(self, payments: list[Payment]) -> None:
        self.payments += payments
        self.expected_progress["outcomes"] += sum(len({payment.sender, payment.recipient} - {TREASURY})
                                                  for payment in payments)

    @contextmanager
    def run_payout(self, name: str, *arguments: object) -> Iterator[None]:
        rows = [Payment(f"{name}-{index}", TREASURY, account, random.randint(10_000, 20_000))
                for index, account in enumerate(random.sample(self.accounts, len(self.accounts)))]
        self.add_payments(rows)
        path = self.directory / f"{name}.csv"
        path.write_text("id,recipient,amount,reference\n" + "".join(
            f"{row.key},{format_address(row.recipient)},{format_amount(row.amount)},{row.key}\n" for row in rows))
        payout = self.start_process(
            PROGRAM, "payout", path, "--cluster", self.cluster, "--from", TREASURY, "--currency", "USD", "--count",
            len(rows), "--total", format_amount(sum(row.amount for row in rows)), "--results",
            path.with_suffix(".results"), "--timeout", self.options.timeout, "--json", *arguments)
        yield
        output = payout.communicate()[0]
        if payout.returncode != 0:
            sys.exit(f"the payout {name} failed: {output}")

    def sign_payments(self, key: str) -> None:
        """Each app pays another one within --seconds. The recipients follow Zipf 0.9."""
        weights = [rank ** -0.9 for rank in range(1, len(self.accounts) + 1)]
        recipients = random.choices(random.sample(self.accounts, len(weights)), weights, k=len(weights))
        payments = [Payment(key, sender, recipient, random.randint(1, 100))
                    for sender, recipient in zip(self.accounts, recipients)]
        self.add_payments(payments)
        self.expected_progress["payments"] += len(payments)
        self.send_command("sign", lambda accounts: {"payments": [
            {**payment._asdict(), "offset_ms": random.uniform(0, 1000 * self.options.seconds)}
            for payment in payments if payment.sender in accounts]})

    def select_victims(self) -> list[JsonObject]:
        leader = self.run_command("cluster", "status")["leader"]
        return [random.choice(self.list_nodes("replica")),
                next(node for node in self.list_nodes("producer") if node["name"] == leader)]

    def kill_nodes(self, nodes: list[JsonObject]) -> None:
        """Waits for a quarter of --seconds first."""
        time.sleep(self.options.seconds / 4)
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        self.faults.append({"killed": [node["name"] for node in nodes], "time_ms": get_time_ms()})

    def restart_nodes(self) -> None:
        self.run_command("cluster", "up", "--host", "server")
        self.wait_for_nodes()

    def run_phases(self) -> None:
        with self.measure_phase("connect"):
            self.send_command("subscribe")
        with self.measure_phase("payout"), self.run_payout("salary"):
            pass
        with self.measure_phase("read"):
            self.expected_progress["reads"] += len(self.accounts)
            self.send_command("read")
        with self.measure_phase("reconnect"):
            self.send_command("reconnect")
        with self.measure_phase("paced_payout"):
            with self.run_payout("expenses", "--token-file", self.directory / "paced.token"):
                pass
        self.sign_payments("rent")
        with self.measure_phase("spend"):
            self.send_command("pay")

        self.replica_memory_mib = max(read_memory_mib(node["pid"]) for node in self.list_nodes("replica"))
        self.send_command("set_reads_after_events", lambda _: {"is_enabled": True})
        victims, outcome_count = self.select_victims(), self.expected_progress["outcomes"]
        with self.measure_phase("payout_and_read_with_kills"):
            self.expected_progress["reads"] += len(self.accounts)
            with self.run_payout("bonus", "--token-file", self.directory / "paced.token"):
                self.wait_until("the first credit", lambda: self.fetch_progress()["outcomes"] > outcome_count)
                self.kill_nodes(victims)
        self.send_command("set_reads_after_events", lambda _: {"is_enabled": False})
        self.restart_nodes()
        self.sign_payments("groceries")
        killer = threading.Thread(target=self.kill_nodes, args=(self.select_victims(),))
        with self.measure_phase("reconnect_and_spend_with_kills"):
            self.send_command("pay")
            killer.start()
            self.send_command("reconnect")
            killer.join()
        self.restart_nodes()
        with self.measure_phase("final_read"):
            self.expected_progress["reads"] += len(self.accounts)
            self.send_command("read")

    def fetch_entries(self) -> list[JsonObject]:
        """Returns a producer's outcomes of the treasury and the apps, in the order of the ledger."""
        node = self.list_nodes("producer")[0]
        url = node["url"].replace("https:", "http:")
        headers = {"Authorization": f"Bearer {(self.cluster / 'client.token').read_text().strip()}"}
        entries: list[JsonObject] = []
        cursor = "1-0"
        while True:
            page_url = f"{url}/v1/outcomes?cursor={cursor}&limit=1000&timeout_ms=0"
            with urllib.request.urlopen(urllib.request.Request(page_url, headers=headers)) as response:
                page = json.load(response)
            entries += [entry for entry in page["outcomes"] if entry["sender"] >= TREASURY]
            cursor = page["next_cursor"]
            if int(cursor.partition("-")[0]) > page["finalized_height"]:
                return entries

    def create_report(self) -> JsonObject:
        entries = self.fetch_entries()
        outputs = self.send_command("verify")
        apps = [app for output in outputs for app in output["apps"]]
        export = subprocess.check_output([PROGRAM, "export", "balances", "--cluster", self.cluster], text=True)
        balances = {int(row["wallet"]): int(row["balance"]) for row in csv.DictReader(export.splitlines())}
        refusals = list(itertools.chain.from_iterable(output["permanent_refusals"] for output in outputs))
        violations = {**count_violations(self.payments, entries, balances, apps), "permanent_refusals": len(refusals),
                      "failed_audits": int(not self.run_command("audit")["ok"])}
        faults = [summarize_fault(fault, self.phases, apps) for fault in self.faults]
        # A kill after the last event of its phase has tested nothing.
        is_conclusive = all(fault["later_events"] > 0 for fault in faults)
        return {"ok": is_conclusive and not any(violations.values()), "is_conclusive": is_conclusive,
                "violations": violations, "first_permanent_refusals": refusals[:3], "faults": faults,
                "checked": {name: sum(len(app[name]) for app in apps) for name in ("outcomes", "reads", "payments")},
                "events": sum((Counter(output["events"]) for output in outputs), Counter()),
                "replica_memory_mib": self.replica_memory_mib,
                "phases": {phase.name: summarize_phase(phase, apps, self.release_times_ms) for phase in self.phases}}


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `genesis`.",
                                     allow_abbrev=False)
    parser.add_argument("--apps", type=int, default=50_000)
    parser.add_argument("--replicas", type=int, default=6, help="all but one must hold the apps' connections")
    parser.add_argument("--client-processes", type=int, default=16, help="each needs two descriptors for an app")
    parser.add_argument("--node-cores", type=int, default=4, help="sets the thread counts of producers and replicas")
    parser.add_argument("--seconds", type=int, default=10, help="of a paced payout, and of a round of spending")
    parser.add_argument("--bench-rate", type=int, default=2000, help="transfers per second among other wallets")
    parser.add_argument("--timeout", type=int, default=300, help="seconds for each phase")
    return parser.parse_known_args()


def main() -> None:
    options, genesis_arguments = parse_options()
    # The nodes are detached, so only exit_stack stops them.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="proofledger-benchmark-") as directory, ExitStack() as exit_stack:
        payday = Payday(Path(directory), options, exit_stack)
        payday.start_cluster(genesis_arguments)
        load = payday.start_process(PROGRAM, "bench", "--cluster", payday.cluster, "--rate", options.bench_rate,
                                    "--seconds", 3600, "--wallets", TREASURY, "--json")
        try:
            payday.run_phases()
        except TimeoutError as error:
            print(f"{error}; missing: {dict(payday.expected_progress - payday.fetch_progress())}", file=sys.stderr)
            payday.restart_nodes()
            print(json.dumps({**payday.create_report(), "ok": False}))
            sys.exit(1)
        if load.poll() is not None:
            sys.exit(f"bench exited with {load.returncode} before the end of the payday")
        load.kill()
        report = payday.create_report()
    print(json.dumps(report))
    sys.exit(0 if report["ok"] else 1)


if __name__ == "__main__":
    main()
